package segmentv2

import (
	"encoding/binary"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/columnar"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/model/column"
)

// maxFooterBytes bounds the read of a footer. A page adds about 11 bytes to the footer.
const maxFooterBytes = 1 << 20

type reader struct {
	schema    *seguepb.Schema
	layout    column.Batch
	object    segment.Object
	directory *directory
}

func openReader(schema *seguepb.Schema, object segment.Object) (*reader, error) {
	trailer, err := segment.ReadRange(object, object.Size()-trailerSize, trailerSize)
	if err != nil {
		return nil, err
	}
	if string(trailer[4:]) != segment.ParquetMagic {
		return nil, classifyOtherFormat(object)
	}
	footerLength := int(binary.LittleEndian.Uint32(trailer))
	if footerLength > maxFooterBytes {
		return nil, newCorruptError("footer length %d exceeds the limit %d", footerLength, maxFooterBytes)
	}
	footerOffset := object.Size() - trailerSize - footerLength
	footer, err := segment.ReadRange(object, footerOffset, footerLength)
	if err != nil {
		return nil, err
	}
	_, directoryText, found := findMetadataValue(footer, directoryKey)
	if !found {
		return nil, newCorruptError("footer has no key %s", directoryKey)
	}
	parsed, storedSchema, err := parseDirectory(string(directoryText), schema, footerOffset)
	if err != nil {
		return nil, err
	}
	return &reader{schema: storedSchema, layout: segment.NewBatch(storedSchema), object: object, directory: parsed}, nil
}

// classifyOtherFormat returns the error for an object that is not Parquet: ErrUnsupportedVersion if
// it is an enveloped segment of another version, else ErrCorrupt.
func classifyOtherFormat(object segment.Object) error {
	prefix, err := segment.ReadRange(object, 0, format.HeaderSize)
	if err != nil {
		return err
	}
	if header, err := format.ParseHeader(
		prefix,
	); err == nil && header.Kind == format.KindSegment &&
		header.Version != version {
		return format.Range{Min: version, Max: version}.Check(format.KindSegment, header.Version)
	}
	return newCorruptError("the object does not end with %q", segment.ParquetMagic)
}

func (r *reader) RowCount() int { return r.directory.rowCount }

func (r *reader) findEntry(fieldID uint32, isVector bool) (*columnEntry, error) {
	index, err := segment.FindColumnIndex(r.schema, r.layout, fieldID, isVector)
	if err != nil {
		return nil, err
	}
	return &r.directory.columns[index], nil
}

func (r *reader) ReadColumn(fieldID uint32) (column.Column, error) {
	return r.ReadColumnInto(storeOnHeap, fieldID)
}

func storeOnHeap(_ uint32, sizeBytes int, generate func(emit func([]byte))) []byte {
	data := make([]byte, 0, sizeBytes)
	generate(func(part []byte) { data = append(data, part...) })
	return data
}

func (r *reader) ReadColumnInto(scratch segment.Scratch, fieldID uint32) (column.Column, error) {
	entry, err := r.findEntry(fieldID, false)
	if err != nil {
		return column.Column{}, err
	}
	body, err := segment.ReadRange(r.object, entry.pages[0].offset, entry.pages[0].length)
	if err != nil {
		return column.Column{}, err
	}
	if checksum := format.Checksum(body); checksum != entry.checksum {
		return column.Column{}, newCorruptError(
			"field %d: page checksum is %08x, expected %08x",
			fieldID,
			checksum,
			entry.checksum,
		)
	}
	page, err := parseScalarPage(body, entry, r.RowCount())
	if err != nil {
		return column.Column{}, newCorruptError("field %d: %v", fieldID, err)
	}
	return page.decodeColumn(scratch), nil
}

func (r *reader) ReadVectors(fieldID uint32) (column.Vectors, error) {
	entry, err := r.findEntry(fieldID, true)
	if err != nil {
		return column.Vectors{}, err
	}
	vectors := column.NewPagedVectors(
		columnar.GetVectorEncoding(r.schema, fieldID),
		entry.width,
		uint8(entry.pageShift),
	)
	vectors.Pages = make([][]byte, len(entry.pages))
	for index, page := range entry.pages {
		data, err := segment.ReadRange(r.object, page.offset, page.length)
		if err != nil {
			return column.Vectors{}, err
		}
		vectors.Pages[index] = data
	}
	return vectors, nil
}

func (r *reader) ReadVectorRange(fieldID uint32, firstRow, endRow int) ([]float32, error) {
	entry, err := r.findEntry(fieldID, true)
	if err != nil {
		return nil, err
	}
	if err := segment.CheckRowRange(firstRow, endRow, r.RowCount()); err != nil {
		return nil, err
	}
	var values []float32
	encoding := columnar.GetVectorEncoding(r.schema, fieldID)
	for row := firstRow; row < endRow; {
		page := entry.pages[row>>entry.pageShift]
		start := (row & (1<<entry.pageShift - 1)) * entry.width
		data, err := segment.ReadRange(r.object, page.offset+start, min(page.length-start, (endRow-row)*entry.width))
		if err != nil {
			return nil, err
		}
		if values == nil {
			values = encoding.Decode(data, new([]float32))
		} else {
			values = encoding.AppendDecoded(values, data)
		}
		row += len(data) / entry.width
	}
	return values, nil
}

// VerifyChecksum compares a whole file with the checksum in its footer. It needs no schema.
func VerifyChecksum(data []byte) error {
	offset, digits, found := computeFileChecksum(0, data)
	if !found {
		return newCorruptError("footer has no key %s", checksumKey)
	}
	if stored := string(data[offset : offset+checksumDigitCount]); stored != digits {
		return newCorruptError("file checksum is %s, expected %q", digits, stored)
	}
	return nil
}

func (r *reader) Verify() error {
	data, err := segment.ReadRange(r.object, 0, r.object.Size())
	if err != nil {
		return err
	}
	if err := VerifyChecksum(data); err != nil {
		return err
	}
	for _, entry := range r.directory.columns {
		if columnar.IsVectorField(r.schema, entry.fieldID) {
			continue
		}
		if _, err := r.ReadColumn(entry.fieldID); err != nil {
			return err
		}
	}
	return nil
}
