package nodeindex

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
)

const (
	// maxScalarTargets bounds the scalar indexes that reads add, which use 5.6 bytes per row each.
	maxScalarTargets = 16
	// maxInitialFields is the number of fields that are prepared before any filter reads them.
	maxInitialFields = 4
	// maxInitialStringLength excludes fields that probably hold text rather than labels.
	maxInitialStringLength = 1024
	// useTimeout is the time without a read after which a structure is dropped.
	useTimeout = 30 * time.Minute
)

// structure is a kind of derived data.
type structure int

const (
	// structureScalarIndex is a scalar index in each segment, merged index and set of unflushed rows.
	structureScalarIndex structure = iota
	// structureCopiedColumn is a copy of a field's values in each merged index.
	structureCopiedColumn
)

// use is the need of one structure for one target.
type use struct {
	target    filter.IndexTarget
	structure structure
	// isRead is set by a read, and cleared when expiryTime is extended for it.
	isRead atomic.Bool
	// useList.mutex guards the fields below.
	expiryTime time.Time
	// isInitial is set until a read has needed the structure.
	isInitial bool
}

// needs is the structures to build. It is immutable.
type needs struct {
	uses          []*use
	scalarTargets []filter.IndexTarget
	copiedColumns filter.ColumnSet
}

func (n *needs) findUse(target filter.IndexTarget, kind structure) *use {
	for _, known := range n.uses {
		if known.structure == kind && known.target.Equal(target) {
			return known
		}
	}
	return nil
}

// useList decides which structures a collection has.
type useList struct {
	schema *seguepb.Schema
	// fieldTargets has the target of each scalar field.
	fieldTargets []filter.IndexTarget
	// mutex serializes the stores to needs.
	mutex sync.Mutex
	needs atomic.Pointer[needs]
}

func isInitialField(field *seguepb.Field) bool {
	isShort := field.GetType() < schema.TypeString ||
		field.GetType() == schema.TypeString && field.GetMaxLength() <= maxInitialStringLength
	return isShort && !field.GetPrimaryKey()
}

func newUseList(collection *seguepb.Schema) *useList {
	l := &useList{schema: collection}
	var uses []*use
	initialCount := 0
	for _, field := range collection.GetFields() {
		if schema.IsVector(field) {
			continue
		}
		target := filter.GetFieldTarget(collection, field.GetId())
		l.fieldTargets = append(l.fieldTargets, target)
		if !isInitialField(field) || initialCount == maxInitialFields {
			continue
		}
		initialCount++
		for _, kind := range []structure{structureScalarIndex, structureCopiedColumn} {
			uses = append(uses, &use{target: target, structure: kind, expiryTime: time.Now().Add(useTimeout), isInitial: true})
		}
	}
	l.storeUses(uses)
	return l
}

func (l *useList) getNeeds() *needs { return l.needs.Load() }

func (l *useList) storeUses(uses []*use) {
	needed := &needs{uses: uses}
	for _, known := range uses {
		switch known.structure {
		case structureScalarIndex:
			needed.scalarTargets = append(needed.scalarTargets, known.target)
		case structureCopiedColumn:
			needed.copiedColumns |= known.target.GetColumns()
		}
	}
	l.needs.Store(needed)
}

// recordRead reports whether the read has added a use.
func (l *useList) recordRead(targets []filter.IndexTarget, filteredColumns filter.ColumnSet) (isAdded bool) {
	for _, target := range targets {
		isAdded = l.recordUse(target, structureScalarIndex) || isAdded
	}
	for _, target := range l.fieldTargets {
		if filteredColumns&target.GetColumns() != 0 {
			isAdded = l.recordUse(target, structureCopiedColumn) || isAdded
		}
	}
	return isAdded
}

func (n *needs) isFull(kind structure) bool {
	return kind == structureScalarIndex && len(n.scalarTargets) >= maxScalarTargets
}

func (l *useList) recordUse(target filter.IndexTarget, kind structure) (isAdded bool) {
	needed := l.getNeeds()
	if known := needed.findUse(target, kind); known != nil {
		// The load avoids a store to a cache line that every read shares.
		if !known.isRead.Load() {
			known.isRead.Store(true)
		}
		return false
	}
	if needed.isFull(kind) {
		return false
	}
	// The copy does not alias the request.
	fieldID, path, isElements := target.GetParameters()
	target, err := filter.NewIndexTarget(l.schema, fieldID, path, isElements)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	needed = l.getNeeds()
	if err != nil || needed.isFull(kind) || needed.findUse(target, kind) != nil {
		return false
	}
	added := &use{target: target, structure: kind, expiryTime: time.Now().Add(useTimeout)}
	l.storeUses(append(slices.Clone(needed.uses), added))
	return true
}

// expireUses drops the uses that no read has had for useTimeout, and the initial columns once a search has
// had a filter.
func (l *useList) expireUses() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	uses, now, hasFilteredSearch := l.getNeeds().uses, time.Now(), false
	for _, known := range uses {
		if known.isRead.Swap(false) {
			known.expiryTime, known.isInitial = now.Add(useTimeout), false
		}
		hasFilteredSearch = hasFilteredSearch || known.structure == structureCopiedColumn && !known.isInitial
	}
	l.storeUses(slices.DeleteFunc(slices.Clone(uses), func(known *use) bool {
		isSuperseded := known.isInitial && known.structure == structureCopiedColumn && hasFilteredSearch
		return isSuperseded || !now.Before(known.expiryTime)
	}))
}
