package milvusapi

import (
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

func TestRepeatedCreationIsRefusedIfASettingWouldNotApply(t *testing.T) {
	server, backend := newTestServer(t, makeSchema())
	backend.collection.Collection.Attributes[consistencyKey] = []byte("Session")
	backend.collection.Collection.Attributes[propertyPrefix+"owner"] = []byte(`"a"`)
	const bounded = commonpb.ConsistencyLevel_Bounded
	for _, test := range []struct {
		level      commonpb.ConsistencyLevel
		shardCount int32
		properties []string
		expected   error
	}{
		{level: bounded},
		{level: commonpb.ConsistencyLevel_Session, shardCount: 1, properties: []string{"owner", "a", "mmap.enabled", "true"}},
		{level: commonpb.ConsistencyLevel_Strong, expected: ErrAlreadyExists},
		{level: bounded, shardCount: 4, expected: ErrAlreadyExists},
		{level: bounded, properties: []string{"owner", "b"}, expected: ErrAlreadyExists},
		{level: bounded, properties: []string{"allow_insert_auto_id", "true"}, expected: ErrAlreadyExists},
	} {
		request := makeCreation(t, makeSchema())
		request.ConsistencyLevel, request.ShardsNum = test.level, test.shardCount
		request.Properties = makePairs(test.properties...)
		_, err := server.CreateCollection(t.Context(), request)
		require.ErrorIs(t, err, test.expected, test)
	}
}

func TestIndexThatMayBeMeantForAVectorFieldIsRefusedOnAnother(t *testing.T) {
	for _, test := range []struct {
		fieldName  string
		parameters []string
		expected   error
	}{
		{"vectors", []string{"metric_type", "L2"}, ErrInvalid},
		{"vectors", nil, ErrInvalid},
		{"price", []string{"params", `{"metric_type": "IP"}`}, nil},
		{"price", nil, nil},
		{"color", []string{"index_type", "INVERTED"}, nil},
		{"color", []string{"json_cast_type", "varchar"}, nil},
	} {
		server, _ := newTestServer(t, makeSchema())
		_, err := server.CreateIndex(t.Context(), &milvuspb.CreateIndexRequest{
			CollectionName: testCollectionName, FieldName: test.fieldName, ExtraParams: makePairs(test.parameters...),
		})
		require.ErrorIs(t, err, test.expected, test)
	}
}

func TestJSONDefaultWithoutDataIsRefused(t *testing.T) {
	source := makeSchema()
	source.Fields[5].DefaultValue = &schemapb.ValueField{}
	_, err := decodeSchema(source)
	require.ErrorContains(t, err, `"details": invalid parameter: default_value has no data`)
}

func TestDescriptionHasTheFieldSettingsOfTheCreation(t *testing.T) {
	source := makeSchema()
	source.Fields[2].DefaultValue = &schemapb.ValueField{Data: &schemapb.ValueField_LongData{LongData: 5}}
	source.Fields[3].IsClusteringKey = true
	source.Fields[4].TypeParams = makePairs("max_length", "4", "mmap.enabled", "false", "enable_analyzer", "true")
	source.Fields[6].TypeParams = makePairs("max_capacity", "2", "max_length", "9")
	server, _ := newTestServer(t, source)
	request := &milvuspb.DescribeCollectionRequest{CollectionName: testCollectionName}
	description, err := server.DescribeCollection(t.Context(), request)
	require.NoError(t, err)
	for index, expected := range source.GetFields() {
		described := description.GetSchema().GetFields()[index]
		require.Equal(t, toMap(expected.GetTypeParams()), toMap(described.GetTypeParams()))
		require.Equal(t, expected.GetIsClusteringKey(), described.GetIsClusteringKey())
		require.Equal(t, expected.GetDefaultValue().GetData(), described.GetDefaultValue().GetData())
	}
}

func TestKnownBugNullJSONOfTheNodeSDKIsRefused(t *testing.T) {
	server, _ := newTestServer(t, makeSchema())
	request := makeInsert()
	request.FieldsData = append(request.FieldsData, makeJSON("details", "{}", ""))
	_, err := server.Insert(t.Context(), request)
	knownbug.ExpectFailure(t, "BUG-402", err)
	require.ErrorContains(t, err, "omit the field to store null")
}

func TestDroppedDescriptionAndLevelReturnToTheirDefaults(t *testing.T) {
	server, backend := newTestServer(t, makeSchema())
	for _, request := range []*milvuspb.AlterCollectionRequest{
		{Properties: makePairs(descriptionProperty, "temporary", consistencyProperty, "Eventually")},
		{DeleteKeys: []string{descriptionProperty, consistencyProperty}},
	} {
		request.CollectionName = testCollectionName
		_, err := server.AlterCollection(t.Context(), request)
		require.NoError(t, err)
	}
	require.Empty(t, encodeSchema(backend.collection).GetDescription())
	require.Equal(t, commonpb.ConsistencyLevel_Bounded, getConsistencyLevel(backend.collection))
}
