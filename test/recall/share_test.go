package recall

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/query/executor"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/ivf"
)

// A proxy takes a lower number of hits for proof that the node has withheld none.
func TestNodeReturnsTheShareThatTheProxyExpects(t *testing.T) {
	t.Parallel()
	const fraction, vectorCount, subSearchCount = 1.0 / 30, 3, 32
	config, queries := newOrdinaryConfig(t, metricL2, 1000, 1)
	view, _ := newCollection(t, config).replicas[0].AcquireView()
	defer view.Release()
	search := &seguepb.Search{
		FieldId: vectorFieldID, Metric: metricL2, Vectors: column.Cast[byte](slices.Concat(queries[:vectorCount]...)),
		HashFraction: fraction, ReturnsShare: true,
	}
	subSearches := slices.Repeat([]*seguepb.SubSearch{{Search: search, Limit: resultCount}}, subSearchCount)
	for expectedCount, request := range map[int]*seguepb.ReadRequest{
		ivf.GetShareCount(resultCount, fraction): {Search: search, Limit: resultCount},
		ivf.ComputeShareCount(resultCount, fraction, vectorCount): {
			Search: search, Limit: resultCount, RequiredFeatures: uint64(feature.BinomialShares),
		},
		ivf.ComputeShareCount(resultCount, fraction, subSearchCount*vectorCount): {
			Search: &seguepb.Search{HashFraction: fraction}, SubSearches: subSearches,
			RequiredFeatures: uint64(feature.BinomialShares),
		},
	} {
		response := executor.Execute(t.Context(), []*shard.View{view}, request)
		require.Empty(t, response.GetErrorMessage())
		assert.Equal(t, []uint32{uint32(expectedCount)}, slices.Compact(response.GetHitCounts()))
	}
}
