package wal

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/format/chunk"
)

// A proxy reads the latest marker of a key and then the oldest. If they swapped in between, it would read one twice.
func TestChunkDoesNotReverseTheOrderOfItsMarkerAndALaterOne(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		first, second := makeBlindWrite("1", "x"), makeBlindWrite("2", "x")
		first.MarkerID, second.MarkerID = chunk.RequestID{7, 15: 1}, chunk.RequestID{7, 15: 2}
		requireOrder := func() {
			c.Helper()
			latest := Request{Log: testLog, ID: chunk.RequestID{7}, CollectionID: testCollection, MatchesIDPrefix: true}
			oldest := latest
			_, err := c.client.FindRequest(c.ctx, &latest)
			require.NoError(c, err)
			_, err = c.client.FindOldestRequest(c.ctx, &oldest)
			require.NoError(c, err)
			require.Equal(
				c,
				[2]chunk.RequestID{first.MarkerID, second.MarkerID},
				[2]chunk.RequestID{oldest.ID, latest.ID},
			)
		}
		c.acquireToken(first)
		c.acquireToken(second)
		unblock, firstResult := owner.blockRequests(isChunkPut), make(chan error, 1)
		go func() { firstResult <- c.appendIf(first) }()
		term := owner.findTerm(testLog)
		c.waitUntil("the chunk is in flight", func() bool {
			term.mutex.Lock()
			defer term.mutex.Unlock()
			return term.writing
		})
		synctest.Wait()
		require.ErrorIs(c, c.appendIf(second), ErrConflict)
		requireOrder()
		unblock()
		require.NoError(c, <-firstResult)
		requireOrder()
		c.appendValues("y")
		requireOrder()
	})
}
