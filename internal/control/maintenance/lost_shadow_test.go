package maintenance

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/dev/knownbug"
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
				_, err := c.manager.RepairCatalog(t.Context(), false, false)
				require.NoError(t, err)
				leadersCopy := c.mirror.ListDamages(1)[0].Copy
				time.Sleep(time.Second)
				c.stopLeader()
				c.startLeader()
				time.Sleep(settleDelay)
				require.True(t, proto.Equal(leadersCopy, c.mirror.ListDamages(1)[0].Copy))
				_, err = c.manager.RepairCatalog(t.Context(), true, false)
				require.NoError(t, err)
				c.requireExpectedRows(1)
			})
		})
	}
}

func TestKnownBugLeaderStopsBeforeItNoticesALostRecordAndShadow(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.createTwoSegments()
		time.Sleep(settleDelay)
		require.NoError(t, c.store.Delete(t.Context(), manifestKey))
		require.NoError(t, c.store.Delete(t.Context(), catalog.ShadowsPrefix+manifestKey))
		c.stopLeader()
		c.startLeader()
		time.Sleep(settleDelay)
		damages := c.manager.ListDamages()
		require.NotEmpty(t, damages)
		var err error
		if damages[0].GetLosesData() {
			err = errors.New(damages[0].GetRemedy())
		}
		knownbug.ExpectFailure(t, "BUG-808", err)
	})
}
