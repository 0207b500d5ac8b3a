package catalog

import (
	"context"
	"fmt"
	"maps"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/model/schema"
)

// A record that is rolled back together with its shadow looks intact. Only a revision that the previous leader has
// stored outside the bucket shows it, or a schema epoch in the directory. See
// journal/bugs/bug-2807-rollback-with-shadow.md.

// MinRevisions is what an earlier leader has stored outside the bucket. Its keys are collection IDs.
type MinRevisions struct {
	// Revisions has that of the directory at key 0.
	Revisions map[uint64]uint64
	// SchemaChangeCounts has the result of schema.CountChanges at each of those revisions, if it is known.
	SchemaChangeCounts map[uint64]uint64
	// ReadCopy returns a collection's record as of a schema change or a split, or nil.
	ReadCopy func(ctx context.Context, collectionID uint64) (*seguepb.CollectionRecord, error)
}

// checkMinRevision returns the damage of a record whose stored version and copies are all outdated, and otherwise
// damage. That is the result of the other checks, and may be nil.
func (m *Mirror) checkMinRevision(ctx context.Context, at location, stored Record, damage *Damage) (*Damage, error) {
	if at.kind == format.KindManifest || damage == nil && stored.GetHeader() == nil {
		return damage, nil
	}
	latest := stored
	if damage != nil {
		latest = damage.Copy
	}
	if damage != nil && damage.HasDiverged || !m.isOutdated(at, latest) {
		if collection, isCollection := stored.(*seguepb.CollectionRecord); isCollection && damage != nil {
			damage.LacksSchemaChanges = damage.HasDiverged &&
				schema.CountChanges(collection) > schema.CountChanges(getCollectionRecord(latest))
		}
		return damage, nil
	}
	if damage == nil {
		damage = &Damage{Kind: DamageRecord, Key: at.key, Copy: stored, at: at}
	}
	if err := m.selectExternalCopy(ctx, damage); err != nil {
		return nil, err
	}
	if stored.GetHeader() != nil {
		damage.Problem = fmt.Sprintf(
			"the %s record was rolled back to revision %d",
			at.kind,
			stored.GetHeader().GetRevision(),
		)
	}
	if latest != nil {
		damage.Problem += ", and its shadow is no later than a lost change"
	}
	damage.HasOutdatedCopy = damage.Copy != nil && m.isOutdated(at, damage.Copy)
	damage.LacksSchemaChanges = damage.HasOutdatedCopy &&
		m.mayLackSchemaChanges(at.collectionID, getCollectionRecord(damage.Copy))
	return damage, nil
}

// getCollectionRecord returns nil unless record is that of a collection.
func getCollectionRecord(record Record) *seguepb.CollectionRecord {
	collection, _ := record.(*seguepb.CollectionRecord)
	return collection
}

// isOutdated accepts a nil record.
func (m *Mirror) isOutdated(at location, record Record) bool {
	minRevision := m.minRevisions.Revisions[at.collectionID]
	if record == nil {
		return minRevision > 0
	}
	return record.GetHeader().GetRevision() < minRevision ||
		m.precedesPublishedEpoch(at.collectionID, getCollectionRecord(record).GetSchema())
}

func (m *Mirror) precedesPublishedEpoch(collectionID uint64, collectionSchema *seguepb.Schema) bool {
	return collectionID != 0 && collectionSchema.GetEpoch() < m.GetDirectory().GetSchemaEpochs()[collectionID]
}

// mayLackSchemaChanges reports whether rows can have fields, partitions or shards that an outdated record lacks.
func (m *Mirror) mayLackSchemaChanges(collectionID uint64, outdated *seguepb.CollectionRecord) bool {
	minCount, isKnown := m.minRevisions.SchemaChangeCounts[collectionID]
	// The creation of a further partition leaves the epoch as it is. So does a split, which the manifests show.
	return m.precedesPublishedEpoch(collectionID, outdated.GetSchema()) || schema.CountChanges(outdated) < minCount ||
		!isKnown && outdated.GetSchema().GetLastPartitionId() > 0
}

// selectExternalCopy replaces damage.Copy with the result of MinRevisions.ReadCopy if that is later.
func (m *Mirror) selectExternalCopy(ctx context.Context, damage *Damage) error {
	collectionID := damage.at.collectionID
	// Without a count, the copy can be from a history that a repair under an earlier release has abandoned.
	minCount := m.minRevisions.SchemaChangeCounts[collectionID]
	if minCount == 0 {
		return nil
	}
	external, err := m.minRevisions.ReadCopy(ctx, collectionID)
	if schema.CountChanges(external) >= minCount && (damage.Copy == nil || isOlder(damage.Copy, external)) {
		damage.Copy = external
	}
	return err
}

// pruneMinRevisions keeps only the entries of damaged records. It ends the load of the mirror.
func (m *Mirror) pruneMinRevisions() {
	isUnneeded := func(collectionID, _ uint64) bool {
		damage := m.getRecordDamage(locateDirectoryOrCollection(collectionID))
		return damage == nil || damage.HasDiverged
	}
	maps.DeleteFunc(m.minRevisions.Revisions, isUnneeded)
	maps.DeleteFunc(m.minRevisions.SchemaChangeCounts, isUnneeded)
}

// GetMinRevision returns the revision that the next leader may require of a collection's record (0: the directory).
func (m *Mirror) GetMinRevision(collectionID uint64) uint64 {
	at := locateDirectoryOrCollection(collectionID)
	record, damage := m.getRecord(at), m.getRecordDamage(at)
	switch {
	case damage == nil && record != nil:
		return record.GetHeader().GetRevision()
	case damage == nil || damage.HasDiverged:
		// An operator may keep either version of a diverged record.
		return 0
	case record == nil:
		return m.minRevisions.Revisions[collectionID]
	}
	return max(record.GetHeader().GetRevision(), m.minRevisions.Revisions[collectionID])
}

// GetMinSchemaChangeCount returns the entry of MinRevisions.SchemaChangeCounts for the next leader. Call it after
// GetMinRevision, so that the count is of no earlier revision.
func (m *Mirror) GetMinSchemaChangeCount(collectionID uint64) (count uint64, isKnown bool) {
	damage, record := m.getRecordDamage(locateCollection(collectionID)), m.GetCollection(collectionID)
	if count = schema.CountChanges(record); record != nil && (damage == nil || !damage.HasOutdatedCopy) {
		return count, true
	}
	minCount, isKnown := m.minRevisions.SchemaChangeCounts[collectionID]
	return max(count, minCount), isKnown
}

// supersedeRemovals gives the row removal of a restored record a revision above those of its lost versions. A replica
// ignores a revision that it has applied, and a segment is not rewritten for one that it has.
func supersedeRemovals(record Record) {
	if collection, _ := record.(*seguepb.CollectionRecord); collection.GetRowRemoval() != nil {
		collection.RowRemoval.Revision = max(collection.RowRemoval.GetRevision()+1, record.GetHeader().GetRevision())
	}
}

func locateDirectoryOrCollection(collectionID uint64) location {
	if collectionID == 0 {
		return directoryLocation
	}
	return locateCollection(collectionID)
}
