package proxy

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/search/recall"
)

func TestProbesArePackedOnlyIfAllProxiesAndReplicasHaveTheFeature(t *testing.T) {
	trained, supported := trainCodebook(t), feature.GetSupported()
	for name, test := range map[string]struct {
		proxyFeatures, replicaFeatures feature.Set
		isPacked                       bool
	}{
		"all have it":        {supported, supported, true},
		"a proxy lacks it":   {supported &^ feature.PackedProbes, supported, false},
		"a replica lacks it": {supported, supported &^ feature.PackedProbes, false},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := startNodes(t, 3)
			nodes[2].restartWithFeatures(t, test.replicaFeatures)
			collection := makeCollection(nodes[:1], nodes[1:])
			r := newTestReader(t, Config{}, collection)
			r.router.applyRouting(&seguepb.Routing{
				Collections: []*milvusapi.Collection{collection}, ProxyFeatures: uint64(test.proxyFeatures),
			}, 1)
			entry := &codebookEntry{reference: &seguepb.CodebookReference{Id: 9, FieldId: 101}}
			entry.loaded.Store(trained)
			r.router.table.Load().byID[1].codebooks = []*codebookEntry{entry}
			// The requests of an audit would replace lastRequest.
			r.auditor.budget.TryAcquire(&recall.Account{}, nil, 1, 0)
			probes := trained.Rank(nil, []float32{3}, ivf.RankOptions{K: 5, PacksProbes: test.isPacked})
			expected := [][]byte{probes, probes}
			checkRequest := func(request *seguepb.ReadRequest, search *seguepb.Search) {
				assert.Equal(t, expected, search.GetProbes())
				assert.Equal(
					t,
					test.isPacked,
					feature.Set(request.GetRequiredFeatures()).Contains(feature.PackedProbes),
				)
			}

			_, err := r.Search(t.Context(), collection, makeSearch(0, 5, 3, 3))
			require.NoError(t, err)
			checkRequest(nodes[0].lastRequest.Load(), nodes[0].lastRequest.Load().GetSearch())

			for _, mock := range nodes {
				mock.setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
					response.HitCounts = []uint32{0, 0}
					return response
				})
			}
			request := &milvusapi.CompoundRequest{Searches: []milvusapi.SearchRequest{*makeSearch(0, 5, 3, 3)}}
			_, err = r.SearchCompound(t.Context(), collection, request)
			require.NoError(t, err)
			checkRequest(nodes[0].lastRequest.Load(), nodes[0].lastRequest.Load().GetSubSearches()[0].GetSearch())
		})
	}
}

func TestProbesOfOneVectorArePackedOnlyForManyCalls(t *testing.T) {
	trained, nodes := trainCodebook(t), startNodes(t, minPackedCallCount)
	for nodeCount, isPacked := range map[int]bool{1: false, minPackedCallCount - 1: false, minPackedCallCount: true} {
		replicas := make([][]*mockNode, minPackedCallCount)
		for index := range replicas {
			replicas[index] = []*mockNode{nodes[index%nodeCount]}
		}
		collection := makeCollection(replicas...)
		r := newTestReader(t, Config{}, collection)
		target := r.router.table.Load().byID[1]
		entry := &codebookEntry{reference: &seguepb.CodebookReference{Id: 9, FieldId: 101}}
		entry.loaded.Store(trained)
		target.codebooks = []*codebookEntry{entry}
		search := &read{reader: r, readPlan: planSearch(collection, makeSearch(0, 5, 3))}
		search.requiredFeatures |= feature.PackedProbes
		search.rankCentroids(t.Context(), target)
		expected := trained.Rank(nil, []float32{3}, ivf.RankOptions{K: 5, PacksProbes: isPacked})
		assert.Equal(t, [][]byte{expected}, search.search.GetProbes(), "%d nodes", nodeCount)
	}
}
