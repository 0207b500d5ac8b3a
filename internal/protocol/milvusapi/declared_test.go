package milvusapi

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

func TestDeclaredTargetsAreThePartitionKeyAndTheScalarIndexes(t *testing.T) {
	record := &seguepb.CollectionRecord{Attributes: map[string][]byte{}}
	record.Schema = &seguepb.Schema{Fields: []*seguepb.Field{
		{Id: 100, Name: "id", Type: seguepb.DataType_DATA_TYPE_INT64, PrimaryKey: true},
		{Id: 101, Name: "vector", Type: seguepb.DataType_DATA_TYPE_FLOAT_VECTOR, Dimension: 8},
		{Id: 102, Name: "seller", Type: schema.TypeString, MaxLength: 65535, PartitionKey: true},
		{Id: 103, Name: "tags", Type: schema.TypeArray, ElementType: schema.TypeString},
		{Id: 104, Name: "metadata", Type: schema.TypeJSON},
		{Id: 105, Name: "$meta", Type: schema.TypeJSON, Dynamic: true},
		{Id: 106, Name: "price", Type: schema.TypeDouble},
	}}
	for position, index := range []indexDefinition{
		{FieldName: "vector"},
		{FieldName: "metadata"},
		{FieldName: "metadata", Parameters: map[string]string{"json_path": "metadata["}},
		{FieldName: "price"},
		{FieldName: "tags"},
		{FieldName: "metadata", Parameters: map[string]string{"params": `{"json_path": "metadata['a']"}`}},
		{FieldName: "metadata", Parameters: map[string]string{"json_path": `metadata["b"]`, "json_cast_type": "array_bool"}},
		{FieldName: "color", Parameters: map[string]string{"json_path": "color"}},
	} {
		encoded, err := encodeAttribute("index", index)
		require.NoError(t, err)
		record.Attributes[fmt.Sprint(indexPrefix, position)] = encoded
	}
	var actual []string
	for _, target := range ListDeclaredTargets(record) {
		fieldID, path, isElements := target.GetParameters()
		description := fmt.Sprint(fieldID, " elements=", isElements)
		for _, step := range path {
			description += " " + string(step.GetKey())
		}
		actual = append(actual, description)
	}
	require.Equal(t, []string{
		"102 elements=false", "106 elements=false", "103 elements=true",
		"104 elements=false a", "104 elements=true b", "105 elements=false color",
	}, actual)
}
