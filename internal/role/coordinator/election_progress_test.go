package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// putRecordAndShadow replaces a record and its shadow with data.
func (c *testCluster) putRecordAndShadow(key string, data []byte) {
	for _, key := range []string{key, catalog.ShadowsPrefix + key} {
		require.NoError(c, c.store.Delete(c.ctx, key))
		require.NoError(c, objstore.Create(c.ctx, c.store, key, data, nil))
	}
}

// electAfterFault stops every coordinator, runs fault, and returns the mirror of a new leader.
func (c *testCluster) electAfterFault(fault func()) *catalog.Mirror {
	for _, id := range c.listNodeIDs() {
		if id == node.CapabilityCoordinate+"-0" || id == node.CapabilityCoordinate+"-1" {
			c.stopNode(id)
		}
	}
	time.Sleep(5 * time.Second)
	fault()
	cluster, err := catalog.New(c.store).ReadCluster(c.ctx)
	require.NoError(c, err)
	c.startNode(node.CapabilityCoordinate+"-0", cluster.GetGate().GetGeneration(), node.CapabilityCoordinate)
	time.Sleep(10 * time.Second)
	return c.getTerm().mirror
}

func TestNewLeaderReportsARecordThatIsRolledBackWithItsShadow(t *testing.T) {
	for _, key := range []string{catalog.DirectoryKey, catalog.FormatCollectionKey(1)} {
		for _, isPutBack := range []bool{false, true} {
			runSimulation(t, Config{}, func(c *testCluster) {
				c.startNodes(1, 2)
				items, collectionID := c.createCollection("items", 1), catalog.ParseCollectionID(key)
				earlier, _, err := c.store.Get(c.ctx, key)
				require.NoError(c, err)
				_, err = c.getLeader().
					AlterCollection(c.ctx, &seguepb.AlterCollectionRequest{CollectionId: items, ReplicaCount: 1})
				require.NoError(c, err)
				c.createCollection("other", 1)
				time.Sleep(time.Second)
				last, _, err := c.store.Get(c.ctx, key)
				require.NoError(c, err)

				mirror := c.electAfterFault(func() { c.putRecordAndShadow(key, earlier) })
				require.ErrorContains(c, mirror.CheckIntact(collectionID), "its shadow is no later", key)
				mirror = c.electAfterFault(func() {})
				require.ErrorContains(
					c,
					mirror.CheckIntact(collectionID),
					"its shadow is no later",
					"after another election",
				)

				if damage := mirror.ListDamages(collectionID)[0]; isPutBack {
					c.putRecordAndShadow(key, last)
				} else {
					require.NoError(c, mirror.RestoreRecord(c.ctx, damage, damage.Copy))
				}
				require.NoError(c, mirror.ClaimDirectory(c.ctx))
				require.NoError(c, mirror.ClaimCollection(c.ctx, items))
				require.NoError(c, mirror.CheckIntact(collectionID))
				time.Sleep(time.Second)
				require.NoError(c, c.electAfterFault(func() {}).CheckIntact(collectionID))
			})
		}
	}
}

func TestNewLeaderAssignsALogWithTheEndThatItsPredecessorKnew(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		time.Sleep(time.Second)
		c.electAfterFault(func() {
			c.stopNode("log-0")
			c.stopNode("log-1")
		})
		c.startNode("log-2", 1, node.CapabilityLog)
		// No owner reports to this leader before the first assignment.
		c.waitUntil("log-2 has a log", func() bool {
			logs := c.getDirective("log-2").GetLogs()
			return len(logs) > 0 && logs[0].GetOwnerId() == "log-2"
		})
		require.EqualValues(c, 7, c.getDirective("log-2").GetLogs()[0].GetMinEndSequence())
	})
}

func TestLogNodesLearnWhetherEveryNodeReadsChunkCopies(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		requireDirective := func(expected bool) {
			time.Sleep(time.Second)
			require.Equal(c, expected, !c.getDirective("log-0").GetHasNodeWithoutChunkCopies())
		}
		c.addedFeatures = feature.GetSupported()
		c.startNodes(1, 2)
		requireDirective(true)
		c.addedFeatures = feature.BaselineCheck
		c.startNode("query-2", 1, node.CapabilityQuery)
		requireDirective(false)
		c.stopNode("query-2")
		requireDirective(false)
		c.addedFeatures = feature.GetSupported()
		c.startNode("query-2", 1, node.CapabilityQuery)
		requireDirective(true)
	})
}

func TestKnownBugWrongClocksOfMostNodesHideLiveRows(t *testing.T) {
	const ttl = 10 * time.Minute
	runWithChangeableSchema(t, func(c *testCluster, items uint64) {
		setError := c.sendWallClocks()
		c.setTTL(items, ttl)
		writeTime := time.UnixMilli(c.getLeader().clock.ReadTime().GetUnixMs())
		setError(time.Hour)
		// A proxy omits the rows that were stamped at or before the cluster time less the TTL.
		var violation error
		if bound := time.UnixMilli(c.getLeader().clock.ReadTime().GetUnixMs()).Add(-ttl); !writeTime.After(bound) {
			violation = fmt.Errorf("reads omit a row of age %v under a TTL of %v", time.Since(writeTime), ttl)
		}
		knownbug.ExpectFailure(c, "BUG-2801", violation)
	})
}
