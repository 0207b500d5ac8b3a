package placement

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeavingNodesGetPermitsOnlyAfterOthersServeTheirReplicas(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		replicaCount, leavingCount := 1+random.IntN(3), 1+random.IntN(3)
		nodeCount := replicaCount + leavingCount + random.IntN(3)
		m := newModel(t, nodeCount, 1+random.IntN(30), replicaCount, func() uint64 { return random.Uint64N(1 << 30) })
		m.runUntilStable()
		var leavingIDs []string
		for _, index := range random.Perm(nodeCount)[:leavingCount] {
			m.nodes[index].DrainRequested, m.nodes[index].Leaving = true, true
			leavingIDs = append(leavingIDs, m.nodes[index].ID)
		}
		for hasChanged := true; hasChanged; hasChanged = m.runStep() {
			for _, id := range PlanDrains(m.nodes, m.shards, m.replicas, nil).Granted {
				for _, holders := range m.replicas {
					require.NotContains(t, holders, id, "seed %d", seed)
				}
			}
		}
		require.ElementsMatch(t, leavingIDs, PlanDrains(m.nodes, m.shards, m.replicas, nil).Granted, "seed %d", seed)
		for _, shard := range m.shards {
			require.Equal(t, replicaCount, m.countServing(shard.Key), "seed %d", seed)
		}
	}
}
