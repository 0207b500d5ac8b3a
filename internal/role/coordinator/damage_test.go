package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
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
		require.NoError(c, c.store.Delete(c.ctx, catalog.ShadowsPrefix+catalog.FormatCollectionKey(items)))
		c.stopNode(c.getTerm().registration.GetId())
		time.Sleep(time.Minute)
		require.Equal(c, codes.FailedPrecondition,
			getCode(c.getLeader().CreateCollection(c.ctx, newCreateRequest("items", 1))))
		require.Equal(c, codes.OK, c.dropCollection("items"))
		require.Equal(c, codes.OK, c.purgeCollection(items))
		require.Equal(c, items+1, c.createCollection("items", 1))
	})
}

func TestNewLeaderContinuesARolledBackClusterRecordFromItsShadow(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		leader, records := c.getTerm(), catalog.New(c.store)
		oldData, _, err := c.store.Get(c.ctx, catalog.ClusterKey)
		require.NoError(c, err)
		_, err = c.getLeader().SetConversion(c.ctx, &seguepb.SetConversionRequest{LimitBytesPerSecond: new(uint64(5))})
		require.NoError(c, err)
		damage, err := records.AuditCluster(c.ctx, leader.keeper.GetCluster())
		require.NoError(c, err)
		require.Nil(c, damage)

		require.NoError(c, c.store.Delete(c.ctx, catalog.ClusterKey))
		require.NoError(c, objstore.Create(c.ctx, c.store, catalog.ClusterKey, oldData, nil))
		c.stopNode(leader.registration.GetId())
		time.Sleep(time.Minute)
		cluster, err := records.ReadCluster(c.ctx)
		require.NoError(c, err)
		require.EqualValues(c, 5, cluster.GetConversionLimitBytesPerSecond())
		require.Greater(c, cluster.GetHeader().GetEpoch(), leader.mirror.Epoch())
	})
}

func TestRunningOwnersKeepTheirLogsWhileTheDirectoryIsDamaged(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.createCollection("items", 1)
		time.Sleep(time.Minute)
		ownerIDs, mirror := c.listLogOwners(), c.getTerm().mirror
		require.NoError(c, c.store.Delete(c.ctx, catalog.DirectoryKey))
		require.ErrorIs(c, mirror.ClaimDirectory(c.ctx), catalog.ErrDamaged)
		c.startNode("log-2", 1, "log")
		time.Sleep(time.Minute)
		require.Equal(c, ownerIDs, c.listLogOwners())
		c.requestDrain("log-0")
		time.Sleep(time.Minute)
		require.Equal(c, ownerIDs, c.listLogOwners())
		require.Contains(c, c.getDirective("log-0").GetDrainBlocker(), "directory is damaged")

		damage := mirror.ListDamages(0)[0]
		require.NoError(c, mirror.RestoreRecord(c.ctx, damage, damage.Copy))
		c.waitForPermit("log-0")
	})
}

func TestLeaderReadsTheDirectoryBeforeItMovesALog(t *testing.T) {
	for name, requestMove := range map[string]func(*testCluster){
		"drain":     func(c *testCluster) { c.requestDrain("log-0") },
		"rebalance": func(c *testCluster) { c.startNode("log-2", 1, "log") },
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, Config{}, func(c *testCluster) {
				c.startNodes(1, 2)
				c.createCollection("items", 1)
				time.Sleep(time.Minute)
				ownerIDs, mirror := c.listLogOwners(), c.getTerm().mirror
				require.NoError(c, c.store.Delete(c.ctx, catalog.DirectoryKey))
				requestMove(c)
				time.Sleep(10 * time.Second)
				require.Equal(c, ownerIDs, c.listLogOwners())

				damage := mirror.ListDamages(0)[0]
				require.NoError(c, mirror.RestoreRecord(c.ctx, damage, damage.Copy))
				time.Sleep(10 * time.Second)
				require.NotEqual(c, ownerIDs, c.listLogOwners())
			})
		})
	}
}

func TestLeaderRestoresLostShadowsBeforeItsHandover(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		items, leader := c.createCollection("items", 1), c.getTerm()
		require.NoError(c, leader.mirror.StoreShadows(c.ctx, items))
		key := catalog.FormatManifestKey(items, 0)
		require.NoError(c, c.store.Delete(c.ctx, key))
		require.NoError(c, c.store.Delete(c.ctx, catalog.ShadowsPrefix+key))
		c.requestDrain(leader.registration.GetId())
		c.waitForPermit(leader.registration.GetId())
		require.NotSame(c, leader, c.getTerm())
		require.NotNil(c, c.getTerm().mirror.ListDamages(items)[0].Copy)
	})
}
