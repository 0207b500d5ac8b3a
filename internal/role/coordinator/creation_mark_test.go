package coordinator

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestServedCollectionOfAFailedCreationIsNotPurgedAfterTheLossOfItsName(t *testing.T) {
	for name, useCollection := range map[string]func(c *testCluster){
		"repeated call": func(c *testCluster) { c.createCollection("items", 1) },
		"no call":       func(*testCluster) { time.Sleep(2 * barrierCheckInterval) },
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, Config{}, func(c *testCluster) {
				c.startNodes(1, 2)
				items := c.createCollection("other", 1) + 1
				oldDirectory, _, err := c.store.Get(c.ctx, catalog.DirectoryKey)
				require.NoError(c, err)
				var bucket *objstore.Memory
				var putCount atomic.Int32
				c.runLocked(func() { bucket = c.nodes[c.leaderID].bucket })
				bucket.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
					if request.Method == "PUT" && request.Key == catalog.FormatCollectionKey(items) &&
						putCount.Add(1) > 1 {
						return objstore.ErrRejected
					}
					return apply()
				})
				_, err = c.getLeader().CreateCollection(c.ctx, newCreateRequest("items", 1))
				require.Error(c, err)
				bucket.SetInterceptor(nil)
				useCollection(c)

				c.stopNode(c.getTerm().registration.GetId())
				require.NoError(c, c.store.Delete(c.ctx, catalog.DirectoryKey))
				require.NoError(c, c.store.Delete(c.ctx, catalog.ShadowsPrefix+catalog.DirectoryKey))
				require.NoError(c, objstore.Create(c.ctx, c.store, catalog.DirectoryKey, oldDirectory, nil))
				// The directory's revision in etcd would reveal the rollback.
				c.runLocked(func() { delete(c.values, node.BucketProgressValue) })
				time.Sleep(time.Minute)
				mirror := c.getTerm().mirror
				require.NoError(c, mirror.ReconcileDirectory(c.ctx))
				require.Equal(
					c,
					[]catalog.DroppedCollection{{ID: items}},
					catalog.ListDroppedCollections(mirror.GetDirectory()),
				)
				require.False(c, mirror.IsCreationInterrupted(mirror.GetDirectory(), items))
			})
		})
	}
}

func TestUnclearedCreationMarkBlocksOnlyTheCallsOfItsCollection(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		var bucket *objstore.Memory
		var putCount atomic.Int32
		c.runLocked(func() { bucket = c.nodes[c.leaderID].bucket })
		bucket.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if request.Method == "PUT" && request.Key == catalog.FormatCollectionKey(1) && putCount.Add(1) > 1 {
				return errors.New("status 503")
			}
			return apply()
		})
		for range 2 {
			_, err := c.getLeader().CreateCollection(c.ctx, newCreateRequest("items", 1))
			require.Error(c, err)
		}
		time.Sleep(2 * barrierCheckInterval)
		ctx, cancel := context.WithTimeout(c.ctx, 5*time.Second)
		defer cancel()
		_, err := c.getLeader().CreateCollection(ctx, newCreateRequest("other", 1))
		require.NoError(c, err)
	})
}
