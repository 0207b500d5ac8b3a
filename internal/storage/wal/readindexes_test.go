package wal

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

const testOptionalTimeout = 10 * time.Millisecond

// startOwners returns an owner of the logs 0 and 1, and one of testLog.
func (c *testCluster) startOwners() (first, second *testOwner) {
	first, second = c.addOwner("a", Limits{}), c.startOwner("b", Limits{})
	assignments := []*seguepb.LogAssignment{
		{Log: 0, OwnerId: "a", OwnerAddress: "a"}, {Log: 1, OwnerId: "a", OwnerAddress: "a"},
	}
	first.SetAssignments(assignments)
	c.client.SetAssignments(assignments)
	time.Sleep(time.Second)
	return first, second
}

func (c *testCluster) tryReadIndexes() []uint64 {
	return c.client.TryReadIndexes(c.ctx, []uint32{0, 1, testLog}, testOptionalTimeout)
}

func TestTryReadIndexesMakesOneCallToEachOwner(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		first, second := c.startOwners()
		sequence := c.appendValues("x")
		assert.Equal(c, []uint64{2, 2, 0, sequence + 1}, c.tryReadIndexes())
		assert.EqualValues(c, 1, first.getCallCount("GetReadIndexes").Load())
		assert.EqualValues(c, 1, second.getCallCount("GetReadIndexes").Load())
	})
}

func TestTryReadIndexesUsesNoCallThatStartedEarlier(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{}).setRPCInterceptor(func(_ context.Context, method string, handle func() (any, error)) (any, error) {
			if method == "GetReadIndexes" {
				defer time.Sleep(storeLatency + time.Millisecond)
			}
			return handle()
		})
		go c.tryReadIndexes()
		sequence := c.appendValues("x")
		assert.Equal(c, []uint64{0, 0, 0, sequence + 1}, c.tryReadIndexes())
	})
}

func TestTryReadIndexesOmitsASlowOwnerAndAnExpiredLease(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		first, second := c.startOwners()
		first.pause()
		startedAt := time.Now()
		require.Equal(c, []uint64{0, 0, 0, 2}, c.tryReadIndexes())
		assert.Equal(c, testOptionalTimeout, time.Since(startedAt))

		second.bucketDown.Store(true)
		second.etcdDown.Store(true)
		time.Sleep(leaseDuration)
		startedAt = time.Now()
		require.Nil(c, c.tryReadIndexes())
		assert.Equal(c, ownerHedgeDelay, time.Since(startedAt))
	})
}
