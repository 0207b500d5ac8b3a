package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
)

// ErrDamaged matches every *Damage.
var ErrDamaged = errors.New("an object of the bucket is damaged")

// DamageKind selects the remedy of a Damage.
type DamageKind int

// The kinds of damage, in the order of their repair.
const (
	// DamageRecord is a record that is missing, corrupt or older than a known copy.
	DamageRecord DamageKind = iota + 1
	// DamageFlushSequence is a manifest whose flush sequence is below its log's trim point.
	DamageFlushSequence
	// DamageSnapshotReference is a manifest without the reference of a complete snapshot.
	DamageSnapshotReference
	// DamageCodebookEntry is a collection record without a codebook that a manifest uses.
	DamageCodebookEntry
	// DamageFile is an immutable file that is missing or corrupt.
	DamageFile
	// DamageUnlistedSnapshot is a manifest with the reference of a snapshot that is neither complete nor dropped.
	DamageUnlistedSnapshot
)

// Damage is an object that contradicts the records. Package audit repairs it.
type Damage struct {
	Kind    DamageKind
	Key     string
	Problem string
	// Missing is set if the object does not exist.
	Missing bool

	// Copy is the latest intact version of a damaged record, or nil.
	Copy Record
	// HasDiverged is set if the stored record is intact and has changes that Copy lacks.
	HasDiverged bool
	// HasOutdatedCopy is set if a version after Copy is lost.
	HasOutdatedCopy bool
	// LacksSchemaChanges is set if rows may have fields, partitions or shards that Copy lacks, whose IDs it would reuse.
	LacksSchemaChanges bool
	// ShardID is set for a manifest, and the next two fields for a snapshot, as far as they are known.
	ShardID                  uint32
	SnapshotID, SnapshotName string
	// Reference is set for DamageFile. For DamageCodebookEntry it is an index that uses the codebook.
	Reference Reference

	at location
}

func (d *Damage) Error() string {
	return fmt.Sprintf("%s is damaged: %s; run seguectl repair", d.Key, d.Problem)
}

// Is matches ErrDamaged.
func (d *Damage) Is(target error) bool { return target == ErrDamaged }

// GRPCStatus has a code that callers do not retry.
func (d *Damage) GRPCStatus() *status.Status { return status.New(codes.FailedPrecondition, d.Error()) }

// IsDerived reports whether the damaged object is a file that can be computed from the segments.
func (d *Damage) IsDerived() bool {
	kind := format.Kind(d.Reference.File.GetKind())
	return d.Kind == DamageFile && (kind == format.KindIndex || kind == format.KindCodebook)
}

// IsBlocking reports whether the damage stops every change of its collection. An unlisted snapshot, and a file
// that is derived or that only snapshots use, say nothing about the live rows.
func (d *Damage) IsBlocking() bool {
	if d.Kind == DamageFile {
		return d.Reference.Use == UseQuery && !d.IsDerived()
	}
	return d.Kind != DamageUnlistedSnapshot
}

// ListDamages returns, in key order, the damaged records and the audit's findings of a collection (0: the directory).
func (m *Mirror) ListDamages(collectionID uint64) []Damage {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	damages := slices.Clone(m.findings[collectionID])
	for _, damage := range m.recordDamages[collectionID] {
		damages = append(damages, *damage)
	}
	slices.SortStableFunc(damages, func(left, right Damage) int { return cmp.Compare(left.Key, right.Key) })
	return damages
}

// CheckIntact returns the first blocking damage of a collection (0: the directory), or nil.
func (m *Mirror) CheckIntact(collectionID uint64) error {
	for _, damage := range m.ListDamages(collectionID) {
		if damage.IsBlocking() {
			return &damage
		}
	}
	return nil
}

// SetFindings replaces the damage that the last audit of a collection has found beside that of single records.
// Records that have passed the audit replace their shadows.
func (m *Mirror) SetFindings(collectionID uint64, findings []Damage) {
	m.mutex.Lock()
	isChanged := len(m.findings[collectionID])+len(findings) > 0
	if isChanged {
		m.findings[collectionID] = findings
	}
	m.mutex.Unlock()
	if isChanged {
		m.notifySubscribers(collectionID)
	}
	if m.CheckIntact(collectionID) == nil {
		for _, at := range m.listLocations(collectionID) {
			m.requestShadowWrite(at)
		}
	}
}

