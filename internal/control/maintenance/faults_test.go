package maintenance

import (
	"context"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// settleDelay exceeds every interval of flushes, trims, sweeps and retries in a young term.
const settleDelay = 3 * time.Minute

func (c *testCluster) readObject(key string) []byte {
	data, _, err := c.store.Get(c.t.Context(), key)
	require.NoError(c.t, err)
	return data
}

// replaceObject deletes key, and stores data under it unless that is nil.
func (c *testCluster) replaceObject(key string, data []byte) {
	require.NoError(c.t, c.store.Delete(c.t.Context(), key))
	if data != nil {
		require.NoError(c.t, objstore.Create(c.t.Context(), c.store, key, data, nil))
	}
}

func (c *testCluster) corruptObject(key string) {
	data := slices.Clone(c.readObject(key))
	data[len(data)/2] ^= 1
	c.replaceObject(key, data)
}

// failOver replaces the leader, and runs fault while none leads.
func (c *testCluster) failOver(fault func()) {
	c.stopLeader()
	fault()
	c.startLeader()
}

// failOverWithoutShadows replaces an object in a bucket without shadows, where only the audit can find the damage.
func (c *testCluster) failOverWithoutShadows(key string, data []byte) {
	c.failOver(func() {
		for _, shadowKey := range c.listKeys(catalog.ShadowsPrefix) {
			c.replaceObject(shadowKey, nil)
		}
		c.replaceObject(key, data)
	})
}

func (c *testCluster) listDamagedKeys() (keys []string) {
	for _, damage := range c.manager.ListDamages() {
		keys = append(keys, damage.GetKey())
	}
	return keys
}

func (c *testCluster) repair() *seguepb.RepairResult {
	result, err := c.manager.RepairCatalog(c.t.Context(), true, false, nil)
	require.NoError(c.t, err)
	return result
}

// requireFrozen writes to a collection, and requires that none of its objects changes and that the log is not trimmed.
func (c *testCluster) requireFrozen(collectionID uint64) {
	c.t.Helper()
	prefix, trimPoint := catalog.FormatCollectionPrefix(collectionID), c.getTrimPoint()
	keys := c.listKeys(prefix)
	c.write(collectionID, makeKeys(5000, 300), false)
	time.Sleep(settleDelay)
	require.Equal(c.t, keys, c.listKeys(prefix))
	require.Equal(c.t, trimPoint, c.getTrimPoint())
	_, err := c.manager.FlushCollection(c.t.Context(), &seguepb.CollectionRequest{CollectionId: collectionID})
	require.ErrorIs(c.t, err, catalog.ErrDamaged)
}

// requireRecovered requires that a collection has every row, and that flushes, trims and deletions have resumed.
func (c *testCluster) requireRecovered(collectionID uint64) {
	c.t.Helper()
	c.write(collectionID, makeKeys(0, 20), true)
	time.Sleep(settleDelay)
	require.Empty(c.t, c.listDamagedKeys())
	c.requireExpectedRows(collectionID)
	require.EqualValues(c.t, len(c.chunks)+1, c.getTrimPoint())
}

// restoreCachedFile answers FileCache.RestoreFile.
func (c *testCluster) restoreCachedFile(file *seguepb.FileReference) error {
	var data []byte
	c.change(func() { data = c.cachedFiles[file.GetKey()] })
	if data == nil {
		return objstore.ErrNotFound
	}
	c.replaceObject(file.GetKey(), data)
	return nil
}

// staleListingStore lists the cluster's staleListing, if that is set, instead of the bucket.
type staleListingStore struct {
	objstore.Store
	cluster *testCluster
}

func (s staleListingStore) List(
	ctx context.Context, prefix, startAfter string, limit int,
) ([]objstore.ObjectInfo, error) {
	listed := s.Store
	s.cluster.change(func() {
		if s.cluster.staleListing != nil {
			listed = s.cluster.staleListing
		}
	})
	return listed.List(ctx, prefix, startAfter, limit)
}

// freezeListings makes the leaders' listings show the current objects from now on, except those of hiddenKeys.
func (c *testCluster) freezeListings(hiddenKeys ...string) {
	frozen := objstore.NewMemory()
	for _, key := range c.listKeys("") {
		if !slices.Contains(hiddenKeys, key) {
			require.NoError(c.t, objstore.Create(c.t.Context(), frozen, key, c.readObject(key), nil))
		}
	}
	c.change(func() { c.staleListing = frozen })
}
