package columnartest

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// AddFields returns a copy of original with added fields of fixed and variable width, with and without a default.
func AddFields(original *seguepb.Schema) *seguepb.Schema {
	extended := proto.CloneOf(original)
	for index, field := range []*seguepb.Field{
		{Name: "added_null", Type: schema.TypeInt64},
		{Name: "added_integer", Type: schema.TypeInt64, DefaultValue: schema.EncodeInt64(7)},
		{Name: "added_text", Type: schema.TypeString, MaxLength: 8, DefaultValue: []byte("text")},
		{Name: "added_json", Type: schema.TypeJSON},
	} {
		field.Id, field.Nullable, field.AddedUnixMs = uint32(1000+index), true, int64(1+index)
		extended.Fields = append(extended.Fields, field)
	}
	return extended
}

// PadRows is a model of schema.AppendPadding that appends one value at a time. It does not modify rows.
func PadRows(extended *seguepb.Schema, rows column.Batch) column.Batch {
	padded := slices.Clone(rows)
	for _, field := range extended.GetFields()[schema.CountOriginalFields(extended):] {
		values := schema.NewColumn(field)
		for range rows.Len() {
			if field.DefaultValue == nil {
				values.AppendNull()
			} else {
				values.Append(field.GetDefaultValue())
			}
		}
		padded = append(padded, values)
	}
	return padded
}
