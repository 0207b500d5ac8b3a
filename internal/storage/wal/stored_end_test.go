package wal

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func isStoredEndKey(key string) bool {
	return strings.Contains(key, "log-ends") || strings.HasPrefix(key, catalog.FormatSpanEndPrefix(testLog))
}

func (o *testOwner) failStoredEnds() {
	o.copiesFail.Store(true)
	o.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
		if request.Method == "PUT" && isStoredEndKey(request.Key) {
			return errInjected
		}
		return apply()
	})
}

func TestStoredEndRevealsLostLastChunks(t *testing.T) {
	runWithAndWithoutCopies(t, func(c *testCluster, hasCopies bool) {
		first := c.startOwner("a", Limits{})
		first.copiesFail.Store(!hasCopies)
		c.appendNumbers(5)
		c.requireStoredEnd(7, hasCopies)
		first.kill()
		for _, sequence := range []uint64{4, 5, 6} {
			c.replaceObject(formatTestKey(sequence), nil)
		}
		verification, err := VerifyLog(c.ctx, c.store, testLog, firstSequence, 0)
		require.NoError(c, err)
		require.Len(c, verification.Faults, 3)
		end, err := c.addClient().ReadIndex(c.ctx, testLog)
		require.NoError(c, err)
		require.EqualValues(c, 7, end)
		c.requireRefusal(c.startOwnerOfShards("b", Limits{}, makeShard(testCollection, 1)), 4)
		require.Len(c, c.repairLog(), 3)
	})
}

func TestWriteIsNotAcknowledgedUntilTheEndIsStored(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		owner.failStoredEnds()
		result := c.startAppend("x")
		time.Sleep(2 * appendAttemptTimeout)
		require.Empty(c, result, "neither the attempt nor its retry is acknowledged")
		require.ErrorIs(c, c.client.CheckAppend(c.ctx, testLog), ErrBackpressure)
		require.True(c, owner.CollectReports()[0].GetStalled())
		owner.setLatency(storeLatency)
		require.NoError(c, <-result)
	})
}

func TestSuccessorAcknowledgesNoChunkOfItsPredecessorUntilTheEndIsStored(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous, successor := c.startOwner("a", Limits{}), c.addOwner("b", Limits{})
		previous.failStoredEnds()
		successor.failStoredEnds()
		result := c.startAppend("x")
		c.waitForChunk(2)
		c.assignLog(successor, previous, successor)
		successor.waitUntilActive()
		time.Sleep(appendAttemptTimeout)
		require.Empty(c, result)
		successor.setLatency(storeLatency)
		require.NoError(c, <-result)
		require.Equal(c, []string{"x"}, c.readValues())
	})
}

func TestStoredEndsOfALongLogOverwriteNoKeyWithoutBound(t *testing.T) {
	const chunkCount, maxPutCount = 2100, 1024
	runCluster(t, func(c *testCluster) {
		owner, putCounts := c.startOwner("a", Limits{}), map[string]int{}
		owner.copiesFail.Store(true)
		owner.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if request.Method == "PUT" {
				putCounts[request.Key]++
				assert.LessOrEqual(c, putCounts[request.Key], maxPutCount, request.Key)
			}
			return apply()
		})
		for range chunkCount {
			sequence := c.appendValues("x")
			storedEnd, err := c.catalog.ReadLogEnd(c.ctx, testLog)
			require.NoError(c, err)
			require.Equal(c, sequence+1, storedEnd)
		}
		require.NoError(c, c.newArchiver().ArchiveRequests(c.ctx, firstSequence, chunkCount))
		counters, err := c.store.List(c.ctx, catalog.FormatSpanEndPrefix(testLog), "", 0)
		require.NoError(c, err)
		require.Len(c, counters, 1)
	})
}

