package bulk

import (
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// The readers and writers of files handle dense vectors only as float32, which holds every 16-bit value exactly.

// widenSchema returns a copy of collectionSchema in which every dense vector field is a FloatVector.
func widenSchema(collectionSchema *seguepb.Schema) *seguepb.Schema {
	widened := proto.CloneOf(collectionSchema)
	for _, field := range widened.GetFields() {
		if schema.IsVector(field) {
			field.Type = schema.TypeVector
		}
	}
	return widened
}

// widenRows converts rows of collectionSchema to rows of its widenSchema.
func widenRows(collectionSchema *seguepb.Schema, rows column.Batch) {
	for index := range rows {
		values := &rows[index]
		if field := schema.FindField(collectionSchema, values.FieldID); schema.IsVector(field) {
			values.Data = column.Cast[byte](schema.GetEncoding(field).Decode(values.Data, new([]float32)))
			values.Width = 4 * int(field.GetDimension())
		}
	}
}

// narrowRows reverses widenRows. rowNumbers has the number of each row in its file.
func narrowRows(collectionSchema *seguepb.Schema, rows column.Batch, rowNumbers []int64) error {
	for index := range rows {
		if field := schema.FindField(collectionSchema, rows[index].FieldID); schema.IsVector(field) {
			values, invalid := schema.EncodeVectors(field, column.Cast[float32](rows[index].Data))
			if invalid != nil {
				return &RowError{rowNumbers[invalid.Row], newFieldError(field, invalid.Err)}
			}
			rows[index] = values
		}
	}
	return nil
}

// isByteForm reports whether byteCount uint8 values are the bytes of one 16-bit vector of field, as pymilvus's bulk
// writer stores it.
func (b *rowBuilder) isByteForm(field *seguepb.Field, byteCount int) bool {
	stored := schema.FindField(b.storedSchema, field.GetId())
	return schema.IsVector(stored) && stored.GetType() != schema.TypeVector && byteCount == 2*int(field.GetDimension())
}

// decodeByteForm returns the components of whole vectors for which isByteForm holds.
func decodeByteForm[Byte uint8 | float32](b *rowBuilder, field *seguepb.Field, values []Byte) []float32 {
	data := make([]byte, len(values))
	for index, value := range values {
		data[index] = byte(value)
	}
	return schema.GetEncoding(schema.FindField(b.storedSchema, field.GetId())).Decode(data, new([]float32))
}
