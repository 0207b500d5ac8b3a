package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const recordConcurrency = 64

// IsUnreadable reports whether err says that an object is missing or corrupt.
func IsUnreadable(err error) bool {
	return errors.Is(err, objstore.ErrNotFound) || errors.Is(err, format.ErrCorrupt)
}

// isOlder reports whether record was stored before other. The epoch comes first, because a coordinator
// that knows no shadows may have continued from a lower revision.
func isOlder(record, other Record) bool {
	left, right := record.GetHeader(), other.GetHeader()
	return cmp.Or(
		cmp.Compare(left.GetEpoch(), right.GetEpoch()),
		cmp.Compare(left.GetRevision(), right.GetRevision()),
	) < 0
}

// findDamage compares the results of load with known, a version that was stored before the load began, or
// an empty record. It returns nil if the record is intact.
func findDamage(at location, loaded Record, loadError error, known Record) *Damage {
	damage := &Damage{Kind: DamageRecord, Key: at.key, ShardID: at.shardID, at: at}
	if known.GetHeader() != nil {
		damage.Copy = known
	}
	switch {
	case errors.Is(loadError, objstore.ErrNotFound):
		damage.Problem, damage.Missing = fmt.Sprintf("the %s record is missing", at.kind), true
	case loadError != nil:
		damage.Problem = errors.Unwrap(loadError).Error()
	case isOlder(loaded, known):
		damage.Problem = fmt.Sprintf("the %s record was rolled back from revision %d to revision %d",
			at.kind, known.GetHeader().GetRevision(), loaded.GetHeader().GetRevision())
	default:
		return nil
	}
	return damage
}

// check reads a record and its shadow, and compares the record with the later of the shadow and known. A record
// that is not required may be absent, and counts as absent if it is corrupt and has no copy.
func (c *Catalog) check(
	ctx context.Context, at location, known Record, isRequired bool,
) (storedRecord, *Damage, error) {
	var shadow storedRecord
	var shadowError error
	var group sync.WaitGroup
	group.Go(func() { shadow, shadowError = c.load(ctx, at.locateShadow()) })
	stored, err := c.load(ctx, at)
	group.Wait()
	if shadowError != nil && !IsUnreadable(shadowError) {
		return storedRecord{}, nil, shadowError
	}
	if isOlder(known, shadow.record) {
		known = shadow.record
	}
	if isOlder(stored.record, known) {
		// The record and then its shadow may have been stored between the two reads.
		stored, err = c.load(ctx, at)
	}
	if err != nil && !IsUnreadable(err) {
		return storedRecord{}, nil, err
	}
	damage := findDamage(at, stored.record, err, known)
	if damage == nil || !isRequired && (damage.Missing || damage.Copy == nil) {
		return stored, nil, nil
	}
	if at == directoryLocation && damage.Missing && damage.Copy == nil {
		// The first leader creates the directory. A purge keeps the last collection's record.
		objects, err := objstore.List(ctx, c.store, CollectionsPrefix, "", 1)
		if err != nil || len(objects) == 0 {
			return stored, nil, err
		}
	}
	return stored, damage, nil
}

// readIntact returns the latest intact version of a record, or nil, and the record's damage.
func readIntact[R Record](
	ctx context.Context, c *Catalog, at location, isRequired bool,
) (record R, _ []Damage, _ error) {
	stored, damage, err := c.check(ctx, at, newRecord(at.kind), isRequired)
	switch {
	case damage != nil:
		record, _ = damage.Copy.(R)
		return record, []Damage{*damage}, nil
	case err != nil || stored.record.GetHeader() == nil:
		return record, nil, err
	}
	return stored.record.(R), nil, nil
}

// CheckDirectory returns the latest intact version of the directory, or nil, and its damage.
func (c *Catalog) CheckDirectory(ctx context.Context) (*seguepb.Directory, []Damage, error) {
	return readIntact[*seguepb.Directory](ctx, c, directoryLocation, true)
}

// CheckCollection reads every record of a collection and returns the damaged ones. For each of these the
// result has the latest intact version, if there is one. It writes nothing.
func (c *Catalog) CheckCollection(
	ctx context.Context, directory *seguepb.Directory, collectionID uint64,
) (records CollectionRecords, damages []Damage, err error) {
	records = NewCollectionRecords(directory, collectionID)
	records.Collection, damages, err = readIntact[*seguepb.CollectionRecord](
		ctx, c, locateCollection(collectionID), !records.Dropped)
	if err != nil {
		return records, nil, err
	}
	requiredIDs := records.ListRequiredShardIDs()
	var mutex sync.Mutex
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(recordConcurrency)
	for _, shardID := range records.ListPossibleShardIDs() {
		group.Go(func() error {
			manifest, found, err := readIntact[*seguepb.Manifest](
				groupContext, c, locateManifest(collectionID, shardID), slices.Contains(requiredIDs, shardID))
			mutex.Lock()
			defer mutex.Unlock()
			damages = append(damages, found...)
			if manifest != nil {
				records.Manifests[shardID] = manifest
			}
			return err
		})
	}
	err = group.Wait()
	return records, damages, err
}
