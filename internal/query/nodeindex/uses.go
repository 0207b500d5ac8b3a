package nodeindex

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
)

const (
	// maxScalarTargets bounds the scalar indexes that reads add, which use 5.6 bytes per row each. It omits
	// that of the primary key, without which each page of a query tests every row.
	maxScalarTargets = 16
	// maxInitialFields is the number of fields that are prepared before any filter reads them.
	maxInitialFields = 6
	// maxInitialStringLength excludes fields that probably hold text rather than labels.
	maxInitialStringLength = 1024
	// useTimeout is the time without a read after which a structure is dropped.
	useTimeout = 30 * time.Minute
	// An expiry time is a multiple of expiryStep, so that it rarely has to be shared again.
	expiryStep = 10 * time.Minute
	// maxSharedUseBytes bounds a use in a node's report. One with a longer path stays local to the node.
	maxSharedUseBytes = 256
)

const (
	scalarIndex  = seguepb.FilterStructure_FILTER_STRUCTURE_SCALAR_INDEX
	copiedColumn = seguepb.FilterStructure_FILTER_STRUCTURE_COPIED_COLUMN
	compactRows  = seguepb.FilterStructure_FILTER_STRUCTURE_COMPACT_ROWS
)

// use is the need of one structure for one target.
type use struct {
	target       filter.IndexTarget
	structure    seguepb.FilterStructure
	isPrimaryKey bool
	// isRead is set by a read, and cleared when expiryTime is extended for it.
	isRead atomic.Bool
	// isConfirmed is set once a read on any node has had the use.
	isConfirmed atomic.Bool

	// useList.mutex guards the fields below. expiryTime follows the reads of all nodes, and sharedExpiryTime is
	// its value on the coordinator. Both are zero if no read has had the use.
	expiryTime, sharedExpiryTime time.Time
	// A declared use does not expire. An initial one is a guess, which lasts until the reads are known.
	isDeclared, isInitial bool
}

// needs is the structures to build. It is immutable.
type needs struct {
	uses           []*use
	scalarTargets  []filter.IndexTarget
	copiedColumns  filter.ColumnSet
	hasCompactRows bool
	// undeclaredCount is the part of scalarTargets that maxScalarTargets bounds.
	undeclaredCount int
	// defersCodeCopies keeps the ordered codes and the compact rows that exist, and builds none.
	defersCodeCopies bool
}

func (n *needs) deferCodeCopies() *needs {
	result := *n
	result.defersCodeCopies = true
	return &result
}

func newNeeds(uses []*use) *needs {
	needed := &needs{uses: uses}
	for _, known := range uses {
		if known.structure == compactRows {
			needed.hasCompactRows = true
			continue
		}
		if known.structure == copiedColumn {
			needed.copiedColumns |= known.target.GetColumns()
			continue
		}
		needed.scalarTargets = append(needed.scalarTargets, known.target)
		if !known.isDeclared && !known.isPrimaryKey {
			needed.undeclaredCount++
		}
	}
	return needed
}

func (n *needs) findUse(target filter.IndexTarget, structure seguepb.FilterStructure) *use {
	for _, known := range n.uses {
		if known.structure == structure && known.target.Equal(target) {
			return known
		}
	}
	return nil
}

// listSearchedTargets returns those of scalarTargets that a read has used, and on whose field a search has filtered.
func (n *needs) listSearchedTargets() (targets []filter.IndexTarget) {
	var searchedColumns filter.ColumnSet
	for _, known := range n.uses {
		if known.structure == copiedColumn && known.isConfirmed.Load() {
			searchedColumns |= known.target.GetColumns()
		}
	}
	for _, known := range n.uses {
		if known.structure == scalarIndex && known.isConfirmed.Load() &&
			known.target.GetColumns()&searchedColumns != 0 {
			targets = append(targets, known.target)
		}
	}
	return targets
}

func (n *needs) isFull(structure seguepb.FilterStructure) bool {
	return structure == scalarIndex && n.undeclaredCount >= maxScalarTargets
}

