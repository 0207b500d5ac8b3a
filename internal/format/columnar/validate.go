package columnar

import (
	"fmt"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// HasNulls reports whether any row of values is null.
func HasNulls(values *column.Column) bool {
	return slices.ContainsFunc(values.Nulls, func(flag byte) bool { return flag != 0 })
}

// IsVectorField reports whether fieldID names a vector field of the schema.
func IsVectorField(collectionSchema *seguepb.Schema, fieldID uint32) bool {
	return schema.IsVector(schema.FindField(collectionSchema, fieldID))
}

// GetVectorEncoding returns the encoding of the vector field fieldID.
func GetVectorEncoding(collectionSchema *seguepb.Schema, fieldID uint32) column.Encoding {
	return schema.GetEncoding(schema.FindField(collectionSchema, fieldID))
}

// AllowsNulls reports whether the formats can store a null in the column of fieldID. They cannot in
// a primary key, a vector or a system column.
func AllowsNulls(collectionSchema *seguepb.Schema, fieldID uint32) bool {
	field := schema.FindField(collectionSchema, fieldID)
	return field != nil && !field.GetPrimaryKey() && !schema.IsVector(field)
}

// ValidateRows checks that rows has the field IDs and widths of layout, equal row counts, and nulls
// only where AllowsNulls.
func ValidateRows(collectionSchema *seguepb.Schema, layout, rows column.Batch) error {
	if len(rows) != len(layout) {
		return fmt.Errorf("column count is %d, expected %d", len(rows), len(layout))
	}
	for index := range rows {
		if err := ValidateColumn(collectionSchema, &layout[index], &rows[index], rows.Len()); err != nil {
			return err
		}
	}
	return nil
}

// ValidateColumn applies the checks of ValidateRows to one column.
func ValidateColumn(collectionSchema *seguepb.Schema, layout, values *column.Column, rowCount int) error {
	if values.FieldID != layout.FieldID || values.Width != layout.Width {
		return fmt.Errorf(
			"column has field ID %d and width %d, expected %d and %d",
			values.FieldID,
			values.Width,
			layout.FieldID,
			layout.Width,
		)
	}
	if err := values.Validate(rowCount); err != nil {
		return err
	}
	if HasNulls(values) && !AllowsNulls(collectionSchema, values.FieldID) {
		return fmt.Errorf("field %d: a primary key, vector or position is null", values.FieldID)
	}
	return nil
}

// CheckFieldCount checks that stored rows with fieldCount fields were written under the schema, or an earlier form of it.
func CheckFieldCount(kind format.Kind, collectionSchema *seguepb.Schema, fieldCount int) error {
	if maxCount := len(collectionSchema.GetFields()); fieldCount > maxCount {
		return fmt.Errorf(
			"%w: %s: field count is %d, expected %d",
			format.ErrUnknownColumns,
			kind,
			fieldCount,
			maxCount,
		)
	}
	if minCount := schema.CountOriginalFields(collectionSchema); fieldCount < minCount {
		return format.NewCorruptError(kind, "field count is %d, expected %d", fieldCount, minCount)
	}
	return nil
}
