package milvusapi

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/model/column"
)

// sortedBackend searches rows whose keys are the indexes of ascending distances.
type sortedBackend struct {
	*memoryBackend
	distances []float32
}

func (b sortedBackend) Search(_ context.Context, _ *Collection, request *SearchRequest) (SearchResult, error) {
	if !request.Exact || !request.Strong {
		return SearchResult{}, fmt.Errorf("exact is %v and strong is %v", request.Exact, request.Strong)
	}
	result := SearchResult{Rows: column.Batch{{Width: 8}}}
	for key, distance := range b.distances {
		if distance >= *request.MinDistance && (request.MaxDistance == nil || distance < *request.MaxDistance) && len(result.Distances) < request.Limit {
			result.Rows[0].AppendInt64(int64(key))
			result.Distances = append(result.Distances, distance)
		}
	}
	result.HitCounts = []uint32{uint32(len(result.Distances))}
	return result, nil
}

func makePageRequest(t *testing.T, metric string, batchSize int, lastBound string) *milvuspb.SearchRequest {
	return makeSearch(t, []float32{1, 0}, "topk", fmt.Sprint(batchSize), "metric_type", metric, "iterator", "True",
		"search_iter_v2", "True", "search_iter_last_bound", lastBound, "collection_id", "7")
}

func TestSearchIteratorReturnsEachRowOnceThroughTiesAndInfinities(t *testing.T) {
	_, backend := newTestServer(t, makeSchema())
	random, infinity := rand.New(rand.NewPCG(1, 2)), float32(math.Inf(1))
	for trial := range 100 {
		var distances []float32
		for _, distance := range []float32{-infinity, -1, 0, math.SmallestNonzeroFloat32, 1, getNextDistance(1), math.MaxFloat32, infinity} {
			distances = append(distances, slices.Repeat([]float32{distance}, []int{0, 1, 2, 5, 1500}[random.IntN(5)])...)
		}
		batchSize, lastBound, rowCount := 1+random.IntN(8), "", 0
		for {
			// Each page comes from a new server, as after a restart.
			response, err := NewServer(sortedBackend{backend, distances}).Search(t.Context(), makePageRequest(t, []string{"L2", "IP"}[trial%2], batchSize, lastBound))
			require.NoError(t, err)
			keys := response.Results.Ids.GetIntId().GetData()
			if len(keys) == 0 {
				break
			}
			require.Equal(t, []int64{int64(rowCount), int64(rowCount + len(keys) - 1)}, []int64{keys[0], keys[len(keys)-1]})
			require.True(t, len(keys) <= batchSize || distances[keys[0]] == distances[keys[len(keys)-1]], "only one group of ties may exceed the batch size")
			rowCount, lastBound = rowCount+len(keys), fmt.Sprint(response.Results.SearchIteratorV2Results.LastBound)
		}
		require.Len(t, distances, rowCount)
	}
}

func TestSearchIteratorRefusesMoreTiesThanAPageHolds(t *testing.T) {
	_, backend := newTestServer(t, makeSchema())
	_, err := NewServer(sortedBackend{backend, make([]float32, maxTieRows+1)}).Search(t.Context(), makePageRequest(t, "L2", 10, ""))
	require.ErrorContains(t, err, "more than 262143 rows have the score 0")
}
