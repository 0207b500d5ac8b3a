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

func TestKnownBugPermitOverloadsTheRemainingReplica(t *testing.T) {
	violation := simulateViolation(t, func(c *testCluster) error {
		c.startNodes(1, 2)
		c.createCollection("items", 1)
		c.runLocked(func() { c.nodes["query-0"].usedCores, c.nodes["query-1"].usedCores = 7, 7 })
		time.Sleep(time.Second)
		c.requestDrain("query-0")
		time.Sleep(Config{}.withDefaults().RestartTimeout + 10*time.Second)
		if c.getDirective("query-0").GetDrainPermitted() {
			return errors.New("the permit leaves a node of 10 cores with searches that need 14")
		}
		return nil
	})
	knownbug.ExpectFailure(t, "BUG-320", violation)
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
