package milvusapi

import (
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func TestDescribedSchemaCreatesTheSameCollection(t *testing.T) {
	server, _ := newIndexedServer(t)
	described, err := server.DescribeCollection(
		t.Context(),
		&milvuspb.DescribeCollectionRequest{CollectionName: testCollectionName},
	)
	require.NoError(t, err)
	assert.Equal(t, commonpb.ConsistencyLevel_Bounded, described.ConsistencyLevel)
	assert.True(t, proto.Equal(makeSchema().Fields[4].DefaultValue, described.Schema.Fields[4].DefaultValue))
	_, err = server.CreateCollection(t.Context(), makeCreation(t, described.Schema))
	require.NoError(t, err)
	described.Schema.EnableDynamicField = false
	_, err = server.CreateCollection(t.Context(), makeCreation(t, described.Schema))
	assert.ErrorContains(t, err, "different schema")
}

func TestInvalidSchemaIsRefusedByName(t *testing.T) {
	for expected, modifySchema := range map[string]func(*schemapb.CollectionSchema){
		"data type BinaryVector":  func(s *schemapb.CollectionSchema) { s.Fields[0].DataType = schemapb.DataType_BinaryVector },
		"nullable vector":         func(s *schemapb.CollectionSchema) { s.Fields[0].Nullable = true },
		`dim is "32769"`:          func(s *schemapb.CollectionSchema) { s.Fields[0].TypeParams = makePairs("dim", "32769") },
		"0 vector fields":         func(s *schemapb.CollectionSchema) { s.Fields = s.Fields[1:] },
		"0 primary keys":          func(s *schemapb.CollectionSchema) { s.Fields[1].IsPrimaryKey = false },
		"occurs twice":            func(s *schemapb.CollectionSchema) { s.Fields[2].Name = "id" },
		`"$position"`:             func(s *schemapb.CollectionSchema) { s.Fields[2].Name = "$position" },
		"default value":           func(s *schemapb.CollectionSchema) { s.Fields[2].DefaultValue = s.Fields[4].DefaultValue },
		"array element type JSON": func(s *schemapb.CollectionSchema) { s.Fields[6].ElementType = schemapb.DataType_JSON },
		"schema functions": func(s *schemapb.CollectionSchema) {
			s.Functions = []*schemapb.FunctionSchema{{Name: "f", Type: schemapb.FunctionType_TextEmbedding}}
		},
		TTLProperty: func(s *schemapb.CollectionSchema) { s.Properties = makePairs(TTLProperty, "an hour") },
		"ttl_field": func(s *schemapb.CollectionSchema) { s.Properties = makePairs("ttl_field", "expiry") },
	} {
		collectionSchema, backend := makeSchema(), &memoryBackend{}
		modifySchema(collectionSchema)
		_, err := NewServer(backend).CreateCollection(t.Context(), makeCreation(t, collectionSchema))
		assert.ErrorContains(t, err, expected)
		assert.Nil(t, backend.collection)
	}
}

func TestIndexDefinitionIsEchoedAndCannotChangeInPlace(t *testing.T) {
	server, _ := newIndexedServer(t, "index_type", "HNSW", "M", "16")
	described, err := server.DescribeIndex(
		t.Context(),
		&milvuspb.DescribeIndexRequest{CollectionName: testCollectionName},
	)
	require.NoError(t, err)
	assert.Equal(
		t,
		map[string]string{"index_type": "HNSW", "M": "16", "metric_type": "COSINE"},
		toMap(described.IndexDescriptions[0].Params),
	)
	request := &milvuspb.CreateIndexRequest{
		CollectionName: testCollectionName,
		FieldName:      "vector",
		ExtraParams:    described.IndexDescriptions[0].Params,
	}
	_, err = server.CreateIndex(t.Context(), request)
	require.NoError(t, err)
	request.ExtraParams = makePairs("metric_type", "L2")
	_, err = server.CreateIndex(t.Context(), request)
	assert.ErrorIs(t, err, ErrAlreadyExists)
	_, err = server.DescribeIndex(
		t.Context(),
		&milvuspb.DescribeIndexRequest{CollectionName: testCollectionName, FieldName: "price"},
	)
	assert.ErrorIs(t, err, ErrIndexNotFound)
}
