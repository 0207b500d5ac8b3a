package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/storage/catalog"
)

func TestLeadersCopyOfALostRecordAndShadowSurvivesItsRestart(t *testing.T) {
	for _, key := range []string{manifestKey, catalog.FormatCollectionKey(1)} {
		t.Run(key, func(t *testing.T) {
			runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
				c.createTwoSegments()
				time.Sleep(settleDelay)
				require.NoError(t, c.store.Delete(t.Context(), key))
				require.NoError(t, c.store.Delete(t.Context(), catalog.ShadowsPrefix+key))
				_, err := c.manager.RepairCatalog(t.Context(), false, false, nil)
				require.NoError(t, err)
				leadersCopy := c.mirror.ListDamages(1)[0].Copy
				time.Sleep(time.Second)
				c.stopLeader()
				c.startLeader()
				time.Sleep(settleDelay)
				require.True(t, proto.Equal(leadersCopy, c.mirror.ListDamages(1)[0].Copy))
				_, err = c.manager.RepairCatalog(t.Context(), true, false, nil)
				require.NoError(t, err)
				c.requireExpectedRows(1)
			})
		})
	}
}

func TestStoppingLeaderStoresTheShadowOfARecordWhoseLossItHasNotNoticed(t *testing.T) {
	for _, key := range []string{manifestKey, catalog.FormatCollectionKey(1), catalog.DirectoryKey} {
		t.Run(key, func(t *testing.T) {
			runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
				c.createTwoSegments()
				time.Sleep(settleDelay)
				require.NoError(t, c.store.Delete(t.Context(), key))
				require.NoError(t, c.store.Delete(t.Context(), catalog.ShadowsPrefix+key))
				c.stopLeader()
				c.startLeader()
				time.Sleep(settleDelay)
				damages := c.manager.ListDamages()
				require.NotEmpty(t, damages)
				require.False(t, damages[0].GetLosesData(), damages[0].GetRemedy())
				result, err := c.manager.RepairCatalog(t.Context(), true, false, nil)
				require.NoError(t, err)
				require.Empty(t, result.GetRemaining())
				c.requireExpectedRows(1)
			})
		})
	}
}

func TestDeposedLeaderRestoresNoShadow(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.createTwoSegments()
		time.Sleep(settleDelay)
		_, err := c.catalog.AcquireEpoch(t.Context())
		require.NoError(t, err)
		require.NoError(t, c.store.Delete(t.Context(), catalog.ShadowsPrefix+manifestKey))
		c.stopLeader()
		_, _, err = c.store.Get(t.Context(), catalog.ShadowsPrefix+manifestKey)
		require.True(t, catalog.IsUnreadable(err))
	})
}
