package node

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
)

func TestEachVersionOfACollectionRecordIsSentOnce(t *testing.T) {
	const recordBytes = 64 << 10
	var sent, received *seguepb.NodeDirective
	for step := range int64(2) {
		// The parent of a split has another record of the same collection.
		var records [2]*seguepb.CollectionRecord
		for index := range records {
			attributes := map[string][]byte{"large": make([]byte, recordBytes+index)}
			records[index] = &seguepb.CollectionRecord{Id: 1, CreatedUnixMs: step, Attributes: attributes}
		}
		next := &seguepb.NodeDirective{}
		for shardID := range uint32(16) {
			next.Replicas = append(
				next.Replicas,
				&seguepb.ReplicaAssignment{Collection: records[shardID%2], ShardId: shardID},
			)
		}
		expected := proto.CloneOf(next)
		encoded := EncodeDirective(sent, next)
		ShareCollectionRecords(encoded)
		require.True(t, proto.Equal(expected, next), "the encoding has modified its input")
		require.Less(t, proto.Size(encoded), 3*recordBytes)
		decoded := proto.CloneOf(encoded)
		require.NoError(t, DecodeDirective(received, decoded))
		require.True(t, proto.Equal(expected, decoded))
		sent, received = next, decoded
	}
}

func TestSharedRecordWithoutItsSourceIsRefused(t *testing.T) {
	for sourceIndex := range uint32(3) {
		replicas := []*seguepb.ReplicaAssignment{{}, {CollectionSourceIndex: &sourceIndex}}
		require.ErrorContains(
			t,
			DecodeDirective(nil, &seguepb.NodeDirective{Replicas: replicas}),
			"collection_source_index",
		)
	}
}
