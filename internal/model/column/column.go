// Package column is the in-memory form of rows. Every field type has one of two layouts, fixed or
// variable width, so code that only moves rows needs no knowledge of types.
//
//	bool            1 byte, 0 or 1
//	int8 to int64   8 bytes, little-endian int64
//	float, double   8 bytes, little-endian float64
//	float vector    4 * dimension bytes, little-endian float32
//	16-bit vector   2 * dimension bytes, little-endian float16 or bfloat16
//	sparse vector   variable, pairs of a uint32 index and a float32, by ascending index
//	string          variable, UTF-8
//	JSON, array     variable, JSON text
package column

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"unsafe"

	"github.com/segue-db/segue/api/seguepb"
)

// MaxDataBytes is the most data that the offsets of a column of variable width can address.
const MaxDataBytes = math.MaxUint32

// Column holds one field's values. Its slices may alias a mapped file or a network buffer.
type Column struct {
	FieldID uint32
	// PrefixBytes is the number of bytes between each offset and its value, unless the row is null. It lets a
	// column of variable width alias a file that stores a length before each value. Such a column is read-only,
	// and must be copied by Select or AppendRow before it is encoded.
	PrefixBytes uint32
	// Width is the bytes per row, or 0 for variable width.
	Width int
	// Data holds zero bytes for a null of fixed width and nothing for a null of variable width.
	Data []byte
	// Offsets bounds row i as Data[Offsets[i]:Offsets[i+1]]. It is empty at fixed width, and may be
	// empty for zero rows.
	Offsets []uint32
	// Nulls is empty if no row is null; otherwise Nulls[i] != 0 marks row i as null.
	Nulls []byte
	// RepeatCount is the number of rows after the first that equal it and are not stored. Data, Offsets and Nulls are
	// indexed by GetStoredRow. It lets an added field take no memory for the rows that precede it. Such a column must be
	// copied by Select or AppendRow before it is encoded.
	RepeatCount int
}

// Len returns the row count.
func (c *Column) Len() int { return c.countStoredRows() + c.RepeatCount }

func (c *Column) countStoredRows() int {
	if c.Width > 0 {
		return len(c.Data) / c.Width
	}
	return max(len(c.Offsets)-1, 0)
}

// GetStoredRow returns the index of row in Data, Offsets and Nulls.
func (c *Column) GetStoredRow(row int) int { return max(row-c.RepeatCount, 0) }

// IsNull reports whether row is null.
func (c *Column) IsNull(row int) bool { return len(c.Nulls) > 0 && c.Nulls[c.GetStoredRow(row)] != 0 }

// Bytes returns the encoding of row without copying it.
func (c *Column) Bytes(row int) []byte {
	row = c.GetStoredRow(row)
	if c.Width > 0 {
		return c.Data[row*c.Width : (row+1)*c.Width]
	}
	end := c.Offsets[row+1]
	return c.Data[min(c.Offsets[row]+c.PrefixBytes, end):end]
}

// CountRepeatedBytes returns the size of the values that RepeatCount keeps out of Data.
func (c *Column) CountRepeatedBytes() int {
	if c.RepeatCount == 0 {
		return 0
	}
	return c.RepeatCount * len(c.Bytes(0))
}

// CountValueBytes returns the size of the values of all rows.
func (c *Column) CountValueBytes() int {
	if c.PrefixBytes == 0 {
		return len(c.Data) + c.CountRepeatedBytes()
	}
	valueCount := c.Len()
	if len(c.Nulls) > 0 {
		valueCount = bytes.Count(c.Nulls, []byte{0})
	}
	return len(c.Data) - int(c.PrefixBytes)*valueCount
}

// Int64 returns row of an integer column.
func (c *Column) Int64(row int) int64 {
	return int64(binary.LittleEndian.Uint64(c.Data[c.GetStoredRow(row)*8:]))
}

// Float64 returns row of a float or double column.
func (c *Column) Float64(row int) float64 { return math.Float64frombits(uint64(c.Int64(row))) }

// Append adds a non-null row. At fixed width, len(value) must equal Width. At variable width, the caller must keep
// len(Data) within MaxDataBytes.
func (c *Column) Append(value []byte) {
	c.Data = append(c.Data, value...)
	if c.Width == 0 {
		if len(c.Offsets) == 0 {
			c.Offsets = append(c.Offsets, 0)
		}
		c.Offsets = append(c.Offsets, uint32(len(c.Data)))
	}
	if len(c.Nulls) > 0 {
		c.Nulls = append(c.Nulls, 0)
	}
}

