package audit

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	probeConcurrency = 64
	// Each verification has a buffer of catalog.VerifyBufferBytes.
	verifyConcurrency = 4
)

// depth selects how an audit examines the files.
type depth struct {
	// isSuspect selects the files whose checksums are verified. It may be nil.
	isSuspect func(key string) bool
	// distrustsListing makes the audit read from every file, also if the listing has it.
	distrustsListing bool
}

// ConfirmCollection audits a collection without trust in the listing, and returns its blocking damage. The caller
// holds the collection's operation slot.
func (a *Auditor) ConfirmCollection(ctx context.Context, collectionID uint64) error {
	if err := a.auditCollection(ctx, collectionID, depth{distrustsListing: true}); err != nil {
		return err
	}
	return a.cluster.Mirror.CheckIntact(collectionID)
}

// auditCollection records the collection's damage in the mirror. It requires the collection's operation slot,
// so that no file is deleted and no snapshot changes meanwhile.
func (a *Auditor) auditCollection(ctx context.Context, collectionID uint64, depth depth) error {
	mirror := a.cluster.Mirror
	// After these claims, no earlier coordinator can commit or trim.
	if err := mirror.ClaimCollection(ctx, collectionID); err != nil {
		return err
	}
	trimPoints, err := mirror.ClaimTrimPoints(ctx, mirror.GetCollection(collectionID).GetShards())
	if err != nil {
		return err
	}
	objects, err := objstore.List(ctx, a.cluster.Env.Store, catalog.FormatDataPrefix(collectionID), "", 0)
	if err != nil {
		return err
	}
	records := mirror.GetCollectionRecords(collectionID)
	fileDamages, err := a.auditFiles(ctx, records, objects, depth)
	if err != nil {
		return err
	}
	mirror.SetFindings(collectionID, slices.Concat(
		catalog.AuditRecords(records, trimPoints), findUnlistedSnapshots(records, mirror.Epoch()), fileDamages))
	if mirror.CheckIntact(collectionID) == nil {
		return nil
	}
	// The damage may follow from a record that is older than several splits, and no remedy may abandon their shards.
	return mirror.ClaimListedManifests(ctx, collectionID)
}

// auditFiles returns the damaged files that queries or snapshots need. A listing only selects the files to read.
func (a *Auditor) auditFiles(
	ctx context.Context, records catalog.CollectionRecords, objects []objstore.ObjectInfo, depth depth,
) ([]catalog.Damage, error) {
	listedSizes, wasDamaged := map[string]uint64{}, map[string]bool{}
	for _, object := range objects {
		listedSizes[object.Key] = uint64(object.SizeBytes)
	}
	for _, damage := range a.cluster.Mirror.ListDamages(records.ID) {
		wasDamaged[damage.Key] = true
	}
	var probed, verified []catalog.Reference
	for key, reference := range records.IndexReferences() {
		sizeBytes, isListed := listedSizes[key]
		hasOtherSize := isListed && sizeBytes != reference.File.GetSizeBytes()
		switch {
		case reference.Use == catalog.UseNone:
		case hasOtherSize || wasDamaged[key] || depth.isSuspect != nil && depth.isSuspect(key):
			verified = append(verified, reference)
		case !isListed || depth.distrustsListing:
			probed = append(probed, reference)
		}
	}
	missing, err := a.selectDamaged(ctx, probed, probeConcurrency, a.probeFile)
	if err != nil {
		return nil, err
	}
	corrupt, err := a.selectDamaged(ctx, verified, verifyConcurrency, a.verifyFile)
	return append(missing, corrupt...), err
}

func (a *Auditor) probeFile(ctx context.Context, file *seguepb.FileReference) error {
	_, err := objstore.ReadRange(ctx, a.cluster.Env.Store, file.GetKey(), 0, make([]byte, 1))
	return err
}

// verifyFile reads a whole file under the background budget, unless it is missing.
func (a *Auditor) verifyFile(ctx context.Context, file *seguepb.FileReference) error {
	if err := a.probeFile(ctx, file); err != nil {
		return err
	}
	if _, err := a.runner.Budget.AcquireBudget(ctx, &seguepb.BudgetRequest{Bytes: file.GetSizeBytes()}); err != nil {
		return err
	}
	return catalog.VerifyFile(ctx, a.cluster.Env.Store, file)
}

func (a *Auditor) selectDamaged(
	ctx context.Context, references []catalog.Reference, concurrency int,
	checkFile func(context.Context, *seguepb.FileReference) error,
) (damages []catalog.Damage, _ error) {
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrency)
	for _, reference := range references {
		group.Go(func() error {
			damage := catalog.Damage{Kind: catalog.DamageFile, Key: reference.File.GetKey(), Reference: reference}
			switch err := checkFile(ctx, reference.File); {
			case errors.Is(err, objstore.ErrNotFound):
				damage.Problem = fmt.Sprintf("the %s file is missing", format.Kind(reference.File.GetKind()))
				damage.Missing = true
			case errors.Is(err, format.ErrCorrupt):
				damage.Problem = err.Error()
			default:
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			damages = append(damages, damage)
			return nil
		})
	}
	err := group.Wait()
	return damages, err
}

// findUnlistedSnapshots returns the snapshots of earlier terms that have references, and no entry that is complete
// or being dropped. An outdated directory looks like an interrupted creation, so none is released that has every shard.
func findUnlistedSnapshots(records catalog.CollectionRecords, epoch uint64) (damages []catalog.Damage) {
	names, isListed := map[string]string{}, map[string]bool{}
	for name, snapshot := range records.Snapshots {
		names[snapshot.GetId()] = name
		isListed[snapshot.GetId()] = snapshot.GetComplete() || catalog.IsSnapshotDropping(snapshot)
	}
	for _, shardID := range slices.Sorted(maps.Keys(records.Manifests)) {
		for _, snapshotID := range slices.Sorted(maps.Keys(records.Manifests[shardID].GetSnapshots())) {
			if isListed[snapshotID] || catalog.IsAttemptOfEpoch(snapshotID, epoch) {
				continue
			}
			isListed[snapshotID] = true
			damages = append(damages, catalog.Damage{
				Kind: catalog.DamageUnlistedSnapshot, Key: catalog.FormatManifestKey(records.ID, shardID),
				SnapshotID: snapshotID, SnapshotName: names[snapshotID],
				Problem: fmt.Sprintf("the manifest keeps the files of snapshot %s, whose directory entry is lost, "+
					"or whose creation or drop was interrupted", snapshotID),
			})
		}
	}
	return damages
}
