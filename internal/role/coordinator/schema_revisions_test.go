package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/storage/catalog"
)

func TestMoveByAnEarlierReleaseInvalidatesTheSchemaRevisionUntilTheLeaderStoresOne(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.addedFeatures = feature.BaselineCheck
		c.startNodes(1, 2)
		previousID := c.createCollection("items", 1)
		c.dropCollection("items")
		request, current := newCreateRequest("items", 1), c.getTerm()
		request.Schema.Fields = append(request.Schema.Fields,
			&seguepb.Field{Id: 102, Name: "price", Type: seguepb.DataType_DATA_TYPE_INT64, Nullable: true})
		change, err := c.getLeader().CreateCollection(c.ctx, request)
		require.NoError(c, err)
		firstRevision, isFound := catalog.FindSchemaRevision(
			current.mirror.GetCollection(change.GetCollectionId()),
			"items",
		)
		require.True(c, isFound)

		// This is all that such a leader stores when the name returns to the collection.
		record, err := current.mirror.UpdateCollection(
			c.ctx,
			change.GetCollectionId(),
			func(record *seguepb.CollectionRecord) error {
				return catalog.AddPredecessors(
					record,
					"items",
					[]*seguepb.CollectionRecord{current.mirror.GetCollection(previousID)},
				)
			},
		)
		require.NoError(c, err)
		_, isFound = catalog.FindSchemaRevision(record, "items")
		require.False(c, isFound)
		c.waitUntil("the name has a later schema revision", func() bool {
			revision, isFound := catalog.FindSchemaRevision(current.mirror.GetCollection(record.GetId()), "items")
			return isFound && revision > firstRevision
		})
	})
}
