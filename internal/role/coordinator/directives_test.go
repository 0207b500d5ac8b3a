package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAShardWithSeveralServingReplicasNumbersThem(t *testing.T) {
	for replicaCount, expected := range map[int][]uint32{1: {0}, 3: {1, 2, 3}} {
		runSimulation(t, Config{ReplicaCount: replicaCount}, func(c *testCluster) {
			c.startNodes(1, 3)
			c.createCollection("items", 1)
			time.Sleep(5 * time.Second)
			var ordinals []uint32
			for _, id := range c.listNodeIDs() {
				ordinals = append(ordinals, c.getDirective(id).GetReplicaOrdinals()...)
			}
			require.ElementsMatch(c, expected, ordinals)
		})
	}
}
