// Package milvusrequest builds parts of Milvus requests as the SDKs do. It shares no code with the
// server's milvusapi, so that a defect there cannot cancel out in the tools that check the server.
package milvusrequest

import (
	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
)

// boundedTimestamp is the guarantee_timestamp that the SDKs send with the Bounded level.
const boundedTimestamp = 2

// GetConsistency returns the consistency fields of a Strong or a Bounded read.
func GetConsistency(strong bool) (level commonpb.ConsistencyLevel, guaranteeTimestamp uint64) {
	if strong {
		return commonpb.ConsistencyLevel_Strong, 0
	}
	return commonpb.ConsistencyLevel_Bounded, boundedTimestamp
}

func newScalarColumn(name string, dataType schemapb.DataType, scalars *schemapb.ScalarField) *schemapb.FieldData {
	return &schemapb.FieldData{FieldName: name, Type: dataType, Field: &schemapb.FieldData_Scalars{Scalars: scalars}}
}

// NewInt64Column returns the values of an Int64 field.
func NewInt64Column(name string, values []int64) *schemapb.FieldData {
	data := &schemapb.ScalarField_LongData{LongData: &schemapb.LongArray{Data: values}}
	return newScalarColumn(name, schemapb.DataType_Int64, &schemapb.ScalarField{Data: data})
}

// NewStringColumn returns the values of a VarChar field.
func NewStringColumn(name string, values []string) *schemapb.FieldData {
	data := &schemapb.ScalarField_StringData{StringData: &schemapb.StringArray{Data: values}}
	return newScalarColumn(name, schemapb.DataType_VarChar, &schemapb.ScalarField{Data: data})
}

// NewBoolColumn returns the values of a Bool field.
func NewBoolColumn(name string, values []bool) *schemapb.FieldData {
	data := &schemapb.ScalarField_BoolData{BoolData: &schemapb.BoolArray{Data: values}}
	return newScalarColumn(name, schemapb.DataType_Bool, &schemapb.ScalarField{Data: data})
}

// NewFloatColumn returns the values of a Float field.
func NewFloatColumn(name string, values []float32) *schemapb.FieldData {
	data := &schemapb.ScalarField_FloatData{FloatData: &schemapb.FloatArray{Data: values}}
	return newScalarColumn(name, schemapb.DataType_Float, &schemapb.ScalarField{Data: data})
}
