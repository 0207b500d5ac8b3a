package bulk

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"hash/crc32"
	"io"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/flight"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/parquet/metadata"
	"github.com/parquet-go/parquet-go/encoding/thrift"
	parquetformat "github.com/parquet-go/parquet-go/format"
)

// This file refuses the Parquet files that the reader would decode to other values than were written.

// verifyPageChecksums reads every column chunk whose pages have checksums, which the reader ignores.
func verifyPageChecksums(input io.ReaderAt, footer *metadata.FileMetaData) (err error) {
	defer recoverDecoderPanic(&err)
	for groupIndex := range footer.NumRowGroups() {
		group := footer.RowGroup(groupIndex)
		for columnIndex := range group.NumColumns() {
			columnChunk, err := group.ColumnChunk(columnIndex)
			if err == nil && columnChunk.NumValues() > 0 {
				err = verifyColumnChunk(input, columnChunk)
			}
			if err != nil {
				return fmt.Errorf("the Parquet file is damaged: row group %d, column %q: %w",
					groupIndex, footer.Schema.Column(columnIndex).Path(), err)
			}
		}
	}
	return nil
}

func verifyColumnChunk(input io.ReaderAt, columnChunk *metadata.ColumnChunkMetaData) error {
	offset := columnChunk.DataPageOffset()
	if columnChunk.HasDictionaryPage() && columnChunk.DictionaryPageOffset() > 0 {
		offset = min(offset, columnChunk.DictionaryPageOffset())
	}
	pages := bufio.NewReader(io.NewSectionReader(input, offset, columnChunk.TotalCompressedSize()))
	decoder := thrift.NewDecoder(new(thrift.CompactProtocol).NewReader(pages))
	for {
		if _, err := pages.Peek(1); err == io.EOF {
			return nil
		}
		var header parquetformat.PageHeader
		// A writer stores the checksums of all pages of a column, or of none.
		if err := decoder.Decode(&header); err != nil || header.CRC == 0 {
			return err
		}
		checksum := crc32.NewIEEE()
		if _, err := io.CopyN(checksum, pages, int64(header.CompressedPageSize)); err != nil {
			return err
		}
		if checksum.Sum32() != uint32(header.CRC) {
			return fmt.Errorf("a page has the checksum %08x, expected %08x", checksum.Sum32(), uint32(header.CRC))
		}
	}
}

// checkFieldType refuses a type whose stored values have no meaning without it, also inside a list or a struct.
func checkFieldType(field arrow.Field) error {
	typeName := field.Type.String()
	switch extensionName, _ := field.Metadata.GetValue(ipc.ExtensionTypeKeyName); {
	case extensionName == "pandas.period":
		typeName = extensionName
	case field.Type.ID() == arrow.FIXED_SIZE_BINARY:
		typeName += " (such as an interval or a 128-bit integer)"
	case field.Type.ID() != arrow.DURATION:
		return checkChildTypes(field.Type)
	}
	return fmt.Errorf("no field can hold the type %s; convert the column to numbers or strings, or see --ignore", typeName)
}

func checkChildTypes(dataType arrow.DataType) error {
	switch dataType := dataType.(type) {
	case *arrow.DictionaryType:
		return checkFieldType(arrow.Field{Type: dataType.ValueType})
	case arrow.NestedType:
		for _, child := range dataType.Fields() {
			if err := checkFieldType(child); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkColumnTypes examines the imported columns among fields.
func (s *parquetSource) checkColumnTypes(fields []arrow.Field, options *ImportOptions) error {
	for _, field := range fields {
		if _, isUsed := s.mapColumnName(field.Name, options); !isUsed {
			continue
		}
		if err := checkFieldType(field); err != nil {
			return fmt.Errorf("column %q: %w", field.Name, err)
		}
	}
	return nil
}

// checkArrowSchema examines the value of the metadata key ARROW:schema, which alone shows durations and periods.
func (s *parquetSource) checkArrowSchema(encoded string, options *ImportOptions) error {
	if encoded == "" {
		return nil
	}
	var arrowSchema *arrow.Schema
	decoded, err := base64.RawStdEncoding.DecodeString(strings.TrimRight(encoded, "="))
	if err == nil {
		arrowSchema, err = flight.DeserializeSchema(decoded, &boundedAllocator{})
	}
	if err != nil {
		return fmt.Errorf("the file's Arrow schema is damaged or has an unknown type, such as a 128-bit integer; "+
			"write the file without that type: %w", err)
	}
	return s.checkColumnTypes(arrowSchema.Fields(), options)
}
