package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/ops/admin"
)

func TestCancelledPermitIsNotAdoptedFromALaterReport(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		registration, scheduler := newRegistration("proxy-2", 1, node.CapabilityProxy), c.getTerm().scheduler
		report := &seguepb.NodeReport{Registration: registration, DrainPermitted: true}
		reportPermit := func() (isPermitted bool) {
			session := scheduler.openSession(registration, time.Now())
			scheduler.applyReport(session, report)
			defer scheduler.closeSession(session)
			return (<-session.directives).GetDrainPermitted()
		}
		require.True(c, reportPermit())
		cancellation := &seguepb.DrainNodesRequest{NodeIds: []string{"proxy-2"}, Cancel: true}
		require.NoError(c, scheduler.setDrainRequests(cancellation))
		require.NoError(c, scheduler.waitForStoredDrains(c.ctx))
		leaderID, _ := c.getCoordinatorIDs()
		c.stopNode(leaderID)
		time.Sleep(time.Minute)
		scheduler = c.getTerm().scheduler
		require.False(c, reportPermit())
	})
}

func TestRemovedProxyDelaysNoPermitUnderTheNextLeader(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNode("proxy-2", 1, node.CapabilityProxy)
		c.startNodes(1, 1)
		removal := &seguepb.DrainNodesRequest{NodeIds: []string{"proxy-2"}, Decommission: true}
		_, err := c.getLeader().DrainNodes(c.ctx, removal)
		require.NoError(c, err)
		c.waitForPermit("proxy-2")
		leaderID, _ := c.getCoordinatorIDs()
		c.stopNode(leaderID)
		c.stopNode("proxy-2")
		c.requestDrain("proxy-1")
		time.Sleep(10 * time.Second)
		require.True(c, c.getDirective("proxy-1").GetDrainPermitted())
	})
}

func TestDrainedLogNodeOwnsTheLogsWhileNoOtherRuns(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		_, err := c.getLeader().DrainNodes(c.ctx, &seguepb.DrainNodesRequest{NodeIds: []string{"log-0"}})
		require.NoError(c, err)
		c.waitForPermit("log-0")
		c.stopNode("log-1")
		time.Sleep(2 * time.Second)
		require.NotContains(c, c.listLogOwners(), "log-1")
		c.startNode("log-1", 1, node.CapabilityLog)
		time.Sleep(2 * time.Second)
		require.NotContains(c, c.listLogOwners(), "log-0")
	})
}

func TestStatusShowsACancellationAndMissingConfiguredReplicas(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		c.createCollection("items", 3)
		for _, isCancelled := range []bool{false, true, false} {
			request := &seguepb.DrainNodesRequest{NodeIds: []string{"query-0"}, Cancel: isCancelled}
			cluster, err := c.getLeader().DrainNodes(c.ctx, request)
			require.NoError(c, err)
			require.Equal(c, isCancelled, admin.FindNode(cluster, "query-0").GetDrainCancelled())
			require.EqualValues(c, 3, cluster.GetIncompleteShardCount())
		}
	})
}
