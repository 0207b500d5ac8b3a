package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/cluster/node"
)

func TestPermitTakesNoProxyItsOnlyConnectedReplica(t *testing.T) {
	for name, test := range map[string]struct {
		disconnectedAddresses []string
		expectsPermit         bool
	}{
		"the proxy lacks the other replica":    {[]string{"query-1"}, false},
		"the proxy lacks the draining replica": {[]string{"query-0"}, true},
		"the proxy lacks both":                 {[]string{"query-0", "query-1"}, true},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, Config{}, func(c *testCluster) {
				c.startNodes(1, 2)
				c.createCollection("items", 1)
				c.runLocked(func() { c.nodes["proxy-1"].disconnectedQueryAddresses = test.disconnectedAddresses })
				time.Sleep(time.Second)
				c.requestDrain("query-0")
				time.Sleep(time.Minute)
				require.Equal(c, test.expectsPermit, c.getDirective("query-0").GetDrainPermitted())
				if !test.expectsPermit {
					require.Contains(c, c.getDirective("query-0").GetDrainBlocker(), "proxy-1 has no connection")
				}
				c.runLocked(func() { c.nodes["proxy-1"].disconnectedQueryAddresses = nil })
				c.waitForPermit("query-0")
			})
		})
	}
}

func TestRestartedReplicaCountsOnlyAfterTheProxiesHaveTriedIt(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.createCollection("items", 1)
		c.requestDrain("query-1")
		c.waitForPermit("query-1")
		c.stopNode("query-1")
		c.requestDrain("query-0")
		time.Sleep(time.Second)
		c.runLocked(func() {
			c.nodes["proxy-1"].disconnectedQueryAddresses, c.nodes["proxy-1"].paused = []string{"query-1"}, true
		})
		c.startNode("query-1", 1, node.CapabilityQuery)
		time.Sleep(2 * time.Second)
		c.runLocked(func() { c.nodes["proxy-1"].paused = false })
		time.Sleep(time.Minute)
		require.False(c, c.getDirective("query-0").GetDrainPermitted())
	})
}

func TestProxyWithoutARouteDoesNotReplaceAWorkingOne(t *testing.T) {
	queryNodes, logNodes := []string{"query-0", "query-1"}, []string{"log-0", "log-1"}
	for name, test := range map[string]struct {
		injectFault   func(draining, other *testNode)
		expectsPermit bool
	}{
		"no replica":  {func(_, other *testNode) { other.disconnectedQueryAddresses = queryNodes }, false},
		"no log node": {func(_, other *testNode) { other.unconfirmedAddresses = logNodes }, false},
		"one replica": {func(_, other *testNode) { other.disconnectedQueryAddresses = queryNodes[:1] }, true},
		"both proxies": {func(draining, other *testNode) {
			draining.disconnectedQueryAddresses, other.disconnectedQueryAddresses = queryNodes, queryNodes
		}, true},
		"the draining proxy": {func(draining, _ *testNode) { draining.unconfirmedAddresses = logNodes }, true},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, Config{}, func(c *testCluster) {
				c.startNodes(1, 2)
				c.createCollection("items", 1)
				c.runLocked(func() { test.injectFault(c.nodes["proxy-0"], c.nodes["proxy-1"]) })
				time.Sleep(time.Second)
				c.requestDrain("proxy-0")
				time.Sleep(time.Minute)
				require.Equal(c, test.expectsPermit, c.getDirective("proxy-0").GetDrainPermitted())
				if !test.expectsPermit {
					require.Contains(c, c.getFault("proxy-1"), "cannot connect to")
				}
				c.runLocked(func() {
					c.nodes["proxy-1"].disconnectedQueryAddresses, c.nodes["proxy-1"].unconfirmedAddresses = nil, nil
				})
				c.waitForPermit("proxy-0")
			})
		})
	}
}
