package feature

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
)

func TestCheckKnownFindsUnknownFieldsAndEnumValuesAtAnyDepth(t *testing.T) {
	extended := &seguepb.Segment{}
	extended.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	newSchema := func(field *seguepb.Field) *seguepb.Schema {
		return &seguepb.Schema{Fields: []*seguepb.Field{{Type: seguepb.DataType_DATA_TYPE_INT64}, field, {}}}
	}
	contents := &seguepb.ShardContents{Segments: []*seguepb.Segment{{}, extended}}
	for expected, message := range map[string]proto.Message{
		"DataType 77":         &seguepb.CollectionRecord{Schema: newSchema(&seguepb.Field{Type: 77})},
		"DataType 78":         newSchema(&seguepb.Field{ElementType: 78}),
		"Metric 9":            &seguepb.AlterCollectionRequest{Metrics: map[uint32]seguepb.Metric{100: 1, 101: 9}},
		"field 99 of Segment": &seguepb.Manifest{Snapshots: map[string]*seguepb.ShardContents{"a": {}, "b": contents}},
	} {
		err := CheckKnown(message)
		require.ErrorIs(t, err, ErrUnsupported)
		require.ErrorContains(t, err, expected)
	}
	require.NoError(t, CheckKnown(&seguepb.CollectionRecord{
		Schema:     newSchema(&seguepb.Field{Metric: seguepb.Metric_METRIC_COSINE}),
		Attributes: map[string][]byte{"name": {1}},
	}))
}
