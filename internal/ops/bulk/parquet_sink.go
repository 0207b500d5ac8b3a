package bulk

import (
	"io"

	"github.com/parquet-go/parquet-go"
	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// rowGroupGrowthBytes is the increase of the minimum size from one row group to the next. The 32,767 row groups that
// a file can have then hold 16 TiB.
const rowGroupGrowthBytes = 32 << 10

// parquetSink writes Parquet with page checksums. Vectors and arrays are lists, and JSON and sparse vectors are text.
type parquetSink struct {
	schema *seguepb.Schema
	writer *parquet.GenericWriter[any]
	// The writer keeps the current row group in memory.
	rowGroupBytes, minRowGroupBytes int
}

// orderedGroup keeps the order of its fields, which a parquet.Group sorts by name.
type orderedGroup struct {
	parquet.Group
	fields []parquet.Field
}

func (g orderedGroup) Fields() []parquet.Field { return g.fields }

func newParquetSink(output io.Writer, collectionSchema *seguepb.Schema, definitionText []byte) *parquetSink {
	options := []parquet.WriterOption{
		parquet.KeyValueMetadata(definitionKey, string(definitionText)),
		parquet.DataPageVersion(1), parquet.DefaultEncoding(&parquet.Plain),
	}
	var root orderedGroup
	for _, field := range collectionSchema.GetFields() {
		root.fields = append(root.fields, parquet.Group{field.GetName(): newParquetNode(field)}.Fields()...)
		// Nobody filters on these values, and the bounds of each row group are stored whole in the footer.
		switch field.GetType() {
		case schema.TypeVector, schema.TypeArray:
			options = append(options, parquet.SkipPageBounds(field.GetName(), "list", "element"))
		case schema.TypeJSON, schema.TypeSparse:
			options = append(options, parquet.SkipPageBounds(field.GetName()))
		}
	}
	options = append(options, parquet.NewSchema("schema", root))
	return &parquetSink{schema: collectionSchema, writer: parquet.NewGenericWriter[any](output, options...)}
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

func newParquetNode(field *seguepb.Field) parquet.Node {
	var node parquet.Node
	switch leafType := getLeafType(field); leafType {
	case schema.TypeBool:
		node = parquet.Leaf(parquet.BooleanType)
	case schema.TypeFloat:
		node = parquet.Leaf(parquet.FloatType)
	case schema.TypeDouble:
		node = parquet.Leaf(parquet.DoubleType)
	case schema.TypeString:
		node = parquet.String()
	case schema.TypeJSON, schema.TypeSparse:
		node = parquet.JSON()
	default:
		node = parquet.Int(schema.GetTypeProperties(leafType).IntegerBits)
	}
	// Embeddings do not compress.
	if !schema.IsVector(field) {
		node = parquet.Compressed(node, &parquet.Snappy)
	}
	if getLeafType(field) != field.GetType() {
		node = parquet.List(node)
	}
	if field.GetNullable() {
		node = parquet.Optional(node)
	}
	return node
}

func getParquetValue(dataType seguepb.DataType, values *column.Column, row int) parquet.Value {
	switch dataType {
	case schema.TypeBool:
		return parquet.BooleanValue(values.Data[row] != 0)
	case schema.TypeInt8, schema.TypeInt16, schema.TypeInt32:
		return parquet.Int32Value(int32(values.Int64(row)))
	case schema.TypeInt64:
		return parquet.Int64Value(values.Int64(row))
	case schema.TypeFloat:
		return parquet.FloatValue(float32(values.Float64(row)))
	case schema.TypeDouble:
		return parquet.DoubleValue(values.Float64(row))
	case schema.TypeSparse:
		return parquet.ByteArrayValue(schema.AppendSparseJSON(nil, values.Bytes(row)))
	}
	return parquet.ByteArrayValue(values.Bytes(row))
}

// appendLeafValues appends the scalar, or the elements of the list, of a row that is not null.
func appendLeafValues(
	output []parquet.Value, field *seguepb.Field, values *column.Column, row int,
) ([]parquet.Value, error) {
	switch field.GetType() {
	case schema.TypeVector:
		for _, component := range column.Cast[float32](values.Bytes(row)) {
			output = append(output, parquet.FloatValue(component))
		}
	case schema.TypeArray:
		elements := schema.NewColumn(&seguepb.Field{Type: field.GetElementType()})
		for index, element := range gjson.ParseBytes(values.Bytes(row)).Array() {
			if err := appendJSONScalar(&elements, field.GetElementType(), element.Raw); err != nil {
				return nil, err
			}
			output = append(output, getParquetValue(field.GetElementType(), &elements, index))
		}
	default:
		output = append(output, getParquetValue(field.GetType(), values, row))
	}
	return output, nil
}

func (s *parquetSink) writeColumn(columnIndex int, field *seguepb.Field, values *column.Column) (err error) {
	leaf, _ := s.writer.Schema().Lookup(s.writer.Schema().Columns()[columnIndex]...)
	var leafValues []parquet.Value
	for row := range values.Len() {
		leafValues = leafValues[:0]
		// The definition level of an empty list is one below that of an element.
		emptyLevel := 0
		if !values.IsNull(row) {
			emptyLevel = leaf.MaxDefinitionLevel - 1
			if leafValues, err = appendLeafValues(leafValues, field, values, row); err != nil {
				return err
			}
		}
		for index, value := range leafValues {
			leafValues[index] = value.Level(min(index, 1), leaf.MaxDefinitionLevel, columnIndex)
		}
		if len(leafValues) == 0 {
			leafValues = append(leafValues, parquet.NullValue().Level(0, emptyLevel, columnIndex))
		}
		if _, err := s.writer.ColumnWriters()[columnIndex].WriteRowValues(leafValues); err != nil {
			return err
		}
	}
	return nil
}

func (s *parquetSink) encodeRows(rows column.Batch) (func() error, error) {
	return func() error {
		for index, field := range s.schema.GetFields() {
			if err := s.writeColumn(index, field, rows.Find(field.GetId())); err != nil {
				return newFieldError(field, err)
			}
		}
		if s.rowGroupBytes += getBatchBytes(rows); s.rowGroupBytes < s.minRowGroupBytes {
			return nil
		}
		s.rowGroupBytes, s.minRowGroupBytes = 0, s.minRowGroupBytes+rowGroupGrowthBytes
		return s.writer.Flush()
	}, nil
}

func (s *parquetSink) finishFile() error { return s.writer.Close() }
