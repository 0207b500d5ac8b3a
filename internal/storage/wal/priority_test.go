package wal

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	burstWriteCount    = 8
	burstChunkDuration = 500 * time.Millisecond
	lastBurstKey       = "burst-7"
)

// startBurst queues writes that take one chunk each. lastSequence receives the sequence of the last one.
func (c *testCluster) startBurst() (owner *testOwner, lastID requestIDPrefix, lastSequence <-chan uint64) {
	owner = c.startOwner("a", Limits{ChunkBytes: smallChunkBytes})
	owner.setInterceptor(func(ctx context.Context, request objstore.Request, apply func() error) error {
		term := owner.findTerm(testLog)
		delay := storeLatency
		if term != nil && isChunkRequest(request, "PUT", term.getEnd()) {
			term.mutex.Lock()
			delay += burstChunkDuration * time.Duration(term.writingBytes) / smallChunkBytes
			term.mutex.Unlock()
		}
		if !syncutil.Sleep(ctx, delay) {
			return ctx.Err()
		}
		return apply()
	})
	for index := range burstWriteCount {
		request := c.acquireToken(makeBlindWrite(strings.Repeat("x", smallChunkBytes), fmt.Sprint("burst-", index)))
		sequences := make(chan uint64, 1)
		lastID, lastSequence = requestIDPrefix(request.ID[:]), sequences
		go func() {
			sequence, err := c.client.AppendIf(c.ctx, request)
			assert.NoError(c, err)
			sequences <- sequence
		}()
		time.Sleep(time.Millisecond)
	}
	return owner, lastID, lastSequence
}

func (c *testCluster) appendAfterConflicts(request *Request) uint64 {
	for {
		sequence, err := c.client.AppendIf(c.ctx, c.acquireToken(request))
		if err == nil {
			return sequence
		}
		require.ErrorIs(c, err, ErrConflict)
	}
}

func TestSmallWriteWaitsForOneChunkOfABurst(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		_, _, lastSequence := c.startBurst()
		burstStartTime := time.Now()
		for len(lastSequence) == 0 {
			startTime := time.Now()
			c.appendAfterConflicts(makeBlindWrite("1", "small"))
			require.Less(c, time.Since(startTime), burstChunkDuration*3/2)
		}
		require.Less(c, time.Since(burstStartTime), (burstWriteCount+1)*burstChunkDuration)
	})
}

func TestSmallWriteDoesNotOvertakeAWriteThatItMustFollow(t *testing.T) {
	for name, makeWrite := range map[string]func(owner *testOwner, lastID requestIDPrefix) *Request{
		"same key": func(*testOwner, requestIDPrefix) *Request { return makeBlindWrite("1", "small", lastBurstKey) },
		"key in the older window": func(owner *testOwner, _ requestIDPrefix) *Request {
			owner.rotateKeyWindows()
			return makeBlindWrite("1", lastBurstKey)
		},
		"evicted key": func(owner *testOwner, _ requestIDPrefix) *Request {
			owner.rotateKeyWindows()
			owner.rotateKeyWindows()
			return makeBlindWrite("1", lastBurstKey)
		},
		"same ID prefix": func(_ *testOwner, lastID requestIDPrefix) *Request {
			request := makeBlindWrite("1", "small")
			copy(request.ID[:], lastID[:])
			return request
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				owner, lastID, lastSequence := c.startBurst()
				sequence := c.appendAfterConflicts(makeWrite(owner, lastID))
				require.Greater(c, sequence, <-lastSequence)
			})
		})
	}
}

func (o *testOwner) rotateKeyWindows() {
	keys := &o.findTerm(testLog).keys
	keys.mutex.Lock()
	defer keys.mutex.Unlock()
	keys.byCollection[testCollection].rotateWindows(o.cluster.readClock())
}

func TestPlainAppendNeitherOvertakesNorIsOvertaken(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startBurst()
		plainResult := c.startAppend("plain")
		time.Sleep(time.Millisecond)
		c.appendAfterConflicts(makeBlindWrite("1", "small"))
		require.NoError(c, <-plainResult)
		require.True(c, assert.ObjectsAreEqual([]string{"plain", "small1"}, c.readValues()[burstWriteCount:]))
	})
}

func TestBarrierWaitsForOvertakenWrites(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		_, _, lastSequence := c.startBurst()
		c.appendAfterConflicts(makeBlindWrite("1", "small"))
		result, err := c.client.RunBarrier(c.ctx, testLog)
		require.NoError(c, err)
		require.Greater(c, result.EndSequence, <-lastSequence)
	})
}

func TestChunksAreLimitedOnlyOnASlowLinkWithSmallRequests(t *testing.T) {
	const maxBytes = 64 << 20
	var scheduler PriorityScheduler
	scheduler.RecordChunk(100, 100, 700*time.Millisecond)
	scheduler.RecordChunk(maxBytes, maxBytes, 2*time.Second)
	require.Equal(t, maxBytes, scheduler.LimitChunkBytes(maxBytes), "latency is no lack of bandwidth")
	require.False(t, scheduler.isDue)

	scheduler.RecordChunk(100, 100, 0)
	for range maxLimitedChunkCount - 1 {
		scheduler.RecordChunk(maxBytes, maxBytes, 2*time.Second)
		require.Equal(t, maxBytes/2, scheduler.LimitChunkBytes(maxBytes))
	}
	scheduler.RecordChunk(maxBytes, maxBytes, 2*time.Second)
	require.Equal(t, maxBytes, scheduler.LimitChunkBytes(maxBytes))
}
