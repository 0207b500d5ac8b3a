package milvusapi

import (
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"
)

func TestFieldNamedLikeAnUnsetValueIsSelected(t *testing.T) {
	collectionSchema := makeSchema()
	collectionSchema.Fields = append(collectionSchema.Fields,
		&schemapb.FieldSchema{Name: "None", DataType: schemapb.DataType_Int64},
		&schemapb.FieldSchema{Name: "null", DataType: schemapb.DataType_FloatVector, TypeParams: makePairs("dim", "2")},
	)
	_, backend := newTestServer(t, collectionSchema)
	var plan searchPlan
	require.NoError(t, plan.parseSettings(backend.collection, &milvuspb.SearchRequest{SearchParams: makePairs(
		"topk", "1", "metric_type", "L2", "anns_field", "null", groupFieldKey, "None", "radius", "None",
		"params", `{"group_by_field": null}`,
	)}))
	require.Equal(t, "null", plan.search.Field.GetName())
	require.Equal(t, "None", plan.parameters.grouping.fieldName)

	_, otherBackend := newTestServer(t, makeSchema())
	for collection, expected := range map[*Collection]string{backend.collection: "None", otherBackend.collection: ""} {
		hybrid := hybridPlan{searchPlan: searchPlan{collection: collection}}
		_, err := hybrid.parseRankParameters(makePairs("limit", "1", groupFieldKey, "None"))
		require.NoError(t, err)
		require.Equal(t, expected, hybrid.parameters.grouping.fieldName)
	}
}
