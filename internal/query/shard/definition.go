package shard

import (
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/search/text"
)

// A definition is a collection record of which only the schema and the row removal are used. A newer one reads no file
// other than the hidden columns, and does not wait for a load, because Apply needs it for the next record.

func isNewerDefinition(definition, other *seguepb.CollectionRecord) bool {
	return definition.GetSchema().GetEpoch() > other.GetSchema().GetEpoch() ||
		definition.GetRowRemoval().GetRevision() > other.GetRowRemoval().GetRevision()
}

// ApplyDefinition adds the fields that collection has gained, and deletes the rows that it removes. It ignores a record
// that is not newer, and may run during LoadManifest.
func (r *Replica) ApplyDefinition(collection *seguepb.CollectionRecord) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !isNewerDefinition(collection, r.latestDefinition) {
		return nil
	}
	if r.state != nil {
		if err := r.runGuarded(func() error {
			r.state.applyDefinition(collection)
			return nil
		}); err != nil {
			return err
		}
		r.publishLocked()
	}
	r.latestDefinition = collection
	return nil
}

// GetSchemaEpoch returns that of the current view, or 0 if there is none.
func (r *Replica) GetSchemaEpoch() uint64 {
	if view := r.view.Load(); view != nil {
		return view.GetSchema().GetEpoch()
	}
	return 0
}

// GetRemovalRevision returns the RowRemoval.revision that the view's deletes reflect.
func (v *View) GetRemovalRevision() uint64 { return v.definition.GetRowRemoval().GetRevision() }

// applyDefinition requires Replica.mutex.
func (s *state) applyDefinition(definition *seguepb.CollectionRecord) {
	if !isNewerDefinition(definition, s.definition) {
		return
	}
	segments, rules := slices.Clone(s.segments), schema.ListRemovalRules(definition, s.definition)
	for index := range segments {
		segment := &segments[index]
		segment.extended = segment.getRowSet().extendColumns(definition.GetSchema())
	}
	s.tail.applyDefinition(definition)
	for _, segment := range segments {
		segment.getRowSet().deleteRemovedRows(segment.deletes, rules, 0)
	}
	s.segments, s.definition = segments, definition
}

// applyDefinition leaves the deletes to the next snapshot.
func (t *tail) applyDefinition(definition *seguepb.CollectionRecord) {
	if isNewerDefinition(definition, t.definition) {
		t.RowSet, t.definition, t.snapshot = *t.extendColumns(definition.GetSchema()), definition, nil
		t.removalRules, t.checkedRowCount = schema.ListRemovalRules(definition, nil), 0
	}
}

// extendColumns returns the rows with each field of collectionSchema. The result shares the scalar indexes of s.
func (s *RowSet) extendColumns(collectionSchema *seguepb.Schema) *RowSet {
	addedCount := len(collectionSchema.GetFields()) - len(s.Table.Columns)
	if addedCount <= 0 {
		return s
	}
	extended := *s
	extended.Vectors = slices.Concat(s.Vectors, make([]ivf.Source, addedCount))
	extended.Terms = slices.Concat(s.Terms, make([]*text.Index, addedCount))
	extended.Table.Columns = schema.AppendPadding(collectionSchema, slices.Clip(s.Table.Columns), s.GetKeys().Len())
	return &extended
}

// padMutations adds the fields that the schema has gained since mutations were decoded. Zero entries stay.
func padMutations(collectionSchema *seguepb.Schema, mutations []record.Mutation) {
	for index, mutation := range mutations {
		if mutation.Operation == record.Delete || mutation.Rows == nil {
			continue
		}
		mutations[index].Rows = schema.AppendPadding(collectionSchema, mutation.Rows, mutation.Rows.Len())
	}
}

// GetOrigin identifies the rows of a segment in all views. It lacks the columns that were added after the segment's load.
func (s *RowSet) GetOrigin() *RowSet {
	if s.segment == nil {
		return s
	}
	return &s.segment.RowSet
}

// deleteRemovedRows marks the rows from firstRow on that one of rules removes.
func (s *RowSet) deleteRemovedRows(deletes *deleteSet, rules []schema.RemovalRule, firstRow int) {
	for _, rule := range rules {
		columnIndex := slices.IndexFunc(s.Table.Columns, func(values column.Column) bool {
			return values.FieldID == rule.FieldID
		})
		values := &s.Table.Columns[columnIndex]
		for row, rowCount := firstRow, values.Len(); row < rowCount; row++ {
			if rule.IsRemoved(values.Int64(row)) {
				deletes.markDeleted(uint32(row))
			}
		}
		s.VerifyColumn(columnIndex, nil)
	}
}

// ExtendSchema returns v with the fields of later, a current view of its rows. The result shares the caller's
// reference to v, and keeps the rows that later removes.
func (v *View) ExtendSchema(later *View) *View {
	if len(later.GetSchema().GetFields()) <= len(v.GetSchema().GetFields()) {
		return v
	}
	extended := *v
	extended.definition, extended.Parts = later.definition, slices.Clone(v.Parts)
	for index := range extended.Parts {
		extended.Parts[index].RowSet = v.Parts[index].extendColumns(later.GetSchema())
	}
	return &extended
}
