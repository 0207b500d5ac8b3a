package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestDeposedLeaderDeletesNoFileEvenIfItsSwapsSucceed(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		time.Sleep(time.Second)
		key := catalog.FormatDataKey(collectionID, "1-lost", "a")
		require.NoError(t, objstore.Create(t.Context(), c.store, key, nil, nil))
		_, err := catalog.New(c.store).AcquireEpoch(t.Context())
		require.NoError(t, err)
		c.manager.cluster.RequestListing(collectionID)
		<-c.mirror.GetFencedSignal()
		time.Sleep(time.Minute)
		require.Contains(t, c.listKeys(""), key)
	})
}
