package rollout

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/ops/admin"
)

func TestRolloutNeverReturnsADecommissionedNodeToService(t *testing.T) {
	for _, generation := range []uint32{1, 2} {
		for _, startsDuringRollout := range []bool{false, true} {
			for _, isRollback := range []bool{false, true} {
				bubble.RunTest(t, func(t *testing.T) {
					c := newFakeCluster()
					leaving := admin.FindNode(c.status, "query2")
					leaving.Registration.Generation = generation
					requestDecommission := func(string) { leaving.DecommissionRequested, leaving.DrainRequested = true, true }
					if c.onRestart = requestDecommission; !startsDuringRollout {
						requestDecommission("")
					}
					procedure := Upgrade
					if isRollback {
						procedure = Rollback
					}
					err := procedure(t.Context(), c, c, Options{Generation: 2, Until: StageRestarted})
					require.ErrorIs(t, err, admin.ErrRefused)
					require.ErrorContains(t, err, "decommissioned: query2")
					require.Equal(t, startsDuringRollout, len(c.restartTimes) > 0)
					require.NotContains(t, c.restartTimes, "query2")
					for _, node := range c.status.GetNodes() {
						require.Equal(t, node == leaving, node.GetDrainRequested(), node.GetRegistration().GetId())
					}
				})
			}
		}
	}
}

func TestRolloutReportsTheDrainsThatItCancels(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c := newFakeCluster()
		c.status.Nodes = append(c.status.Nodes, &seguepb.NodeStatus{
			Ready: true, DrainRequested: true,
			Registration: &seguepb.NodeRegistration{Id: "query3", Role: "query", Generation: 2},
		})
		var messages []string
		require.NoError(t, Upgrade(t.Context(), c, c, Options{
			Generation: 2, Until: StageRestarted,
			OnProgress: func(message string) { messages = append(messages, message) },
		}))
		require.Contains(t, messages, "cancelled the drain of query3")
	})
}
