package segmentv2

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"strconv"
	"strings"

	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	parquetformat "github.com/parquet-go/parquet-go/format"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/columnar"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

const (
	// maxVectorPageBytes keeps a page in the processor's cache between its copy and its checksum.
	maxVectorPageBytes = 1 << 20
	// pageAlignment is the cache line size. An unaligned 128-d row spans 9 lines instead of 8.
	pageAlignment = 64
	// pageOverheadLimit bounds a page's header, padding and the constant part of its levels.
	pageOverheadLimit  = 160
	positionColumnName = "$position"
	// paddingFieldHeader starts Thrift field 32767, of type binary, which Parquet does not assign and
	// every reader skips.
	paddingFieldHeader = "\x08\xfe\xff\x03"
)

type writer struct {
	data []byte
	// checksum covers data[:checksumEnd].
	checksum    uint32
	checksumEnd int
}

func writeFile(
	buffer *segment.Buffer,
	collectionSchema *seguepb.Schema,
	rows column.Batch,
	vectorPageBytes int,
) ([]byte, error) {
	output := writer{data: append(buffer.Reserve(estimateFileSize(rows, vectorPageBytes)), segment.ParquetMagic...)}
	pageDirectory := directory{rowCount: rows.Len()}
	rowGroup := parquetformat.RowGroup{NumRows: int64(rows.Len()), FileOffset: int64(len(output.data))}
	elements := []parquetformat.SchemaElement{{Name: "segment", NumChildren: thrift.New(int32(len(rows)))}}
	for index := range rows {
		values := &rows[index]
		field := schema.FindField(collectionSchema, values.FieldID)
		if field == nil {
			field = &seguepb.Field{Id: values.FieldID, Name: positionColumnName, Type: seguepb.DataType_DATA_TYPE_INT64}
		}
		entry := columnEntry{fieldID: values.FieldID, width: values.Width}
		entry.optional = columnar.AllowsNulls(collectionSchema, values.FieldID) &&
			(field.GetNullable() || columnar.HasNulls(values))
		chunk := parquetformat.ColumnMetaData{
			Encoding:  []parquetformat.Encoding{parquetformat.Plain, parquetformat.RLE},
			NumValues: int64(rows.Len()), DataPageOffset: int64(len(output.data)),
		}
		var err error
		if schema.IsVector(field) {
			chunk.NumValues *= int64(field.GetDimension())
			err = output.writeVectorPages(&entry, values, int(field.GetDimension()), vectorPageBytes)
		} else {
			err = output.writeScalarPage(&entry, values)
		}
		if err != nil {
			return nil, fmt.Errorf("encode segment: field %d: %w", values.FieldID, err)
		}
		for _, element := range buildSchemaElements(field, entry.optional) {
			elements = append(elements, element)
			chunk.PathInSchema, chunk.Type = append(chunk.PathInSchema, element.Name), element.Type.V
		}
		chunk.TotalCompressedSize = int64(len(output.data)) - chunk.DataPageOffset
		chunk.TotalUncompressedSize = chunk.TotalCompressedSize
		rowGroup.TotalByteSize += chunk.TotalCompressedSize
		rowGroup.Columns = append(rowGroup.Columns, parquetformat.ColumnChunk{MetaData: chunk})
		pageDirectory.columns = append(pageDirectory.columns, entry)
	}
	return output.writeFooter(&parquetformat.FileMetaData{
		Version:   1,
		Schema:    elements,
		NumRows:   rowGroup.NumRows,
		RowGroups: []parquetformat.RowGroup{rowGroup},
		CreatedBy: "segue",
		KeyValueMetadata: []parquetformat.KeyValue{
			{Key: kindKey, Value: format.KindSegment.String()},
			{Key: versionKey, Value: strconv.Itoa(version)},
			{Key: directoryKey, Value: pageDirectory.encode()},
			{Key: checksumKey, Value: strings.Repeat("0", checksumDigitCount)},
		},
	})
}

func estimateFileSize(rows column.Batch, vectorPageBytes int) int {
	const footerBytesPerColumn, levelBytesPerRow = 1024, 6
	size := 0
	for index := range rows {
		values := &rows[index]
		pageCount := 2*len(values.Data)/vectorPageBytes + 1
		size += getScalarPageLimit(values) + pageCount*pageOverheadLimit + footerBytesPerColumn
		if values.Width > 8 {
			size += levelBytesPerRow * values.Len()
		}
	}
	return size
}

