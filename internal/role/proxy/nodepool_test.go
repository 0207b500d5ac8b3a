package proxy

import (
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/transport/framed"
)

func TestPoolListsOnlyRoutedNodesWithoutAConnection(t *testing.T) {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	pool := newNodePool(framed.Dialer{}, slog.New(slog.DiscardHandler))
	defer pool.closeNodes()
	connected := pool.getNode(startNodes(t, 1)[0].address)
	pool.getNode(silent.Addr().String())
	require.Eventually(t, func() bool {
		return slices.Equal(pool.listDisconnectedAddresses(), []string{silent.Addr().String()})
	}, testTimeout, time.Millisecond)
	pool.retainNodes(map[*queryNode]bool{connected: true})
	require.Empty(t, pool.listDisconnectedAddresses())
}
