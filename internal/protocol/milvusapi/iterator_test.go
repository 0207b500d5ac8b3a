package milvusapi

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/feature"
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
		if distance >= *request.MinDistance && (request.MaxDistance == nil || distance < *request.MaxDistance) &&
			len(result.Distances) < request.Limit {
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
			distances = append(
				distances,
				slices.Repeat([]float32{distance}, []int{0, 1, 2, 5, 1500}[random.IntN(5)])...)
		}
		batchSize, lastBound, rowCount := 1+random.IntN(8), "", 0
		for {
			// Each page comes from a new server, as after a restart.
			response, err := NewServer(
				sortedBackend{backend, distances},
			).Search(t.Context(), makePageRequest(t, []string{"L2", "IP"}[trial%2], batchSize, lastBound))
			require.NoError(t, err)
			keys := response.Results.Ids.GetIntId().GetData()
			if len(keys) == 0 {
				break
			}
			require.Equal(
				t,
				[]int64{int64(rowCount), int64(rowCount + len(keys) - 1)},
				[]int64{keys[0], keys[len(keys)-1]},
			)
			require.True(
				t,
				len(keys) <= batchSize || distances[keys[0]] == distances[keys[len(keys)-1]],
				"only one group of ties may exceed the batch size",
			)
			rowCount, lastBound = rowCount+len(keys), fmt.Sprint(response.Results.SearchIteratorV2Results.LastBound)
		}
		require.Len(t, distances, rowCount)
	}
}

func TestSearchIteratorRefusesMoreTiesThanAPageHolds(t *testing.T) {
	_, backend := newTestServer(t, makeSchema())
	_, err := NewServer(
		sortedBackend{backend, make([]float32, maxTieRows+1)},
	).Search(t.Context(), makePageRequest(t, "L2", 10, ""))
	require.ErrorContains(t, err, "more than 262143 rows have the score 0")
}

func newNodeSDKContext(t *testing.T) context.Context {
	return metadata.NewIncomingContext(t.Context(), metadata.Pairs(userAgentHeader, "grpc-node-js/1.14.0"))
}

// readPageOfNode returns the keys and the cursor of the page that follows cursor.
func readPageOfNode(
	t *testing.T, backend Backend, metric string, batchSize int, cursor *schemapb.SearchIteratorV2Results,
) ([]int64, *schemapb.SearchIteratorV2Results, error) {
	request := makePageRequest(t, metric, batchSize, "")
	if cursor != nil {
		request = makePageRequest(t, metric, batchSize, fmt.Sprint(cursor.GetLastBound()))
		request.SearchParams = append(request.SearchParams, makePairs("search_iter_id", cursor.GetToken())...)
	}
	response, err := NewServer(backend).Search(newNodeSDKContext(t), request)
	results := response.GetResults()
	return results.GetIds().GetIntId().GetData(), results.GetSearchIteratorV2Results(), err
}

func TestPagesOfNodeReturnEachRowOnceAndNeverExceedTheirLimit(t *testing.T) {
	_, rows := newTestServer(t, makeSchema())
	random, infinity := rand.New(rand.NewPCG(1, 2)), float32(math.Inf(1))
	for trial := range 100 {
		backend := &idBackend{viewBackend: &viewBackend{sortedBackend: sortedBackend{memoryBackend: rows}}}
		for _, distance := range []float32{-infinity, -1, 0, math.SmallestNonzeroFloat32, 1, getNextDistance(1), infinity} {
			backend.distances = append(backend.distances, slices.Repeat([]float32{distance}, random.IntN(20))...)
		}
		var cursor *schemapb.SearchIteratorV2Results
		for rowCount := 0; ; {
			batchSize := 1 + random.IntN(8)
			keys, nextCursor, err := readPageOfNode(t, backend, []string{"L2", "IP"}[trial%2], batchSize, cursor)
			require.NoError(t, err)
			require.LessOrEqual(t, len(keys), batchSize)
			if cursor = nextCursor; len(keys) == 0 {
				require.Len(t, backend.distances, rowCount)
				break
			}
			for _, key := range keys {
				require.EqualValues(t, rowCount, key)
				rowCount++
			}
		}
		for _, iteration := range backend.iterations {
			require.Nil(t, iteration.GetFilter(), "the last key must not select another view")
		}
	}
}

func TestPagesOfNodeHaveWholeGroupsWhileAProxyLacksTheLastKey(t *testing.T) {
	_, rows := newTestServer(t, makeSchema())
	backend := &viewBackend{sortedBackend: sortedBackend{rows, []float32{1, 1, 1, 1, 2, 2, 2}}}
	keys, cursor, err := readPageOfNode(t, backend, "L2", 1, nil)
	require.NoError(t, err)
	require.Equal(t, []int64{0}, keys)
	rows.missingProxyFeatures = feature.IterationLastKey
	for _, expectedKeys := range [][]int64{{1, 2, 3}, {4, 5, 6}, nil} {
		keys, cursor, err = readPageOfNode(t, backend, "L2", 1, cursor)
		require.NoError(t, err)
		require.Equal(t, expectedKeys, keys)
		require.NotContains(t, cursor.GetToken(), lastKeyMarker)
	}
}

func TestTokenWithALastKeyFailsUnlessThatKeyIsRead(t *testing.T) {
	_, rows := newTestServer(t, makeSchema())
	backend := &viewBackend{sortedBackend: sortedBackend{rows, []float32{1, 1, 1}}}
	_, cursor, err := readPageOfNode(t, backend, "L2", 1, nil)
	require.NoError(t, err)
	token := cursor.GetToken()
	for changedToken, expectedError := range map[string]string{
		// This is how a proxy of d58eb88 reads the token.
		strings.Replace(token, "k", "", 1): "the search iterator has expired",
		token + "x":                        "the search iterator has expired",
		token + "00":                       "the key in search_iter_id has 9 bytes, expected 8",
	} {
		cursor.Token = changedToken
		_, _, err = readPageOfNode(t, backend, "L2", 1, cursor)
		require.ErrorContains(t, err, expectedError)
	}
}

func TestTokenKeepsAnyStringKey(t *testing.T) {
	for _, key := range [][]byte{nil, {}, []byte("a.0.0.k/é")} {
		token := iterationToken{handle: handleMarker, views: []*seguepb.IterationView{{}}, lastKey: key}
		parsed := parseToken(token.formatToken(), 0)
		require.Equal(t, key, parsed.lastKey)
		require.Equal(t, token.formatToken(), parsed.formatToken())
	}
}
