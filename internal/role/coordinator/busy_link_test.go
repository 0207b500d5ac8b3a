package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

func TestKnownBugLogOwnerThatFillsAnEqualLinkIsEjected(t *testing.T) {
	var violation error
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		time.Sleep(10 * time.Second)
		// The polls of whichever node owns the first log wait behind its chunks.
		for range 20 {
			for _, id := range []string{"log-0", "log-1"} {
				latency := time.Millisecond
				if c.listLogOwners()[0] == id {
					latency = 100 * time.Millisecond
				}
				c.setStoreLatency(id, latency, latency)
				if fault := c.getFault(id); fault != "" {
					violation = fmt.Errorf("%s has the same link as its peer, and the fault %q", id, fault)
				}
			}
			time.Sleep(time.Second)
		}
	})
	knownbug.ExpectFailure(t, "BUG-3721", violation)
}