// hasOtherBlockingDamage reports whether more than the damage of the record at blocks its collection.
func (m *Mirror) hasOtherBlockingDamage(at location) bool {
	return slices.ContainsFunc(m.ListDamages(at.collectionID), func(damage Damage) bool {
		return damage.IsBlocking() && damage.at != at
	})
}

func (m *Mirror) getRecordDamage(at location) *Damage {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.recordDamages[at.collectionID][at]
}

// setRecordDamage requires the entry's slot. damage is nil for an intact record.
func (m *Mirror) setRecordDamage(at location, damage *Damage) {
	if damage == nil && m.getRecordDamage(at) == nil {
		return
	}
	m.mutex.Lock()
	if m.recordDamages[at.collectionID] == nil {
		m.recordDamages[at.collectionID] = map[location]*Damage{}
	}
	m.recordDamages[at.collectionID][at] = damage
	if damage == nil {
		delete(m.recordDamages[at.collectionID], at)
	}
	m.mutex.Unlock()
	m.notifySubscribers(at.collectionID)
}

// reportRecordDamage makes the mirror show the record's copy, which readers can still use. etag is that of the
// damaged object. It requires the entry's slot.
func (m *Mirror) reportRecordDamage(ctx context.Context, entry *mirrorEntry, etag string, damage *Damage) error {
	// To a deposed coordinator, a deletion by its successor looks like damage.
	epochError := m.VerifyEpoch(ctx)
	if errors.Is(epochError, ErrFenced) {
		return epochError
	}
	entry.stored.Store(&storedRecord{cmp.Or(damage.Copy, newRecord(damage.at.kind)), etag})
	m.setRecordDamage(damage.at, damage)
	// The shadow may be lost too. An operator replaces that of a diverged record to keep the stored version.
	if epochError == nil && entry.hadShadow.Load() && !damage.HasDiverged {
		m.requestShadowWrite(damage.at)
	}
	return nil
}

// SupersedeLostVersions is a mutation function that gives a record a revision above those of its lost versions,
// which nodes may still hold. That revision is the time, which exceeds any count of swaps.
func SupersedeLostVersions(record Record) error {
	setHeader(record, &seguepb.RecordHeader{
		Revision: uint64(time.Now().UnixMilli()), Epoch: record.GetHeader().GetEpoch(),
	})
	return nil
}

// replaceContent returns a mutation function that makes a record a copy of replacement.
func replaceContent(replacement Record) func(Record) error {
	return func(record Record) error {
		proto.Reset(record)
		proto.Merge(record, replacement)
		return SupersedeLostVersions(record)
	}
}

// RestoreRecord replaces a record that a claim has found damaged with replacement, unless it is intact by now.
// It fails if the object has changed since that claim.
func (m *Mirror) RestoreRecord(ctx context.Context, damage Damage, replacement Record) error {
	entry, release, err := m.acquireEntry(ctx, damage.at)
	if err != nil {
		return err
	}
	defer release()
	if m.getRecordDamage(damage.at) == nil {
		return nil
	}
	if err := m.VerifyEpoch(ctx); err != nil {
		return err
	}
	etag, err := QuarantineObject(ctx, m.catalog.store, damage.Key)
	if err != nil {
		return err
	}
	if etag != entry.stored.Load().etag {
		return fmt.Errorf("%s has changed since the audit", damage.Key)
	}
	_, err = m.swap(ctx, damage.at, entry, *entry.stored.Load(), func(record Record) error {
		err := replaceContent(replacement)(record)
		if header := record.GetHeader(); damage.HasOutdatedCopy || damage.HasDiverged {
			// An earlier repair can have taken the minimum revision from a clock that was ahead.
			header.Revision = max(header.Revision, m.minRevisions.Revisions[damage.at.collectionID])
			supersedeRemovals(record)
		}
		return err
	})
	if err == nil {
		m.setRecordDamage(damage.at, nil)
		m.requestShadowWrite(damage.at)
	}
	return err
}
