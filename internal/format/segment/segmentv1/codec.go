// Package segmentv1 is version 1 of the segment format: one object per column, in the order of
// segment.NewBatch. Each object is:
//
//	offset  size  content
//	0       24    envelope
//	24      4     index of this column
//	28      4     column count
//	32      8     zero
//	40            column block (package columnar), whose data starts at offset 64, a cache line boundary
package segmentv1

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/columnar"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/model/column"
)

const (
	version     = 1
	blockOffset = format.HeaderSize + 16
	dataOffset  = blockOffset + columnar.BlockHeaderSize
)

// Codec implements segment.Codec.
type Codec struct{}

var _ segment.Codec = Codec{}

// Kind returns format.KindSegment.
func (Codec) Kind() format.Kind { return format.KindSegment }

// Version returns 1.
func (Codec) Version() format.Version { return version }

// Encode implements segment.Codec.
func (c Codec) Encode(schema *seguepb.Schema, rows column.Batch) ([]segment.File, error) {
	return c.EncodeInto(new(segment.Buffer), schema, rows)
}

// EncodeInto implements segment.Codec.
func (Codec) EncodeInto(buffer *segment.Buffer, schema *seguepb.Schema, rows column.Batch) ([]segment.File, error) {
	if err := segment.ValidateRows(schema, rows); err != nil {
		return nil, err
	}
	size := 0
	for index := range rows {
		size += blockOffset + columnar.GetBlockSize(&rows[index])
	}
	data := buffer.Reserve(size)
	files := make([]segment.File, len(rows))
	for index := range rows {
		start := len(data)
		data = append(data, make([]byte, blockOffset)...)
		binary.LittleEndian.PutUint32(data[start+format.HeaderSize:], uint32(index))
		binary.LittleEndian.PutUint32(data[start+format.HeaderSize+4:], uint32(len(rows)))
		data = columnar.AppendBlock(data, &rows[index])
		files[index] = segment.File{
			Suffix: fmt.Sprintf("field-%d.column", rows[index].FieldID),
			Data:   format.Seal(format.KindSegment, version, data[start:len(data):len(data)]),
		}
	}
	return files, nil
}

// Open implements segment.Codec.
func (c Codec) Open(schema *seguepb.Schema, files [][]byte) (segment.Reader, error) {
	return c.OpenObjects(schema, segment.NewMemoryObjects(files))
}

// OpenObjects implements segment.Codec.
func (Codec) OpenObjects(schema *seguepb.Schema, objects []segment.Object) (segment.Reader, error) {
	storedSchema, countError := segment.FindStoredSchema(schema, len(objects))
	if len(objects) == 0 {
		return nil, countError
	}
	result := &reader{schema: cmp.Or(storedSchema, schema), objects: objects}
	result.layout = segment.NewBatch(result.schema)
	// The version is checked before the file count, which differs between versions.
	header, err := result.readBlockHeader(0)
	if errors.Is(err, format.ErrUnsupportedVersion) {
		return nil, err
	}
	if err := cmp.Or(countError, err); err != nil {
		return nil, err
	}
	result.rowCount = header.RowCount
	return segment.AddPadding(result, result.schema, schema), nil
}

func newCorruptError(message string, arguments ...any) error {
	return format.NewCorruptError(format.KindSegment, message, arguments...)
}
