package coordinator

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/model/feature"
)

func (c *testCluster) storeGate(stored *seguepb.Gate) {
	_, err := c.getTerm().upgrader.applyTransition(c.ctx, func(g *seguepb.Gate) bool {
		g.State, g.Generation, g.TargetGeneration = stored.GetState(), stored.GetGeneration(), stored.GetTargetGeneration()
		return true
	})
	require.NoError(c, err)
}

func TestFinalizeWithoutATargetRefusesAGateThatIsPendingForGeneration3(t *testing.T) {
	for _, state := range []seguepb.GateState{gate.Proposed, gate.Armed} {
		for _, generation := range []uint32{1, 2} {
			runSimulation(t, Config{}, func(c *testCluster) {
				c.addedFeatures = feature.GetSupported()
				c.startNodes(3, 2)
				c.storeGate(&seguepb.Gate{State: state, Generation: generation, TargetGeneration: 3})
				for _, dryRun := range []bool{true, false} {
					requireRefusal(c, c.finalizeUpgrade(dryRun), "for generation 3, which has no downgrade")
				}
				require.Equal(c, state, c.readGate().GetState())
				require.EqualValues(c, 3, c.getStatus().GetPendingGeneration())
				_, err := c.getLeader().FinalizeUpgrade(c.ctx, &seguepb.FinalizeUpgradeRequest{TargetGeneration: 3})
				require.NoError(c, err)
				require.Equal(c, gate.Armed, c.readGate().GetState())
			})
		}
	}
}

func TestFinalizeWithoutATargetDoesNotArmAConcurrentProposalOfGeneration3(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.addedFeatures = feature.GetSupported()
		c.startNodes(3, 2)
		c.getTerm().upgrader.listRegistrations = func(ctx context.Context) ([]*seguepb.NodeRegistration, error) {
			c.storeGate(&seguepb.Gate{State: gate.Proposed, Generation: 1, TargetGeneration: 3})
			return c.ListNodes(ctx)
		}
		requireRefusal(c, c.finalizeUpgrade(false), "the gate is proposed for generation 3")
		require.Equal(c, gate.Proposed, c.readGate().GetState())
	})
}

func TestNewerNodesAllowNoRollbackAfterACommitOrDuringADowngrade(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.addedFeatures = feature.GetSupported()
		c.startNodes(3, 2)
		c.storeGate(&seguepb.Gate{State: gate.Armed, Generation: 1, TargetGeneration: 2})
		require.True(c, c.getStatus().GetRollbackAllowed())
		cluster := &seguepb.ClusterRecord{Gate: gate.New(2)}
		c.storeGate(cluster.GetGate())
		require.False(c, c.getStatus().GetRollbackAllowed())
		require.True(c, gate.BeginDowngrade(cluster))
		c.storeGate(cluster.GetGate())
		require.False(c, c.getStatus().GetRollbackAllowed())
	})
}
