package maintenance

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/knownbug"
)

func TestKnownBugSnapshotDroppedByTheFirstReleaseIsReportedAsDamage(t *testing.T) {
	var violation error
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.insertAndFlush(c.createCollection("c", 1, noMetric), 0, 10)
		c.createSnapshot("backup", "c")
		// fe14de3 removes the entry at once, and the references in its next garbage collection pass.
		_, err := c.mirror.UpdateDirectory(t.Context(), func(directory *seguepb.Directory) error {
			delete(directory.Snapshots, "backup")
			return nil
		})
		require.NoError(t, err)
		c.stopLeader()
		c.startLeader()
		time.Sleep(settleDelay)
		for _, damage := range c.manager.ListDamages() {
			violation = fmt.Errorf("an intact bucket is reported as damaged: %v", damage)
		}
	})
	knownbug.ExpectFailure(t, "BUG-689", violation)
}
