package maintenance

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// commitCreation returns the error of a creation of one shard, which runs after prepare.
func (c *testCluster) commitCreation(prepare func()) (collectionID uint64, err error) {
	creation, err := c.mirror.BeginCreation(c.t.Context())
	require.NoError(c.t, err)
	prepare()
	record := &seguepb.CollectionRecord{Shards: []*seguepb.Shard{{Range: &seguepb.HashRange{End: schema.HashSpace}}}}
	c.change(func() { c.expected[creation.ID] = map[uint64]uint64{} })
	return creation.ID, creation.Commit(c.t.Context(), "c", record, map[uint32]*seguepb.ShardContents{0: {}})
}

// rejectRecordUpdates lets the leader create the record of collection 1, and not change it.
func (c *testCluster) rejectRecordUpdates() {
	var putCount atomic.Int32
	c.leaderStore.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
		if request.Method == "PUT" && request.Key == catalog.FormatCollectionKey(1) && putCount.Add(1) > 1 {
			return objstore.ErrRejected
		}
		return apply()
	})
}

func TestNextLeaderDeletesTheObjectsOfAnInterruptedCreation(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID, err := c.commitCreation(func() { c.rejectLeaderPuts(catalog.DirectoryKey) })
		require.Error(t, err)
		c.failOver(func() {})
		time.Sleep(settleDelay)
		require.NotContains(t, c.listKeys(""), catalog.FormatManifestKey(collectionID, 0))
		require.Empty(t, c.mirror.GetDirectory().GetCollections())
	})
}

func TestOutdatedDirectoryIsNotTakenForAnInterruptedCreation(t *testing.T) {
	for name, test := range map[string]struct{ keepsMark, hasRows, hasOtherLeader bool }{
		"acknowledged":                       {},
		"written before the acknowledgement": {keepsMark: true, hasRows: true},
		"served by another leader":           {keepsMark: true, hasOtherLeader: true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
				var oldDirectory []byte
				collectionID, err := c.commitCreation(func() {
					oldDirectory = c.readObject(catalog.DirectoryKey)
					if test.keepsMark {
						c.rejectRecordUpdates()
					}
				})
				require.Equal(t, test.keepsMark, err != nil)
				if test.hasOtherLeader {
					c.failOver(func() {})
					time.Sleep(time.Second)
				}
				if test.hasRows {
					c.write(collectionID, makeKeys(0, 3), false)
				}
				c.failOverWithoutShadows(catalog.DirectoryKey, oldDirectory)
				time.Sleep(settleDelay)
				dropped := catalog.ListDroppedCollections(c.mirror.GetDirectory())
				require.Equal(t, []catalog.DroppedCollection{{ID: collectionID}}, dropped)
				c.requireExpectedRows(collectionID)
			})
		})
	}
}

func TestObjectsOfACreationThatArriveAfterATrimAreNoDamage(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		otherID := c.createCollection("other", 1, noMetric)
		collectionID, err := c.commitCreation(func() { c.rejectLeaderPuts(catalog.DirectoryKey) })
		require.Error(t, err)
		lateObjects := map[string][]byte{}
		c.failOver(func() {
			prefix := catalog.FormatCollectionPrefix(collectionID)
			for _, key := range c.listKeys(prefix) {
				lateObjects[key] = c.readObject(key)
				c.replaceObject(key, nil)
				c.replaceObject(catalog.ShadowsPrefix+key, nil)
			}
		})
		c.insertAndFlush(otherID, 0, 100)
		c.waitUntil(time.Minute, "the first trim", func() bool { return c.getTrimPoint() > 1 })
		for key, data := range lateObjects {
			c.replaceObject(key, data)
		}
		time.Sleep(10 * time.Minute)
		require.Empty(t, c.manager.ListDamages())
		require.Len(t, c.mirror.GetDirectory().GetCollections(), 1)
		trimPoint := c.getTrimPoint()
		c.insertAndFlush(otherID, 100, 100)
		c.waitUntil(time.Minute, "the next trim", func() bool { return c.getTrimPoint() > trimPoint })
	})
}
