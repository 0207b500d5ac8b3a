package milvusapi

import (
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"
)

func TestJavaGetsEachDefaultInTheMemberOfItsFieldType(t *testing.T) {
	wholeNumber := &schemapb.ValueField{Data: &schemapb.ValueField_LongData{LongData: 5}}
	makeBytes := func(text string) *schemapb.ValueField {
		return &schemapb.ValueField{Data: &schemapb.ValueField_BytesData{BytesData: []byte(text)}}
	}
	for _, test := range []struct {
		dataType schemapb.DataType
		sent     *schemapb.ValueField
		expected any
	}{
		{schemapb.DataType_Int8, wholeNumber, &schemapb.ValueField_IntData{IntData: 5}},
		{schemapb.DataType_Int16, wholeNumber, &schemapb.ValueField_IntData{IntData: 5}},
		{schemapb.DataType_Int32, wholeNumber, &schemapb.ValueField_IntData{IntData: 5}},
		{schemapb.DataType_Int64, wholeNumber, wholeNumber.GetData()},
		{schemapb.DataType_Float, wholeNumber, &schemapb.ValueField_FloatData{FloatData: 5}},
		{schemapb.DataType_Double, wholeNumber, &schemapb.ValueField_DoubleData{DoubleData: 5}},
		{
			schemapb.DataType_Double, &schemapb.ValueField{Data: &schemapb.ValueField_FloatData{FloatData: 0.5}},
			&schemapb.ValueField_DoubleData{DoubleData: 0.5},
		},
		{schemapb.DataType_JSON, makeBytes(`{"a":1}`), &schemapb.ValueField_StringData{StringData: `{"a":1}`}},
		{schemapb.DataType_JSON, makeBytes(`[1]`), makeBytes(`[1]`).GetData()},
	} {
		source := makeSchema()
		source.Fields = append(source.Fields,
			&schemapb.FieldSchema{Name: "defaulted", DataType: test.dataType, DefaultValue: test.sent})
		server, _ := newTestServer(t, source)
		for userAgent, expected := range map[string]any{
			"grpc-java-netty/1.59": test.expected, "grpc-python/1.86": test.sent.GetData(),
		} {
			ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(userAgentHeader, userAgent))
			request := &milvuspb.DescribeCollectionRequest{CollectionName: testCollectionName}
			description, err := server.DescribeCollection(ctx, request)
			require.NoError(t, err)
			fields := description.GetSchema().GetFields()
			assert.Equal(
				t,
				expected,
				fields[len(fields)-1].GetDefaultValue().GetData(),
				"%s, %v",
				userAgent,
				test.dataType,
			)
		}
	}
}
