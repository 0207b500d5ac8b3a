package segmentv2

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/model/column"
)

const (
	// lengthBytes precede each value of variable width.
	lengthBytes = 4
	// emittedPartBytes is the size from which decoded bytes are passed to the scratch.
	emittedPartBytes = 1 << 10
)

// scalarPage is a validated page of appendScalarPage.
type scalarPage struct {
	*columnEntry
	rowCount int
	// levels has a set bit for each row that is not null. It is nil if no row is null.
	levels []byte
	values []byte
}

func (p *scalarPage) isNull(row int) bool { return p.levels != nil && getBit(p.levels, row) == 0 }

func parseScalarPage(body []byte, entry *columnEntry, rowCount int) (*scalarPage, error) {
	page := &scalarPage{columnEntry: entry, rowCount: rowCount, values: body}
	valueCount := rowCount
	if entry.optional {
		remainder, found := bytes.CutPrefix(body, encodeDefinitionPrefix(rowCount))
		if !found || len(remainder) < getBitmapSize(rowCount) {
			return nil, fmt.Errorf("definition levels are not one packed run of %d rows", rowCount)
		}
		page.values, valueCount = remainder[getBitmapSize(rowCount):], 0
		for row := range rowCount {
			valueCount += int(getBit(remainder, row))
		}
		if valueCount < rowCount {
			page.levels = remainder[:getBitmapSize(rowCount)]
		}
	}
	if entry.width == 0 {
		return page, validateByteArrays(page.values, valueCount)
	}
	expectedLength := valueCount * entry.width
	if entry.width == 1 {
		expectedLength = getBitmapSize(valueCount)
	}
	if len(page.values) != expectedLength {
		return nil, fmt.Errorf("%d values have %d bytes, expected %d", valueCount, len(page.values), expectedLength)
	}
	return page, nil
}

func validateByteArrays(values []byte, valueCount int) error {
	for index := range valueCount {
		if len(values) < lengthBytes || int(binary.LittleEndian.Uint32(values)) > len(values)-lengthBytes {
			return fmt.Errorf("value %d exceeds the %d remaining bytes", index, len(values))
		}
		values = values[lengthBytes+int(binary.LittleEndian.Uint32(values)):]
	}
	if len(values) > 0 {
		return fmt.Errorf("page has %d trailing bytes", len(values))
	}
	return nil
}

// decodeColumn uses values of variable width, and numbers without nulls, in place. scratch gets the offsets or
// the unpacked values, then the null flags.
func (p *scalarPage) decodeColumn(scratch segment.Scratch) column.Column {
	result := column.Column{FieldID: p.fieldID, Width: p.width, Data: p.values}
	if p.width > 1 && p.levels == nil {
		return result
	}
	rowsSize, emitRows := p.rowCount*p.width, p.emitFixedValues
	if p.width == 0 {
		rowsSize, emitRows = 4*(p.rowCount+1), p.emitOffsets
	}
	flagCount := 0
	if p.levels != nil {
		flagCount = p.rowCount
	}
	decoded := scratch(p.fieldID, rowsSize+flagCount, func(emit func([]byte)) {
		emitRows(emit)
		emitParts(emit, flagCount, func(part []byte, row int) []byte { return append(part, 1-getBit(p.levels, row)) })
	})
	if p.width == 0 {
		result.PrefixBytes, result.Offsets = lengthBytes, column.Cast[uint32](decoded[:rowsSize])
	} else {
		result.Data = decoded[:rowsSize:rowsSize]
	}
	if flagCount > 0 {
		result.Nulls = decoded[rowsSize:]
	}
	return result
}

// emitParts emits what appendRow appends for each row in [0, rowCount).
func emitParts(emit func([]byte), rowCount int, appendRow func(part []byte, row int) []byte) {
	part := make([]byte, 0, 2*emittedPartBytes)
	for row := range rowCount {
		part = appendRow(part, row)
		if len(part) >= emittedPartBytes {
			emit(part)
			part = part[:0]
		}
	}
	emit(part)
}

func (p *scalarPage) emitOffsets(emit func([]byte)) {
	offset := uint32(0)
	emitParts(emit, p.rowCount+1, func(part []byte, row int) []byte {
		part = binary.LittleEndian.AppendUint32(part, offset)
		if row < p.rowCount && !p.isNull(row) {
			offset += lengthBytes + binary.LittleEndian.Uint32(p.values[offset:])
		}
		return part
	})
}

func (p *scalarPage) emitFixedValues(emit func([]byte)) {
	valueIndex, null := -1, make([]byte, p.width)
	emitParts(emit, p.rowCount, func(part []byte, row int) []byte {
		if p.isNull(row) {
			return append(part, null...)
		}
		valueIndex++
		if p.width == 1 {
			return append(part, getBit(p.values, valueIndex))
		}
		return append(part, p.values[valueIndex*p.width:][:p.width]...)
	})
}