// useList decides which structures a collection has.
type useList struct {
	// fieldTargets has the target of each scalar field.
	fieldTargets atomic.Pointer[[]filter.IndexTarget]
	keyTarget    filter.IndexTarget
	// mutex serializes the stores to needs, and guards schema and initialExpiryTime.
	mutex             sync.Mutex
	schema            *seguepb.Schema
	needs             atomic.Pointer[needs]
	initialExpiryTime time.Time
}

func isInitialField(field *seguepb.Field) bool {
	isShort := field.GetType() < schema.TypeString ||
		field.GetType() == schema.TypeString && field.GetMaxLength() <= maxInitialStringLength
	return isShort && !field.GetPrimaryKey()
}

func newUseList(collection *seguepb.Schema) *useList {
	l := &useList{initialExpiryTime: time.Now().Add(useTimeout)}
	l.extendSchema(collection)
	l.keyTarget = filter.GetFieldTarget(collection, schema.FindPrimaryKey(collection).GetId())
	l.needs.Store(&needs{})
	for _, field := range collection.GetFields() {
		if isInitialField(field) && len(l.getNeeds().scalarTargets) < maxInitialFields {
			target := filter.GetFieldTarget(collection, field.GetId())
			l.ensureUseLocked(target, scalarIndex).isInitial = true
			l.ensureUseLocked(target, copiedColumn).isInitial = true
		}
	}
	return l
}

// extendSchema ignores a schema without further fields.
func (l *useList) extendSchema(collection *seguepb.Schema) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(collection.GetFields()) <= len(l.schema.GetFields()) {
		return
	}
	var targets []filter.IndexTarget
	for _, field := range collection.GetFields() {
		if !schema.IsSearchable(field) {
			targets = append(targets, filter.GetFieldTarget(collection, field.GetId()))
		}
	}
	l.schema = collection
	l.fieldTargets.Store(&targets)
}

func (l *useList) getNeeds() *needs { return l.needs.Load() }

// ensureUseLocked returns the use, which it adds if it is new. target must not alias a request.
func (l *useList) ensureUseLocked(target filter.IndexTarget, structure seguepb.FilterStructure) *use {
	needed := l.getNeeds()
	if known := needed.findUse(target, structure); known != nil {
		return known
	}
	added := &use{target: target, structure: structure, isPrimaryKey: target.Equal(l.keyTarget)}
	l.needs.Store(newNeeds(append(slices.Clone(needed.uses), added)))
	return added
}

// isFilterUse reports whether encoded is for a structure of this package that filters need.
func isFilterUse(encoded *seguepb.FilterUse) bool {
	return encoded.GetStructure() == scalarIndex || encoded.GetStructure() == copiedColumn
}

// admitUseLocked is ensureUseLocked for the use of a read. It returns nil if that is invalid or exceeds the limit.
func (l *useList) admitUseLocked(encoded *seguepb.FilterUse) *use {
	structure := encoded.GetStructure()
	target, err := filter.NewIndexTarget(l.schema, encoded.GetFieldId(), encoded.GetPath(), encoded.GetIsElements())
	if err != nil || !isFilterUse(encoded) && structure != compactRows {
		return nil
	}
	if needed := l.getNeeds(); needed.isFull(structure) && !target.Equal(l.keyTarget) {
		return needed.findUse(target, structure)
	}
	return l.ensureUseLocked(target, structure)
}

func encodeUse(target filter.IndexTarget, structure seguepb.FilterStructure) *seguepb.FilterUse {
	fieldID, path, isElements := target.GetParameters()
	return &seguepb.FilterUse{Structure: structure, FieldId: fieldID, Path: path, IsElements: isElements}
}

// recordRead reports whether the read has added or confirmed a use.
func (l *useList) recordRead(targets []filter.IndexTarget, filteredColumns filter.ColumnSet) (isAdded bool) {
	for _, target := range targets {
		isAdded = l.recordUse(target, scalarIndex) || isAdded
	}
	for _, target := range *l.fieldTargets.Load() {
		if filteredColumns&target.GetColumns() != 0 {
			isAdded = l.recordUse(target, copiedColumn) || isAdded
		}
	}
	return isAdded
}

