package wal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func TestChunkThatARepairPlanFindsMissingIsStoredAgainWithItsRequestIDs(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwnerOfShards("a", Limits{}, makeShard(testCollection, 1))
		sequence, err := c.resendRequest(firstSequence + 1)
		require.NoError(c, err)
		expected := c.readObject(formatTestKey(sequence))
		c.replaceObject(formatTestKey(sequence), nil)
		plan, err := c.client.RepairLog(c.ctx, testLog, nil)
		require.NoError(c, err)
		require.Len(c, plan, 1)

		time.Sleep(2 * time.Second)
		owner.kill()
		require.Equal(c, expected, c.readObject(formatTestKey(sequence)))
		c.startOwnerOfShards("b", Limits{}, makeShard(testCollection, 1))
		c.requireDeduplicated(sequence)
	})
}

func TestIntactIndexNamesTheCollectionsThatARepairAffects(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		sequence := owner.appendMixedChunk(NewRequestID())
		owner.kill()
		key := formatTestKey(sequence)
		data := c.readObject(key)
		for _, damaged := range [][]byte{data[:len(data)-1], nil} {
			c.replaceObject(key, damaged)
			isAffected, err := FindLostCollections(
				c.ctx,
				c.store,
				testLog,
				[]*seguepb.Damage{{Key: key, LosesData: true}},
			)
			require.NoError(c, err)
			require.Equal(c, damaged == nil, isAffected(testCollection))
			require.True(c, isAffected(testCollection+1))
		}
	})
}

func TestPartlySavedChunkKeepsItsRequestIDs(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		sequence := owner.appendMixedChunk(makeNumberedID(firstSequence + 1))
		c.appendValues("missing", "last")
		owner.kill()
		data := c.readObject(formatTestKey(sequence))
		c.replaceObject(formatTestKey(sequence), data[:len(data)-1])
		c.replaceObject(formatTestKey(sequence+1), nil)
		owner = c.startOwnerOfShards("b", Limits{}, makeShard(testCollection, 1))
		c.requireRefusal(owner, sequence)
		require.Len(c, c.repairLog(), 2)
		owner.kill()
		c.startOwnerOfShards("c", Limits{}, makeShard(testCollection, 1))
		c.requireDeduplicated(sequence)
	})
}
