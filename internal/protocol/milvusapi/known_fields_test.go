package milvusapi

import (
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
)

func addUnknownField[Message proto.Message](message Message, number protowire.Number, payload ...byte) Message {
	message.ProtoReflect().
		SetUnknown(protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), payload))
	return message
}

func TestATemplateThatCannotBeReadExactlyDeletesNothing(t *testing.T) {
	wrapList := func(list *schemapb.TemplateArrayValue) *schemapb.TemplateValue {
		return &schemapb.TemplateValue{Val: &schemapb.TemplateValue_ArrayVal{ArrayVal: list}}
	}
	wrapElement := func(text string) *schemapb.TemplateValue {
		elements := &schemapb.JSONArray{Data: [][]byte{[]byte(text)}}
		return wrapList(&schemapb.TemplateArrayValue{Data: &schemapb.TemplateArrayValue_JsonData{JsonData: elements}})
	}
	server, backend := newTestServer(t, makeSchema())
	client := milvuspb.NewMilvusServiceClient(connectClient(t, server))
	for expected, template := range map[string]*schemapb.TemplateValue{
		"field number 6 of TemplateValue":      addUnknownField(&schemapb.TemplateValue{}, 6, 'a'),
		"field number 9 of TemplateArrayValue": wrapList(addUnknownField(&schemapb.TemplateArrayValue{}, 9)),
		"the value has no type":                {},
		"unpaired surrogate":                   wrapElement(`"\ud800"`),
		"not valid JSON":                       wrapElement(`1 2`),
		"more digits":                          wrapElement(`18446744073709551617`),
	} {
		result, err := client.Delete(t.Context(), &milvuspb.DeleteRequest{
			CollectionName: testCollectionName, Expr: "tenant != {name}",
			ExprTemplateValues: map[string]*schemapb.TemplateValue{"name": template},
		})
		require.NoError(t, err)
		require.Contains(t, result.GetStatus().GetReason(), expected)
		require.Contains(t, result.GetStatus().GetReason(), `"name"`)
	}
	require.Empty(t, backend.mutations)
	require.Empty(t, backend.queries)
}

func TestUnknownFieldsOfAColumnAreRefusedUnlessTheyRepeatItsNulls(t *testing.T) {
	checkColumn := func(data *schemapb.FieldData) error {
		return checkKnownFields(&milvuspb.InsertRequest{FieldsData: []*schemapb.FieldData{data}})
	}
	makeNullable := func(flags ...byte) *schemapb.FieldData {
		return makeScalars(
			"stock",
			addUnknownField(wrapInt32s([]int32{1}), scalarValidityNumber, flags...),
			false,
			true,
		)
	}
	require.NoError(t, checkColumn(makeNullable(0, 1)))
	require.ErrorContains(t, checkColumn(makeNullable(1, 0)), "field number 17 of ScalarField")
	// In a row of an array field, the flags mark null elements.
	require.ErrorIs(
		t,
		checkColumn(makeArrays(addUnknownField(wrapFloat32s([]float32{1}), scalarValidityNumber, 0, 1))),
		ErrUnsupported,
	)

	collectionSchema := makeSchema()
	addUnknownField(collectionSchema.Fields[2], 19)
	_, err := decodeSchema(collectionSchema)
	require.ErrorContains(t, err, "field number 19 of FieldSchema")
}

func BenchmarkCheckKnownFields(b *testing.B) {
	request := &milvuspb.SearchRequest{}
	for range 6 {
		request.SearchParams = append(request.SearchParams, &commonpb.KeyValuePair{Key: "topk", Value: "10"})
	}
	b.ReportAllocs()
	for b.Loop() {
		if err := checkKnownFields(request); err != nil {
			b.Fatal(err)
		}
	}
}
