// Package columnar holds what the row codecs share: the check of a batch against its schema, and the
// column block, which stores a column.Column as it is in memory.
//
// A column block, with little-endian integers:
//
//	offset  size  content
//	0       4     field ID
//	4       4     width; 0 for variable width
//	8       4     row count
//	12      4     1 if null flags follow, else 0
//	16      8     data length
//	24            data, then (row count + 1) uint32 offsets at variable width, then one null flag per
//	              row; each of the three is padded with zeros to a multiple of 8 bytes
package columnar

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/segue-db/segue/internal/model/column"
)

// BlockHeaderSize is the offset of the data in a column block.
const BlockHeaderSize = 24

// BlockHeader is the decoded start of a column block.
type BlockHeader struct {
	FieldID    uint32
	Width      int
	RowCount   int
	HasNulls   bool
	DataLength int
}

func newBlockHeader(values *column.Column) BlockHeader {
	return BlockHeader{values.FieldID, values.Width, values.Len(), len(values.Nulls) > 0, len(values.Data)}
}

func alignLength(length int) int { return (length + 7) &^ 7 }

// getSectionLengths returns the unpadded lengths of the data, the offsets and the null flags.
func (h BlockHeader) getSectionLengths() (lengths [3]int) {
	lengths[0] = h.DataLength
	if h.Width == 0 && h.RowCount > 0 {
		lengths[1] = 4 * (h.RowCount + 1)
	}
	if h.HasNulls {
		lengths[2] = h.RowCount
	}
	return lengths
}

// GetBlockSize returns the length of the block that starts with the header.
func (h BlockHeader) GetBlockSize() int {
	size := BlockHeaderSize
	for _, length := range h.getSectionLengths() {
		size += alignLength(length)
	}
	return size
}

// GetBlockSize returns the number of bytes that AppendBlock appends.
func GetBlockSize(values *column.Column) int { return newBlockHeader(values).GetBlockSize() }

// AppendBlock appends the column block of values to buffer.
func AppendBlock(buffer []byte, values *column.Column) []byte {
	header := newBlockHeader(values)
	hasNulls := uint32(0)
	if header.HasNulls {
		hasNulls = 1
	}
	for _, word := range [...]uint32{header.FieldID, uint32(header.Width), uint32(header.RowCount), hasNulls} {
		buffer = binary.LittleEndian.AppendUint32(buffer, word)
	}
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(header.DataLength))
	sections := [...][]byte{values.Data, column.Cast[byte](values.Offsets), values.Nulls}
	var padding [8]byte
	for index, length := range header.getSectionLengths() {
		buffer = AppendInParts(buffer, sections[index][:length])
		buffer = append(buffer, padding[:alignLength(length)-length]...)
	}
	return buffer
}

// AppendInParts is append for a large data. A copy cannot be preempted, so a single one would stall
// the garbage collector, and with it every goroutine of the process.
func AppendInParts(buffer, data []byte) []byte {
	buffer = slices.Grow(buffer, len(data))
	for part := range slices.Chunk(data, 1<<20) {
		buffer = appendPart(buffer, part)
	}
	return buffer
}

// appendPart is not inlined, because its entry is the preemption point.
//
//go:noinline
func appendPart(buffer, part []byte) []byte { return append(buffer, part...) }

// ParseBlockHeader decodes the start of a column block.
func ParseBlockHeader(data []byte) (BlockHeader, error) {
	if len(data) < BlockHeaderSize {
		return BlockHeader{}, fmt.Errorf("column block has %d bytes, expected at least %d", len(data), BlockHeaderSize)
	}
	width, rowCount := uint64(binary.LittleEndian.Uint32(data[4:])), uint64(binary.LittleEndian.Uint32(data[8:]))
	hasNulls, dataLength := binary.LittleEndian.Uint32(data[12:]), binary.LittleEndian.Uint64(data[16:])
	if hasNulls > 1 || dataLength > math.MaxInt64/2 || width > 0 && dataLength != width*rowCount {
		return BlockHeader{}, fmt.Errorf(
			"column block is inconsistent: width %d, row count %d, data length %d, null marker %d",
			width,
			rowCount,
			dataLength,
			hasNulls,
		)
	}
	return BlockHeader{binary.LittleEndian.Uint32(data), int(width), int(rowCount), hasNulls == 1, int(dataLength)}, nil
}

// ParseBlock decodes the column block at the start of data, and returns the bytes after it. The
// column aliases data; its slices have no spare capacity, so an append never writes to data.
func ParseBlock(data []byte) (values column.Column, remainder []byte, err error) {
	header, err := ParseBlockHeader(data)
	if err != nil {
		return values, nil, err
	}
	if size := header.GetBlockSize(); size > len(data) {
		return values, nil, fmt.Errorf(
			"field %d: column block has %d bytes, expected %d",
			header.FieldID,
			len(data),
			size,
		)
	}
	remainder = data[BlockHeaderSize:]
	var sections [3][]byte
	for index, length := range header.getSectionLengths() {
		if length > 0 {
			sections[index], remainder = remainder[:length:length], remainder[alignLength(length):]
		}
	}
	values = column.Column{
		FieldID: header.FieldID, Width: header.Width,
		Data: sections[0], Offsets: column.Cast[uint32](sections[1]), Nulls: sections[2],
	}
	return values, remainder, values.Validate(header.RowCount)
}
