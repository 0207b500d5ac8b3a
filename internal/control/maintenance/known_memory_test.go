package maintenance

import (
	"errors"
	"testing"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/dev/knownbug"
)

func TestKnownBugMergeStartsOnAWorkerWithoutMemory(t *testing.T) {
	var violation error
	runWithCluster(t, Config{}, func(_ *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		c.setResources(node.CapabilityCompact, collectionID, &seguepb.NodeReport{MemoryLimitBytes: 1 << 30})
		c.insertAndFlush(collectionID, 0, 100)
		c.insertAndFlush(collectionID, 100, 100)
		time.Sleep(time.Minute)
		if c.countTasks(isRewrite) > 0 {
			violation = errors.New("a merge started on a worker that reports 0 bytes of available memory")
		}
	})
	knownbug.ExpectFailure(t, "BUG-302", violation)
}
