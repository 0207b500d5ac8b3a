package schema

import (
	"bytes"
	"encoding/binary"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
)

// EncodeInt64 returns the column encoding of an integer.
func EncodeInt64(value int64) []byte { return binary.LittleEndian.AppendUint64(nil, uint64(value)) }

// NewPadding returns the values of an added field in rowCount rows that were stored without it. It stores one of them.
func NewPadding(field *seguepb.Field, rowCount int) column.Column {
	padding := NewColumn(field)
	if rowCount == 0 {
		return padding
	}
	if field.DefaultValue == nil {
		padding.AppendNull()
	} else {
		padding.Append(field.GetDefaultValue())
	}
	padding.RepeatCount = rowCount - 1
	return padding
}

// IsPaddingValue reports whether field has this value in a row that omits it.
func IsPaddingValue(field *seguepb.Field, value []byte, isNull bool) bool {
	return isNull == (field.DefaultValue == nil) && (isNull || bytes.Equal(value, field.DefaultValue))
}

// AppendPadding returns rows, which has a prefix of the columns of NewBatch, with all of them. It may modify the array
// of rows.
func AppendPadding(schema *seguepb.Schema, rows column.Batch, rowCount int) column.Batch {
	// An added field follows the primary key, so its column has the index of the field.
	for _, field := range schema.GetFields()[len(rows):] {
		rows = append(rows, NewPadding(field, rowCount))
	}
	return rows
}

// ListPaddedFields returns the fields that were added after stored was written.
func ListPaddedFields(schema *seguepb.Schema, stored *seguepb.Segment) []*seguepb.Field {
	fields := schema.GetFields()
	return fields[min(CountOriginalFields(schema)+int(stored.GetAddedFieldCount()), len(fields)):]
}

// CountPaddingBytes returns the size of a row's paddings in fields, once they are stored.
func CountPaddingBytes(fields []*seguepb.Field) (byteCount int) {
	const offsetBytes = 4
	for _, field := range fields {
		if width := NewColumn(field).Width; width > 0 {
			byteCount += width
		} else {
			byteCount += offsetBytes + len(field.GetDefaultValue())
		}
	}
	return byteCount
}
