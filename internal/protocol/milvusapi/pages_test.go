package milvusapi

import (
	"context"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
)

// lossyBackend has rowCount rows whose distance is their key. A search misses a fifth of the rows that it can
// replace, and which ones depends on the query and the limit.
type lossyBackend struct {
	DataBackend
	rowCount int
}

func (b lossyBackend) Search(_ context.Context, _ *Collection, request *SearchRequest) (SearchResult, error) {
	result := SearchResult{Rows: column.Batch{{Width: 8}}}
	for range request.OutputFieldIDs {
		result.Rows = append(result.Rows, column.Column{Width: 8})
	}
	for _, query := range request.Vectors {
		random := rand.New(rand.NewPCG(uint64(query), uint64(request.Limit)))
		hitCount := 0
		for key := 0; key < b.rowCount && hitCount < request.Limit; key++ {
			if b.rowCount-key > request.Limit-hitCount && random.IntN(5) == 0 {
				continue
			}
			for index := range result.Rows {
				result.Rows[index].AppendInt64(int64(key * (index + 1)))
			}
			result.Distances = append(result.Distances, float32(key))
			hitCount++
		}
		result.HitCounts = append(result.HitCounts, uint32(hitCount))
	}
	return result, nil
}

func TestOffsetPagesOfAnApproximateSearchHaveEachRowOnce(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		backend := lossyBackend{rowCount: random.IntN(300)}
		limit := 1 + random.IntN(30)
		maxDepth := backend.rowCount + limit
		search := SearchRequest{
			ReadOptions: ReadOptions{Limit: limit, OutputFieldIDs: []uint32{101}},
			Field:       &seguepb.Field{Dimension: 1}, Vectors: []float32{1, 2, 3},
		}
		keys := make([][]int64, len(search.Vectors))
		for ; search.Offset <= backend.rowCount; search.Offset += limit {
			page, err := searchAtOffset(t.Context(), backend, nil, &search, maxDepth)
			require.NoError(t, err)
			firstRow := 0
			for query, hitCount := range page.HitCounts {
				require.EqualValues(t, min(limit, backend.rowCount-search.Offset), hitCount)
				endRow := firstRow + int(hitCount)
				require.True(t, slices.IsSorted(page.Distances[firstRow:endRow]))
				for row := firstRow; row < endRow; row++ {
					key := page.Rows[0].Int64(row)
					require.EqualValues(t, key, page.Distances[row])
					require.Equal(t, 2*key, page.Rows[1].Int64(row))
					keys[query] = append(keys[query], key)
				}
				firstRow = endRow
			}
		}
		for _, queryKeys := range keys {
			slices.Sort(queryKeys)
			require.Len(t, slices.Compact(queryKeys), backend.rowCount)
		}
	}
}

func TestPageAcrossTiersIsOrderedByDistanceAndKey(t *testing.T) {
	// The distance of a row is a tenth of its key, rounded down.
	makeTier := func(keysByQuery ...[]int64) SearchResult {
		tier := SearchResult{Rows: column.Batch{{Width: 8}}}
		for _, keys := range keysByQuery {
			tier.HitCounts = append(tier.HitCounts, uint32(len(keys)))
			for _, key := range keys {
				tier.Rows[0].AppendInt64(key)
				tier.Distances = append(tier.Distances, float32(key/10))
			}
		}
		return tier
	}
	// The first tier has missed the keys 10 and 20. The second query vector has no hit, and the third has only three.
	tiers := []SearchResult{
		makeTier([]int64{15, 16, 21}, nil, []int64{50, 60, 61}),
		makeTier([]int64{10, 15, 20, 21, 22, 30}, nil, []int64{50, 60, 61}),
	}
	page := cutPage(tiers, []int{3, 12}, 2, 3)
	require.Equal(t, []int64{10, 20, 21, 61}, column.Cast[int64](page.Rows[0].Data))
	require.Equal(t, []float32{1, 2, 2, 6}, page.Distances)
	require.Equal(t, []uint32{3, 0, 1}, page.HitCounts)
}
