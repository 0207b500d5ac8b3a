package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/segue-db/segue/internal/storage/catalog"
)

func TestRepeatedDropStoresTheTimeOfOnlyTheLatestDropOfItsName(t *testing.T) {
	for _, isLatest := range []bool{false, true} {
		runSimulation(t, Config{}, func(c *testCluster) {
			c.startNodes(1, 2)
			var interruptedID uint64
			for _, isInterrupted := range []bool{!isLatest, isLatest} {
				collectionID, heal := c.createCollection("items", 1), func() {}
				if isInterrupted {
					interruptedID, heal = collectionID, c.failPuts(catalog.FormatCollectionKey(collectionID))
				}
				require.Equal(c, isInterrupted, c.dropCollection("items") != codes.OK)
				heal()
			}
			require.Equal(c, codes.NotFound, c.dropCollection("items"))
			require.Equal(c, isLatest, !catalog.GetDropTime(c.getTerm().mirror.GetCollection(interruptedID)).IsZero())
		})
	}
}
