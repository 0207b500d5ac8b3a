package cluster

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/emulator"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/ops/admin"
)

// A paused process stands for a lost machine: it closes no connection.
func TestWritesResumeAfterTheLeaderAndALogOwnerFailTogether(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(c *testCluster, id string) error{
		"killed": func(c *testCluster, id string) error { return c.KillNode(c.ctx, id) },
		"paused": func(c *testCluster, id string) error { return c.PauseNode(id) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Config{Generation: 2})
			items := c.createCollection("items", 4)
			items.writeRows(100)
			require.NoError(t, c.SetStoreConditions(c.ctx, emulator.NewS3Conditions(300)))
			status, err := c.admin.GetStatus(c.ctx)
			require.NoError(t, err)
			leaderIndex := slices.IndexFunc(status.GetNodes(), (*seguepb.NodeStatus).GetLeader)
			ownerIndex := slices.IndexFunc(
				status.GetNodes(),
				func(node *seguepb.NodeStatus) bool { return len(node.GetLogs()) > 0 },
			)

			startTime := time.Now()
			require.NoError(t, injectFault(c, status.GetNodes()[leaderIndex].GetRegistration().GetId()))
			require.NoError(t, injectFault(c, status.GetNodes()[ownerIndex].GetRegistration().GetId()))
			answered := make(chan error, 1)
			go func() {
				_, err := c.admin.GetStatus(c.ctx)
				t.Logf("an operator call was answered after %s", time.Since(startTime))
				answered <- err
			}()
			items.writeRows(100)
			t.Logf("an upsert and a delete were acknowledged after %s", time.Since(startTime))
			require.NoError(t, <-answered)
			items.checkRows()
		})
	}
}

func TestStandbyDeposesAKilledLeaderWithoutWaitingForItsLease(t *testing.T) {
	t.Parallel()
	config := makeMinimalConfig()
	config.Generation, config.CoordinatorCount = localcluster.NewGeneration, 2
	c := startCluster(t, config)
	leaderID, standbyID := "coordinator-1", "coordinator-2"
	status, err := c.admin.WaitForStatus(c.ctx, func(status *seguepb.ClusterStatus) bool {
		return admin.FindNode(status, leaderID).GetReady() && admin.FindNode(status, standbyID).GetReady()
	})
	require.NoError(t, err)
	if admin.FindNode(status, standbyID).GetLeader() {
		leaderID, standbyID = standbyID, leaderID
	}
	c.createCollection("items", 1)
	require.NoError(t, c.KillNode(c.ctx, leaderID))
	c.waitForLogText(standbyID, "the leader's process has stopped")
	c.createCollection("later", 1)
}
