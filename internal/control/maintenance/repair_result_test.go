package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/catalog"
)

func TestOnlyARepairThatLosesWritesChangesTheLossMark(t *testing.T) {
	for name, test := range map[string]struct {
		injectDamage func(c *testCluster, oldManifest []byte)
		losesWrites  bool
	}{
		"segment":           {func(c *testCluster, _ []byte) { c.replaceObject(c.getFirstSegmentKey(), nil) }, true},
		"outdated manifest": {func(c *testCluster, data []byte) { c.failOverWithoutShadows(manifestKey, data) }, true},
		"manifest with a shadow": {
			func(c *testCluster, _ []byte) { c.failOver(func() { c.replaceObject(manifestKey, nil) }) }, false,
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
				test.injectDamage(c, c.createIndexedCollection()[manifestKey])
				time.Sleep(time.Second)
				result := c.repair()
				require.NotEmpty(t, result.GetRepaired())
				require.Empty(t, result.GetRemaining())
				require.Equal(t, test.losesWrites, catalog.GetLossMark(c.mirror.GetCollection(1)) != "")
			})
		})
	}
}

func TestRepairReportsNoDamageOnlyAfterALostTrimPointIsRewritten(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.createIndexedCollection()
		time.Sleep(settleDelay)
		expected := c.getTrimPoint()
		require.Greater(t, expected, uint64(1))
		c.failOver(func() { c.replaceObject(catalog.FormatTrimKey(0), nil) })
		result, err := c.manager.RepairCatalog(t.Context(), false, true, nil)
		require.NoError(t, err)
		require.Empty(t, result.GetRemaining())
		require.Equal(t, expected, c.getTrimPoint())
	})
}

func TestRemovalOfSeveralSegmentsChangesTheLossMarkOnce(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.insertAndFlush(c.createCollection("c", 3, noMetric), 0, 300)
		// The trim prevents a reconstruction from the log.
		time.Sleep(time.Minute)
		for _, manifest := range c.mirror.GetCollectionRecords(1).Manifests {
			c.replaceObject(catalog.ListSegmentFiles(manifest.GetContents().GetSegments()[0])[0].GetKey(), nil)
		}
		require.Len(t, c.repair().GetRepaired(), 3)
		require.Equal(t, []string{""}, catalog.ListFormerLossMarks(c.mirror.GetCollection(1)))
	})
}
