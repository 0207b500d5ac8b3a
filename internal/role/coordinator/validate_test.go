package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/segue-db/segue/api/seguepb"
)

func TestAbsentQueryNodeCountsForTheReplicaNumberWhilePlacementWaitsForIt(t *testing.T) {
	runSimulation(t, Config{CrashGracePeriod: 20 * time.Second}, func(c *testCluster) {
		c.startNodes(1, 3)
		alteration := &seguepb.AlterCollectionRequest{CollectionId: c.createCollection("items", 1), ReplicaCount: 3}
		time.Sleep(time.Second)
		c.stopNode("query-2")
		for _, expected := range []codes.Code{codes.OK, codes.InvalidArgument} {
			time.Sleep(15 * time.Second)
			require.Equal(c, expected, getCode(c.getLeader().AlterCollection(c.ctx, alteration)))
		}
	})
}
