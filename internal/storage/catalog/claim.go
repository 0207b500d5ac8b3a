package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// To claim a record is to read it, compare it with the mirror's copy and its shadow, and store the mirror's epoch
// in it. A damaged record is reported instead, and a later claim ends that report if the record is intact again.

// LoadMirror claims the directory, and the record and listed manifests of each collection, dropped ones included.
// A damaged record does not make it fail.
func LoadMirror(ctx context.Context, catalog *Catalog, epoch uint64) (*Mirror, error) {
	return LoadMirrorWithMinRevisions(ctx, catalog, epoch, MinRevisions{})
}

// LoadMirrorWithMinRevisions is LoadMirror that reports a record below its entry in minRevisions as damaged.
func LoadMirrorWithMinRevisions(
	ctx context.Context, catalog *Catalog, epoch uint64, minRevisions MinRevisions,
) (*Mirror, error) {
	m := newEmptyMirror(catalog, epoch)
	m.minRevisions = MinRevisions{
		maps.Clone(minRevisions.Revisions), maps.Clone(minRevisions.SchemaChangeCounts), minRevisions.ReadCopy,
	}
	err := m.claim(ctx, directoryLocation, true, func(directory Record) error {
		// A rollback of the cluster record can give two coordinators the same epoch.
		if directory.GetHeader().GetEpoch() == epoch {
			return fmt.Errorf("%s already has epoch %d: %w", DirectoryKey, epoch, ErrFenced)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	m.requestShadowWrite(directoryLocation)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(recordConcurrency)
	for _, collectionID := range ListCollectionIDs(m.GetDirectory()) {
		group.Go(func() error {
			return m.claimCollection(groupContext, collectionID, CollectionRecords.ListRequiredShardIDs)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	m.pruneMinRevisions()
	return m, nil
}

// ClaimDirectory claims the directory. It returns ErrDamaged if that is damaged.
func (m *Mirror) ClaimDirectory(ctx context.Context) error {
	if err := m.claim(ctx, directoryLocation, true, m.storeEpoch); err != nil {
		return err
	}
	m.requestShadowWrite(directoryLocation)
	return m.CheckIntact(0)
}

// VerifyDirectory is ClaimDirectory, but needs only one read and waits for no update if the directory is intact.
func (m *Mirror) VerifyDirectory(ctx context.Context) error {
	known := m.GetDirectory()
	stored, err := m.catalog.load(ctx, directoryLocation)
	if IsUnreadable(err) || err == nil && isOlder(stored.record, known) {
		return m.ClaimDirectory(ctx)
	}
	return err
}

// ClaimCollection claims the record of a collection and every manifest that it can have.
func (m *Mirror) ClaimCollection(ctx context.Context, collectionID uint64) error {
	return m.claimCollection(ctx, collectionID, CollectionRecords.ListPossibleShardIDs)
}

func (m *Mirror) claimCollection(
	ctx context.Context, collectionID uint64, listShardIDs func(CollectionRecords) []uint32,
) error {
	isListed := !NewCollectionRecords(m.GetDirectory(), collectionID).Dropped
	if err := m.claim(ctx, locateCollection(collectionID), isListed, m.storeEpochIfPresent); err != nil {
		return err
	}
	records := m.GetCollectionRecords(collectionID)
	requiredIDs, shardIDs := records.ListRequiredShardIDs(), listShardIDs(records)
	for _, at := range m.listLocations(collectionID) {
		if at != locateCollection(collectionID) && !slices.Contains(shardIDs, at.shardID) {
			shardIDs = append(shardIDs, at.shardID)
		}
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(recordConcurrency)
	for _, shardID := range shardIDs {
		group.Go(func() error {
			isRequired := slices.Contains(requiredIDs, shardID)
			return m.claim(groupContext, locateManifest(collectionID, shardID), isRequired, m.storeEpochIfPresent)
		})
	}
	return group.Wait()
}

// ClaimManifest claims a manifest that a listing has found, unless the mirror has it.
func (m *Mirror) ClaimManifest(ctx context.Context, collectionID uint64, shardID uint32) error {
	if m.GetManifest(collectionID, shardID) != nil {
		return nil
	}
	return m.claim(ctx, locateManifest(collectionID, shardID), false, m.storeEpochIfPresent)
}

// ClaimListedManifests is ClaimManifest for each manifest of a collection that the bucket lists.
func (m *Mirror) ClaimListedManifests(ctx context.Context, collectionID uint64) error {
	objects, err := objstore.List(ctx, m.catalog.store, formatManifestPrefix(collectionID), "", 0)
	for index := 0; index < len(objects) && err == nil; index++ {
		if shardID, isManifest := ParseManifestKey(objects[index].Key); isManifest {
			err = m.ClaimManifest(ctx, collectionID, shardID)
		}
	}
	return err
}

func (m *Mirror) storeEpoch(record Record) error {
	if record.GetHeader().GetEpoch() == m.epoch {
		return ErrUnchanged
	}
	return nil
}

func (m *Mirror) storeEpochIfPresent(record Record) error {
	if record.GetHeader() == nil {
		return ErrUnchanged
	}
	return m.storeEpoch(record)
}

func (m *Mirror) claim(ctx context.Context, at location, isRequired bool, storeEpoch func(Record) error) error {
	entry, release, err := m.acquireEntry(ctx, at)
	if err != nil {
		return err
	}
	defer release()
	previous := m.getRecord(at)
	stored, damage, err := m.catalog.check(ctx, at, cmp.Or(previous, newRecord(at.kind)), isRequired)
	if damage != nil && stored.record.GetHeader() != nil && m.hasOtherBlockingDamage(at) {
		// The mirror's version may have caused that damage, and must not outrank one that an operator has restored.
		stored, damage, err = m.catalog.check(ctx, at, newRecord(at.kind), isRequired)
	}
	if err != nil {
		return err
	}
	if damage != nil && stored.record.GetHeader() != nil {
		if isSubstitute, err := m.catalog.isCompleteSubstitute(ctx, stored.record, damage.Copy); err != nil {
			return err
		} else if isSubstitute {
			damage, storeEpoch = nil, SupersedeLostVersions
		}
	}
	// The restoration of a manifest that has passed the audit loses nothing, so it counts as no divergence.
	if damage != nil && stored.record.GetHeader() != nil &&
		(at.kind != format.KindManifest || m.hasOtherBlockingDamage(at)) {
		damage = m.checkEarlierEpoch(entry, stored.record, damage)
	}
	if damage, err = m.checkMinRevision(ctx, at, stored.record, damage); err != nil {
		return err
	}
	if damage != nil {
		return m.reportRecordDamage(ctx, entry, stored.etag, damage)
	}
	if header := stored.record.GetHeader(); header != nil && header.GetEpoch() < m.epoch {
		entry.inherited = stored.record
	}
	m.setRecordDamage(at, nil)
	if previous != nil && stored.record.GetHeader() != nil && isOlder(stored.record, previous) {
		storeEpoch = SupersedeLostVersions
	}
	if _, err := m.swap(ctx, at, entry, stored, storeEpoch); !errors.Is(err, ErrDamaged) {
		return err
	}
	if damage := m.getRecordDamage(at); damage != nil && damage.Missing && !isRequired {
		// The previous leader's garbage collection has deleted it since the check.
		entry.stored.Store(&storedRecord{record: newRecord(at.kind)})
		m.setRecordDamage(at, nil)
	}
	return nil
}

// checkEarlierEpoch returns the damage of an intact record that is older than damage.Copy, or nil to accept it. If a
// leader has continued from an outdated version, the last version looks like a rollback once an operator puts it back.
// It accepts no manifest, whose files may have been deleted as orphans.
func (m *Mirror) checkEarlierEpoch(entry *mirrorEntry, stored Record, damage *Damage) *Damage {
	header, copyHeader := stored.GetHeader(), damage.Copy.GetHeader()
	followsInherited := entry.inherited != nil && header.GetEpoch() < m.epoch && isOlder(entry.inherited, stored)
	if followsInherited && damage.at.kind != format.KindManifest && hasSameContent(entry.inherited, damage.Copy) {
		return nil
	}
	// Within one history, a later version has a higher revision.
	if followsInherited || header.GetRevision() >= copyHeader.GetRevision() {
		damage.HasDiverged = true
		damage.Problem = fmt.Sprintf("the stored record (epoch %d, revision %d) and its copy (epoch %d, revision %d) "+
			"have diverged", header.GetEpoch(), header.GetRevision(), copyHeader.GetEpoch(), copyHeader.GetRevision())
	}
	return damage
}

func hasSameContent(record, other Record) bool {
	record = proto.CloneOf(record)
	setHeader(record, other.GetHeader())
	return proto.Equal(record, other)
}
