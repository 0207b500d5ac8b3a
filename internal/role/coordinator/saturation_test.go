package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPermitThatSaturatesAReplicaWaitsForALowerLoadOrTheRestartTimeout(t *testing.T) {
	for laterUsedCores, expectedDelay := range map[float32]time.Duration{4: 2 * time.Second, 7: 62 * time.Second} {
		runSimulation(t, Config{}, func(c *testCluster) {
			setUsedCores := func(usedCores float32) {
				c.runLocked(
					func() { c.nodes["query-0"].usedCores, c.nodes["query-1"].usedCores = usedCores, usedCores },
				)
			}
			c.startNodes(1, 2)
			c.createCollection("items", 1)
			setUsedCores(7)
			time.Sleep(time.Second)
			c.requestDrain("query-0")
			time.Sleep(time.Minute)
			require.False(c, c.getDirective("query-0").GetDrainPermitted())
			require.Contains(c, c.getDirective("query-0").GetDrainBlocker(), "query-1 lacks the cores")
			setUsedCores(laterUsedCores)
			time.Sleep(expectedDelay)
			require.True(c, c.getDirective("query-0").GetDrainPermitted())
		})
	}
}
