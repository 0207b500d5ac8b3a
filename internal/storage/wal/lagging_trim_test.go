package wal

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// A downgrade ends when such a trim has returned.
func TestKnownBugTrimReturnsBeforeItDeletesChunksThatAListingOmits(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{})
		c.appendValues("2", "3", "4", "5")
		store := frozenListing{c.store, objstore.NewMemory()}
		trimmer := NewClient(
			ClientConfig{Store: store, Catalog: catalog.New(store), Clock: c.readClock, Logger: c.client.config.Logger},
		)
		defer trimmer.Close()
		require.NoError(c, trimmer.Trim(c.ctx, testLog, 5))
		trimPoint, err := c.catalog.ReadTrimPoint(c.ctx, testLog)
		require.NoError(c, err)
		require.EqualValues(c, 5, trimPoint)

		var violation error
		if _, _, err := c.store.Get(c.ctx, formatTestKey(4)); err == nil {
			violation = fmt.Errorf("%s remains below the trim point 5", formatTestKey(4))
		}
		knownbug.ExpectFailure(c, "BUG-3880", violation)
	})
}
