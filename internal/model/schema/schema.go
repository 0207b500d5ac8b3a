// Package schema defines what every layer shares about a collection: its column layout, the hash of
// a primary key, and the position of a row in the log.
package schema

import (
	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
)

const (
	// PositionFieldID is the system column, of width 8, that holds each stored row's Position.
	PositionFieldID = 1
	// FirstFieldID is the lowest ID of a user field.
	FirstFieldID = 100
)

// FindField returns the field with the given ID, or nil.
func FindField(schema *seguepb.Schema, fieldID uint32) *seguepb.Field {
	return findFirst(schema, func(field *seguepb.Field) bool { return field.GetId() == fieldID })
}

// FindFieldByName returns the field with the given name, or nil. No name selects a hidden field.
func FindFieldByName(schema *seguepb.Schema, name string) *seguepb.Field {
	return findFirst(schema, func(field *seguepb.Field) bool { return field.GetName() == name && !IsHidden(field) })
}

// FindPrimaryKey returns the primary key field, which every valid schema has.
func FindPrimaryKey(schema *seguepb.Schema) *seguepb.Field {
	return findFirst(schema, (*seguepb.Field).GetPrimaryKey)
}

// FindDynamicField returns the field that holds undeclared keys, or nil.
func FindDynamicField(schema *seguepb.Schema) *seguepb.Field {
	return findFirst(schema, (*seguepb.Field).GetDynamic)
}

func findFirst(schema *seguepb.Schema, matches func(*seguepb.Field) bool) *seguepb.Field {
	for _, field := range schema.GetFields() {
		if matches(field) {
			return field
		}
	}
	return nil
}

// IsVector reports whether field holds dense vectors.
func IsVector(field *seguepb.Field) bool {
	return GetTypeProperties(field.GetType()).VectorKind == DenseVector
}

// IsSparse reports whether field holds sparse vectors, or is the output of a BM25 function.
func IsSparse(field *seguepb.Field) bool {
	return GetTypeProperties(field.GetType()).VectorKind == SparseVector
}

// IsSearchable reports whether field can be the field of a search. No filter can read such a field.
func IsSearchable(field *seguepb.Field) bool {
	return GetTypeProperties(field.GetType()).VectorKind != NoVector
}

// IsFunctionOutput reports whether field has no values of its own, so that clients neither write nor read it.
func IsFunctionOutput(field *seguepb.Field) bool { return field.GetBm25Function() != nil }

// GetMinGeneration returns the first generation whose servers know the type and the properties of field.
func GetMinGeneration(field *seguepb.Field) uint32 {
	if GetEncoding(field) != column.Float32 {
		return 3
	}
	if IsSparse(field) || field.GetAnalyzer() != nil || IsAdded(field) {
		return 3
	}
	return 1
}

// GetCollectionGeneration returns the first generation whose servers know every property of collection.
func GetCollectionGeneration(collection *seguepb.CollectionRecord) uint32 {
	generation := uint32(1)
	for _, field := range collection.GetSchema().GetFields() {
		generation = max(generation, GetMinGeneration(field))
	}
	return generation
}

// NewColumn returns an empty column with the layout of field.
func NewColumn(field *seguepb.Field) column.Column {
	width := GetTypeProperties(field.GetType()).Width
	if IsVector(field) {
		width *= int(field.GetDimension())
	}
	return column.Column{FieldID: field.GetId(), Width: width}
}

// NewBatch returns empty columns for whole rows: the primary key, then the other fields in schema order.
func NewBatch(schema *seguepb.Schema) column.Batch {
	batch := column.Batch{NewColumn(FindPrimaryKey(schema))}
	for _, field := range schema.GetFields() {
		if !field.GetPrimaryKey() {
			batch = append(batch, NewColumn(field))
		}
	}
	return batch
}

// CountFixedRowBytes returns the size of a row without its variable-width values.
func CountFixedRowBytes(schema *seguepb.Schema) (byteCount int) {
	for _, field := range schema.GetFields() {
		byteCount += NewColumn(field).Width
	}
	return byteCount
}

// FindActiveCodebook returns the codebook that assigns new rows of a vector field, or nil.
func FindActiveCodebook(collection *seguepb.CollectionRecord, fieldID uint32) *seguepb.CodebookReference {
	for _, codebook := range collection.GetCodebooks() {
		if codebook.GetActive() && codebook.GetFieldId() == fieldID {
			return codebook
		}
	}
	return nil
}

// FindShard returns the shard with the given ID, or nil.
func FindShard(collection *seguepb.CollectionRecord, shardID uint32) *seguepb.Shard {
	for _, shard := range collection.GetShards() {
		if shard.GetId() == shardID {
			return shard
		}
	}
	return nil
}
