package milvusapi

import (
	"encoding/binary"
	"math"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// searchResponse writes the message of searchPlan.encodeResult without building it. It must not be an iterator's.
type searchResponse struct {
	plan      *searchPlan
	hitCounts []uint32
	scores    []float32
	keys      *column.Column
	// columns is parallel to the fields of plan.output.
	columns []*column.Column
}

// setResult overwrites the distances of result, and aliases its memory.
func (r *searchResponse) setResult(plan *searchPlan, result SearchResult) (err error) {
	r.plan, r.hitCounts, r.keys = plan, result.HitCounts, result.Rows.Keys()
	r.scores = convertToScores(result.Distances, plan.search.Metric, plan.parameters.roundDecimal)
	r.columns, err = plan.output.selectColumns(result.Rows)
	return err
}

// AppendBinary implements encoding.BinaryAppender. The comments name the fields of the Milvus protocol.
func (r *searchResponse) AppendBinary(buffer []byte) ([]byte, error) {
	w := messageWriter{buffer}
	w.writeBytes(1, nil)                                      // status
	w.writeString(3, catalog.GetLocalName(r.plan.collection)) // collection_name
	results := w.openField(2)
	w.writeVarint(1, uint64(len(r.hitCounts)))        // num_queries
	w.writeVarint(2, uint64(slices.Max(r.hitCounts))) // top_k
	for index, field := range r.plan.output.fields {
		fieldsData := w.openField(3)
		if err := w.writeColumn(field, r.columns[index]); err != nil {
			return nil, err
		}
		w.closeField(fieldsData)
	}
	w.writeBytes(4, column.Cast[byte](r.scores)) // scores
	ids := w.openField(5)
	if r.keys.Width > 0 {
		w.writeArray(1, schema.TypeInt64, r.keys) // int_id
	} else {
		w.writeArray(2, schema.TypeString, r.keys) // str_id
	}
	w.closeField(ids)
	topks := w.openField(6)
	for _, hitCount := range r.hitCounts {
		w.buffer = protowire.AppendVarint(w.buffer, uint64(hitCount))
	}
	w.closeField(topks)
	for _, name := range r.plan.outputNames {
		w.writeString(7, name) // output_fields
	}
	w.writeString(13, schema.FindPrimaryKey(getSchema(r.plan.collection)).GetName()) // primary_field_name
	w.closeField(results)
	return w.buffer, nil
}

// getArrayNumber returns the field of schemapb.ScalarField that holds dataType, or 0 for a vector or an array.
func getArrayNumber(dataType seguepb.DataType) protowire.Number {
	switch dataType {
	case schema.TypeBool:
		return 1
	case schema.TypeInt8, schema.TypeInt16, schema.TypeInt32:
		return 2
	case schema.TypeInt64:
		return 3
	case schema.TypeFloat:
		return 4
	case schema.TypeDouble:
		return 5
	case schema.TypeString:
		return 6
	case schema.TypeJSON:
		return 9
	}
	return 0
}

// writeColumn writes the fields of the result of encodeColumn.
func (w *messageWriter) writeColumn(field *seguepb.Field, values *column.Column) error {
	arrayNumber := getArrayNumber(field.GetType())
	if arrayNumber == 0 {
		data, err := encodeColumn(field, values)
		if err == nil {
			w.buffer, err = proto.MarshalOptions{}.MarshalAppend(w.buffer, data)
		}
		return err
	}
	w.writeVarint(1, uint64(milvusTypes[field.GetType()])) // type
	w.writeString(2, field.GetName())                      // field_name
	scalars := w.openField(3)
	w.writeArray(arrayNumber, field.GetType(), values)
	w.closeField(scalars)
	w.writeVarint(5, uint64(field.GetId()))                    // field_id
	w.writeVarint(6, protowire.EncodeBool(field.GetDynamic())) // is_dynamic
	if field.GetNullable() {
		validData := w.openField(7)
		for row := range values.Len() {
			w.buffer = append(w.buffer, byte(protowire.EncodeBool(!values.IsNull(row))))
		}
		w.closeField(validData)
	}
	return nil
}

// writeArray writes a message such as schemapb.LongArray, which has values in its field 1.
func (w *messageWriter) writeArray(number protowire.Number, dataType seguepb.DataType, values *column.Column) {
	defer w.closeField(w.openField(number))
	if values.Width == 0 {
		for row := range values.Len() {
			if dataType == schema.TypeJSON && values.IsNull(row) {
				w.writeString(1, "null")
			} else {
				w.writeBytes(1, values.Bytes(row))
			}
		}
		return
	}
	packed := w.openField(1)
	switch dataType {
	case schema.TypeBool, schema.TypeDouble:
		w.buffer = append(w.buffer, values.Data...)
	case schema.TypeFloat:
		for _, value := range column.Cast[float64](values.Data) {
			w.buffer = binary.LittleEndian.AppendUint32(w.buffer, math.Float32bits(float32(value)))
		}
	default:
		for _, value := range column.Cast[uint64](values.Data) {
			w.buffer = protowire.AppendVarint(w.buffer, value)
		}
	}
	w.closeField(packed)
}

// messageWriter appends the fields of a Protobuf message to buffer.
type messageWriter struct{ buffer []byte }

func (w *messageWriter) writeVarint(number protowire.Number, value uint64) {
	w.buffer = protowire.AppendVarint(protowire.AppendTag(w.buffer, number, protowire.VarintType), value)
}

func (w *messageWriter) writeBytes(number protowire.Number, value []byte) {
	w.buffer = protowire.AppendBytes(protowire.AppendTag(w.buffer, number, protowire.BytesType), value)
}

func (w *messageWriter) writeString(number protowire.Number, value string) {
	w.buffer = protowire.AppendString(protowire.AppendTag(w.buffer, number, protowire.BytesType), value)
}

// openField starts a length-delimited field, and returns the offset of its content for closeField.
func (w *messageWriter) openField(number protowire.Number) (contentOffset int) {
	w.buffer = append(protowire.AppendTag(w.buffer, number, protowire.BytesType), 0)
	return len(w.buffer)
}

// closeField sets the length, and moves the content if that needs more than one byte.
func (w *messageWriter) closeField(contentOffset int) {
	var storage [binary.MaxVarintLen64]byte
	length := protowire.AppendVarint(storage[:0], uint64(len(w.buffer)-contentOffset))
	w.buffer = slices.Replace(w.buffer, contentOffset-1, contentOffset, length...)
}
