package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
)

func TestUnreportedProxyBlocksPermitsOnlyWhileItIsRegistered(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.extraRegistrations = []*seguepb.NodeRegistration{newRegistration("proxy-2", 1, node.CapabilityProxy)}
		c.startNodes(1, 2)
		c.createCollection("items", 1)
		c.requestDrain("query-0", "log-0", "proxy-0")
		c.waitForPermit("proxy-0")
		time.Sleep(time.Minute)
		for _, id := range []string{"query-0", "log-0"} {
			require.False(c, c.getDirective(id).GetDrainPermitted(), id)
			require.Contains(c, c.getDirective(id).GetDrainBlocker(), "proxy-2 is registered")
		}
		c.runLocked(func() { c.extraRegistrations = nil })
		time.Sleep(registrationPollInterval + 2*time.Second)
		for _, id := range []string{"query-0", "log-0"} {
			require.True(c, c.getDirective(id).GetDrainPermitted(), id)
		}
	})
}
