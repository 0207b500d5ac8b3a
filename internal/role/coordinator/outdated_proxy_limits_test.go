package coordinator

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/dev/knownbug"
)

// checkProxyListed returns an error unless etcd lists the proxy with id as outdated after 15 s.
func (c *testCluster) checkProxyListed(id string) (err error) {
	time.Sleep(15 * time.Second)
	c.runLocked(func() {
		_, listed := node.DecodeIncarnations(c.values[node.OutdatedProxiesValue])
		if !slices.Contains(listed, c.nodes[id].registration.GetIncarnation()) {
			err = errors.New(id + " has no route to a shard, and etcd does not list it as outdated")
		}
	})
	return err
}

func TestKnownBugNewLeaderMissesAProxyThatHasJustBecomeOutdated(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.createCollection("items", 2)
		// The leader lists no proxy while no other one is ready.
		c.runLocked(func() { c.nodes["proxy-1"].paused, c.nodes["proxy-0"].isStale = true, true })
		time.Sleep(15 * time.Second)
		c.createCollection("other", 1)
		c.getTerm().end(errOutage)
		c.runLocked(func() { c.nodes["proxy-0"].isStale = false })
		knownbug.ExpectFailure(c, "BUG-3012", c.checkProxyListed("proxy-1"))
	})
}

func TestKnownBugLeaderOfAnEmptyEtcdForgetsAnOutdatedProxy(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.createCollection("items", 2)
		c.runLocked(func() { c.nodes["proxy-1"].paused = true })
		time.Sleep(15 * time.Second)
		c.createCollection("other", 1)
		require.NoError(c, c.checkProxyListed("proxy-1"))
		c.runLocked(func() { delete(c.values, node.OutdatedProxiesValue) })
		c.getTerm().end(errOutage)
		knownbug.ExpectFailure(c, "BUG-3208", c.checkProxyListed("proxy-1"))
	})
}
