package coordinator

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/ops/admin"
)

func (c *testCluster) getFault(id string) string { return admin.FindNode(c.getStatus(), id).GetFault() }

func (c *testCluster) waitForPermit(id string) {
	c.waitUntil(id+" has a permit", func() bool { return c.getDirective(id).GetDrainPermitted() })
}

func TestLastNodeGetsNoPermitWhileItIsStaleForAMoment(t *testing.T) {
	for _, role := range []string{node.CapabilityQuery, node.CapabilityProxy} {
		runSimulation(t, Config{}, func(c *testCluster) {
			c.startNodes(1, 2)
			c.createCollection("items", 1)
			c.requestDrain(role + "-0")
			c.waitForPermit(role + "-0")
			c.startNode("query-2", 1, node.CapabilityQuery)
			c.requestDrain(role + "-1")
			c.runLocked(func() { c.nodes[role+"-1"].isStale = true })
			time.Sleep(10 * time.Second)
			require.False(c, c.getDirective(role+"-1").GetDrainPermitted(), role)
		})
	}
}

func TestNoPermitIsGrantedWhileTheBucketRefusesWrites(t *testing.T) {
	for _, method := range []string{http.MethodPut, ""} {
		runSimulation(t, Config{}, func(c *testCluster) {
			c.startNodes(1, 1)
			time.Sleep(2 * rebalanceDelay)
			expectedOwners, restoreBucket := c.listLogOwners(), c.failLeaderRequests(method)
			c.requestDrain("log-0")
			time.Sleep(time.Minute)
			require.False(c, c.getDirective("log-0").GetDrainPermitted())
			require.Contains(c, c.getDirective("log-0").GetDrainBlocker(), "the bucket is unavailable")
			require.Equal(c, expectedOwners, c.listLogOwners())
			restoreBucket()
			c.waitForPermit("log-0")
		})
	}
}

func TestLogStaysWithItsOwnerUnlessASuccessorCanActivate(t *testing.T) {
	for name, injectFaults := range map[string]func(c *testCluster){
		"stalled by failing uploads": func(c *testCluster) {
			c.failLeaderRequests(http.MethodPut)
			c.runLocked(func() { c.nodes["log-0"].hasStalledLogs = true })
		},
		"balancing at the start of an outage": func(c *testCluster) {
			c.startNode("log-2", 1, node.CapabilityLog)
			c.failLeaderRequests("")
		},
		"silent while etcd is full": func(c *testCluster) {
			c.runLocked(func() { c.etcdFull, c.nodes["log-0"].paused = true, true })
		},
		"silent beside a node without the bucket": func(c *testCluster) {
			c.runLocked(func() { c.nodes["log-1"].bucketError, c.nodes["log-0"].paused = "timeout", true })
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, Config{}, func(c *testCluster) {
				c.startNodes(1, 1)
				time.Sleep(2 * rebalanceDelay)
				expectedOwners := c.listLogOwners()
				injectFaults(c)
				for range 100 {
					time.Sleep(time.Second)
					require.Equal(c, expectedOwners, c.listLogOwners())
				}
			})
		})
	}
}

func TestLogsLeaveAFaultyOwnerForAsLongAsItIsFaulty(t *testing.T) {
	for expectedFault, injectFault := range map[string]func(*testCluster){
		"cannot use the bucket: timeout":     func(c *testCluster) { c.nodes["log-0"].bucketError = "timeout" },
		"the leader cannot connect to log-0": func(c *testCluster) { c.unreachableAddress = "log-0" },
	} {
		runSimulation(t, Config{}, func(c *testCluster) {
			c.startNodes(1, 1)
			time.Sleep(2 * rebalanceDelay)
			c.runLocked(func() { injectFault(c) })
			time.Sleep(logActivationTimeout)
			for range 70 {
				time.Sleep(logFailureBackoff / 60)
				require.NotContains(c, c.listLogOwners(), "log-0")
			}
			require.Equal(c, expectedFault, c.getFault("log-0"))
		})
	}
}

func TestQueryNodeWithoutTheBucketGetsNoNewReplica(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 3)
		c.runLocked(func() { c.nodes["query-0"].bucketError = "timeout" })
		time.Sleep(time.Second)
		c.createCollection("items", 4)
		require.Empty(c, c.getDirective("query-0").GetReplicas())
	})
}

func TestLeaderWithoutTheBucketResignsOnlyForAStandbyWithIt(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		leaderID, standbyID := c.getCoordinatorIDs()
		first := c.getTerm()
		c.runLocked(func() { c.nodes[leaderID].bucketError, c.nodes[standbyID].bucketError = "timeout", "timeout" })
		time.Sleep(3 * leaderFaultTimeout)
		require.NoError(c, first.ctx.Err())
		require.True(c, c.getDirective(standbyID).GetRequestsUploadProbe())
		c.runLocked(func() { c.nodes[standbyID].bucketError = "" })
		time.Sleep(2 * leaderFaultTimeout)
		require.Equal(c, standbyID, c.getLeader().registration.GetId())
	})
}

func TestUnreachableLeaderResigns(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		leaderID, standbyID := c.getCoordinatorIDs()
		c.runLocked(func() { c.unreachableAddress = standbyID })
		c.stopNode(leaderID)
		require.Equal(c, standbyID, c.getLeader().registration.GetId())
		c.startNode(leaderID, 1, node.CapabilityCoordinate)
		time.Sleep(2 * leaderFaultTimeout)
		require.Equal(c, leaderID, c.getLeader().registration.GetId())
	})
}

func TestUnreachableReplacementDoesNotCountTowardsAPermit(t *testing.T) {
	for _, role := range []string{node.CapabilityQuery, node.CapabilityLog} {
		runSimulation(t, Config{}, func(c *testCluster) {
			c.startNodes(1, 2)
			c.createCollection("items", 1)
			c.requestDrain(role + "-0")
			c.waitForPermit(role + "-0")
			c.requestDrain(role + "-1")
			c.stopNode(role + "-0")
			c.runLocked(func() { c.unreachableAddress = role + "-0" })
			c.startNode(role+"-0", 1, role)
			c.startNode("query-2", 1, node.CapabilityQuery)
			time.Sleep(time.Minute)
			require.False(c, c.getDirective(role+"-1").GetDrainPermitted(), role)
			require.Contains(c, c.getFault(role+"-0"), "cannot connect")
		})
	}
}

func TestFirstBlockerNamesABucketThatRefusesEveryNode(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		require.Empty(c, c.getStatus().GetStorage().GetBlockers())
		c.runLocked(func() {
			for _, member := range c.nodes {
				member.bucketError = "status 507"
			}
		})
		time.Sleep(time.Second)
		require.Equal(
			c,
			[]string{"the leader cannot use the bucket: status 507"},
			c.getStatus().GetStorage().GetBlockers(),
		)
	})
}
