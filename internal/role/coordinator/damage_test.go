package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

func TestDamagedCollectionIsServedAndRefusesWritesAndChanges(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		items, mirror := c.createCollection("items", 1), c.getTerm().mirror
		key := catalog.FormatManifestKey(items, 0)
		getRouteDamage := func() string {
			require.NoError(c, mirror.ClaimCollection(c.ctx, items))
			time.Sleep(time.Second)
			c.requireRoutable()
			return c.getDirective("proxy-0").GetRouting().GetCollections()[0].GetDamage()
		}
		require.NoError(c, c.store.Delete(c.ctx, key))
		require.Contains(c, getRouteDamage(), key)
		alteration := &seguepb.AlterCollectionRequest{CollectionId: items, ReplicaCount: 1}
		require.Equal(c, codes.FailedPrecondition, getCode(c.getLeader().AlterCollection(c.ctx, alteration)))
		require.Equal(c, codes.FailedPrecondition, c.dropCollection("items"))

		damage := mirror.ListDamages(items)[0]
		require.NoError(c, mirror.RestoreRecord(c.ctx, damage, damage.Copy))
		require.Empty(c, getRouteDamage())
		require.Equal(c, codes.OK, c.dropCollection("items"))
	})
}

func TestCollectionWhoseRecordHasNoCopyCanBeDroppedAndPurged(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		items := c.createCollection("items", 1)
		require.NoError(c, c.store.Delete(c.ctx, catalog.FormatCollectionKey(items)))
		c.stopNode(c.getTerm().registration.GetId())
		time.Sleep(time.Minute)
		require.Equal(c, codes.FailedPrecondition, getCode(c.getLeader().CreateCollection(c.ctx, newCreateRequest("items", 1))))
		require.Equal(c, codes.OK, c.dropCollection("items"))
		require.Equal(c, codes.OK, c.purgeCollection(items))
		require.Equal(c, items+1, c.createCollection("items", 1))
	})
}
