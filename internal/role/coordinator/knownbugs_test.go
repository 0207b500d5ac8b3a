package coordinator

import (
	"errors"
	"testing"
	"time"

	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/dev/knownbug"
)

func simulateViolation(t *testing.T, findViolation func(*testCluster) error) (violation error) {
	runSimulation(t, Config{}, func(c *testCluster) { violation = findViolation(c) })
	return violation
}

func TestKnownBugEarlyReplacementOfAStandbyStopsReadsInABucketOutage(t *testing.T) {
	violation := simulateViolation(t, func(c *testCluster) error {
		c.startNodes(1, 1)
		_, standbyID := c.getCoordinatorIDs()
		c.startNode("coordinate-2", 1, node.CapabilityCoordinate)
		time.Sleep(time.Second)
		c.stopNode(standbyID)
		time.Sleep(5 * time.Second)
		c.failLeaderRequests("")
		time.Sleep(time.Minute)
		if c.getDirective("log-0").GetMayBeSuperseded() {
			return errors.New("the owners renew no lease, although two coordinators run")
		}
		return nil
	})
	knownbug.ExpectFailure(t, "BUG-655", violation)
}
