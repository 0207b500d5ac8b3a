package bulk

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/file"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"
	parquetschema "github.com/apache/arrow-go/v18/parquet/schema"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/internal/model/jsonvalue"
)

const (
	readBufferBytes    = 256 << 10
	maxAllocationBytes = 1 << 30
	// maxBatchRows bounds the rows that are decoded before their size is known. A dictionary can expand without bound.
	maxBatchRows = 256
)

// boundedAllocator panics instead of exhausting the memory on a size in a damaged file.
type boundedAllocator struct{ memory.GoAllocator }

func checkAllocation(size int) {
	if size > maxAllocationBytes {
		panic(fmt.Sprintf("a buffer needs %d bytes, and the limit is %d", size, maxAllocationBytes))
	}
}

func (a *boundedAllocator) Allocate(size int) []byte {
	checkAllocation(size)
	return a.GoAllocator.Allocate(size)
}

func (a *boundedAllocator) Reallocate(size int, buffer []byte) []byte {
	checkAllocation(size)
	return a.GoAllocator.Reallocate(size, buffer)
}

// recoverDecoderPanic is deferred around calls to the Parquet library, which panics on some damaged files and on
// encodings that it lacks.
func recoverDecoderPanic(err *error) {
	switch cause := recover(); cause {
	case nil:
	case "unimplemented encoding type":
		*err = errors.New(
			"the Parquet encoding is not supported for this type; write the column with PLAIN, or see --ignore",
		)
	default:
		*err = fmt.Errorf("the Parquet file is damaged: %v", cause)
	}
}

// parquetSource reads Parquet.
type parquetSource struct {
	reader     *pqarrow.FileReader
	definition *definition
	// columns describes the columns of columnReaders, and then rangeIndexes.
	columns       []inputColumn
	columnReaders []*pqarrow.ColumnReader
	columnTypes   []*leafTypes
	rangeIndexes  []rangeIndex
	// rowBytes is the highest mean size of a row among the row groups.
	rowBytes          int
	nextRow, rowCount int64
}

func newParquetSource(input inputFile, options *ImportOptions) (_ *parquetSource, err error) {
	defer recoverDecoderPanic(&err)
	allocator := &boundedAllocator{}
	properties := parquet.NewReaderProperties(allocator)
	properties.BufferedStreamEnabled, properties.BufferSize = true, readBufferBytes
	reader, err := file.NewParquetReader(input, file.WithReadProps(properties))
	if err != nil {
		return nil, fmt.Errorf("the file is truncated or is not Parquet: %w", err)
	}
	s := &parquetSource{rowCount: reader.NumRows()}
	var encodedArrowSchema string
	for _, pair := range reader.MetaData().KeyValueMetadata() {
		switch pair.GetKey() {
		case definitionKey:
			if s.definition, err = decodeDefinition([]byte(pair.GetValue())); err != nil {
				return nil, err
			}
		case "ARROW:schema":
			// Without it, the large, fixed-size, view and dictionary types are read as plain lists and strings.
			pair.Key, encodedArrowSchema = "ignored", pair.GetValue()
		case "pandas":
			if s.rangeIndexes, err = listRangeIndexes(pair.GetValue(), s.rowCount, options); err != nil {
				return nil, err
			}
		}
	}
	storedSchema := reader.MetaData().Schema
	if err := declareInt96AsBytes(reader.MetaData()); err != nil {
		return nil, err
	}
	if s.reader, err = pqarrow.NewFileReader(reader, pqarrow.ArrowReadProperties{}, allocator); err != nil {
		return nil, err
	}
	if err := s.openColumns(storedSchema, options); err != nil {
		return nil, err
	}
	if err := s.checkArrowSchema(encodedArrowSchema, options); err != nil {
		return nil, err
	}
	return s, s.estimateRowBytes()
}

