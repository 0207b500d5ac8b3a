package catalog

import (
	"fmt"
	"maps"

	"github.com/segue-db/segue/internal/format"
)

// A record that is rolled back together with its shadow looks intact. Only a revision that the previous leader has
// stored outside the bucket shows it. See journal/bugs/bug-2807-rollback-with-shadow.md.

// checkMinRevision returns the damage of a record that is intact but below its minimum revision, or nil.
func (m *Mirror) checkMinRevision(at location, stored Record) *Damage {
	if at.kind == format.KindManifest {
		return nil
	}
	revision, minRevision := stored.GetHeader().GetRevision(), m.minRevisions[at.collectionID]
	if stored.GetHeader() == nil || revision >= minRevision {
		return nil
	}
	return &Damage{
		Kind:            DamageRecord,
		Key:             at.key,
		Copy:            stored,
		HasOutdatedCopy: true,
		at:              at,
		Problem: fmt.Sprintf(
			"the %s record was rolled back from revision %d to revision %d, and its shadow is no later",
			at.kind,
			minRevision,
			revision,
		),
	}
}

// pruneMinRevisions keeps only the minimum revisions that have caused damage. It ends the load of the mirror.
func (m *Mirror) pruneMinRevisions() {
	maps.DeleteFunc(m.minRevisions, func(collectionID, _ uint64) bool {
		damage := m.getRecordDamage(locateDirectoryOrCollection(collectionID))
		return damage == nil || !damage.HasOutdatedCopy
	})
}

// GetMinRevision returns the revision that the next leader may require of a collection's record (0: the directory).
func (m *Mirror) GetMinRevision(collectionID uint64) uint64 {
	at := locateDirectoryOrCollection(collectionID)
	record, damage := m.getRecord(at), m.getRecordDamage(at)
	switch {
	case record == nil || damage != nil && damage.HasDiverged:
		// An operator may keep either version of a diverged record.
		return 0
	case damage == nil:
		return record.GetHeader().GetRevision()
	}
	return max(record.GetHeader().GetRevision(), m.minRevisions[collectionID])
}

func locateDirectoryOrCollection(collectionID uint64) location {
	if collectionID == 0 {
		return directoryLocation
	}
	return locateCollection(collectionID)
}
