package wal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// putUnacknowledgedChunks continues the log of a dead owner with count empty data chunks.
func (c *testCluster) putUnacknowledgedChunks(first uint64, count int) {
	data, _, err := objstore.Read(c.ctx, c.store, formatTestKey(first-1))
	require.NoError(c, err)
	previous, _, err := chunk.Decode(data)
	require.NoError(c, err)
	for offset := range uint64(count) {
		identity := previous.Identity
		identity.Sequence = first + offset
		object, _ := chunk.EncodeData(identity, nil, []*seguepb.LogRecord{
			{CollectionId: 77, Range: &seguepb.HashRange{End: 1}, RowCount: 1, Version: 1, Data: []byte("x")},
		})
		c.putChunk(identity.Sequence, object)
	}
}

func TestFollowerLearnsThatAFenceHasReplacedItsLastChunks(t *testing.T) {
	for _, lostCount := range []int{0, 1, 2} {
		runCluster(t, func(c *testCluster) {
			owner := c.startOwner("a", Limits{})
			consumer := c.startFollower(c.client, testSelector, 1)
			first := c.appendValues("kept") + 1
			owner.kill()
			// The follower has no record in them, and would still skip the chunks that take their keys.
			c.putUnacknowledgedChunks(first, 2)
			c.waitForValues(consumer, first+1)
			for offset := range uint64(lostCount) {
				c.replaceObject(formatTestKey(first+1-offset), nil)
			}
			c.startOwner("b", Limits{})
			time.Sleep(5 * time.Second)
			if lostCount == 0 {
				require.Equal(c, []string{"kept", "later"}, c.waitForValues(consumer, c.appendValues("later")))
				return
			}
			require.Len(c, consumer.result, 1)
			require.Equal(c, &ReplacedError{Log: testLog, Sequence: first + 2 - uint64(lostCount)}, <-consumer.result)
		})
	}
}

func TestFenceThatAFollowerHasReadFromTheBucketReplacesNothing(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		isolated := c.addClient()
		c.clients = c.clients[:len(c.clients)-1]
		consumer := c.startFollower(isolated, testSelector, 1)
		c.appendValues("first")
		owner.kill()
		successor := c.startOwner("b", Limits{})
		c.waitForValues(consumer, c.appendValues("second"))
		isolated.SetAssignments(successor.makeAssignments())
		time.Sleep(5 * time.Second)
		require.Equal(c, []string{"first", "second", "third"}, c.waitForValues(consumer, c.appendValues("third")))
	})
}
