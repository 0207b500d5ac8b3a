package rest

import (
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/assert"
)

func TestOnlyADenseVectorFieldHasADimension(t *testing.T) {
	for dataType, expected := range map[schemapb.DataType]int{
		schemapb.DataType_FloatVector: 8, schemapb.DataType_Float16Vector: 8, schemapb.DataType_BFloat16Vector: 8,
		schemapb.DataType_SparseFloatVector: 0, schemapb.DataType_VarChar: 0,
	} {
		parameters := []*commonpb.KeyValuePair{{Key: "dim", Value: "8"}}
		assert.Equal(
			t,
			expected,
			getDimension(&schemapb.FieldSchema{DataType: dataType, TypeParams: parameters}),
			dataType,
		)
	}
}