// buildSchemaElements returns the path from a field's element to its leaf. Numbers keep their
// in-memory width of 8 bytes, so their columns are read without copying and no value is rounded.
func buildSchemaElements(field *seguepb.Field, optional bool) []parquetformat.SchemaElement {
	required := thrift.New(parquetformat.Required)
	element := parquetformat.SchemaElement{
		Name:           field.GetName(),
		FieldID:        int32(field.GetId()),
		RepetitionType: required,
	}
	if optional {
		element.RepetitionType = thrift.New(parquetformat.Optional)
	}
	switch field.GetType() {
	case seguepb.DataType_DATA_TYPE_BOOL:
		element.Type = thrift.New(parquetformat.Boolean)
	case seguepb.DataType_DATA_TYPE_FLOAT, seguepb.DataType_DATA_TYPE_DOUBLE:
		element.Type = thrift.New(parquetformat.Double)
	case seguepb.DataType_DATA_TYPE_STRING:
		element.Type, element.ConvertedType = thrift.New(parquetformat.ByteArray), thrift.New(deprecated.UTF8)
		element.LogicalType.Value = &parquetformat.StringType{}
	case seguepb.DataType_DATA_TYPE_JSON, seguepb.DataType_DATA_TYPE_ARRAY:
		element.Type, element.ConvertedType = thrift.New(parquetformat.ByteArray), thrift.New(deprecated.Json)
		element.LogicalType.Value = &parquetformat.JsonType{}
	case seguepb.DataType_DATA_TYPE_SPARSE_FLOAT_VECTOR:
		element.Type = thrift.New(parquetformat.ByteArray)
	case schema.TypeVector, schema.TypeFloat16Vector, schema.TypeBFloat16Vector:
		element.NumChildren, element.ConvertedType = thrift.New[int32](1), thrift.New(deprecated.List)
		element.LogicalType.Value = &parquetformat.ListType{}
		return []parquetformat.SchemaElement{
			element,
			{Name: "list", RepetitionType: thrift.New(parquetformat.Repeated), NumChildren: thrift.New[int32](1)},
			buildComponentElement(schema.GetEncoding(field)),
		}
	default:
		element.Type = thrift.New(parquetformat.Int64)
	}
	return []parquetformat.SchemaElement{element}
}

// buildComponentElement returns the leaf of a vector field. Parquet has no logical type for bfloat16.
func buildComponentElement(encoding column.Encoding) parquetformat.SchemaElement {
	element := parquetformat.SchemaElement{
		Name: "element", RepetitionType: thrift.New(parquetformat.Required), Type: thrift.New(parquetformat.Float),
	}
	if encoding != column.Float32 {
		element.Type, element.TypeLength = thrift.New(parquetformat.FixedLenByteArray), thrift.New[int32](2)
	}
	if encoding == column.Float16 {
		element.LogicalType.Value = &parquetformat.Float16Type{}
	}
	return element
}

func (w *writer) writeScalarPage(entry *columnEntry, values *column.Column) error {
	if err := w.startPage(entry, values.Len(), nil, getScalarPageSize(values, entry.optional)); err != nil {
		return err
	}
	w.data = appendScalarPage(w.data, values, entry.optional)
	entry.checksum = format.Checksum(w.data[entry.pages[0].offset:])
	return nil
}

func (w *writer) writeVectorPages(entry *columnEntry, values *column.Column, dimension, vectorPageBytes int) error {
	entry.pageShift = uint(bits.Len(uint(max(vectorPageBytes/values.Width, 1))) - 1)
	pageRowCount := 1 << entry.pageShift
	var levels []byte
	for firstRow := 0; firstRow < values.Len(); firstRow += pageRowCount {
		rowCount := min(pageRowCount, values.Len()-firstRow)
		if levels == nil || rowCount < pageRowCount {
			levels = encodeVectorLevels(rowCount, dimension)
		}
		body := values.Data[firstRow*values.Width:][:rowCount*values.Width]
		if err := w.startPage(entry, rowCount*dimension, levels, len(body)); err != nil {
			return err
		}
		w.data = columnar.AppendInParts(w.data, body)
	}
	return nil
}

// startPage writes a data page up to its body, which the caller appends. It pads the header so that the
// body is aligned, and adds the body's extent to entry.
func (w *writer) startPage(entry *columnEntry, valueCount int, levels []byte, bodySize int) error {
	size := len(levels) + bodySize
	if size > math.MaxInt32 {
		return fmt.Errorf("page size %d exceeds the limit %d", size, math.MaxInt32)
	}
	header, err := thrift.Marshal(new(thrift.CompactProtocol), &parquetformat.PageHeader{
		Type: parquetformat.DataPage, UncompressedPageSize: int32(size), CompressedPageSize: int32(size),
		DataPageHeader: thrift.New(parquetformat.DataPageHeader{
			NumValues: int32(valueCount), Encoding: parquetformat.Plain,
			DefinitionLevelEncoding: parquetformat.RLE, RepetitionLevelEncoding: parquetformat.RLE,
		}),
	})
	if err != nil {
		return err
	}
	// The padding field replaces the header's stop byte. After its header come a length byte, the
	// padding and a new stop byte.
	w.data = append(append(w.data, header[:len(header)-1]...), paddingFieldHeader...)
	paddingLength := -(len(w.data) + 2 + len(levels)) & (pageAlignment - 1)
	w.data = append(append(w.data, byte(paddingLength)), make([]byte, paddingLength+1)...)
	w.data = append(w.data, levels...)
	entry.pages = append(entry.pages, extent{len(w.data), bodySize})
	w.checksum, w.checksumEnd = format.UpdateChecksum(w.checksum, w.data[w.checksumEnd:]), len(w.data)
	return nil
}

func (w *writer) writeFooter(metadata *parquetformat.FileMetaData) ([]byte, error) {
	footer, err := thrift.Marshal(new(thrift.CompactProtocol), metadata)
	if err != nil {
		return nil, fmt.Errorf("encode segment: footer: %w", err)
	}
	w.data = binary.LittleEndian.AppendUint32(append(w.data, footer...), uint32(len(footer)))
	w.data = append(w.data, segment.ParquetMagic...)
	offset, digits, _ := computeFileChecksum(w.checksum, w.data[w.checksumEnd:])
	copy(w.data[w.checksumEnd+offset:], digits)
	return w.data, nil
}
