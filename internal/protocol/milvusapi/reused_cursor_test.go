package milvusapi

import (
	"context"
	"errors"
	"fmt"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

// cursorBackend returns the rows of a sortedBackend from a view that supports iterations.
type cursorBackend struct{ sortedBackend }

func (b cursorBackend) Search(
	ctx context.Context,
	collection *Collection,
	request *SearchRequest,
) (SearchResult, error) {
	result, err := b.sortedBackend.Search(ctx, collection, request)
	result.Fingerprint = new(uint32)
	return result, err
}

// cursorClient keeps its cursor between iterators, as the Go and Java SDKs do in their caller's parameters.
type cursorClient struct {
	t                *testing.T
	server           *Server
	isJava           bool
	token, lastBound string
	timestamp        uint64
}

func newCursorClient(t *testing.T, isJava bool) *cursorClient {
	_, backend := newTestServer(t, makeSchema())
	server := NewServer(cursorBackend{sortedBackend{backend, []float32{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}}})
	return &cursorClient{t: t, server: server, isJava: isJava}
}

// readScores starts an iterator, and reads two pages.
func (c *cursorClient) readScores(batchSize int) (scores []float32, err error) {
	userAgent := map[bool]string{true: "grpc-java-netty/1.59", false: "grpc-go/1.71.0"}[c.isJava]
	ctx := metadata.NewIncomingContext(c.t.Context(), metadata.Pairs(userAgentHeader, userAgent))
	c.timestamp = 0
	for index, limit := range []int{1, batchSize, batchSize} {
		request := makePageRequest(c.t, "L2", limit, c.lastBound)
		request.SearchParams = append(request.SearchParams, makePairs("search_iter_id", c.token)...)
		request.GuaranteeTimestamp = c.timestamp
		response, err := c.server.Search(ctx, request)
		if err != nil {
			return scores, err
		}
		if isProbe := index == 0; isProbe {
			continue
		}
		cursor := response.GetResults().GetSearchIteratorV2Results()
		scores, c.lastBound = append(scores, response.GetResults().GetScores()...), fmt.Sprint(cursor.GetLastBound())
		if !c.isJava || c.token == "" {
			c.token = cursor.GetToken()
		}
		if c.isJava && c.timestamp == 0 {
			c.timestamp = response.GetSessionTs()
		}
	}
	return scores, nil
}

func TestJavaIteratorWithReusedParametersStartsAtTheFirstRow(t *testing.T) {
	client := newCursorClient(t, true)
	for range 3 {
		scores, err := client.readScores(2)
		require.NoError(t, err)
		require.Equal(t, []float32{0, 1, 2, 3}, scores)
	}
}

// searchWithCursor sends a plain search of the Java SDK whose parameters have the cursor.
func (c *cursorClient) searchWithCursor(vector []float32) (*milvuspb.SearchResults, error) {
	request := makeSearch(c.t, vector, "topk", "2", "metric_type", "L2", "iterator", "True", "search_iter_v2", "True",
		"search_iter_last_bound", c.lastBound, "search_iter_id", c.token)
	request.GuaranteeTimestamp = c.timestamp
	return c.server.Search(
		metadata.NewIncomingContext(c.t.Context(), metadata.Pairs(userAgentHeader, "grpc-java")),
		request,
	)
}

func TestJavaSearchWithTheCursorOfAnotherVectorIsRefused(t *testing.T) {
	client := newCursorClient(t, true)
	_, err := client.readScores(2)
	require.NoError(t, err)
	_, err = client.searchWithCursor([]float32{0, 1})
	require.ErrorContains(t, err, "give each iterator its own map")
}

func TestKnownBugJavaSearchWithTheCursorOfItsVectorOmitsTheBestHits(t *testing.T) {
	client := newCursorClient(t, true)
	_, err := client.readScores(2)
	require.NoError(t, err)
	var violation error
	if response, err := client.searchWithCursor(
		[]float32{1, 0},
	); err == nil &&
		response.GetResults().GetScores()[0] != 0 {
		violation = errors.New("the search has continued the iterator")
	}
	knownbug.ExpectFailure(t, "BUG-750", violation)
}

func TestGoIteratorWithAReusedOptionIsRefused(t *testing.T) {
	client := newCursorClient(t, false)
	scores, err := client.readScores(2)
	require.NoError(t, err)
	require.Equal(t, []float32{0, 1, 2, 3}, scores)
	_, err = client.readScores(2)
	require.ErrorContains(t, err, "create a new option for each iterator")
}

func TestKnownBugGoIteratorWithAReusedOptionAndBatchSizeOneOmitsRows(t *testing.T) {
	client := newCursorClient(t, false)
	scores, err := client.readScores(1)
	require.NoError(t, err)
	require.Equal(t, []float32{0, 1}, scores)
	var violation error
	if scores, err = client.readScores(1); err == nil && scores[0] != 0 {
		violation = errors.New("the second iterator has continued the first one")
	}
	knownbug.ExpectFailure(t, "BUG-750", violation)
}
