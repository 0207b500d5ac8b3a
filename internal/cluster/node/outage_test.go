package node

import (
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARunningNodeRegistersAgainAfterTheStoreHasRejectedIt(t *testing.T) {
	f := newFixture(t)
	var isRejected atomic.Bool
	var rejectionCount atomic.Int32
	f.interceptStore(func(request *http.Request) {
		if isRejected.Load() {
			request.Header.Del("Authorization")
			rejectionCount.Add(1)
		}
	})
	f.startNode()
	f.waitForStart()
	isRejected.Store(true)
	f.etcd.RestartEmpty(t)
	require.Eventually(t, func() bool {
		return len(f.result) > 0 || rejectionCount.Load() > 20
	}, waitTimeout, 10*time.Millisecond)
	require.Empty(t, f.result)
	isRejected.Store(false)
	require.Eventually(t, func() bool {
		nodes, _ := f.registry.ListNodes(t.Context())
		return len(nodes) == 1 && nodes[0].GetGateChecked()
	}, waitTimeout, 10*time.Millisecond)
}

func TestANodeStartsAlthoughItsOnlyVerifyingPeerIsUnreachable(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	first := newFixture(t)
	second := first.addNode("query-2")
	first.config.AdvertiseAddress = silent.Addr().String()
	for _, node := range []*fixture{first, second} {
		node.startNode()
		node.waitForStart()
	}
}
