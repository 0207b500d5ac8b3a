package nodeindex

import (
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
)

// Binding relates the merged indexes to the segments of one manifest. It is attached to the views, and immutable.
type Binding struct {
	index *Index
	list  []*Merged
	// fields is indexed by column.
	fields map[int]*FieldBinding
}

// FieldBinding is the merged indexes of one vector field. Each live row of a merged part is in exactly one of them.
type FieldBinding struct {
	Indexes []BoundIndex
	// IsMerged has an entry for each of View.Parts.
	IsMerged []bool
	// copiedColumns are those that all of Indexes have.
	copiedColumns filter.ColumnSet
}

// BoundIndex is a merged index with those of its members that are in one view.
type BoundIndex struct {
	*Merged
	Parts []BoundPart
}

// BoundPart states that View.Parts[PartIndex] is the member MemberIndex of a merged index.
type BoundPart struct {
	PartIndex, MemberIndex int32
}

// GetBinding returns the binding of a view, or nil if the view has none. A nil Binding has no merged index.
func GetBinding(view *shard.View) *Binding {
	binding, _ := view.GetAttachment().(*Binding)
	return binding
}

func (x *Index) newBinding(list []*Merged, view *shard.View) *Binding {
	binding := &Binding{index: x, list: list, fields: map[int]*FieldBinding{}}
	partIndexes := make(map[*shard.RowSet]int32, len(view.Parts))
	for index, part := range view.Parts {
		partIndexes[part.GetOrigin()] = int32(index)
	}
	for _, merged := range list {
		bound := BoundIndex{Merged: merged}
		for memberIndex, member := range merged.members {
			if partIndex, isFound := partIndexes[member.rowSet]; isFound {
				bound.Parts = append(bound.Parts, BoundPart{partIndex, int32(memberIndex)})
			}
		}
		if len(bound.Parts) == 0 {
			continue
		}
		field := binding.fields[merged.columnIndex]
		if field == nil {
			field = &FieldBinding{IsMerged: make([]bool, len(view.Parts)), copiedColumns: merged.copiedColumns}
			binding.fields[merged.columnIndex] = field
		}
		field.Indexes = append(field.Indexes, bound)
		field.copiedColumns &= merged.copiedColumns
		for _, part := range bound.Parts {
			field.IsMerged[part.PartIndex] = true
		}
	}
	return binding
}

// FindField returns the merged indexes of a vector column, or nil unless they have filteredColumns.
func (b *Binding) FindField(columnIndex int, filteredColumns filter.ColumnSet) *FieldBinding {
	if b == nil {
		return nil
	}
	if field := b.fields[columnIndex]; field != nil && filteredColumns&^field.copiedColumns == 0 {
		return field
	}
	return nil
}

// RecordUse notes that a read could use the scalar indexes of targets, and merged indexes with filteredColumns. It
// never waits for a build.
func (b *Binding) RecordUse(targets []filter.IndexTarget, filteredColumns filter.ColumnSet) {
	if b != nil && b.index.uses.recordRead(targets, filteredColumns) {
		b.index.scheduleUrgentUpdates()
	}
}
