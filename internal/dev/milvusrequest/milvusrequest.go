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

// NewInt64Column returns the values of an Int64 field.
func NewInt64Column(name string, values []int64) *schemapb.FieldData {
	return &schemapb.FieldData{FieldName: name, Type: schemapb.DataType_Int64, Field: &schemapb.FieldData_Scalars{
		Scalars: &schemapb.ScalarField{Data: &schemapb.ScalarField_LongData{LongData: &schemapb.LongArray{Data: values}}},
	}}
}
