package rest

import (
	"encoding/base64"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/internal/model/column"
)

// As in Milvus, a vector of 16-bit components is written as a list of numbers or as the base64 of its bytes, and is
// returned as the latter.

var base64Encodings = map[schemapb.DataType]column.Encoding{
	schemapb.DataType_Float16Vector: column.Float16, schemapb.DataType_BFloat16Vector: column.BFloat16,
}

// readFieldVector appends the components of the next vector to values.
func (s *scanner) readFieldVector(values []float32, dataType schemapb.DataType) ([]float32, error) {
	if s.peekByte() != '"' {
		return s.readVector(values)
	}
	encoding, acceptsBase64 := base64Encodings[dataType]
	if !acceptsBase64 {
		return s.readVector(values)
	}
	text, err := s.readString()
	if err != nil {
		return values, err
	}
	data, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil || len(data)%2 != 0 {
		return values, newInvalidError("the string %.64q is not the base64 of a %s", text, dataType)
	}
	return encoding.AppendDecoded(values, data), nil
}

func (e *encoder) writeFieldVector(vectors *schemapb.VectorField, row int) {
	dimension := int(vectors.GetDim())
	if floats := vectors.GetFloatVector(); floats != nil {
		e.writeVector(floats.GetData()[row*dimension:][:dimension])
		return
	}
	data := vectors.GetFloat16Vector()
	if data == nil {
		data = vectors.GetBfloat16Vector()
	}
	e.text = append(base64.StdEncoding.AppendEncode(append(e.text, '"'), data[2*row*dimension:][:2*dimension]), '"')
}
