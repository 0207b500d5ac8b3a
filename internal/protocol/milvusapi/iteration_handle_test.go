package milvusapi

import (
	"context"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
)

// idBackend is a viewBackend whose results depend on the iteration's ID, like those of a query node.
type idBackend struct {
	*viewBackend
	iterations []*seguepb.Iteration
	// The first usedIDCount searches find their ID in use.
	usedIDCount int
}

func (b *idBackend) Search(ctx context.Context, collection *Collection, request *SearchRequest) (SearchResult, error) {
	result, err := b.viewBackend.Search(ctx, collection, request)
	b.iterations = append(b.iterations, request.Iteration)
	if err != nil {
		return result, err
	}
	result.Views[0].IsIdInUse = len(b.iterations) <= b.usedIDCount
	if feature.HasFullFingerprint(request.Iteration.GetId()) {
		*result.Fingerprint += b.outputFingerprint
	}
	return result, nil
}

// handleClient is a search iterator that returns only its handle.
type handleClient struct {
	backend *idBackend
	ctx     context.Context
	request *milvuspb.SearchRequest
}

var handleClientParameters = map[string][]string{
	"Go SDK":                    {"search_iter_v2", "True"},
	"first protocol":            nil,
	"first protocol and radius": {"radius", "5"},
}

func newHandleClient(t *testing.T, parameters ...string) *handleClient {
	backend, _ := startIterator(t.Context(), t)
	backend.fingerprint, backend.outputFingerprint = 0x12345678, 0x3456789a
	parameters = append([]string{"topk", "1", "metric_type", "L2", "iterator", "True"}, parameters...)
	return &handleClient{
		backend: &idBackend{viewBackend: backend}, request: makeSearch(t, []float32{1, 0}, parameters...),
		ctx: metadata.NewIncomingContext(t.Context(), metadata.Pairs(userAgentHeader, "grpc-go/1.71.0")),
	}
}

func (c *handleClient) readPage() error {
	response, err := NewServer(c.backend).Search(c.ctx, c.request)
	if err == nil && c.request.GuaranteeTimestamp == 0 {
		// A proxy of d58eb88 shortens the token of the Go SDK like this.
		token, _, _ := strings.Cut(response.GetResults().GetSearchIteratorV2Results().GetToken(), ".")
		c.request.SearchParams = append(c.request.SearchParams, makePairs("search_iter_id", token)...)
		c.request.GuaranteeTimestamp = response.GetSessionTs()
	}
	return err
}

func TestIteratorWithOnlyAHandleDetectsOtherOutputValues(t *testing.T) {
	for name, parameters := range handleClientParameters {
		t.Run(name, func(t *testing.T) {
			client := newHandleClient(t, parameters...)
			require.NoError(t, client.readPage())
			require.NoError(t, client.readPage())
			client.backend.outputFingerprint = 0x56789abc
			require.ErrorContains(t, client.readPage(), "the search iterator has expired")
		})
	}
}

func TestFirstPageDrawsAnotherIDIfItsOwnIsInUse(t *testing.T) {
	for name, parameters := range handleClientParameters {
		client := newHandleClient(t, parameters...)
		client.backend.usedIDCount = 3
		require.NoError(t, client.readPage())
		require.NoError(t, client.readPage())
		iterations := client.backend.iterations
		require.Len(t, iterations, 5, name)
		require.Equal(t, iterations[3].GetId(), iterations[4].GetId(), name)
	}
}

func TestFirstPageReplacesAViewIfItFindsNoFreeID(t *testing.T) {
	client := newHandleClient(t)
	client.backend.usedIDCount = maxIDAttempts
	require.NoError(t, client.readPage())
	require.Len(t, client.backend.iterations, maxIDAttempts+1)
	last := client.backend.iterations[maxIDAttempts]
	require.Equal(t, client.request.GuaranteeTimestamp>>fingerprintBits, last.GetId())
	require.Len(t, last.GetViews(), 1)
}

// The low 16 bits of the radius are an offset of the fingerprint, so only the ID reveals a difference that small.
func TestIteratorWithARadiusDetectsANearbyFingerprint(t *testing.T) {
	client := newHandleClient(t, "radius", "5")
	require.NoError(t, client.readPage())
	first, acceptedCount := client.backend.fingerprint, 0
	for difference := range uint32(500) {
		client.backend.fingerprint = first - difference
		if client.readPage() == nil {
			acceptedCount++
		}
	}
	require.LessOrEqual(t, acceptedCount, radiusIDChoices)
	client.backend.fingerprint = first - 1000
	require.ErrorContains(t, client.readPage(), "the search iterator has expired")
}

// writtenBackend has other rows in each search that restores no view.
type writtenBackend struct{ *viewBackend }

func (b writtenBackend) Search(
	ctx context.Context, collection *Collection, request *SearchRequest,
) (SearchResult, error) {
	if request.Iteration.GetViews() == nil {
		b.fingerprint += 1000
	}
	return b.viewBackend.Search(ctx, collection, request)
}

func TestIteratorWithARadiusStartsUnderSteadyWrites(t *testing.T) {
	client := newHandleClient(t, "radius", "5")
	response, err := NewServer(writtenBackend{client.backend.viewBackend}).Search(client.ctx, client.request)
	require.NoError(t, err)
	client.request.GuaranteeTimestamp = response.GetSessionTs()
	require.NoError(t, client.readPage())
}
