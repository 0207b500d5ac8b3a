package placement

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLargeDecommissionKeepsTheReplicasInTwoZones(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := newModel(t, 12, 24, 2, func() uint64 { return random.Uint64N(1 << 30) })
		m.setZones(6, 6)
		m.runUntilStable()
		require.Zero(t, m.countSingleZoneShards(), "seed %d", seed)
		for zone := range 2 {
			for _, index := range random.Perm(6)[:4] {
				m.nodes[6*zone+index].DrainRequested, m.nodes[6*zone+index].Leaving = true, true
			}
		}
		m.runUntilStable()
		require.Len(t, PlanDrains(m.nodes, m.shards, m.replicas, nil).Granted, 8, "seed %d", seed)
		require.Zero(t, m.countSingleZoneShards(), "seed %d", seed)
	}
}