func TestOwnerReplacesADamagedStoredEnd(t *testing.T) {
	runWithAndWithoutCopies(t, func(c *testCluster, hasCopies bool) {
		c.startOwner("a", Limits{}).copiesFail.Store(!hasCopies)
		c.requireStoredEnd(c.appendValues("x")+1, hasCopies)
		key := catalog.FormatSpanEndPrefix(testLog) + "0000000000001024"
		outdated, _, err := c.store.Get(c.ctx, key)
		require.NoError(c, err)
		for _, content := range [][]byte{nil, []byte("corrupt"), outdated} {
			c.replaceObject(key, content)
			c.requireStoredEnd(c.appendValues("y")+1, hasCopies)
		}
	})
}

func TestPausedOwnerNeitherAcknowledgesNorStatesTheEndAfterALostFence(t *testing.T) {
	for name, test := range map[string]struct{ hasEtcd, isWriting, isTrimmed bool }{
		"probe with etcd":      {hasEtcd: true},
		"probe without etcd":   {},
		"PUT with etcd":        {hasEtcd: true, isWriting: true},
		"PUT without etcd":     {isWriting: true},
		"PUT to a trimmed log": {isWriting: true, isTrimmed: true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				paused := c.startOwner("a", Limits{})
				time.Sleep(housekeepingInterval)
				paused.bucketDown.Store(true)
				paused.etcdDown.Store(true)
				loggedSequence := make(chan uint64, 1)
				if test.isWriting {
					go func() {
						response, _ := paused.Append(c.ctx, makeRequest(1, 2, false))
						loggedSequence <- response.GetSequence()
					}()
				} else {
					loggedSequence <- 0
				}
				c.startOwner("b", Limits{})
				// The stored end must suffice if the successor has written nothing.
				if !test.hasEtcd {
					c.appendValues("3", "4")
				}
				if test.isTrimmed {
					c.trimLog(5)
				}
				c.replaceObject(formatTestKey(2), nil)
				paused.etcdDown.Store(!test.hasEtcd)
				paused.bucketDown.Store(false)
				time.Sleep(2 * leaseDuration)
				require.Zero(c, <-loggedSequence)
				require.Zero(c, paused.getStatedEnd())
			})
		})
	}
}

func TestSuccessorWhoseFenceIsLostDuringItsWaitFencesAgain(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous, successor := c.startOwner("a", Limits{}), c.addOwner("b", Limits{})
		successor.fresh.Store(true)
		c.assignLog(successor, successor)
		c.waitForChunk(2)
		c.replaceObject(formatTestKey(2), nil)
		successor.waitUntilActive()
		require.Zero(c, previous.getStatedEnd())
	})
}

func TestWriteIsAcknowledgedOnceIfTheResponseOfTheStoredEndIsLost(t *testing.T) {
	runWithAndWithoutCopies(t, func(c *testCluster, hasCopies bool) {
		owner := c.startOwner("a", Limits{})
		owner.copiesFail.Store(!hasCopies)
		owner.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			err := apply()
			if err == nil && request.Method == "PUT" && isStoredEndKey(request.Key) {
				return errInjected
			}
			return err
		})
		c.requireStoredEnd(c.appendValues("x", "y")+1, hasCopies)
		require.Equal(c, []string{"x", "y"}, c.readValues())
	})
}

func TestPausedOwnerAcknowledgesNoLostChunkWhoseKeyASuccessorHasTaken(t *testing.T) {
	for _, hasResponse := range []bool{false, true} {
		runCluster(t, func(c *testCluster) {
			paused, resumed := c.startOwner("a", Limits{}), make(chan struct{})
			time.Sleep(time.Second)
			var hasSentChunk atomic.Bool
			paused.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
				if !isChunkRequest(request, "PUT", 2) || hasSentChunk.Swap(true) {
					<-resumed
				}
				err := apply()
				if !hasResponse {
					<-resumed
				}
				return err
			})
			paused.etcdDown.Store(true)
			loggedSequence := make(chan uint64, 1)
			go func() {
				response, _ := paused.Append(c.ctx, makeRequest(1, 2, false))
				loggedSequence <- response.GetSequence()
			}()
			c.waitForChunk(2)
			c.replaceObject(formatTestKey(2), nil)
			c.startOwner("b", Limits{})
			close(resumed)
			require.Zero(c, <-loggedSequence)
			require.Empty(c, c.readValues())
		})
	}
}
