package placement

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMeasuredOverloadOrdersACopyAndLetsThePeerRestartFirst(t *testing.T) {
	nodes := parseNodes(CapabilityQuery, "Asd", "Bsd", "C")
	for index := range nodes {
		nodes[index].CoreCount = 4
	}
	nodes[0].OverloadedShards = map[ShardKey]bool{firstKey: true}
	plan := PlanDrains(nodes, []Shard{{Key: firstKey, ReplicaCount: 2}}, Replicas{firstKey: {"A", "B"}}, nil)
	require.Equal(t, []string{"B"}, plan.Granted)
	require.Equal(t, "C", plan.Copies[firstKey])
}
