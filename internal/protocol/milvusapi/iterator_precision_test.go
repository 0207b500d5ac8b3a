package milvusapi

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// precisionBackend is an idBackend whose float32 distances exceed the float64 ones by one unit in the last place.
type precisionBackend struct {
	*idBackend
	float64Distances []float32
	supportsFloat64  bool
}

func (b *precisionBackend) Search(
	ctx context.Context, collection *Collection, request *SearchRequest,
) (SearchResult, error) {
	usesFloat64 := b.supportsFloat64 && !request.UsesFloat32
	if b.distances = slices.Clone(b.float64Distances); !usesFloat64 {
		for index, distance := range b.distances {
			b.distances[index] = getNextDistance(distance)
		}
	}
	result, err := b.idBackend.Search(ctx, collection, request)
	result.HasFloat64Distances = usesFloat64
	return result, err
}

// readFirstScore is readPage on a precisionBackend. The cursor stays 0, so each page has the first row.
func (c *handleClient) readFirstScore(supportsFloat64 bool) (float32, error) {
	response, err := NewServer(
		&precisionBackend{c.backend, []float32{1, 2, 3}, supportsFloat64},
	).Search(c.ctx, c.request)
	if err != nil {
		return 0, err
	}
	if c.request.GuaranteeTimestamp == 0 {
		c.request.GuaranteeTimestamp = response.GetSessionTs()
		c.request.SearchParams = append(c.request.SearchParams, makePairs("search_iter_last_bound", "0")...)
	}
	return response.GetResults().GetScores()[0], nil
}

func (c *handleClient) requireFirstScore(t *testing.T, supportsFloat64 bool, expected float32) {
	score, err := c.readFirstScore(supportsFloat64)
	require.NoError(t, err)
	require.Equal(t, expected, score)
}

func TestIteratorKeepsThePrecisionOfItsFirstPageOrExpires(t *testing.T) {
	for name, parameters := range handleClientParameters {
		t.Run(name, func(t *testing.T) {
			for startsInFloat64, expected := range map[bool]float32{false: getNextDistance(1), true: 1} {
				client := newHandleClient(t, parameters...)
				client.backend.fingerprint, client.backend.outputFingerprint = 0, 0
				client.requireFirstScore(t, startsInFloat64, expected)
				client.requireFirstScore(t, true, expected)
				client.backend.fingerprint, client.backend.hasViewCopy = 1<<20, true
				client.requireFirstScore(t, true, expected)
			}
			client := newHandleClient(t, parameters...)
			client.requireFirstScore(t, true, 1)
			_, err := client.readFirstScore(false)
			require.ErrorContains(t, err, "the search iterator has expired")
		})
	}
}

func TestEveryIteratorHasTheScoresOfASearch(t *testing.T) {
	nodeClient, timestampClient := newHandleClient(t, "search_iter_v2", "True"), newHandleClient(t)
	nodeClient.ctx, timestampClient.request.GuaranteeTimestamp = newNodeSDKContext(t), getCurrentTimestamp()
	for _, client := range []*handleClient{nodeClient, timestampClient} {
		for range 2 {
			client.requireFirstScore(t, true, 1)
		}
	}
}
