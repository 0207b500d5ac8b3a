package wal

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func TestFullReplicaCausesBackpressureWithoutACoordinator(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		requestRepeatedly := func() {
			for range 100 {
				c.client.RequestBackpressure(testLog)
				time.Sleep(100 * time.Millisecond)
			}
		}
		owner.fresh.Store(true)
		requestRepeatedly()
		require.NoError(c, c.client.CheckAppend(c.ctx, testLog), "the coordinator refuses only the collection's writes")
		owner.fresh.Store(false)
		requestRepeatedly()
		require.ErrorIs(c, c.client.CheckAppend(c.ctx, testLog), ErrBackpressure)
		time.Sleep(backpressureDuration)
		require.NoError(c, c.client.CheckAppend(c.ctx, testLog))
	})
}

func TestOwnerBoundsItsUnflushedRecordsAndItsTailByItsMemory(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		const limitBytes = 100_000
		owner := c.addOwner("a", Limits{})
		owner.readMemoryLimit = func() int64 { return limitBytes }
		c.assignLog(owner, owner)
		time.Sleep(2 * housekeepingInterval)
		value := strings.Repeat("x", 60_000)
		c.appendValues(value)
		require.NoError(c, c.client.CheckAppend(c.ctx, testLog))
		last := c.appendValues(value)
		require.ErrorIs(c, c.client.CheckAppend(c.ctx, testLog), ErrBackpressure)
		require.True(c, owner.CollectReports()[0].Backpressure, "the coordinator flushes such a log at once")
		current := owner.findTerm(testLog)
		current.mutex.Lock()
		tailBytes := current.tail.byteCount
		current.mutex.Unlock()
		require.LessOrEqual(c, tailBytes, limitBytes)

		flushed := &seguepb.ShardLogState{CollectionId: testCollection, Range: fullRange, FlushSequence: last + 1}
		owner.SetAssignments(owner.makeAssignments(flushed))
		time.Sleep(statusMaxAge)
		require.NoError(c, c.client.CheckAppend(c.ctx, testLog))
	})
}
