package cluster

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/connectivity"

	"github.com/segue-db/segue/internal/dev/emulator"
	"github.com/segue-db/segue/internal/dev/localcluster"
)

func TestOnlyAProxyThatReachesNoServerFailsItsReadinessCheck(t *testing.T) {
	t.Parallel()
	config := makeMinimalConfig()
	config.Relayed = true
	c := startCluster(t, config)
	proxy, err := c.GetNode("proxy-1")
	require.NoError(t, err)
	isReady := func() bool {
		response, err := http.Get("http://" + proxy.HTTPAddress + "/readyz")
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK
	}
	isNotReady := func() bool { return !isReady() }

	// The timeout is below the age at which any connection is renewed.
	ctx, cancel := context.WithTimeout(c.ctx, 50*time.Second)
	defer cancel()
	connection := c.dialProxy(0)
	connection.Connect()
	for state := connection.GetState(); state != connectivity.Ready; state = connection.GetState() {
		require.True(t, connection.WaitForStateChange(ctx, state))
	}
	require.NoError(t, c.PartitionNode(c.ctx, proxy.ID, emulator.Partition{Outbound: true}))
	require.Eventually(t, isNotReady, testTimeout, 100*time.Millisecond)
	require.True(t, connection.WaitForStateChange(ctx, connectivity.Ready), "the proxy keeps its clients")
	require.NoError(t, c.PartitionNode(c.ctx, proxy.ID, emulator.Partition{}))
	require.Eventually(t, isReady, testTimeout, 100*time.Millisecond)

	items := c.createCollection("items", 1)
	items.writeRows(1)
	items.checkRows()
	require.NoError(t, c.KillNode(c.ctx, localcluster.ServiceEtcd))
	require.NoError(t, c.KillNode(c.ctx, "coordinator-1"))
	require.Never(t, isNotReady, 6*time.Second, 100*time.Millisecond)
}
