package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestLogsLeaveAStalledOwnerAndReturnOnlyAfterTheBackoff(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		time.Sleep(2 * rebalanceDelay)
		c.runLocked(func() { c.nodes["log-0"].hasStalledLogs = true })
		time.Sleep(logActivationTimeout - time.Second)
		require.Contains(c, c.listLogOwners(), "log-0")
		time.Sleep(3 * time.Second)
		require.NotContains(c, c.listLogOwners(), "log-0")

		c.runLocked(func() { c.nodes["log-0"].hasStalledLogs = false })
		time.Sleep(logFailureBackoff - 5*time.Second)
		require.NotContains(c, c.listLogOwners(), "log-0")
		time.Sleep(10 * time.Second)
		require.Contains(c, c.listLogOwners(), "log-0")
	})
}

func TestStalledLogsStayWhileTheBucketIsDownForTheLeaderToo(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		time.Sleep(2 * rebalanceDelay)
		expected := c.listLogOwners()
		c.runLocked(func() {
			c.nodes["log-0"].hasStalledLogs = true
			c.nodes[c.leaderID].bucket.SetInterceptor(func(context.Context, objstore.Request, func() error) error {
				return errOutage
			})
		})
		time.Sleep(3 * logActivationTimeout)
		require.Equal(c, expected, c.listLogOwners())
	})
}
