package segmentv2

import (
	"encoding/base64"
	"encoding/binary"
	"math"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/columnar"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/model/column"
)

// directory locates the values of each column. It is stored as the base64 of an enveloped object
// whose payload is unsigned varints: rowCount, the column count, then for each column fieldID,
// width, optional, pageShift, checksum, the page count, and each page's offset and length.
type directory struct {
	rowCount int
	columns  []columnEntry
}

type columnEntry struct {
	fieldID uint32
	width   int
	// optional marks a scalar page that starts with definition levels.
	optional bool
	// Each vector page but the last has 1 << pageShift rows.
	pageShift uint
	// checksum is the CRC-32C of a scalar column's page, or 0 for a vector column.
	checksum uint32
	// pages has the body of a scalar column's only page, or the values of each vector page.
	pages []extent
}

type extent struct{ offset, length int }

func (d *directory) encode() string {
	object := format.NewObject(0)
	appendNumbers := func(numbers ...int) {
		for _, number := range numbers {
			object = binary.AppendUvarint(object, uint64(number))
		}
	}
	appendNumbers(d.rowCount, len(d.columns))
	for _, entry := range d.columns {
		optional := 0
		if entry.optional {
			optional = 1
		}
		appendNumbers(
			int(entry.fieldID),
			entry.width,
			optional,
			int(entry.pageShift),
			int(entry.checksum),
			len(entry.pages),
		)
		for _, page := range entry.pages {
			appendNumbers(page.offset, page.length)
		}
	}
	return base64.StdEncoding.EncodeToString(format.Seal(format.KindSegment, version, object))
}

// parseDirectory decodes a directory whose pages end at or before dataEnd, and returns it with the prefix of schema
// that its columns have.
func parseDirectory(text string, schema *seguepb.Schema, dataEnd int) (*directory, *seguepb.Schema, error) {
	object, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil, nil, newCorruptError("%s: %v", directoryKey, err)
	}
	payload, err := format.Open(format.KindSegment, version, object)
	if err != nil {
		return nil, nil, err
	}
	numbers := columnar.VarintReader{Data: payload}
	// A row has at least the 8 bytes of its position.
	result := &directory{rowCount: numbers.ReadInt(dataEnd / 8)}
	if schema, err = segment.FindStoredSchema(schema, numbers.ReadInt(math.MaxInt32)); err != nil {
		return nil, nil, err
	}
	layout := segment.NewBatch(schema)
	result.columns = make([]columnEntry, len(layout))
	for index := range result.columns {
		entry := &result.columns[index]
		entry.fieldID, entry.width = uint32(numbers.ReadInt(math.MaxUint32)), numbers.ReadInt(math.MaxInt32)
		entry.optional, entry.pageShift = numbers.ReadInt(1) == 1, uint(numbers.ReadInt(30))
		entry.checksum = uint32(numbers.ReadInt(math.MaxUint32))
		entry.pages = make([]extent, numbers.ReadInt(len(numbers.Data)/2))
		for page := range entry.pages {
			offset := numbers.ReadInt(dataEnd)
			entry.pages[page] = extent{offset, numbers.ReadInt(dataEnd - offset)}
		}
		if numbers.Err != nil {
			return nil, nil, newCorruptError("%s: column %d: %v", directoryKey, index, numbers.Err)
		}
		if err := entry.validate(schema, &layout[index], result.rowCount); err != nil {
			return nil, nil, err
		}
	}
	if len(numbers.Data) > 0 {
		return nil, nil, newCorruptError("%s has %d trailing bytes", directoryKey, len(numbers.Data))
	}
	return result, schema, nil
}

func (e *columnEntry) validate(schema *seguepb.Schema, layout *column.Column, rowCount int) error {
	if e.fieldID != layout.FieldID || e.width != layout.Width {
		return newCorruptError(
			"column has field ID %d and width %d, expected %d and %d",
			e.fieldID,
			e.width,
			layout.FieldID,
			layout.Width,
		)
	}
	if e.optional && !columnar.AllowsNulls(schema, e.fieldID) {
		return newCorruptError("field %d is optional, expected required", e.fieldID)
	}
	isVector, pageRowCount, pageCount := columnar.IsVectorField(schema, e.fieldID), 1<<e.pageShift, 1
	if isVector {
		pageCount = (rowCount + pageRowCount - 1) / pageRowCount
	}
	if len(e.pages) != pageCount {
		return newCorruptError("field %d has %d pages, expected %d", e.fieldID, len(e.pages), pageCount)
	}
	for index, page := range e.pages {
		if expected := min(pageRowCount, rowCount-index*pageRowCount) * e.width; isVector && page.length != expected {
			return newCorruptError(
				"field %d: page %d has %d bytes, expected %d",
				e.fieldID,
				index,
				page.length,
				expected,
			)
		}
	}
	return nil
}
