package milvusapi

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/model/feature"
)

type proxyFeaturesBackend struct {
	*viewBackend
	proxyFeatures feature.Set
}

func (b proxyFeaturesBackend) GetRouting() *seguepb.Routing {
	return &seguepb.Routing{ProxyFeatures: uint64(b.proxyFeatures)}
}

func newNodeSDKContext(t *testing.T) context.Context {
	return metadata.NewIncomingContext(t.Context(), metadata.Pairs(userAgentHeader, "grpc-node-js/1.14.0"))
}

func readTokenOfNode(t *testing.T, proxyFeatures feature.Set) string {
	ctx := newNodeSDKContext(t)
	backend, _ := startIterator(ctx, t)
	response, err := NewServer(proxyFeaturesBackend{backend, proxyFeatures}).Search(ctx, makePageRequest(t, "L2", 1, ""))
	require.NoError(t, err)
	return response.GetResults().GetSearchIteratorV2Results().GetToken()
}

// parseTokenLikeSecondRelease returns an error if a proxy of a3fa6a5 would ignore token, and read the current rows.
func parseTokenLikeSecondRelease(token string) error {
	_, err := strconv.ParseUint(strings.TrimPrefix(token, tokenPrefix), 16, 64)
	return err
}

func TestTokenOfNodeHasViewsOnlyIfEveryProxyParsesThem(t *testing.T) {
	token := readTokenOfNode(t, feature.IterationViews)
	require.NoError(t, parseTokenLikeSecondRelease(token))
	require.True(t, parseToken(token, 0).handle.isValid())
	require.NotEmpty(t, parseToken(readTokenOfNode(t, feature.GetSupported()), 0).views)
}

func TestIteratorOfNodeSurvivesTheRollbackOfItsQueryNode(t *testing.T) {
	// The backend's routing has no proxy features, as beside a released proxy.
	client := newHandleClient(t, "search_iter_v2", "True")
	client.ctx = newNodeSDKContext(t)
	for _, client.backend.isReleased = range []bool{false, false, true} {
		require.NoError(t, client.readPage())
	}
}

func TestKnownBugRolledBackProxyIgnoresTheTokenOfNode(t *testing.T) {
	knownbug.ExpectFailure(t, "BUG-788", parseTokenLikeSecondRelease(readTokenOfNode(t, feature.GetSupported())))
}

// readKeysAcrossRollback reads one page in float64, and the other rows in float32 and without the handle.
func readKeysAcrossRollback(t *testing.T, distances []float32, batchSize int) []int64 {
	backend := &precisionBackend{newHandleClient(t).backend, distances, true}
	first, err := NewServer(backend).Search(t.Context(), makePageRequest(t, "L2", batchSize, ""))
	require.NoError(t, err)
	backend.supportsFloat64 = false
	request := makePageRequest(t, "L2", len(distances), fmt.Sprint(first.Results.SearchIteratorV2Results.LastBound))
	second, err := NewServer(backend).Search(t.Context(), request)
	require.NoError(t, err)
	return slices.Concat(first.Results.Ids.GetIntId().GetData(), second.Results.Ids.GetIntId().GetData())
}

func TestFloat64CursorRepeatsNoRowOnAProxyThatIgnoresTheHandle(t *testing.T) {
	for batchSize := 1; batchSize <= 3; batchSize++ {
		require.Equal(t, []int64{0, 1, 2}, readKeysAcrossRollback(t, []float32{1, 2, 3}, batchSize))
	}
}

func TestKnownBugRolledBackProxyRepeatsARowOfAlmostEqualScore(t *testing.T) {
	var violation error
	if keys := readKeysAcrossRollback(t, []float32{1, getNextDistance(1)}, 1); !slices.Equal(keys, []int64{0, 1}) {
		violation = fmt.Errorf("the pages have the keys %v, expected [0 1]", keys)
	}
	knownbug.ExpectFailure(t, "BUG-788", violation)
}

func TestKnownBugFloat64IteratorExpiresInARollback(t *testing.T) {
	client := newHandleClient(t, "search_iter_v2", "True")
	client.requireFirstScore(t, true, 1)
	_, err := client.readFirstScore(false)
	knownbug.ExpectFailure(t, "BUG-841", err)
}
