package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/segue-db/segue/api/seguepb"
)

func TestRecordBytesTimesShardsAreLimitedOverAllCollections(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		leader, attributes := c.getLeader(), map[string][]byte{"large": make([]byte, 250<<10)}
		createLarge := func(name string) codes.Code {
			request := newCreateRequest(name, 300)
			request.Attributes = attributes
			return getCode(leader.CreateCollection(c.ctx, request))
		}
		alteration := &seguepb.AlterCollectionRequest{CollectionId: c.createCollection("wide", 800)}
		require.Equal(c, codes.OK, createLarge("first"))
		require.Equal(c, codes.InvalidArgument, createLarge("second"))
		collectionIDs := c.getTerm().mirror.GetDirectory().GetCollections()
		require.NotContains(c, collectionIDs, "second")
		alteration.Attributes = attributes
		require.Equal(c, codes.InvalidArgument, getCode(leader.AlterCollection(c.ctx, alteration)))

		require.Equal(c, codes.OK, getCode(leader.DropCollection(c.ctx, &seguepb.DropCollectionRequest{Name: "first"})))
		require.Equal(c, codes.OK, createLarge("second"))
		undrop := &seguepb.UndropCollectionRequest{CollectionId: collectionIDs["first"], Name: "first"}
		require.Equal(c, codes.InvalidArgument, getCode(leader.UndropCollection(c.ctx, undrop)))
	})
}
