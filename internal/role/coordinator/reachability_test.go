package coordinator

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestPermitDoesNotCountANodeThatHasBecomeUnreachable(t *testing.T) {
	t.Run("refused", func(t *testing.T) {
		checkUnreachableNodeBlocksPermit(t, func(c *testCluster, address string) { c.unreachableAddress = address })
	})
	t.Run("silent", func(t *testing.T) {
		checkUnreachableNodeBlocksPermit(t, func(c *testCluster, address string) { c.silentAddress = address })
	})
}

func checkUnreachableNodeBlocksPermit(t *testing.T, setFaultyAddress func(c *testCluster, address string)) {
	for _, role := range []string{node.CapabilityQuery, node.CapabilityLog, node.CapabilityCompact} {
		runSimulation(t, Config{}, func(c *testCluster) {
			c.startNodes(1, 2)
			c.startNode("compact-0", 1, node.CapabilityCompact)
			c.startNode("compact-1", 1, node.CapabilityCompact)
			c.createCollection("items", 1)
			c.runLocked(func() { setFaultyAddress(c, role+"-1") })
			c.requestDrain(role + "-0")
			time.Sleep(time.Minute)
			require.False(c, c.getDirective(role+"-0").GetDrainPermitted(), role)
			require.Contains(c, c.getFault(role+"-1"), "cannot connect")
			c.runLocked(func() { setFaultyAddress(c, "") })
			c.waitForPermit(role + "-0")
		})
	}
}

func TestLogsMoveOnlyToANodeThatMoreProxiesReach(t *testing.T) {
	for name, test := range map[string]struct {
		firstUnreachable, secondUnreachable []string
		expectsMove                         bool
	}{
		"no proxy reaches the owner":     {[]string{"log-0"}, []string{"log-0"}, true},
		"one proxy reaches the owner":    {[]string{"log-0"}, nil, true},
		"one proxy reaches no log node":  {[]string{"log-0", "log-1"}, nil, false},
		"each proxy misses another node": {[]string{"log-0"}, []string{"log-1"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, Config{}, func(c *testCluster) {
				c.startNodes(1, 1)
				time.Sleep(2 * rebalanceDelay)
				require.Equal(c, []string{"log-0", "log-1"}, c.getDirective("proxy-0").GetLogNodeAddresses())
				expectedOwners := c.listLogOwners()
				if test.expectsMove {
					expectedOwners = slices.Repeat([]string{"log-1"}, testLogCount)
				}
				c.runLocked(func() {
					c.nodes["proxy-0"].unreachableAddresses = test.firstUnreachable
					c.nodes["proxy-1"].unreachableAddresses = test.secondUnreachable
				})
				time.Sleep(logActivationTimeout)
				for range 70 {
					time.Sleep(logFailureBackoff / 60)
					require.Equal(c, expectedOwners, c.listLogOwners())
				}
				require.Regexp(c, "^proxy-0.* cannot connect to log-0", c.getFault("log-0"))
				c.requestDrain("log-1")
				time.Sleep(10 * time.Second)
				require.Equal(c, !test.expectsMove, c.getDirective("log-1").GetDrainPermitted())
			})
		})
	}
}

func TestRestartedLogNodeCountsOnlyAfterTheProxiesHaveReachedIt(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		c.requestDrain("log-1")
		c.waitForPermit("log-1")
		c.stopNode("log-1")
		c.requestDrain("log-0")
		time.Sleep(time.Second)
		c.runLocked(
			func() { c.nodes["proxy-1"].unconfirmedAddresses, c.nodes["proxy-1"].paused = []string{"log-1"}, true },
		)
		c.startNode("log-1", 1, node.CapabilityLog)
		time.Sleep(2 * time.Second)
		c.runLocked(func() { c.nodes["proxy-1"].paused = false })
		time.Sleep(time.Minute)
		require.False(c, c.getDirective("log-0").GetDrainPermitted())
		c.runLocked(func() { c.nodes["proxy-1"].unconfirmedAddresses = nil })
		c.waitForPermit("log-0")
	})
}

func TestNodeWithoutEtcdGetsNoLog(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		added := c.startNode("log-2", 1, node.CapabilityLog)
		c.runLocked(func() { added.isEtcdUnreachable = true })
		time.Sleep(time.Minute)
		require.NotContains(c, c.listLogOwners(), "log-2")
		require.Equal(c, "cannot reach etcd", c.getFault("log-2"))
		c.runLocked(func() { added.isEtcdUnreachable = false })
		c.waitUntil("log-2 owns a log", func() bool { return slices.Contains(c.listLogOwners(), "log-2") })
	})
}

func TestDrainedNodeTakesTheLogsIfTheOnlyOtherOneLacksEtcd(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		_, err := c.getLeader().DrainNodes(c.ctx, &seguepb.DrainNodesRequest{NodeIds: []string{"log-0"}})
		require.NoError(c, err)
		c.waitForPermit("log-0")
		added := c.startNode("log-2", 1, node.CapabilityLog)
		c.runLocked(func() { added.isEtcdUnreachable = true })
		time.Sleep(time.Second)
		c.stopNode("log-1")
		time.Sleep(5 * time.Second)
		require.Equal(c, slices.Repeat([]string{"log-0"}, testLogCount), c.listLogOwners())
	})
}

func TestFaultyStandbyDeclinesAPlannedHandover(t *testing.T) {
	for name, injectFault := range map[string]func(c *testCluster, id string){
		"without the bucket": func(c *testCluster, id string) { c.nodes[id].bucketError = "timeout" },
		"unreachable":        func(c *testCluster, id string) { c.unreachableAddress = id },
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, Config{}, func(c *testCluster) {
				c.startNodes(1, 1)
				leaderID, faultyID := c.getCoordinatorIDs()
				c.startNode("coordinate-2", 1, node.CapabilityCoordinate)
				c.runLocked(func() {
					injectFault(c, faultyID)
					c.nextWinnerID = faultyID
				})
				time.Sleep(10 * time.Second)
				c.requestDrain(leaderID)
				time.Sleep(5 * time.Second)
				require.Equal(c, "coordinate-2", c.getLeader().registration.GetId())
				require.True(c, c.getDirective(leaderID).GetDrainPermitted())
			})
		})
	}
}

func TestLeaderMayBeSupersededBeforeAClaimCanSucceed(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		leaderID, standbyID := c.getCoordinatorIDs()
		c.runLocked(func() {
			c.nodes[standbyID].paused = true
			c.nodes[leaderID].bucket.SetInterceptor(
				func(ctx context.Context, _ objstore.Request, _ func() error) error {
					<-ctx.Done()
					return ctx.Err()
				},
			)
		})
		time.Sleep(4100 * time.Millisecond)
		require.True(c, c.getDirective("log-0").GetMayBeSuperseded())
	})
}