func (s *parquetSource) openColumns(storedSchema *parquetschema.Schema, options *ImportOptions) error {
	leaves, rowGroups := map[int]bool{}, make([]int, s.reader.ParquetReader().NumRowGroups())
	for leaf := range s.reader.ParquetReader().MetaData().Schema.NumColumns() {
		leaves[leaf] = true
	}
	for index := range rowGroups {
		rowGroups[index] = index
	}
	for index, field := range s.reader.Manifest.Fields {
		name, isUsed := options.mapName(field.Field.Name)
		if !isUsed {
			continue
		}
		// An export has no pandas index, but can have a field with such a name.
		if s.definition == nil && options.isUnmappedIndex(field.Field.Name) {
			return newUnnamedIndexError(field.Field.Name)
		}
		types := newLeafTypes(storedSchema, &field)
		if err := checkColumnType(field.Field.Name, field.Field.Type, types); err != nil {
			return err
		}
		described := inputColumn{name: name, dataType: inferArrowType(field.Field.Type)}
		if types.hasJSON() {
			described.dataType = schemapb.DataType_JSON
		}
		openReader := func() (*pqarrow.ColumnReader, error) {
			return s.reader.GetFieldReader(context.Background(), index, leaves, rowGroups)
		}
		list, isList := field.Field.Type.(*arrow.ListType)
		mayBeEncoded := s.definition == nil &&
			(field.Field.Type.ID() == arrow.STRING || field.Field.Type.ID() == arrow.STRUCT)
		if (isList && isArrowNumber(list.Elem()) || mayBeEncoded) && s.rowCount > 0 {
			reader, err := openReader()
			if err != nil {
				return err
			}
			firstRow, err := readArray(reader, 1)
			if err != nil {
				return fmt.Errorf("column %q: %w", name, err)
			}
			if isList {
				start, end := firstRow.(*array.List).ValueOffsets(0)
				described.dimension, described.mayBeBytes = int(end-start), list.Elem().ID() == arrow.UINT8
			} else if text, err := formatArrowValue(nil, firstRow, nil, 0); err == nil {
				described.describeEncodedVector(string(text))
			}
		}
		reader, err := openReader()
		if err != nil {
			return fmt.Errorf("column %q: %w", name, err)
		}
		s.columns, s.columnReaders = append(s.columns, described), append(s.columnReaders, reader)
		s.columnTypes = append(s.columnTypes, types)
	}
	s.rangeIndexes = slices.DeleteFunc(s.rangeIndexes, func(index rangeIndex) bool {
		return slices.ContainsFunc(s.columns, func(stored inputColumn) bool { return stored.name == index.name })
	})
	for _, index := range s.rangeIndexes {
		if index.length != s.rowCount && s.rowCount > 0 {
			return fmt.Errorf("the pandas index %q is stored only as a range of %d rows, and the file has %d; "+
				"write it with index=True, or see --ignore", index.name, index.length, s.rowCount)
		}
		s.columns = append(s.columns, inputColumn{name: index.name, dataType: schemapb.DataType_Int64})
	}
	return nil
}

func (s *parquetSource) estimateRowBytes() error {
	metadata, rowCount := s.reader.ParquetReader().MetaData(), int64(0)
	for index := range metadata.NumRowGroups() {
		group := metadata.RowGroup(index)
		s.rowBytes, rowCount = max(
			s.rowBytes,
			int(group.TotalByteSize()/max(group.NumRows(), 1)),
		), rowCount+group.NumRows()
	}
	if rowCount != s.rowCount || rowCount < 0 {
		return fmt.Errorf(
			"the Parquet file is damaged: it declares %d rows, and its row groups have %d",
			s.rowCount,
			rowCount,
		)
	}
	// Dictionary encoding makes the stored size of a vector an underestimate.
	vectorBytes := 0
	for _, described := range s.columns {
		vectorBytes += 4 * described.dimension
	}
	s.rowBytes = max(s.rowBytes, vectorBytes)
	return nil
}

