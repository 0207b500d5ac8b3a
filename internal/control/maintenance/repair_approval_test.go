package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

func TestRepairRemovesOnlyTheSegmentsOfItsApproval(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.insertAndFlush(c.createCollection("c", 2, noMetric), 0, 300)
		// The trim prevents a reconstruction from the log.
		time.Sleep(time.Minute)
		for _, manifest := range c.mirror.GetCollectionRecords(1).Manifests {
			c.replaceObject(catalog.ListSegmentFiles(manifest.GetContents().GetSegments()[0])[0].GetKey(), nil)
		}
		plan, err := c.manager.RepairCatalog(t.Context(), true, false, &seguepb.RepairApproval{})
		require.NoError(t, err)
		require.Empty(t, plan.GetRepaired())
		require.Len(t, plan.GetRemaining(), 2)

		approval := &seguepb.RepairApproval{Losses: plan.GetRemaining()[1:]}
		result, err := c.manager.RepairCatalog(t.Context(), true, false, approval)
		require.NoError(t, err)
		require.Len(t, result.GetRepaired(), 1)
		require.Equal(t, plan.GetRemaining()[1].GetKey(), result.GetRepaired()[0].GetKey())
		require.Equal(t, []string{plan.GetRemaining()[0].GetKey()}, c.listDamagedKeys())
	})
}
