package verify

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/history"
	"github.com/segue-db/segue/internal/ops/backup"
)

const (
	snapshotTimeout  = 20 * time.Second
	maxSnapshotCount = 3
)

// snapshot is a snapshot whose creation was acknowledged.
type snapshot struct {
	name                 string
	source               *collection
	callTime, returnTime time.Duration
	endSlot              int64
}

func (r *run) createSnapshot(ctx context.Context, source *collection) error {
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	s := &snapshot{name: r.allocateName("snapshot"), source: source, callTime: r.getTime()}
	err := r.admin.CreateSnapshot(ctx, s.name, source.name)
	s.returnTime, s.endSlot = r.getTime(), source.endSlot.Load()
	if r.addEvent("create snapshot %s of %s: error %v", s.name, source.name, err); err == nil {
		r.snapshots = append(r.snapshots, s)
	}
	return err
}

// scanSnapshot restores a snapshot, and records its rows as a strong read of the source during the creation.
func (r *run) scanSnapshot(ctx context.Context, s *snapshot) (err error) {
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	restored := table{name: r.allocateName("restore"), keyType: s.source.keyType}
	defer func() { r.addEvent("restore snapshot %s to %s: error %v", s.name, restored.name, err) }()
	if err := r.admin.RestoreSnapshot(ctx, s.name, restored.name); err != nil {
		return err
	}
	return r.scanRestoredRows(ctx, r.client, restored, s)
}

func (r *run) scanRestoredRows(ctx context.Context, client *client, restored table, s *snapshot) error {
	for firstSlot := int64(0); firstSlot < s.endSlot; firstSlot += scanSlotCount {
		operation := &history.Operation{
			Kind:       history.KindScan,
			Collection: s.source.name,
			Snapshot:   s.name,
			Strong:     true,
			Outcome:    history.Succeeded,
			Call:       s.callTime,
			Return:     s.returnTime,
			FirstSlot:  firstSlot,
			EndSlot:    firstSlot + scanSlotCount,
		}
		err := retryUntilSuccess(ctx, snapshotTimeout, func(ctx context.Context) error {
			operation.Detail = "of " + restored.name
			err := client.queryRows(
				ctx,
				restored,
				operation,
				formatRangeFilter(operation.FirstSlot, operation.EndSlot),
			)
			if errors.Is(err, errWrongContent) {
				r.addViolation(history.RuleRowContent, "%s: %v", restored.name, err)
			}
			return err
		})
		if err != nil {
			return err
		}
		r.addOperation(operation)
	}
	return nil
}

// exerciseSnapshots creates, restores and drops snapshots until ctx ends. It keeps the first one for
// the whole run. An operation that a fault interrupts is abandoned, but restores count like the runs of a script.
func (r *run) exerciseSnapshots(ctx context.Context, random *rand.Rand) {
	restores := &script{name: "snapshot restore", run: func(ctx context.Context, random *rand.Rand) error {
		return r.scanSnapshot(ctx, r.snapshots[random.IntN(len(r.snapshots))])
	}}
	defer r.checkScriptCounts([]*script{restores})
	for syncutil.Sleep(ctx, drawDuration(random, r.config.Duration/40, r.config.Duration/12)) {
		if r.createSnapshot(ctx, r.collections[random.IntN(len(r.collections))]) == nil && !r.restoresPaused.Load() {
			restores.runAndCount(ctx, random)
		}
		if len(r.snapshots) > maxSnapshotCount {
			index := 1 + random.IntN(maxSnapshotCount)
			r.snapshots = slices.Delete(r.snapshots, index, index+1)
		}
		if !r.restoresPaused.Load() && !r.writesPaused.Load() {
			_ = r.recreateCollection(ctx, random)
		}
		_ = r.dropUnused(ctx)
	}
}

// dropUnused drops this run's snapshots and collections that are not in r.snapshots and r.collections.
func (r *run) dropUnused(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	listed, err := r.admin.ListSnapshots(ctx)
	for _, status := range listed {
		name := status.GetName()
		isOfFailedBackup := r.haveBackupsEnded.Load() && strings.HasPrefix(name, backup.SnapshotPrefix)
		if isOfFailedBackup || strings.HasPrefix(name, r.prefix) &&
			!slices.ContainsFunc(r.snapshots, func(s *snapshot) bool { return s.name == name }) {
			err = errors.Join(err, r.admin.DropSnapshot(ctx, name))
		}
	}
	names, listError := r.client.listCollections(ctx)
	for _, name := range names {
		_, isAbandoned := r.abandonedNames.Load(name)
		isInUse := slices.ContainsFunc(r.collections, func(c *collection) bool { return c.name == name })
		if isAbandoned || strings.HasPrefix(name, r.prefix) && !isInUse {
			err = errors.Join(err, r.client.dropAliases(ctx, name), r.client.dropCollection(ctx, name))
		}
	}
	isOfRun := func(name string) bool { return strings.Contains(name, r.prefix) }
	return errors.Join(err, listError, r.admin.PurgeMatchingCollections(ctx, isOfRun))
}

// checkSnapshots restores each remaining snapshot, which must succeed, and drops them all.
func (r *run) checkSnapshots(ctx context.Context) error {
	for _, s := range r.snapshots {
		if err := retryUntilSuccess(
			ctx,
			recoveryTimeout,
			func(ctx context.Context) error { return r.scanSnapshot(ctx, s) },
		); err != nil {
			r.addViolation(history.RuleSnapshot, "restore %s: %v", s.name, err)
		}
	}
	r.snapshots = nil
	return retryUntilSuccess(ctx, recoveryTimeout, r.dropUnused)
}
