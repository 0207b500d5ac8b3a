package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	testRetention = 2 * time.Minute
	// expiryDelay is the time after a drop at which the automatic purge has run.
	expiryDelay = testRetention + 2*maxPurgeInterval
)

func (c *testCluster) dropCollection(name string) codes.Code {
	return getCode(c.getLeader().DropCollection(c.ctx, &seguepb.DropCollectionRequest{Name: name}))
}

func (c *testCluster) undropCollection(collectionID uint64, name string) codes.Code {
	return getCode(
		c.getLeader().UndropCollection(c.ctx, &seguepb.UndropCollectionRequest{CollectionId: collectionID, Name: name}),
	)
}

func (c *testCluster) purgeCollection(collectionID uint64) codes.Code {
	return getCode(c.getLeader().PurgeCollection(c.ctx, &seguepb.CollectionRequest{CollectionId: collectionID}))
}

func (c *testCluster) listDroppedIDs() (collectionIDs []uint64) {
	for _, dropped := range c.getTerm().editor.listDropped().GetCollections() {
		collectionIDs = append(collectionIDs, dropped.GetCollectionId())
	}
	return collectionIDs
}

// failPuts makes the leader's PUTs of key fail until the result is called.
func (c *testCluster) failPuts(key string) (heal func()) {
	var bucket *objstore.Memory
	c.runLocked(func() { bucket = c.nodes[c.leaderID].bucket })
	bucket.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
		if request.Method == "PUT" && request.Key == key {
			return errOutage
		}
		return apply()
	})
	return func() { bucket.SetInterceptor(nil) }
}

func TestDroppedCollectionHasNoRouteAndNoReplicaButIsFlushed(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		items, leader := c.createCollection("items", 1), c.getLeader()
		require.Equal(c, codes.OK, c.dropCollection("items"))
		time.Sleep(time.Second)
		require.Empty(c, c.getDirective("proxy-0").GetRouting().GetCollections())
		require.Empty(c, c.listHolders())
		var flushedIDs []uint64
		for _, ownerID := range []string{"log-0", "log-1"} {
			for _, log := range c.getDirective(ownerID).GetLogs() {
				for _, shard := range log.GetShards() {
					flushedIDs = append(flushedIDs, shard.GetCollectionId())
				}
			}
		}
		require.Equal(c, []uint64{items}, flushedIDs)

		reservedName := catalog.FormatReservedName(items, "items")
		require.Equal(c, codes.NotFound, c.dropCollection(reservedName))
		require.Equal(
			c,
			codes.InvalidArgument,
			getCode(leader.CreateCollection(c.ctx, newCreateRequest(reservedName, 1))),
		)
		require.Equal(
			c,
			codes.NotFound,
			getCode(leader.SetAlias(c.ctx, &seguepb.SetAliasRequest{Alias: "live", CollectionId: items})),
		)
		require.Equal(
			c,
			codes.NotFound,
			getCode(
				leader.AlterCollection(c.ctx, &seguepb.AlterCollectionRequest{CollectionId: items, NewName: "other"}),
			),
		)
		dropped := c.getTerm().editor.listDropped().GetCollections()[0]
		require.Equal(c, (24 * time.Hour).Milliseconds(), dropped.GetPurgeUnixMs()-dropped.GetDroppedUnixMs())
	})
}

func TestCollectionsOfOneNameAreUndroppedAndPurgedSeparately(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		var collectionIDs []uint64
		for range 3 {
			collectionIDs = append(collectionIDs, c.createCollection("items", 2))
			require.Equal(c, codes.OK, c.dropCollection("items"))
		}
		first, second, third := collectionIDs[0], collectionIDs[1], collectionIDs[2]
		for range 2 {
			require.Equal(c, codes.OK, c.undropCollection(first, "items"))
			c.requireRoutable()
		}
		require.Equal(c, codes.AlreadyExists, c.undropCollection(second, "items"))
		require.Equal(c, codes.InvalidArgument, c.undropCollection(second, "not a name"))
		require.Equal(c, codes.FailedPrecondition, c.purgeCollection(first))
		require.Equal(c, codes.OK, c.dropCollection("items"))
		require.Equal(c, []uint64{second, third, first}, c.listDroppedIDs())

		for range 2 {
			require.Equal(c, codes.OK, c.purgeCollection(third))
		}
		require.Equal(c, codes.NotFound, c.undropCollection(third, "items"))
		require.Equal(c, []uint64{second, first}, c.listDroppedIDs())
		require.Equal(c, []uint64{third}, c.getTerm().mirror.GetDirectory().GetDroppedCollectionIds())
	})
}

