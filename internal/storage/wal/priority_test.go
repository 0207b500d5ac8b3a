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

func TestBarrierWaitsForOvertakenWrites(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		_, _, lastSequence := c.startBurst()
		c.appendAfterConflicts(makeBlindWrite("1", "small"))
		endSequence, err := c.client.RunBarrier(c.ctx, testLog)
		require.NoError(c, err)
		require.Greater(c, endSequence, <-lastSequence)
	})
}

// countBurstChunks queues four requests of 13 MiB behind a slow PUT, and returns the number of their chunks.
func (c *testCluster) countBurstChunks(owner *testOwner) int {
	burstSequence := owner.findTerm(testLog).getEnd() + 1
	unblock := owner.blockRequests(func(request objstore.Request) bool { return request.Method == "PUT" })
	results := []<-chan error{c.startAppend(strings.Repeat("x", smallChunkBytes))}
	time.Sleep(time.Second)
	for range 4 {
		results = append(results, c.startAppend(strings.Repeat("x", 13<<20)))
	}
	time.Sleep(time.Second)
	unblock()
	for _, result := range results {
		require.NoError(c, <-result)
	}
	return int(owner.findTerm(testLog).getEnd() - burstSequence)
}

// On a store that limits each connection, smaller chunks have fewer parts and less throughput.
func TestSmallWriteDoesNotShrinkTheChunksOfABurst(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		require.NoError(c, <-c.startAppend("small"))
		require.Equal(c, 1, c.countBurstChunks(owner))
	})
}

func TestStoreLatencyAloneCausesNoPriorityChunk(t *testing.T) {
	var scheduler PriorityScheduler
	scheduler.RecordChunk(100, 700*time.Millisecond)
	scheduler.RecordChunk(64<<20, 2*time.Second)
	require.False(t, scheduler.isDue)
}
