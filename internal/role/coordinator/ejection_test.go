package coordinator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/health"
)

func (c *testCluster) setStoreLatency(id string, low, high time.Duration) {
	c.runLocked(func() {
		c.nodes[id].extendReport = func(report *seguepb.NodeReport) {
			report.StoreLatency = &seguepb.StoreLatency{
				LowUs: uint64(low.Microseconds()), HighUs: uint64(high.Microseconds()),
			}
		}
	})
}

func TestLogNodeWithASlowPathToTheStoreLosesItsLogs(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		time.Sleep(10 * time.Second)
		c.setStoreLatency("log-1", time.Second, time.Second)
		time.Sleep(5 * time.Second)
		require.Contains(c, c.listLogOwners(), "log-1", "a peer that reports no latency is no evidence")
		c.setStoreLatency("log-0", 10*time.Millisecond, time.Second)
		time.Sleep(5 * time.Second)
		require.Contains(c, c.listLogOwners(), "log-1", "the store was slow for the peer too")

		c.setStoreLatency("log-0", 10*time.Millisecond, 30*time.Millisecond)
		time.Sleep(3 * time.Second)
		require.NotContains(c, c.listLogOwners(), "log-1")
		require.Contains(c, c.getFault("log-1"), "its requests to the bucket take 1s")

		c.setStoreLatency("log-1", 10*time.Millisecond, time.Second)
		time.Sleep(health.EjectionDuration + 5*time.Second)
		require.Contains(c, c.listLogOwners(), "log-1")
	})
}

func TestLeaderWithASlowNetworkEjectsNoNodeOfAnotherHost(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		for _, delay := range []time.Duration{0, 60 * time.Millisecond, 0, time.Second, 0} {
			c.runLocked(
				func() { c.etcdReadDelay, c.nodes["proxy-1"].delay, c.nodes["log-1"].delay = delay, delay, delay },
			)
			for range 20 {
				time.Sleep(time.Second)
				require.Empty(c, c.getFault("proxy-1"), "delay %s", delay)
				require.Empty(c, c.getFault("log-1"), "delay %s", delay)
			}
		}
	})
}

func TestProxyWithASlowPathToTheStoreIsEjectedOnlyBesideASlowLeader(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.setStoreLatency("proxy-0", 60*time.Millisecond, 60*time.Millisecond)
		c.setStoreLatency("proxy-1", time.Millisecond, time.Millisecond)
		time.Sleep(10 * time.Second)
		require.False(c, c.getDirective("proxy-0").GetIsEjected())
		c.runLocked(func() { c.etcdReadDelay, c.nodes["proxy-1"].delay = 60*time.Millisecond, 60*time.Millisecond })
		time.Sleep(5 * time.Second)
		require.True(c, c.getDirective("proxy-0").GetIsEjected())
		require.False(c, c.getDirective("proxy-1").GetIsEjected())
	})
}

// followBusyLog gives the owner of log 0 the result of getDelay for duration, and every other log node no delay. It
// returns the successive owners.
func (c *testCluster) followBusyLog(
	logNodeCount int, duration time.Duration, getDelay func(ownerID string) time.Duration,
) (ownerIDs []string) {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(250 * time.Millisecond) {
		ownerID := c.listLogOwners()[0]
		for index := range logNodeCount {
			c.setDelay(fmt.Sprint("log-", index), 0)
		}
		c.setDelay(ownerID, getDelay(ownerID))
		ownerIDs = append(ownerIDs, ownerID)
	}
	return slices.Compact(ownerIDs)
}

func TestLogThatSaturatesEachOwnerStaysWithTheSecond(t *testing.T) {
	for _, logNodeCount := range []int{2, 5} {
		runSimulation(t, Config{}, func(c *testCluster) {
			c.startNodes(1, 1)
			for index := 2; index < logNodeCount; index++ {
				c.startNode(fmt.Sprint("log-", index), 1, node.CapabilityLog)
			}
			time.Sleep(10 * time.Second)
			getDelay := func(string) time.Duration { return 50 * time.Millisecond }
			ownerIDs := c.followBusyLog(logNodeCount, 100*time.Second, getDelay)
			require.Len(c, ownerIDs, 2)

			// The log does not explain a much longer delay.
			getDelay = func(ownerID string) time.Duration {
				return map[bool]time.Duration{true: 300 * time.Millisecond}[ownerID == ownerIDs[1]]
			}
			require.Len(c, c.followBusyLog(logNodeCount, 10*time.Second, getDelay), 2)
		})
	}
}

func TestSuccessorOfANodeThatStaysSlowWithoutItsLogsIsEjectedAsUsual(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		time.Sleep(10 * time.Second)
		c.setDelay("log-1", 50*time.Millisecond)
		time.Sleep(20 * time.Second)
		c.setDelay("log-1", 0)
		c.setDelay("log-0", 50*time.Millisecond)
		time.Sleep(10 * time.Second)
		require.Equal(c, slices.Repeat([]string{"log-1"}, testLogCount), c.listLogOwners())
	})
}