func (l *useList) recordUse(target filter.IndexTarget, structure seguepb.FilterStructure) (isAdded bool) {
	needed := l.getNeeds()
	if known := needed.findUse(target, structure); known != nil {
		// The load avoids a store to a cache line that every read shares.
		if !known.isRead.Load() {
			known.isRead.Store(true)
		}
		return !known.isConfirmed.Load() && !known.isConfirmed.Swap(true)
	}
	if needed.isFull(structure) && !target.Equal(l.keyTarget) {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	added := l.admitUseLocked(encodeUse(target, structure))
	if added != nil {
		added.isRead.Store(true)
		added.isConfirmed.Store(true)
	}
	return added != nil
}

// expireUses extends the uses that reads have had since the last call, and drops those that have expired.
func (l *useList) expireUses() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.expireUsesLocked()
}

func (l *useList) expireUsesLocked() {
	now := time.Now()
	var retained []*use
	for _, known := range l.getNeeds().uses {
		if known.isRead.Swap(false) {
			known.extendExpiry(now.Add(useTimeout + expiryStep).Truncate(expiryStep))
		}
		if known.isDeclared || now.Before(known.expiryTime) || known.isInitial && now.Before(l.initialExpiryTime) {
			retained = append(retained, known)
		}
	}
	l.needs.Store(newNeeds(retained))
}

func (u *use) extendExpiry(expiryTime time.Time) {
	if expiryTime.After(u.expiryTime) {
		u.expiryTime = expiryTime
	}
}

// setExternalUses reports whether it has added or confirmed a use.
func (l *useList) setExternalUses(declared []filter.IndexTarget, shared []*seguepb.FilterUse) (isAdded bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	previous := l.getNeeds()
	for _, known := range previous.uses {
		known.isDeclared, known.sharedExpiryTime = false, time.Time{}
	}
	if slices.ContainsFunc(shared, isFilterUse) {
		l.initialExpiryTime = time.Time{}
	}
	for _, target := range declared {
		l.ensureUseLocked(target, scalarIndex).isDeclared = true
		fieldID, _, _ := target.GetParameters()
		l.ensureUseLocked(filter.GetFieldTarget(l.schema, fieldID), copiedColumn).isInitial = true
	}
	// This makes room for the shared uses.
	l.expireUsesLocked()
	for _, encoded := range shared {
		if known := l.admitUseLocked(encoded); known != nil {
			known.sharedExpiryTime = time.Unix(encoded.GetExpiryUnixSeconds(), 0)
			known.extendExpiry(known.sharedExpiryTime)
			isAdded = !known.isConfirmed.Swap(true) || isAdded
		}
	}
	l.expireUsesLocked()
	isNew := func(known *use) bool { return !slices.Contains(previous.uses, known) }
	return isAdded || slices.ContainsFunc(l.getNeeds().uses, isNew)
}

// ExtendSchema must precede the uses of an added field.
func (x *Index) ExtendSchema(collection *seguepb.Schema) { x.uses.extendSchema(collection) }

// SetExternalUses sets the targets that the collection declares, and the uses that the coordinator has from all nodes.
// A replica that loads afterwards builds their structures in LoadManifest and Update.
func (x *Index) SetExternalUses(declared []filter.IndexTarget, shared *seguepb.FilterUses) {
	if x.uses.setExternalUses(declared, shared.GetUses()) {
		x.scheduleUrgentUpdates()
	}
}

// ListUnsharedUses returns the uses that SetExternalUses has not received, or only with an earlier expiry.
func (x *Index) ListUnsharedUses() (unshared []*seguepb.FilterUse) {
	x.uses.mutex.Lock()
	defer x.uses.mutex.Unlock()
	x.uses.expireUsesLocked()
	for _, known := range x.uses.getNeeds().uses {
		if known.expiryTime.After(known.sharedExpiryTime) && time.Now().Before(known.expiryTime) {
			encoded := encodeUse(known.target, known.structure)
			encoded.ExpiryUnixSeconds = known.expiryTime.Unix()
			if proto.Size(encoded) <= maxSharedUseBytes {
				unshared = append(unshared, encoded)
			}
		}
	}
	return unshared
}
