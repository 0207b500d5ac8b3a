package cluster

import (
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/dev/localcluster"
)

func runForEachUnsupportedRelease(t *testing.T, run func(t *testing.T, directory string)) {
	directories := listUnsupportedDirectories(t)
	t.Parallel()
	for _, directory := range directories {
		t.Run(getReleaseCommit(directory), func(t *testing.T) {
			t.Parallel()
			run(t, directory)
		})
	}
}

// relaunchOnRelease kills a node, and launches it on the server in directory.
func (c *testCluster) relaunchOnRelease(id, directory string) {
	require.NoError(c.t, c.KillNode(c.ctx, id))
	c.selectRelease(directory)
	require.NoError(c.t, c.LaunchNode(c.ctx, id, localcluster.NodeOptions{}))
	c.selectRelease(binDirectory)
}

func (c *testCluster) waitForLogText(id, text string) {
	c.waitUntil(id+" logs "+text, func() bool {
		output, err := os.ReadFile(c.GetLogPath(id))
		require.NoError(c.t, err)
		return strings.Contains(string(output), text)
	})
}

func TestNodeExitsInAClusterOfAnUnsupportedRelease(t *testing.T) {
	runForEachUnsupportedRelease(t, func(t *testing.T, directory string) {
		config := makeMinimalConfig()
		config.Binaries = listServers(directory)
		c := startCluster(t, config)
		items := c.createCollection("items", 1)
		items.writeRows(100)
		c.selectRelease(binDirectory)
		c.requireNodeRefused(localcluster.NewGeneration, gate.ExclusionReason)
		items.writeRows(100)
		items.checkRows()
	})
}

func TestLateNodesOfAnUnsupportedReleaseGetNoWorkAndBlockNoRestart(t *testing.T) {
	runForEachUnsupportedRelease(t, func(t *testing.T, directory string) {
		c := startCluster(
			t,
			localcluster.Config{CoordinatorCount: 3, ProxyCount: 3, QueryNodeCount: 3, StreamNodeCount: 3},
		)
		items := c.createCollection("items", 2)
		items.writeRows(100)
		leaderID, lateIDs := c.findLeader().ID, []string{"proxy-3", "query-3", "stream-3", "data-2", "coordinator-3"}
		if leaderID == "coordinator-3" {
			lateIDs[4] = "coordinator-2"
		}
		for _, id := range lateIDs {
			c.relaunchOnRelease(id, directory)
		}
		for _, id := range lateIDs {
			node, err := c.GetNode(id)
			require.NoError(t, err)
			if getReleaseCommit(directory) == "fe14de3" {
				c.waitForLogText(id, gate.ExclusionReason)
				statusCode, _ := c.sendHTTP(http.MethodGet, "http://"+node.HTTPAddress+"/readyz", "")
				require.Equal(t, http.StatusServiceUnavailable, statusCode, id)
			} else {
				c.waitUntil(id+" exits", func() bool { return !node.IsRunning() })
				require.Equal(t, 78, c.GetExitError(node).ExitCode, id)
			}
		}
		_, err := net.Dial("tcp", c.readState().Proxies[2])
		require.Error(t, err, "the late proxy has opened its public port")

		// A registered proxy without a report would block this permit.
		require.NoError(t, c.RestartNode(c.ctx, "stream-1", localcluster.NodeOptions{}))
		require.NoError(t, c.KillNode(c.ctx, leaderID))
		c.waitForStatus((*seguepb.ClusterStatus).GetServing)
		require.NotContains(t, lateIDs, c.findLeader().ID)
		items.writeRows(100)
		items.flush()
		items.checkRows()
	})
}

// The late coordinator starts while no other one runs, so it is elected before a leader can refuse it.
func TestLeaderOfAnUnsupportedReleaseGetsNoCallAndIsDeposed(t *testing.T) {
	runForEachUnsupportedRelease(t, func(t *testing.T, directory string) {
		config := makeMinimalConfig()
		config.CoordinatorCount = 2
		c := startCluster(t, config)
		items := c.createCollection("items", 1)
		items.writeRows(100)
		c.killNodes(localcluster.RoleCoordinator)
		require.NoError(t, os.Truncate(c.GetLogPath("coordinator-2"), 0))
		c.relaunchOnRelease("coordinator-2", directory)
		c.waitForLogText("coordinator-2", `"msg":"leading"`)
		c.waitForLogText("proxy-1", gate.ExclusionReason)
		answer := c.startRESTCall("collections/drop", "", `{"collectionName":"items"}`)()
		require.Contains(t, answer.Message, gate.ExclusionReason)

		require.NoError(t, c.StartNode(c.ctx, "coordinator-1", localcluster.NodeOptions{}))
		c.waitForStatus((*seguepb.ClusterStatus).GetServing)
		require.Equal(t, "coordinator-1", c.findLeader().ID)
		items.writeRows(100)
		items.checkRows()
	})
}
