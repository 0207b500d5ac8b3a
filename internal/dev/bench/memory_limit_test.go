package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func TestANodeGetsItsMemoryLimitOnceItsOwnShardsAreConverted(t *testing.T) {
	status := &seguepb.ClusterStatus{
		Storage: &seguepb.StorageStatus{BytesByVersion: map[uint32]uint64{1: 100}},
		Collections: []*seguepb.CollectionStatus{{Shards: []*seguepb.ShardStatus{
			{SizeBytes: 10, ServingNodeIds: []string{"a", "b"}},
			{SizeBytes: 20, ServingNodeIds: []string{"a"}},
			{SizeBytes: 70, ServingNodeIds: []string{"b", "c"}},
		}}},
	}
	require.Empty(t, measureConvertedNodes(status), "the conversion has not started")
	status.Storage.BytesByVersion[2], status.Collections[0].Shards[2].OldBytes = 30, 70
	require.Equal(t, map[string]uint64{"a": 30}, measureConvertedNodes(status))
}
