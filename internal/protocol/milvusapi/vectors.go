package milvusapi

import (
	"encoding/base64"
	"slices"
	"strconv"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// This file converts dense vectors. A field of any encoding also takes float32 rows and queries.

// queryTypes lists the placeholder types of each encoding, its own first. pymilvus 2.6 declares any bytes as a binary
// vector, and REST passes on base64 as text.
var queryTypes = [...][]commonpb.PlaceholderType{
	column.Float32: {commonpb.PlaceholderType_FloatVector},
	column.Float16: {
		commonpb.PlaceholderType_Float16Vector, commonpb.PlaceholderType_FloatVector,
		commonpb.PlaceholderType_BinaryVector, commonpb.PlaceholderType_VarChar,
	},
	column.BFloat16: {
		commonpb.PlaceholderType_BFloat16Vector, commonpb.PlaceholderType_FloatVector,
		commonpb.PlaceholderType_BinaryVector, commonpb.PlaceholderType_VarChar,
	},
}

// findVectorData returns the type and the bytes of dense vectors. The type is unspecified for other data.
func findVectorData(vectors *schemapb.VectorField) (seguepb.DataType, []byte) {
	switch data := vectors.GetData().(type) {
	case *schemapb.VectorField_FloatVector:
		return schema.TypeVector, column.Cast[byte](data.FloatVector.GetData())
	case *schemapb.VectorField_Float16Vector:
		return schema.TypeFloat16Vector, data.Float16Vector
	case *schemapb.VectorField_Bfloat16Vector:
		return schema.TypeBFloat16Vector, data.Bfloat16Vector
	}
	return 0, nil
}

func decodeVectors(field *seguepb.Field, data *schemapb.FieldData, rowCount int) (column.Column, error) {
	decoded, dimension, expectedType := schema.NewColumn(field), int(field.GetDimension()), milvusTypes[field.GetType()]
	sentType, encoded := findVectorData(data.GetVectors())
	componentBytes := schema.GetTypeProperties(sentType).Width
	switch declared := data.GetType(); {
	case declared != schemapb.DataType_None && declared != expectedType && declared != schemapb.DataType_FloatVector:
		return decoded, newInvalidError("the data has type %s, expected %s", declared, expectedType)
	case sentType != field.GetType() && sentType != schema.TypeVector:
		return decoded, newInvalidError("the request has no %s data", expectedType)
	case data.GetVectors().GetDim() != int64(dimension):
		return decoded, newInvalidError("the dimension is %d, expected %d", data.GetVectors().GetDim(), dimension)
	case len(encoded) != rowCount*dimension*componentBytes:
		return decoded, newInvalidError("the data has %s components, expected %d rows of dimension %d",
			formatComponentCount(encoded, componentBytes), rowCount, dimension)
	}
	if row := slices.Index(data.GetValidData(), false); row >= 0 {
		return decoded, newInvalidError("row %d is null, and the field is not nullable", row)
	}
	if sentType == field.GetType() {
		decoded.Data = encoded
		return decoded, nil
	}
	decoded, invalid := schema.EncodeVectors(field, column.Cast[float32](encoded))
	if invalid != nil {
		return decoded, newInvalidError("row %d: %v", invalid.Row, invalid.Err)
	}
	return decoded, nil
}

// formatComponentCount has a fraction if encoded ends within a component.
func formatComponentCount(encoded []byte, componentBytes int) string {
	return strconv.FormatFloat(float64(len(encoded))/float64(componentBytes), 'f', -1, 64)
}

// encodeVectors aliases values.
func encodeVectors(field *seguepb.Field, values *column.Column) *schemapb.VectorField {
	vectors := &schemapb.VectorField{Dim: int64(field.GetDimension())}
	switch schema.GetEncoding(field) {
	case column.Float16:
		vectors.Data = &schemapb.VectorField_Float16Vector{Float16Vector: values.Data}
	case column.BFloat16:
		vectors.Data = &schemapb.VectorField_Bfloat16Vector{Bfloat16Vector: values.Data}
	default:
		vectors.Data = &schemapb.VectorField_FloatVector{
			FloatVector: &schemapb.FloatArray{Data: column.Cast[float32](values.Data)},
		}
	}
	return vectors
}

// decodePlaceholder returns 1 to MaxQueryCount query vectors or texts, of one of acceptedTypes.
func decodePlaceholder(
	field *seguepb.Field,
	encodedGroup []byte,
	acceptedTypes ...commonpb.PlaceholderType,
) (*commonpb.PlaceholderValue, error) {
	group := &commonpb.PlaceholderGroup{}
	if err := proto.Unmarshal(encodedGroup, group); err != nil || len(group.GetPlaceholders()) != 1 {
		return nil, newInvalidError("placeholder_group must hold exactly one placeholder")
	}
	if err := checkKnownFields(group); err != nil {
		return nil, err
	}
	placeholder := group.GetPlaceholders()[0]
	if !slices.Contains(acceptedTypes, placeholder.GetType()) {
		return nil, newInvalidError(
			"the query vectors have type %s, but field %q needs type %s",
			placeholder.GetType(),
			field.GetName(),
			acceptedTypes[0],
		)
	}
	if queryCount := len(placeholder.GetValues()); queryCount < 1 || queryCount > MaxQueryCount {
		return nil, newInvalidError("nq is %d, outside [1, %d]", queryCount, MaxQueryCount)
	}
	return placeholder, nil
}

// decodeQueryVectors does not round float32 queries to the encoding of field.
func decodeQueryVectors(field *seguepb.Field, encodedGroup []byte) ([]float32, error) {
	encoding, dimension := schema.GetEncoding(field), int(field.GetDimension())
	placeholder, err := decodePlaceholder(field, encodedGroup, queryTypes[encoding]...)
	if err != nil {
		return nil, err
	}
	if placeholder.GetType() == commonpb.PlaceholderType_FloatVector {
		encoding = column.Float32
	}
	values := placeholder.GetValues()
	for index := range values {
		if placeholder.GetType() == commonpb.PlaceholderType_VarChar {
			if values[index], err = base64.StdEncoding.AppendDecode(nil, values[index]); err != nil {
				return nil, newInvalidError("query %d is a text, but field %q needs a vector or its base64: %v",
					index, field.GetName(), err)
			}
		}
		if len(values[index]) != encoding.GetComponentBytes()*dimension {
			return nil, newInvalidError("query vector %d has dimension %s, but field %q has dimension %d",
				index, formatComponentCount(values[index], encoding.GetComponentBytes()), field.GetName(), dimension)
		}
	}
	encoded := values[0]
	if len(values) > 1 {
		encoded = slices.Concat(values...)
	}
	return checkQueryVectors(field, encoding.Decode(encoded, new([]float32)))
}

// checkQueryVectors returns its concatenated vectors if they are valid.
func checkQueryVectors(field *seguepb.Field, vectors []float32) ([]float32, error) {
	dimension := int(field.GetDimension())
	for index := range len(vectors) / dimension {
		if err := schema.CheckVector(vectors[index*dimension:][:dimension]); err != nil {
			return nil, newInvalidError("query vector %d: %v", index, err)
		}
	}
	return vectors, nil
}
