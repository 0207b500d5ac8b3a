package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAssignmentIsOverloadedOnlyWhileASaturatedReplicaLacksAPeer(t *testing.T) {
	runSimulation(t, Config{ReplicaCount: 2}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.createCollection("items", 1)
		for _, step := range []struct {
			readCores             float32
			isLoading, isExpected bool
		}{{9, false, false}, {9, true, true}, {5, true, false}} {
			c.runLocked(func() {
				c.nodes["query-0"].usedCores, c.nodes["query-1"].isStale = step.readCores, step.isLoading
			})
			time.Sleep(5 * time.Second)
			require.Equal(c, step.isExpected, c.getDirective("query-1").GetReplicas()[0].GetIsOverloaded(), "%+v", step)
		}
	})
}
