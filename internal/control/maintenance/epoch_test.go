package maintenance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/control/gc"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestDeposedLeaderDeletesNoFileEvenIfItsSwapsSucceed(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		key := catalog.FormatDataKey(c.createCollection("c", 1, noMetric), "9-later", "a")
		require.NoError(t, objstore.Create(t.Context(), c.store, key, nil, nil))
		_, err := catalog.New(c.store).AcquireEpoch(t.Context())
		require.NoError(t, err)
		err = c.manager.applyPlan(t.Context(), &collectionState{}, gc.Input{}, gc.Plan{DeletedKeys: []string{key}})
		require.ErrorIs(t, err, catalog.ErrFenced)
		require.Contains(t, c.listKeys(""), key)
	})
}
