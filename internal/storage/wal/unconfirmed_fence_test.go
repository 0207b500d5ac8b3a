package wal

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestNoReaderPassesAFenceWhileThePredecessorCanTakeItsKey(t *testing.T) {
	runWithAndWithoutClaims(t, func(c *testCluster, hasClaims bool) {
		previous, successor := c.startOwner("a", Limits{}), c.addOwner("b", Limits{})
		follower := c.startFollower(c.client, testSelector, 1)
		c.waitForValues(follower, c.appendValues("2"))
		time.Sleep(housekeepingInterval)
		// The predecessor's probes do not meet the fence.
		previous.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if request.Method != "PUT" {
				return errInjected
			}
			return apply()
		})
		successor.fresh.Store(true)
		c.assignLog(successor, successor)
		c.waitForChunk(3)
		time.Sleep(5 * storeLatency)
		end, err := c.client.ReadIndex(c.ctx, testLog)
		require.NoError(c, err)
		c.waitForValues(follower, end-1)
		reports := successor.CollectReports()

		c.replaceObject(formatTestKey(3), nil)
		if hasClaims {
			// The chunk takes the fence's key, but is not acknowledged.
			ctx, cancel := context.WithTimeout(c.ctx, appendAttemptTimeout)
			defer cancel()
			_, err := previous.Append(ctx, makeRequest(3, 3, false))
			require.Error(c, err)
		} else {
			c.deleteClaim(3)
			response, err := previous.Append(c.ctx, makeRequest(3, 3, false))
			require.NoError(c, err)
			require.EqualValues(c, 3, response.GetSequence())
		}
		successor.waitUntilActive()
		require.Equal(c, []string{"2", "3", "x"}, c.waitForValues(follower, c.appendValues("x")))
		require.Empty(c, reports, "a shard would advance to the reported end")
	})
}
