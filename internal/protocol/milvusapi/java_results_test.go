package milvusapi

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

// unevenBackend searches exactly, and gives the first of two query vectors one hit, and the second two.
type unevenBackend struct{ sortedBackend }

func (b unevenBackend) Search(
	ctx context.Context,
	collection *Collection,
	request *SearchRequest,
) (SearchResult, error) {
	request.Exact, request.MinDistance = true, new(float32)
	result, err := b.sortedBackend.Search(ctx, collection, request)
	result.HitCounts = []uint32{1, 2}
	return result, err
}

func TestKnownBugRowRecordsOfTheJavaSDKHaveTheFieldsOfOtherHits(t *testing.T) {
	_, backend := newTestServer(t, makeSchema())
	ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(userAgentHeader, "grpc-java-netty/1.59"))
	response, err := NewServer(unevenBackend{sortedBackend{backend, []float32{0, 1, 2}}}).Search(
		ctx, makeSearch(t, []float32{1, 0}, "topk", "3", "metric_type", "L2"))
	require.NoError(t, err)
	hitCounts := response.GetResults().GetTopks()
	require.Len(t, hitCounts, 2)
	// These are the offsets at which SearchResultsWrapper reads the keys and the fields of the second query vector.
	keyOffset, fieldOffset := hitCounts[0], min(response.GetResults().GetTopK(), hitCounts[1])
	var violation error
	if keyOffset != fieldOffset {
		violation = fmt.Errorf("the SDK joins the key of row %d with the fields of row %d", keyOffset, fieldOffset)
	}
	knownbug.ExpectFailure(t, "BUG-751", violation)
}
