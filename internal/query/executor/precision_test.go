package executor_test

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/query/executor"
	"github.com/segue-db/segue/internal/query/shard"
)

// A released query node computes float32 distances. If another replica rounded differently, a row could cross the
// iterator's cursor.
func TestOnlyIteratorPagesHaveTheDistancesOfReleasedNodes(t *testing.T) {
	t.Parallel()
	vectors, _ := newClusteredRows(128, 10, 1).drawVectors(3000)
	c, query := newCollection(t, collectionConfig{metric: metricL2, vectors: vectors}), vectors[0]
	view, _ := c.replicas[0].AcquireView()
	defer view.Release()
	for name, test := range map[string]struct {
		request     *seguepb.ReadRequest
		usesFloat32 bool
	}{
		"page":                      {&seguepb.ReadRequest{Rank: 1, Iteration: &seguepb.Iteration{Id: 1}}, true},
		"page of the first release": {&seguepb.ReadRequest{}, true},
		"range search":              {&seguepb.ReadRequest{Rank: 1}, false},
	} {
		test.request.Limit, test.request.Search = 500, &seguepb.Search{
			FieldId: vectorFieldID, Metric: metricL2, Vectors: column.Cast[byte](query),
			Exact: true, MinDistance: new(float32(math.Inf(-1))),
		}
		response := executor.Execute(t.Context(), []*shard.View{view}, test.request)
		require.Len(t, response.GetDistances(), 500, name)
		var float32Distances []float32
		for _, key := range column.Cast[int64](response.GetColumns()[0].GetData()) {
			float32Distances = append(float32Distances, simd.SquaredL2(query, vectors[key]))
		}
		require.Equal(t, test.usesFloat32, slices.Equal(float32Distances, response.GetDistances()), name)
	}
}
