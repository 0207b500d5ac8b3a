package segmentv2

import (
	"bytes"
	"encoding/binary"
	"fmt"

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

// encodeScalarPage returns the body of a scalar column's page, which may alias the column.
func encodeScalarPage(values *column.Column, optional bool) []byte {
	if values.Width > 1 && !optional {
		return values.Data
	}
	rowCount := values.Len()
	body := make([]byte, 0, getScalarPageLimit(values))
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

// getScalarPageLimit returns an upper bound of the length of encodeScalarPage's result.
func getScalarPageLimit(values *column.Column) int {
	return 16 + getBitmapSize(values.Len()) + len(values.Data) + 4*len(values.Offsets)
}

// decodeScalarPage is the inverse of encodeScalarPage. The column may alias body.
func decodeScalarPage(body []byte, entry *columnEntry, rowCount int) (column.Column, error) {
	values := column.Column{FieldID: entry.fieldID, Width: entry.width}
	valueCount := rowCount
	if entry.optional {
		remainder, found := bytes.CutPrefix(body, encodeDefinitionPrefix(rowCount))
		if !found || len(remainder) < getBitmapSize(rowCount) {
			return values, fmt.Errorf("definition levels are not one packed run of %d rows", rowCount)
		}
		values.Nulls, body = make([]byte, rowCount), remainder[getBitmapSize(rowCount):]
		for row := range values.Nulls {
			values.Nulls[row] = 1 - getBit(remainder, row)
			valueCount -= int(values.Nulls[row])
		}
		if valueCount == rowCount {
			values.Nulls = nil
		}
	}
	if values.Width == 0 {
		err := decodeByteArrays(&values, body, rowCount)
		return values, err
	}
	expectedLength := valueCount * values.Width
	if values.Width == 1 {
		expectedLength = getBitmapSize(valueCount)
	}
	if len(body) != expectedLength {
		return values, fmt.Errorf("%d values have %d bytes, expected %d", valueCount, len(body), expectedLength)
	}
	if values.Width > 1 && valueCount == rowCount {
		values.Data = body
		return values, nil
	}
	values.Data = make([]byte, rowCount*values.Width)
	valueIndex := 0
	for row := range rowCount {
		if values.IsNull(row) {
			continue
		}
		if values.Width == 1 {
			values.Data[row] = getBit(body, valueIndex)
		} else {
			copy(values.Bytes(row), body[valueIndex*values.Width:])
		}
		valueIndex++
	}
	return values, nil
}

func decodeByteArrays(values *column.Column, body []byte, rowCount int) error {
	values.Data, values.Offsets = make([]byte, 0, max(len(body)-4*rowCount, 0)), make([]uint32, rowCount+1)
	for row := range rowCount {
		if !values.IsNull(row) {
			if len(body) < 4 || int(binary.LittleEndian.Uint32(body)) > len(body)-4 {
				return fmt.Errorf("row %d exceeds the %d remaining bytes", row, len(body))
			}
			end := 4 + int(binary.LittleEndian.Uint32(body))
			values.Data, body = append(values.Data, body[4:end]...), body[end:]
		}
		values.Offsets[row+1] = uint32(len(values.Data))
	}
	if len(body) > 0 {
		return fmt.Errorf("page has %d trailing bytes", len(body))
	}
	return nil
}
