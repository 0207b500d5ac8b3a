package cluster

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/storage/catalog"
)

func (c *testCluster) readEtcdID() string {
	cluster, err := catalog.New(c.store).ReadCluster(c.ctx)
	require.NoError(c.t, err)
	return cluster.GetEtcdId()
}

func (c *testCluster) waitForLogOwners(expectedIDs ...string) {
	c.waitUntil("the bucket lists the log owners", func() bool {
		nodeIDs, err := catalog.New(c.store).RemoveLogOwners(c.ctx, func(*seguepb.LogOwner) bool { return false })
		require.NoError(c.t, err)
		return slices.Equal(nodeIDs, expectedIDs)
	})
}

// waitForBlockedClaim returns when a node has asked the operator for the log owner ownerID. etcd must have previousID.
func (c *testCluster) waitForBlockedClaim(previousID, ownerID string) {
	c.waitUntil("a node names the command for "+ownerID, func() bool {
		require.Equal(c.t, previousID, c.readEtcdID())
		output, err := os.ReadFile(c.GetLogPath("coordinator-1"))
		require.NoError(c.t, err)
		return strings.Contains(string(output), "`seguectl node declare-dead "+ownerID+"`")
	})
}

func (c *testCluster) startEmptyEtcd() {
	require.NoError(c.t, c.StartNode(c.ctx, localcluster.ServiceEtcd, localcluster.NodeOptions{Wipe: true}))
}

func TestNewEtcdWaitsForASilentLogOwnerUntilItAnswersOrIsDeclaredDead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	items := c.createCollection("items", 2)
	items.writeRows(200)
	output, err := c.trySeguectl("node", "declare-dead", "stream-1")
	require.Error(t, err)
	require.Contains(t, output, "no new etcd waits")

	for _, ownerID := range []string{"stream-1", "stream-2"} {
		c.waitForLogOwners("stream-1", "stream-2")
		previousID := c.readEtcdID()
		require.NoError(t, c.KillNode(c.ctx, localcluster.ServiceEtcd))
		// To the others, a paused owner looks like one that is cut off together with the previous etcd.
		require.NoError(t, c.PauseNode(ownerID))
		c.startEmptyEtcd()
		c.waitForBlockedClaim(previousID, ownerID)
		if ownerID == "stream-1" {
			require.NoError(t, c.ResumeNode(ownerID))
		} else {
			require.NoError(t, c.RemoveNode(c.ctx, ownerID))
			output, err = c.trySeguectl("node", "declare-dead", ownerID)
			require.NoError(t, err, output)
		}
		c.waitUntil("the new etcd has taken over", func() bool { return c.readEtcdID() != previousID })
		c.waitForRegistrations("1")
		c.waitForStatus((*seguepb.ClusterStatus).GetServing)
		items.writeRows(200)
		items.checkRows()
	}
}

func TestStoppedClusterAdoptsANewEtcdOnlyWhenItsLogOwnerRestarts(t *testing.T) {
	t.Parallel()
	c := startCluster(t, makeMinimalConfig())
	items := c.createCollection("items", 1)
	items.writeRows(200)
	c.waitForLogOwners("stream-1")
	previousID := c.readEtcdID()
	c.killNodes()
	require.NoError(t, c.KillNode(c.ctx, localcluster.ServiceEtcd))
	c.startEmptyEtcd()
	require.NoError(t, c.LaunchNode(c.ctx, "coordinator-1", localcluster.NodeOptions{}))
	c.waitForBlockedClaim(previousID, "stream-1")
	c.launchNodes()
	c.waitForStatus((*seguepb.ClusterStatus).GetServing)
	items.writeRows(200)
	items.checkRows()
}
