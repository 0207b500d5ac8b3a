package proxy

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

func TestShardsAreSearchedInTheSameGroupsOnEveryReplica(t *testing.T) {
	nodes := startNodes(t, 3)
	collection := makeCollection(nodes[:2], nodes[1:], []*mockNode{nodes[1], nodes[0]}, []*mockNode{nodes[0], nodes[2]})
	var mutex sync.Mutex
	groups := map[string]bool{}
	for _, mock := range nodes {
		mock.setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
			var shardIndexes []uint64
			for _, hashRange := range response.GetRanges() {
				shardIndexes = append(shardIndexes, hashRange.GetStart()/(schema.HashSpace/4))
			}
			mutex.Lock()
			defer mutex.Unlock()
			groups[fmt.Sprint(shardIndexes)] = true
			return response
		})
	}
	r := newTestReader(t, Config{}, collection)
	for range 100 {
		_, err := r.Search(t.Context(), collection, makeSearch(0, 10, 1))
		require.NoError(t, err)
	}
	mutex.Lock()
	defer mutex.Unlock()
	require.Equal(t, map[string]bool{"[0 2]": true, "[1]": true, "[3]": true}, groups)
}