func readArray(reader *pqarrow.ColumnReader, rowCount int) (_ arrow.Array, err error) {
	defer recoverDecoderPanic(&err)
	chunked, err := reader.NextBatch(int64(rowCount))
	if err != nil {
		return nil, err
	}
	if chunked.Len() != rowCount {
		return nil, fmt.Errorf("the Parquet file is damaged: read %d values, expected %d", chunked.Len(), rowCount)
	}
	if len(chunked.Chunks()) == 1 {
		return chunked.Chunk(0), nil
	}
	return array.Concatenate(chunked.Chunks(), memory.DefaultAllocator)
}

func (s *parquetSource) listColumns() []inputColumn { return s.columns }

func (s *parquetSource) getDefinition() *definition { return s.definition }

func (s *parquetSource) hasNextRow() bool { return s.nextRow < s.rowCount }

// readBatch returns the next rowCount rows of each stored column, and their decoded size.
func (s *parquetSource) readBatch(rowCount int) (arrays []arrow.Array, byteCount int, err error) {
	firstRow := s.nextRow
	s.nextRow += int64(rowCount)
	arrays = make([]arrow.Array, len(s.columnReaders))
	for index, reader := range s.columnReaders {
		if arrays[index], err = readArray(reader, rowCount); err != nil {
			return nil, 0, fmt.Errorf("rows %d to %d: column %q: %w", firstRow+1, s.nextRow, s.columns[index].name, err)
		}
		byteCount += int(arrays[index].Data().SizeInBytes())
	}
	return arrays, byteCount, nil
}

func (s *parquetSource) readChunk(byteCount int) (_ chunk, err error) {
	defer recoverDecoderPanic(&err)
	if !s.hasNextRow() {
		return chunk{}, errNoMoreTasks
	}
	if len(s.columnReaders) == 0 {
		return chunk{}, errors.New("the file has no column to import")
	}
	firstRow := s.nextRow
	endRow := min(firstRow+int64(getChunkRowCount(byteCount, s.rowBytes)), s.rowCount)
	var batches [][]arrow.Array
	for remainingBytes := byteCount; remainingBytes > 0 && s.nextRow < endRow; {
		arrays, batchBytes, err := s.readBatch(int(min(endRow-s.nextRow, maxBatchRows)))
		if err != nil {
			return chunk{}, err
		}
		batches, remainingBytes = append(batches, arrays), remainingBytes-batchBytes
	}
	rowCount := int(s.nextRow - firstRow)
	return chunk{float64(rowCount) / float64(s.rowCount), func(builder *rowBuilder) (err error) {
		defer recoverDecoderPanic(&err)
		builder.reserveRows(rowCount)
		for row := range rowCount {
			rowNumber := firstRow + int64(row) + 1
			if err := s.decodeRow(builder, batches[row/maxBatchRows], row%maxBatchRows, rowNumber); err != nil {
				return &RowError{rowNumber, err}
			}
			if err := builder.finishRow(rowNumber); err != nil {
				return err
			}
		}
		return nil
	}}, nil
}

func (s *parquetSource) decodeRow(builder *rowBuilder, arrays []arrow.Array, row int, rowNumber int64) error {
	for index, described := range s.columns {
		output, err := builder.findTarget(described.name)
		if err != nil {
			return err
		}
		var text []byte
		switch {
		case index >= len(arrays):
			pandasIndex := s.rangeIndexes[index-len(arrays)]
			if text = strconv.AppendInt(nil, pandasIndex.start+(rowNumber-1)*pandasIndex.step, 10); output != nil {
				err = builder.appendJSONValue(output, string(text))
			}
		case isArrowNull(arrays[index], row):
			continue
		case output == nil:
			text, err = formatArrowValue(nil, arrays[index], s.columnTypes[index], row)
		default:
			err = builder.appendArrowValue(output, arrays[index], s.columnTypes[index], row)
		}
		if err != nil {
			return fmt.Errorf("field %q: %w", described.name, err)
		}
		if output == nil {
			builder.addDynamicMember(string(jsonvalue.AppendString(nil, described.name)), ":", string(text))
		}
	}
	return nil
}
