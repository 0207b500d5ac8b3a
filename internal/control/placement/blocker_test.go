package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBlockerNamesAServingReplicaThatIsNotCounted(t *testing.T) {
	key := ShardKey{CollectionID: 1}
	newNode := func(id string) Node {
		return Node{
			ID:           id,
			Capabilities: []string{CapabilityQuery},
			Live:         true,
			Ready:        true,
			Serving:      map[ShardKey]bool{key: true},
		}
	}
	for _, isRequesterCounted := range []bool{true, false} {
		for isFaulty, reason := range map[bool]string{true: "it has a fault", false: "its readiness or its connections are unconfirmed"} {
			nodes := []Node{newNode("A"), newNode("B")}
			nodes[0].DrainRequested, nodes[0].WarmingUp = true, !isRequesterCounted
			nodes[1].Faulty, nodes[1].WarmingUp = isFaulty, !isFaulty
			plan := PlanDrains(nodes, []Shard{{Key: key, ReplicaCount: 2}}, Replicas{key: {"A", "B"}}, nil)
			require.Equal(
				t,
				"B also serves shard 0 of collection 1, but does not count while "+reason,
				plan.Blockers["A"],
			)
		}
	}
}
