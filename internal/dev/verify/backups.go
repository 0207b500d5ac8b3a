package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/history"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/ops/backup"
	"github.com/segue-db/segue/internal/storage/inspect"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// completedBackup is a backup whose creation was acknowledged, as one snapshot of each collection.
type completedBackup struct {
	name      string
	snapshots []*snapshot
}

func (r *run) getBackupLocation() *backup.Location {
	return backup.NewDirectoryLocation(filepath.Join(r.cluster.Directory(), "backups"))
}

func (r *run) createBackup(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	bucket, err := r.connectStore()
	if err != nil {
		return err
	}
	created, callTime := completedBackup{name: r.allocateName("backup")}, r.getTime()
	result, err := r.getBackupLocation().CreateBackup(ctx, created.name, r.admin, bucket, backup.Options{})
	r.addEvent(
		"create backup %s, copying %d of %d files: error %v",
		created.name,
		result.CopiedFileCount,
		result.FileCount,
		err,
	)
	if err != nil {
		return err
	}
	for _, source := range r.collections {
		created.snapshots = append(created.snapshots, &snapshot{
			name:       created.name,
			source:     source,
			callTime:   callTime,
			returnTime: r.getTime(),
			endSlot:    source.endSlot.Load(),
		})
	}
	r.backups = append(r.backups, created)
	return nil
}

// exerciseBackups creates backups until ctx ends. Each flushes every collection, so they are much rarer than snapshots.
func (r *run) exerciseBackups(ctx context.Context, random *rand.Rand) {
	for syncutil.Sleep(ctx, drawDuration(random, r.config.Duration/4, r.config.Duration)) {
		_ = r.createBackup(ctx)
	}
}

// checkBackups keeps one of the backups that were taken under faults, prunes the others, and restores it.
func (r *run) checkBackups(ctx context.Context) {
	defer r.haveBackupsEnded.Store(true)
	var err error
	if len(r.backups) == 0 {
		err = retryUntilSuccess(ctx, recoveryTimeout, r.createBackup)
	}
	if err == nil {
		kept := drawElement(rand.New(rand.NewPCG(r.config.Seed, 7002)), r.backups...)
		err = r.scanBackup(ctx, kept)
		r.addEvent("restore backup %s: error %v", kept.name, err)
	}
	if err != nil {
		r.addViolation(history.RuleBackup, "%v", err)
	}
}

// scanBackup restores a backup into a new cluster, and records its rows as strong reads during the creation.
func (r *run) scanBackup(ctx context.Context, kept completedBackup) (err error) {
	ctx, cancel := context.WithTimeout(ctx, stageTimeout)
	defer cancel()
	location := r.getBackupLocation()
	summaries, err := location.ListBackups(ctx)
	if err != nil {
		return err
	}
	config, prune := localcluster.Config{
		CoordinatorCount: 1, ProxyCount: 1, QueryNodeCount: 1, DataNodeCount: 1, StreamNodeCount: 1,
		DevBinary: r.config.Cluster.DevBinary, BinDirectory: r.config.Cluster.BinDirectory,
		Environment: []string{"GOMAXPROCS=2"},
	}, backup.PruneOptions{}
	for _, summary := range summaries {
		if summary.Name != kept.name {
			prune.Names = append(prune.Names, summary.Name)
		} else {
			config.Generation = max(summary.Generation, uint32(1+r.config.Seed%2))
		}
	}
	if _, err := location.PruneBackups(ctx, prune); err != nil {
		return err
	}
	cluster, stopCluster, err := createCluster(filepath.Join(r.config.Directory, "restored"), config)
	if err != nil {
		return err
	}
	defer func() {
		if err = errors.Join(err, stopCluster()); err == nil {
			err = os.RemoveAll(cluster.GetDataDirectory(""))
		}
	}()
	state, err := cluster.ReadState()
	if err != nil {
		return err
	}
	bucket, err := state.ObjectStore.Connect()
	if err := errors.Join(err, cluster.UpServices(ctx)); err != nil {
		return err
	}
	if _, err := location.RestoreBackup(ctx, kept.name, bucket, backup.Options{}); err != nil {
		return err
	}
	if err := errors.Join(checkRestoredBucket(ctx, bucket), cluster.Up(ctx)); err != nil {
		return err
	}
	client, err := dialClient(clientConfig{endpoints: []string{state.Endpoint}})
	if err != nil {
		return err
	}
	defer client.close()
	for _, s := range kept.snapshots {
		if err := r.scanRestoredRows(
			ctx,
			client,
			table{name: s.source.name, keyType: s.source.keyType},
			s,
		); err != nil {
			return err
		}
	}
	return nil
}

func checkRestoredBucket(ctx context.Context, bucket objstore.Store) error {
	result, err := inspect.CheckBucket(ctx, bucket)
	if err == nil && len(result.Problems)+len(result.UnreferencedKeys) > 0 {
		return fmt.Errorf("the restored bucket has the problems %+v and the unreferenced files %v",
			result.Problems, result.UnreferencedKeys)
	}
	return err
}
