package wal

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestSeveralLostChunksAreNotTheEndForAFreshReader(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		_, err := c.client.ReadIndex(c.ctx, testLog)
		require.NoError(c, err)
		c.appendNumbers(5)
		owner.kill()
		for _, sequence := range []uint64{2, 3, 4} {
			c.replaceObject(formatTestKey(sequence), nil)
		}
		end, err := c.client.ReadIndex(c.ctx, testLog)
		require.NoError(c, err)
		require.EqualValues(c, 7, end)
	})
}

func TestOwnerStoresTheEndWhenItStops(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		lastSequence := c.appendValues("2", "3")
		owner.Close()
		storedEnd, err := c.catalog.ReadLogEnd(c.ctx, testLog)
		require.NoError(c, err)
		require.Greater(c, storedEnd, lastSequence)
	})
}

func TestLeaseCountsFromTheFirstPutAttempt(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		c.appendValues("2")
		owner.etcdDown.Store(true)
		startedAt := time.Now()
		owner.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if request.Method != "PUT" && !isCopyKey(request.Key) || time.Since(startedAt) < leaseDuration/2 {
				return errInjected
			}
			return apply()
		})
		c.appendValues("3")
		require.NotZero(c, owner.getStatedEnd())
		time.Sleep(leaseDuration + leaseMargin - time.Since(startedAt))
		require.Zero(c, owner.getStatedEnd())
	})
}
