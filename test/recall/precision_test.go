package recall

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/query/executor"
	"github.com/segue-db/segue/internal/query/shard"
)

// A proxy of d58eb88 begins some iterators in float32. If another replica rounded differently, pages could repeat a row.
func TestSearchHasFloat32DistancesUnlessItRequiresFloat64Ranking(t *testing.T) {
	t.Parallel()
	vectors, _ := newClusteredRows(128, 10, 1).drawVectors(3000)
	c, query := newCollection(t, collectionConfig{metric: metricL2, vectors: vectors}), vectors[0]
	view, _ := c.replicas[0].AcquireView()
	defer view.Release()
	for _, required := range []feature.Set{0, feature.Float64Ranking} {
		request := &seguepb.ReadRequest{Limit: 500, RequiredFeatures: uint64(required), Search: &seguepb.Search{
			FieldId: vectorFieldID, Metric: metricL2, Vectors: column.Cast[byte](query), Exact: true,
		}}
		response := executor.Execute(t.Context(), []*shard.View{view}, request)
		require.Len(t, response.GetDistances(), 500)
		var float32Distances []float32
		for _, key := range column.Cast[int64](response.GetColumns()[0].GetData()) {
			float32Distances = append(float32Distances, simd.SquaredL2(query, vectors[key]))
		}
		require.Equal(t, required == 0, slices.Equal(float32Distances, response.GetDistances()))
		require.Equal(t, required == 0, len(response.GetDistanceResiduals()) == 0)
	}
}

func TestRecallHoldsIfDistancesLeaveTheFloat32Range(t *testing.T) {
	t.Parallel()
	for _, factor := range []float64{1e-22, 1e-30, 1e22} {
		for _, metric := range []seguepb.Metric{metricL2, metricInnerProduct} {
			generator := newClusteredRows(dimension, 100, 0.5)
			vectors, _ := generator.drawVectors(20_000)
			queries, _ := generator.drawVectors(20)
			for _, vector := range slices.Concat(vectors, queries) {
				scaleVector(vector, factor)
			}
			c := newCollection(t, collectionConfig{metric: metric, vectors: vectors})
			for _, isExact := range []bool{false, true} {
				result := c.measureSearches(
					queries,
					searchCase{adjust: func(search *seguepb.Search) { search.Exact = isExact }},
				)
				assertRecall(t, result, fmt.Sprintf("%v, factor %v, exact %v", metric, factor, isExact))
			}
		}
	}
}

func TestIteratorPageSelectsRowsOfEqualScoreByKey(t *testing.T) {
	vectors, _ := newClusteredRows(dimension, 10, 1).drawVectors(3000)
	for key, vector := range vectors {
		// The distance from the origin decreases with the key, and always rounds to 1.
		clear(vector)
		vector[0], vector[1+key%(dimension-1)] = 1e-8*float32(2*len(vectors)-key), 1
	}
	view, _ := newCollection(t, collectionConfig{metric: metricL2, vectors: vectors}).replicas[0].AcquireView()
	defer view.Release()
	for _, iteration := range []*seguepb.Iteration{nil, {Id: 1}} {
		response := executor.Execute(t.Context(), []*shard.View{view}, &seguepb.ReadRequest{
			Limit:            10,
			RequiredFeatures: uint64(feature.Float64Ranking),
			Iteration:        iteration,
			Search: &seguepb.Search{
				FieldId: vectorFieldID,
				Metric:  metricL2,
				Vectors: make([]byte, 4*dimension),
				Exact:   true,
			},
		})
		require.Equal(t, slices.Repeat([]float32{1}, 10), response.GetDistances())
		require.Equal(t, iteration != nil, slices.IsSorted(column.Cast[int64](response.GetColumns()[0].GetData())))
	}
}