// AppendBool adds a row to a bool column.
func (c *Column) AppendBool(value bool) {
	var encoded [1]byte
	if value {
		encoded[0] = 1
	}
	c.Append(encoded[:])
}

// AppendInt64 adds a row to an integer column.
func (c *Column) AppendInt64(value int64) {
	var encoded [8]byte
	binary.LittleEndian.PutUint64(encoded[:], uint64(value))
	c.Append(encoded[:])
}

// AppendFloat64 adds a row to a float or double column.
func (c *Column) AppendFloat64(value float64) { c.AppendInt64(int64(math.Float64bits(value))) }

// AppendNull adds a null row.
func (c *Column) AppendNull() {
	c.Append(make([]byte, c.Width))
	if len(c.Nulls) == 0 {
		c.Nulls = make([]byte, c.countStoredRows())
	}
	c.Nulls[len(c.Nulls)-1] = 1
}

// AppendRow adds row of source, which has the same layout.
func (c *Column) AppendRow(source *Column, row int) {
	if source.IsNull(row) {
		c.AppendNull()
		return
	}
	c.Append(source.Bytes(row))
}

// RepeatsRow reports whether every row of c equals row of source, and at most one of them is stored.
func (c *Column) RepeatsRow(source *Column, row int) bool {
	storedCount := c.countStoredRows()
	return storedCount == 0 ||
		storedCount == 1 && c.IsNull(0) == source.IsNull(row) && bytes.Equal(c.Bytes(0), source.Bytes(row))
}

// AppendCompressed is AppendRow that raises RepeatCount for as long as all rows are equal.
func (c *Column) AppendCompressed(source *Column, row int) {
	if c.countStoredRows() > 0 && c.RepeatsRow(source, row) {
		c.RepeatCount++
		return
	}
	c.AppendRow(source, row)
}

// Select returns a copy of the given rows, in the given order.
func (c *Column) Select(rows []uint32) Column {
	selected := Column{FieldID: c.FieldID, Width: c.Width, Data: make([]byte, 0, len(rows)*c.Width)}
	for _, row := range rows {
		selected.AppendRow(c, int(row))
	}
	return selected
}

// Validate checks that the column holds rowCount rows and that every accessor stays in bounds.
func (c *Column) Validate(rowCount int) error {
	if c.Width < 0 || c.Len() != rowCount || c.Width > 0 && len(c.Data)%c.Width != 0 {
		return fmt.Errorf(
			"field %d: %d bytes at width %d do not hold %d rows",
			c.FieldID,
			len(c.Data),
			c.Width,
			rowCount,
		)
	}
	if len(c.Nulls) != 0 && len(c.Nulls) != rowCount-c.RepeatCount {
		return fmt.Errorf("field %d: %d null flags for %d rows", c.FieldID, len(c.Nulls), rowCount)
	}
	previous := uint32(0)
	for _, offset := range c.Offsets {
		if offset < previous || int(offset) > len(c.Data) {
			return fmt.Errorf("field %d: offset %d is outside [%d, %d]", c.FieldID, offset, previous, len(c.Data))
		}
		previous = offset
	}
	return nil
}

// FromProto returns a column that aliases data.
func FromProto(data *seguepb.ColumnData) Column {
	return Column{
		FieldID: data.GetFieldId(),
		Width:   int(data.GetWidth()),
		Data:    data.GetData(),
		Offsets: data.GetOffsets(),
		Nulls:   data.GetNulls(),
	}
}

// CompareKeys orders two rows of primary key columns: integers by value, strings by bytes.
func CompareKeys(left *Column, leftRow int, right *Column, rightRow int) int {
	if left.Width > 0 {
		return cmp.Compare(left.Int64(leftRow), right.Int64(rightRow))
	}
	return bytes.Compare(left.Bytes(leftRow), right.Bytes(rightRow))
}

// Number is an element type for which Cast is valid.
type Number interface {
	~int8 | ~uint8 | ~int16 | ~uint16 | ~int32 | ~uint32 | ~int64 | ~uint64 | ~float32 | ~float64
}

// Cast reinterprets a slice without copying. The supported processors are little-endian and allow
// unaligned loads.
func Cast[To, From Number](values []From) []To {
	var from From
	var to To
	length := len(values) * int(unsafe.Sizeof(from)) / int(unsafe.Sizeof(to))
	if length == 0 {
		return nil
	}
	return unsafe.Slice((*To)(unsafe.Pointer(unsafe.SliceData(values))), length)
}
