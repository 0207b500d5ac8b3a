package schema

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"
	"unsafe"
	"weak"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
)

// EncodeInt64 returns the column encoding of an integer.
func EncodeInt64(value int64) []byte { return binary.LittleEndian.AppendUint64(nil, uint64(value)) }

// NewPadding returns the values of an added field in rowCount rows that were stored without it. The column is read-only.
// All paddings of one value share their memory, so a field costs a node as much as its largest segment needs.
func NewPadding(field *seguepb.Field, rowCount int) (column.Column, error) {
	padding, value := NewColumn(field), field.GetDefaultValue()
	if rowCount*len(value) > column.MaxDataBytes {
		return padding, fmt.Errorf("field %d: %d default values of %d bytes exceed the limit of %d bytes",
			field.GetId(), rowCount, len(value), column.MaxDataBytes)
	}
	if field.DefaultValue == nil {
		value, padding.Nulls = make([]byte, padding.Width), repeatValue([]byte{1}, rowCount)
	}
	padding.Data = repeatValue(value, rowCount)
	if padding.Width == 0 {
		padding.Offsets = listMultiples(len(value), rowCount+1)
	}
	return padding, nil
}

// IsPaddingValue reports whether field has this value in a row that omits it.
func IsPaddingValue(field *seguepb.Field, value []byte, isNull bool) bool {
	return isNull == (field.DefaultValue == nil) && (isNull || bytes.Equal(value, field.DefaultValue))
}

// AppendPadding returns rows, which has a prefix of the columns of NewBatch, with all of them. It may modify the array
// of rows.
func AppendPadding(schema *seguepb.Schema, rows column.Batch, rowCount int) (column.Batch, error) {
	// An added field follows the primary key, so its column has the index of the field.
	for _, field := range schema.GetFields()[len(rows):] {
		padding, err := NewPadding(field, rowCount)
		if err != nil {
			return nil, err
		}
		rows = append(rows, padding)
	}
	return rows, nil
}

func repeatValue(value []byte, count int) []byte {
	return acquireSharedArray(string(value), count*len(value), func() []byte { return bytes.Repeat(value, count) })
}

func listMultiples(factor, count int) []uint32 {
	return column.Cast[uint32](acquireSharedArray(factor, 4*count, func() []byte {
		multiples := make([]uint32, count)
		for index := range multiples {
			multiples[index] = uint32(index * factor)
		}
		return column.Cast[byte](multiples)
	}))
}

// sharedArrays holds, without keeping it alive, the longest array that was built for each key.
var sharedArrays = struct {
	sync.Mutex
	byKey map[any]sharedArray
}{byKey: map[any]sharedArray{}}

type sharedArray struct {
	start     weak.Pointer[byte]
	sizeBytes int
}

// acquireSharedArray returns a prefix of the array of key if that is long enough, and otherwise the result of build.
func acquireSharedArray(key any, sizeBytes int, build func() []byte) []byte {
	if sizeBytes == 0 {
		return nil
	}
	sharedArrays.Lock()
	defer sharedArrays.Unlock()
	known := sharedArrays.byKey[key]
	if start := known.start.Value(); start != nil && known.sizeBytes >= sizeBytes {
		return unsafe.Slice(start, sizeBytes)
	}
	built := build()
	sharedArrays.byKey[key] = sharedArray{weak.Make(&built[0]), sizeBytes}
	return built[:sizeBytes:sizeBytes]
}
