package bulk

import (
	"bufio"
	"cmp"
	"fmt"
	"io"

	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/compress"
	"github.com/apache/arrow-go/v18/parquet/file"
	parquetschema "github.com/apache/arrow-go/v18/parquet/schema"
	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// parquetSink writes each page as a row group. Vectors and arrays are lists, and JSON is text.
type parquetSink struct {
	schema   *seguepb.Schema
	buffered *bufio.Writer
	writer   *file.Writer
}

func newParquetSink(output io.Writer, collectionSchema *seguepb.Schema, definitionText []byte) (*parquetSink, error) {
	properties := []parquet.WriterProperty{parquet.WithCompression(compress.Codecs.Snappy), parquet.WithDictionaryDefault(false), parquet.WithBatchSize(64 << 10)}
	var nodes parquetschema.FieldList
	for _, field := range collectionSchema.GetFields() {
		node, err := newParquetNode(field)
		if err != nil {
			return nil, newFieldError(field, err)
		}
		if nodes = append(nodes, node); schema.IsVector(field) {
			// Embeddings do not compress, and nobody filters on their components.
			path := field.GetName() + ".list.element"
			properties = append(properties, parquet.WithCompressionFor(path, compress.Codecs.Uncompressed), parquet.WithStatsFor(path, false))
		}
	}
	root, err := parquetschema.NewGroupNode("schema", parquet.Repetitions.Required, nodes, -1)
	if err != nil {
		return nil, err
	}
	s := &parquetSink{schema: collectionSchema, buffered: bufio.NewWriter(output)}
	s.writer = file.NewParquetWriter(s.buffered, root, file.WithWriterProps(parquet.NewWriterProperties(properties...)))
	return s, s.writer.AppendKeyValueMetadata(definitionKey, string(definitionText))
}

// getLeafType returns the type of a field's values, or of the elements of its lists.
func getLeafType(field *seguepb.Field) seguepb.DataType {
	switch field.GetType() {
	case schema.TypeVector:
		return schema.TypeFloat
	case schema.TypeArray:
		return field.GetElementType()
	}
	return field.GetType()
}

func newParquetNode(field *seguepb.Field) (parquetschema.Node, error) {
	var logicalType parquetschema.LogicalType = parquetschema.NoLogicalType{}
	physicalType := parquet.Types.Int64
	switch leafType := getLeafType(field); leafType {
	case schema.TypeBool:
		physicalType = parquet.Types.Boolean
	case schema.TypeInt8, schema.TypeInt16, schema.TypeInt32:
		physicalType, logicalType = parquet.Types.Int32, parquetschema.NewIntLogicalType(int8(schema.GetTypeProperties(leafType).IntegerBits), true)
	case schema.TypeFloat:
		physicalType = parquet.Types.Float
	case schema.TypeDouble:
		physicalType = parquet.Types.Double
	case schema.TypeString:
		physicalType, logicalType = parquet.Types.ByteArray, parquetschema.StringLogicalType{}
	case schema.TypeJSON:
		physicalType, logicalType = parquet.Types.ByteArray, parquetschema.JSONLogicalType{}
	}
	repetition := parquet.Repetitions.Required
	if field.GetNullable() {
		repetition = parquet.Repetitions.Optional
	}
	if getLeafType(field) == field.GetType() {
		return parquetschema.NewPrimitiveNodeLogical(field.GetName(), repetition, logicalType, physicalType, -1, -1)
	}
	element, err := parquetschema.NewPrimitiveNodeLogical("element", parquet.Repetitions.Required, logicalType, physicalType, -1, -1)
	if err != nil {
		return nil, err
	}
	return parquetschema.ListOfWithName(field.GetName(), element, repetition, -1)
}

// leafColumn is a Parquet column chunk. values has no nulls.
type leafColumn struct {
	values                             column.Column
	definitionLevels, repetitionLevels []int16
}

func flattenColumn(field *seguepb.Field, values *column.Column) (leaf leafColumn, err error) {
	if schema.IsVector(field) {
		count, dimension := len(values.Data)/4, int(field.GetDimension())
		leaf = leafColumn{column.Column{Width: 4, Data: values.Data}, make([]int16, count), make([]int16, count)}
		for index := range count {
			leaf.definitionLevels[index], leaf.repetitionLevels[index] = 1, 1
		}
		for index := 0; index < count; index += dimension {
			leaf.repetitionLevels[index] = 0
		}
		return leaf, nil
	}
	leaf.values = schema.NewColumn(&seguepb.Field{Type: getLeafType(field)})
	addLevels := func(definition, repetition int16) {
		leaf.definitionLevels, leaf.repetitionLevels = append(leaf.definitionLevels, definition), append(leaf.repetitionLevels, repetition)
	}
	var presentLevel int16
	if field.GetNullable() {
		presentLevel = 1
	}
	for row := range values.Len() {
		switch {
		case values.IsNull(row):
			addLevels(0, 0)
		case field.GetType() != schema.TypeArray:
			addLevels(presentLevel, 0)
			leaf.values.AppendRow(values, row)
		default:
			elements := gjson.ParseBytes(values.Bytes(row)).Array()
			if len(elements) == 0 {
				addLevels(presentLevel, 0)
			}
			for index, element := range elements {
				addLevels(presentLevel+1, int16(min(index, 1)))
				err = cmp.Or(err, appendJSONScalar(&leaf.values, field.GetElementType(), element.Raw))
			}
		}
	}
	return leaf, err
}

func (s *parquetSink) encodeRows(rows column.Batch) (_ func() error, err error) {
	leaves := make([]leafColumn, len(rows))
	for index, field := range s.schema.GetFields() {
		if leaves[index], err = flattenColumn(field, rows.Find(field.GetId())); err != nil {
			return nil, newFieldError(field, err)
		}
	}
	return func() (err error) {
		// The library reports some write errors by a panic.
		defer func() {
			if cause := recover(); cause != nil {
				err = fmt.Errorf("write a row group: %v", cause)
			}
		}()
		group, err := s.writer.AppendRowGroupChecked()
		if err != nil {
			return err
		}
		for index := range leaves {
			writer, err := group.NextColumn()
			if err != nil {
				return err
			}
			if err := writeLeaf(writer, &leaves[index]); err != nil {
				return err
			}
		}
		return group.Close()
	}, nil
}

func mapValues[Value any](values *column.Column, getValue func(row int) Value) []Value {
	mapped := make([]Value, values.Len())
	for row := range mapped {
		mapped[row] = getValue(row)
	}
	return mapped
}

func writeLeaf(writer file.ColumnChunkWriter, leaf *leafColumn) (err error) {
	values, definitions, repetitions := &leaf.values, leaf.definitionLevels, leaf.repetitionLevels
	switch writer := writer.(type) {
	case *file.BooleanColumnChunkWriter:
		_, err = writer.WriteBatch(mapValues(values, func(row int) bool { return values.Data[row] != 0 }), definitions, repetitions)
	case *file.Int32ColumnChunkWriter:
		_, err = writer.WriteBatch(mapValues(values, func(row int) int32 { return int32(values.Int64(row)) }), definitions, repetitions)
	case *file.Int64ColumnChunkWriter:
		_, err = writer.WriteBatch(column.Cast[int64](values.Data), definitions, repetitions)
	case *file.Float32ColumnChunkWriter:
		floats := column.Cast[float32](values.Data)
		if values.Width == 8 {
			floats = mapValues(values, func(row int) float32 { return float32(values.Float64(row)) })
		}
		_, err = writer.WriteBatch(floats, definitions, repetitions)
	case *file.Float64ColumnChunkWriter:
		_, err = writer.WriteBatch(column.Cast[float64](values.Data), definitions, repetitions)
	case *file.ByteArrayColumnChunkWriter:
		_, err = writer.WriteBatch(mapValues(values, func(row int) parquet.ByteArray { return values.Bytes(row) }), definitions, repetitions)
	}
	return err
}

func (s *parquetSink) finishFile() error {
	if err := s.writer.Close(); err != nil {
		return err
	}
	return s.buffered.Flush()
}