func TestRetentionCountsFromTheLastDropAcrossLeaders(t *testing.T) {
	runSimulation(t, Config{DropRetention: testRetention}, func(c *testCluster) {
		c.startNodes(1, 2)
		items := c.createCollection("items", 1)
		require.Equal(c, codes.OK, c.dropCollection("items"))
		require.Equal(c, codes.OK, c.undropCollection(items, "items"))
		time.Sleep(expiryDelay)
		require.Equal(c, codes.OK, c.dropCollection("items"))
		c.stopNode(c.getTerm().registration.GetId())
		time.Sleep(testRetention - time.Second)
		require.Equal(c, []uint64{items}, c.listDroppedIDs())
		time.Sleep(2 * maxPurgeInterval)
		require.Empty(c, c.listDroppedIDs())
		require.Equal(c, []uint64{items}, c.getTerm().mirror.GetDirectory().GetDroppedCollectionIds())
	})
}

func TestDropStoresItsTimeAfterTheReservedNameAndThePurgeNeedsBoth(t *testing.T) {
	runSimulation(t, Config{DropRetention: testRetention}, func(c *testCluster) {
		c.startNodes(1, 2)
		items, mirror := c.createCollection("items", 1), c.getTerm().mirror
		heal := c.failPuts(catalog.DirectoryKey)
		require.Equal(c, codes.Unavailable, c.dropCollection("items"))
		require.Zero(c, catalog.GetDropTime(mirror.GetCollection(items)))
		heal()

		heal = c.failPuts(catalog.FormatCollectionKey(items))
		require.Equal(c, codes.Unavailable, c.dropCollection("items"))
		heal()
		time.Sleep(expiryDelay)
		require.Equal(c, []uint64{items}, c.listDroppedIDs())

		require.Equal(c, codes.NotFound, c.dropCollection("items"))
		time.Sleep(expiryDelay)
		require.Empty(c, c.listDroppedIDs(), "the repeated drop has stored the time")
	})
}

func TestOldDropTimeOfALiveCollectionCausesNoPurge(t *testing.T) {
	runSimulation(t, Config{DropRetention: testRetention}, func(c *testCluster) {
		c.startNodes(1, 2)
		items, editor := c.createCollection("items", 1), c.getTerm().editor
		require.NoError(c, editor.storeDropTime(c.ctx, items))
		time.Sleep(expiryDelay)
		require.Equal(c, codes.OK, c.dropCollection("items"))
		time.Sleep(testRetention - time.Second)
		require.Equal(c, []uint64{items}, c.listDroppedIDs())
	})
}

func TestUndropMarksTheRecordBeforeItRestoresTheName(t *testing.T) {
	runSimulation(t, Config{DropRetention: testRetention}, func(c *testCluster) {
		c.startNodes(1, 2)
		items, mirror := c.createCollection("items", 1), c.getTerm().mirror
		require.Equal(c, codes.OK, c.dropCollection("items"))
		heal := c.failPuts(catalog.DirectoryKey)
		require.Equal(c, codes.Unavailable, c.undropCollection(items, "items"))
		heal()
		require.True(c, catalog.HasUndropMark(mirror.GetCollection(items)))
		time.Sleep(expiryDelay)
		require.Equal(c, []uint64{items}, c.listDroppedIDs())

		require.Equal(c, codes.OK, c.purgeCollection(items))
		require.False(c, catalog.HasUndropMark(mirror.GetCollection(items)))
	})
}

func TestCopyOfAnUnlistedCollectionIsDeletedAfterTheDropRetention(t *testing.T) {
	runSimulation(t, Config{DropRetention: 10 * time.Second}, func(c *testCluster) {
		c.startNodes(1, 2)
		mirror := c.getTerm().mirror
		_, err := mirror.UpdateDirectory(c.ctx, func(directory *seguepb.Directory) error {
			directory.LastCollectionId = 1
			return nil
		})
		require.NoError(c, err)
		require.NoError(
			c,
			objstore.Create(c.ctx, c.store, catalog.FormatDataKey(1, "1-a", "rows"), []byte("rows"), nil),
		)
		require.NoError(c, mirror.ReconcileDirectory(c.ctx))
		require.NoError(c, mirror.QuarantineUnlistedCollections(c.ctx))
		for _, step := range []struct {
			delay    time.Duration
			expected int
		}{{9 * time.Second, 1}, {15 * time.Second, 0}} {
			time.Sleep(step.delay)
			copies, err := objstore.List(c.ctx, c.store, "quarantine/expiring/collections/", "", 0)
			require.NoError(c, err)
			require.Len(c, copies, step.expected)
		}
	})
}
