package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
)

// slowProxyScenario describes nine proxies, of which one loses most of its cores, and takes 1.4 s for its
// searches instead of 25 ms.
type slowProxyScenario struct {
	// probeDelay is the round trip from the leader to the slow proxy.
	probeDelay time.Duration
	// hasRecoveredPeer delays the probes of another proxy for 3 s, which end 5 s before the slowdown.
	hasRecoveredPeer bool
}

// setProxyLoad makes a proxy with 10 cores report latency, and availableCores of which it uses 2.
func (c *testCluster) setProxyLoad(proxyID string, latency time.Duration, availableCores float32) {
	const searchCount = 100
	c.runLocked(func() {
		c.nodes[proxyID].extendReport = func(report *seguepb.NodeReport) {
			report.SearchCount = searchCount
			report.ServingCores, report.AvailableCores = new(float32(2)), availableCores
			report.SearchLatenciesUs = slices.Repeat([]uint32{uint32(latency.Microseconds())}, searchCount)
		}
	})
}

// checkEjection returns an error unless the slow proxy is ejected within ejectionTimeout.
func (s slowProxyScenario) checkEjection(c *testCluster) error {
	const proxyCount, slowID, ejectionTimeout = 9, "proxy-1", 3 * time.Second
	c.startNodes(1, 1)
	for index := range proxyCount {
		id := fmt.Sprint("proxy-", index)
		if !slices.Contains(c.listNodeIDs(), id) {
			c.startNode(id, 1, node.CapabilityProxy)
		}
		c.setProxyLoad(id, 25*time.Millisecond, 9)
	}
	time.Sleep(5 * time.Second)
	if s.hasRecoveredPeer {
		c.setDelay("proxy-2", 50*time.Millisecond)
		time.Sleep(3 * time.Second)
		c.setDelay("proxy-2", 0)
		time.Sleep(5 * time.Second)
	}
	require.False(c, c.getDirective(slowID).GetIsEjected())

	c.setProxyLoad(slowID, 1400*time.Millisecond, 3.5)
	c.setDelay(slowID, s.probeDelay)
	time.Sleep(ejectionTimeout)
	if !c.getDirective(slowID).GetIsEjected() {
		return fmt.Errorf("%s is not ejected after %s of searches that take 1.4 s, while its peers take 25 ms",
			slowID, ejectionTimeout)
	}
	return nil
}

func TestProxyWithSlowSearchesAndSlowProbesIsEjectedAmongSteadyPeers(t *testing.T) {
	require.NoError(t, simulateViolation(t, slowProxyScenario{probeDelay: 50 * time.Millisecond}.checkEjection))
}

func TestProxyThatHasLostItsCoresIsEjected(t *testing.T) {
	for name, scenario := range map[string]slowProxyScenario{
		"a peer has recovered": {probeDelay: 50 * time.Millisecond, hasRecoveredPeer: true},
		"its probes are fast":  {probeDelay: 10 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, simulateViolation(t, scenario.checkEjection))
		})
	}
}
