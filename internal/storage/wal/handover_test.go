package wal

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func (p *testProcess) setLatency(latency time.Duration) {
	p.setInterceptor(func(_ context.Context, _ objstore.Request, apply func() error) error {
		time.Sleep(latency)
		return apply()
	})
}

func TestStrongReadsDoNotWaitDuringAHandover(t *testing.T) {
	// At the higher latency, the handover outlasts the lease that the predecessor had at its start.
	for _, latency := range []time.Duration{storeLatency, 250 * time.Millisecond} {
		t.Run(latency.String(), func(t *testing.T) {
			runCluster(t, func(c *testCluster) { checkReadsDuringHandover(c, latency) })
		})
	}
}

func checkReadsDuringHandover(c *testCluster, successorLatency time.Duration) {
	previous, successor := c.startOwner("a", Limits{}), c.addOwner("b", Limits{})
	successor.setLatency(successorLatency)
	follower := c.startFollower(c.client, testSelector, 1)
	var acknowledgedEnd atomic.Uint64
	var isStopped atomic.Bool
	var workers sync.WaitGroup
	workers.Go(func() {
		for !isStopped.Load() {
			acknowledgedEnd.Store(c.appendValues("x") + 1)
		}
	})
	time.Sleep(time.Second)
	workers.Go(func() {
		for ; !isStopped.Load(); time.Sleep(time.Millisecond) {
			calledAt, expected := time.Now(), acknowledgedEnd.Load()
			end, err := c.client.ReadIndex(c.ctx, testLog)
			assert.NoError(c, err)
			assert.GreaterOrEqual(c, end, expected)
			c.waitForValues(follower, end-1)
			assert.LessOrEqual(c, time.Since(calledAt), time.Millisecond, "simulated wait")
		}
	})

	time.Sleep(storeLatency / 2)
	reassignedAt := time.Now()
	c.assignLog(successor, previous, successor)
	workers.Go(previous.Close)
	successor.waitUntilActive()
	assert.Less(c, time.Since(reassignedAt), 7*successorLatency)
	assert.Zero(c, previous.getStatedEnd())
	time.Sleep(time.Second)
	isStopped.Store(true)
	workers.Wait()
	for sequence, chunkType := range c.readTypes() {
		assert.NotEqual(c, chunk.Release, chunkType, "chunk %d", sequence)
	}
}

func TestSuccessorOutlastsTheLeaseUnlessThePredecessorConfirms(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous, successor := c.startOwner("a", Limits{}), c.addOwner("b", Limits{})
		previous.setRPCInterceptor(func(_ context.Context, method string, handle func() (any, error)) (any, error) {
			if method == "FinishHandover" {
				return nil, errInjected
			}
			return handle()
		})
		time.Sleep(time.Second)
		reassignedAt := time.Now()
		c.assignLog(successor, previous, successor)
		successor.waitUntilActive()
		assert.Greater(c, time.Since(reassignedAt), leaseDuration)
		assert.Zero(c, previous.getStatedEnd())
	})
}

func TestSuccessorOutlastsTheLeaseIfAnotherFenceFollowsThePredecessor(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous, successor := c.startOwner("a", Limits{}), c.addOwner("b", Limits{})
		time.Sleep(time.Second)
		reassignedAt := time.Now()
		c.assignLog(successor, previous, successor)
		c.putChunk(2, chunk.EncodeFence(chunk.Identity{Log: testLog, Sequence: 2, OwnerNonce: 1}))
		successor.waitUntilActive()
		assert.Greater(c, time.Since(reassignedAt), leaseDuration)
	})
}

// hasWrittenKey reports whether the owner has validated its fence, and begun to wait for the previous lease.
func (o *testOwner) hasWrittenKey() bool {
	value, _ := o.GetValue(o.cluster.ctx, formatKeyName(testLog))
	return parseKeyAddress(value) == o.name
}

func TestOwnerOffersNoHandoverBeforeItsOwnWait(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{}).kill()
		second, third := c.addOwner("b", Limits{}), c.addOwner("c", Limits{})
		c.assignLog(second, second)
		c.waitUntil("the fence is validated", second.hasWrittenKey)
		time.Sleep(storeLatency)
		reassignedAt := time.Now()
		c.assignLog(third, second, third)
		third.waitUntilActive()
		assert.Greater(c, time.Since(reassignedAt), leaseDuration)
	})
}

func TestFinishHandoverRefusesATermThatWritesOrHasAnotherNonce(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		nonce := owner.findTerm(testLog).nonce
		_, err := owner.FinishHandover(c.ctx, &seguepb.FinishHandoverRequest{Log: testLog, Term: nonce})
		require.Error(c, err)

		c.assignLog(c.addOwner("b", Limits{}), owner)
		time.Sleep(offerTimeout / 2)
		_, err = owner.FinishHandover(c.ctx, &seguepb.FinishHandoverRequest{Log: testLog, Term: nonce + 1})
		require.Error(c, err)
		assert.EqualValues(c, 2, owner.getStatedEnd())
	})
}

func TestOwnerWritesAReleaseIfItCannotWaitForItsSuccessor(t *testing.T) {
	for name, abandon := range map[string]func(c *testCluster, owner *testOwner){
		"it stops":             func(_ *testCluster, owner *testOwner) { go owner.Close() },
		"it gets the log back": func(c *testCluster, owner *testOwner) { c.assignLog(owner, owner) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				owner := c.startOwner("a", Limits{})
				c.assignLog(c.addOwner("b", Limits{}), owner)
				time.Sleep(time.Second)
				assert.Equal(c, map[uint64]chunk.Type{1: chunk.Fence}, c.readTypes())
				abandon(c, owner)
				time.Sleep(offerTimeout + 2*storeLatency)
				assert.Equal(c, chunk.Release, c.readTypes()[2])
			})
		})
	}
}

func TestHandoverSucceedsWhileTheDirectoryIsDamaged(t *testing.T) {
	for _, content := range [][]byte{nil, []byte("corrupt")} {
		runCluster(t, func(c *testCluster) {
			previous, successor := c.startOwner("a", Limits{}), c.addOwner("b", Limits{})
			c.appendValues("x")
			// The directory is lost, and a collection dropped, after the successor has learnt the end.
			unblock := successor.blockRequests(func(request objstore.Request) bool { return request.Method == "PUT" })
			c.assignLog(successor, previous, successor)
			time.Sleep(storeLatency)
			c.setCollections(testCollection)
			_, err := previous.RunBarrier(c.ctx, &seguepb.LogRequest{Log: testLog})
			require.NoError(c, err)
			c.replaceObject(catalog.DirectoryKey, content)
			unblock()

			successor.waitUntilActive()
			require.NotZero(c, successor.gateCheckCount.Load())
			c.appendValues("y")
			require.Equal(c, []string{"x", "y"}, c.readValues())
			require.False(c, successor.directory.hasCollection(testCollection+1))
		})
	}
}

func TestSuccessorTakesNoNamesFromAnOwnerThatAnotherFenceFollows(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous, successor := c.startOwner("a", Limits{}), c.addOwner("b", Limits{})
		time.Sleep(time.Second)
		c.replaceObject(catalog.DirectoryKey, nil)
		c.assignLog(successor, previous, successor)
		c.putChunk(2, chunk.EncodeFence(chunk.Identity{Log: testLog, Sequence: 2, OwnerNonce: 1}))
		time.Sleep(10 * time.Second)
		require.False(c, successor.isActive())
	})
}
