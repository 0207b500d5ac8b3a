package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
)

func TestLeaderRunsTheBarrierOfACancelledCallAndOfItsPredecessor(t *testing.T) {
	for _, hasFailover := range []bool{false, true} {
		runSimulation(t, Config{}, func(c *testCluster) {
			c.startNodes(1, 2)
			items := c.createCollection("items", 1)
			c.takeBarrierLogs()
			c.runLocked(func() { c.nodes["proxy-0"].paused = true })
			ctx, cancel := context.WithTimeout(c.ctx, 100*time.Millisecond)
			defer cancel()
			require.Equal(c, codes.DeadlineExceeded, c.newAliasCall(items)(ctx))
			require.Empty(c, c.takeBarrierLogs())
			if hasFailover {
				c.stopNode(c.getLeader().registration.GetId())
			}
			require.Equal(c, items, c.getTerm().mirror.GetDirectory().GetAliases()["live"])
			time.Sleep(time.Minute)
			require.Equal(c, allLogs, c.takeBarrierLogs())
		})
	}
}
