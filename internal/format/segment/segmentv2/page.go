package segmentv2

import (
	"bytes"
	"encoding/binary"

	"github.com/segue-db/segue/internal/format/columnar"
	"github.com/segue-db/segue/internal/model/column"
)

// Parquet stores levels as a uint32 length and a series of runs. A run starts with a varint: its
// value count times 2 for a repeated value, or its byte count times 2, plus 1, for packed bits.

func appendRepeatedRun(buffer []byte, value byte, count int) []byte {
	if count == 0 {
		return buffer
	}
	return append(binary.AppendUvarint(buffer, uint64(count)*2), value)
}

func appendLengthPrefixed(buffer, data []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(len(data))), data...)
}

// encodeVectorLevels returns the repetition and definition levels of rowCount lists of dimension elements.
func encodeVectorLevels(rowCount, dimension int) []byte {
	rowRepetition := appendRepeatedRun(appendRepeatedRun(nil, 0, 1), 1, dimension-1)
	levels := appendLengthPrefixed(nil, bytes.Repeat(rowRepetition, rowCount))
	return appendLengthPrefixed(levels, appendRepeatedRun(nil, 1, rowCount*dimension))
}

func getBitmapSize(bitCount int) int { return (bitCount + 7) / 8 }

func getBit(bitmap []byte, index int) byte { return bitmap[index/8] >> (index % 8) & 1 }

// encodeDefinitionPrefix returns what precedes the bitmap of a scalar page's definition levels,
// which are one run of packed bits.
func encodeDefinitionPrefix(rowCount int) []byte {
	runHeader := binary.AppendUvarint(nil, uint64(getBitmapSize(rowCount))*2+1)
	return append(binary.LittleEndian.AppendUint32(nil, uint32(len(runHeader)+getBitmapSize(rowCount))), runHeader...)
}

// getScalarPageSize returns the number of bytes that appendScalarPage appends.
func getScalarPageSize(values *column.Column, optional bool) (size int) {
	if optional {
		size = len(encodeDefinitionPrefix(values.Len())) + getBitmapSize(values.Len())
	}
	valueCount := 0
	for row := range values.Len() {
		if !values.IsNull(row) {
			valueCount++
			size += len(values.Bytes(row))
		}
	}
	switch values.Width {
	case 0:
		return size + lengthBytes*valueCount
	case 1:
		return size - valueCount + getBitmapSize(valueCount)
	}
	return size
}

// appendScalarPage appends the body of a scalar column's page.
func appendScalarPage(body []byte, values *column.Column, optional bool) []byte {
	if values.Width > 1 && !optional {
		return columnar.AppendInParts(body, values.Data)
	}
	rowCount := values.Len()
	if optional {
		body = append(body, encodeDefinitionPrefix(rowCount)...)
		start := len(body)
		body = append(body, make([]byte, getBitmapSize(rowCount))...)
		for row := range rowCount {
			if !values.IsNull(row) {
				body[start+row/8] |= 1 << (row % 8)
			}
		}
	}
	booleanCount := 0
	for row := range rowCount {
		switch {
		case values.IsNull(row):
		case values.Width == 0:
			body = appendLengthPrefixed(body, values.Bytes(row))
		case values.Width == 1:
			if booleanCount%8 == 0 {
				body = append(body, 0)
			}
			body[len(body)-1] |= min(values.Data[row], 1) << (booleanCount % 8)
			booleanCount++
		default:
			body = append(body, values.Bytes(row)...)
		}
	}
	return body
}

// getScalarPageLimit returns an upper bound of getScalarPageSize in constant time.
func getScalarPageLimit(values *column.Column) int {
	return 16 + getBitmapSize(values.Len()) + len(values.Data) + 4*len(values.Offsets)
}
