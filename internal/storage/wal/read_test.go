package wal

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func (c *testCluster) readRange(from, end uint64) ([]string, error) {
	var consumer testConsumer
	err := c.client.ReadRange(c.ctx, testSelector, from, end, consumer.deliverBatch)
	return consumer.values, err
}

func TestFollowersShareOneStreamAndGetOnlyTheirSections(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		reader := c.addClient()
		c.assignLog(owner)
		lower := c.startFollower(reader, Selector{testLog, testCollection, lowerRange}, 1)
		upper := c.startFollower(reader, Selector{testLog, testCollection, upperRange}, 1)
		other := c.startFollower(reader, Selector{testLog, testCollection + 1, fullRange}, 1)
		time.Sleep(time.Second)
		sequence, err := c.client.Append(c.ctx, testLog, []Record{
			{testCollection, lowerRange, 1, 1, []byte("lower 1")},
			{testCollection, upperRange, 2, 2, []byte("upper")},
			{testCollection, lowerRange, 3, 1, []byte("lower 2")},
		})
		require.NoError(c, err)
		assert.Equal(c, []string{"lower 1", "lower 2"}, c.waitForValues(lower, sequence))
		sequence = c.appendValues("parent")
		assert.Equal(c, []string{"upper", "parent"}, c.waitForValues(upper, sequence))
		assert.Empty(c, c.waitForValues(other, sequence))
		assert.EqualValues(c, 1, owner.streamCount.Load())
		assert.Zero(c, reader.requestCount.Load(), "bucket requests")
	})
}

func TestFollowerCatchesUpFromTheBucketAndTheTail(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{TailBytes: 50_000})
		var expected []string
		for i := range 2*windowChunkCount + 20 {
			// Some sections are inside the first read of a chunk, and some are not.
			expected = append(expected, fmt.Sprint(i, strings.Repeat("x", i%3*prefixSize/2)))
		}
		c.appendValues(expected...)
		follower := c.startFollower(c.client, testSelector, 0)
		assert.Equal(c, append(expected, "live"), c.waitForValues(follower, c.appendValues("live")))
	})
}

func TestIndexLargerThanTheFirstReadIsDecoded(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		data, _ := chunk.EncodeData(
			chunk.Identity{Log: testLog, Sequence: 1},
			make([]chunk.RequestID, prefixSize),
			makeRequest(1, 0, false).Records,
		)
		c.putChunk(1, data)
		values, err := c.readRange(1, 2)
		require.NoError(c, err)
		assert.Equal(c, []string{"1"}, values)
	})
}

func TestFollowerUsesTheBucketWithoutAnOwner(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{})
		follower := c.startFollower(c.addClient(), testSelector, 1)
		assert.Equal(c, []string{"x"}, c.waitForValues(follower, c.appendValues("x")))
		assert.Equal(c, []string{"x", "y"}, c.waitForValues(follower, c.appendValues("y")))
	})
}

func TestSlowConsumerDelaysNoOtherAndMissesNothing(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{TailBytes: 4 << 20})
		fast := c.startFollower(c.client, testSelector, 1)
		slow, unblocked := &testConsumer{}, make(chan struct{})
		go func() {
			_ = c.client.Follow(c.ctx, testSelector, 1, func(batch Batch) error {
				<-unblocked
				return slow.deliverBatch(batch)
			})
		}()
		var sequence uint64
		const count = maxSubscriberBytes>>20 + 4
		for i := range count {
			sequence = c.appendValues(fmt.Sprint(i, strings.Repeat("x", 1<<20)))
		}
		values := c.waitForValues(fast, sequence)
		require.Len(c, values, count)
		feed := &c.client.getLog(testLog).feed
		feed.mutex.Lock()
		for _, consumer := range feed.subscribers {
			assert.Less(c, consumer.pending.byteCount, maxSubscriberBytes)
		}
		feed.mutex.Unlock()
		close(unblocked)
		assert.True(c, assert.ObjectsAreEqual(values, c.waitForValues(slow, sequence)))
	})
}

func TestReadOfATrimmedSequenceReturnsATypedError(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{TailBytes: 1})
		c.appendValues("2", "3", "4")
		c.trimLog(4)
		var trimmed *TrimmedError
		require.ErrorAs(c, <-c.startFollower(c.client, testSelector, 2).result, &trimmed)
		assert.Equal(c, TrimmedError{Log: testLog, Sequence: 2, TrimPoint: 4}, *trimmed)
		values, err := c.readRange(4, 5)
		require.NoError(c, err)
		assert.Equal(c, []string{"4"}, values)
	})
}

func TestChunkCountsOnlyIfALaterTrimPointShowsItUntrimmed(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		c.appendValues("2", "3")
		owner.kill()
		// During the read, chunk 2 is trimmed, and a paused successor's fence takes its key.
		replaceChunk := sync.OnceFunc(func() {
			c.trimLog(3)
			c.putChunk(2, chunk.EncodeFence(chunk.Identity{Log: testLog, Sequence: 2}))
		})
		c.client.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if isChunkRequest(request, "GET", 2) {
				replaceChunk()
			}
			return apply()
		})
		values, err := c.readRange(2, 4)
		require.ErrorIs(c, err, ErrTrimmed)
		assert.Empty(c, values)
	})
}

func TestAbsentChunkIsTheEndOnlyIfALaterTrimPointShowsItUntrimmed(t *testing.T) {
	for _, method := range []string{"GET", "LIST"} {
		t.Run(method, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				c.startOwner("a", Limits{})
				reader := c.addClient()
				end, err := reader.ReadIndex(c.ctx, testLog)
				require.NoError(c, err)
				require.EqualValues(c, 2, end)
				c.appendValues("2", "3")
				reader.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
					if request.Method == method && strings.HasPrefix(request.Key, catalog.LogsPrefix) {
						c.trimLog(4)
					}
					return apply()
				})
				end, err = reader.ReadIndex(c.ctx, testLog)
				require.NoError(c, err)
				assert.EqualValues(c, 4, end)
			})
		})
	}
}

func TestDamagedLogIsNeverSkipped(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		data, _ := chunk.EncodeData(
			chunk.Identity{Log: testLog, Sequence: 1},
			[]chunk.RequestID{{}},
			makeRequest(1, 0, false).Records,
		)
		c.putChunk(2, data)
		data[len(data)-1] ^= 1
		c.putChunk(1, data)
		// Chunk 1 has a wrong checksum, chunk 2 a wrong sequence, and chunk 3 is absent.
		for sequence := uint64(1); sequence <= 3; sequence++ {
			_, err := c.readRange(sequence, sequence+1)
			require.ErrorIs(c, err, format.ErrCorrupt)
		}
	})
}

func TestReadIndexIsRequestedAfterTheCallAndBatched(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		owner.setRPCInterceptor(func(_ context.Context, method string, handle func() (any, error)) (any, error) {
			if method == "GetReadIndex" {
				defer time.Sleep(ownerHedgeDelay - time.Millisecond)
			}
			return handle()
		})
		var callers sync.WaitGroup
		readIndex := func(expected uint64) {
			end, err := c.client.ReadIndex(c.ctx, testLog)
			assert.NoError(c, err)
			assert.Equal(c, expected, end)
		}
		callers.Go(func() { readIndex(2) })
		sequence := c.appendValues("x")
		for range 50 {
			callers.Go(func() { readIndex(sequence + 1) })
		}
		callers.Wait()
		assert.EqualValues(c, 2, owner.getCallCount("GetReadIndex").Load())
	})
}

func TestReadsContinueForAMinuteDuringEachOutage(t *testing.T) {
	for name, test := range map[string]struct {
		inject    func(c *testCluster, owner *testOwner)
		canAppend bool
		maxDelay  time.Duration
	}{
		"none":      {func(*testCluster, *testOwner) {}, true, 0},
		"etcd down": {func(_ *testCluster, owner *testOwner) { owner.etcdDown.Store(true) }, true, 0},
		"bucket down": {func(c *testCluster, owner *testOwner) {
			owner.bucketDown.Store(true)
			c.client.bucketDown.Store(true)
		}, false, 0},
		"bucket rejects every request": {func(c *testCluster, owner *testOwner) {
			reject := func(context.Context, objstore.Request, func() error) error { return objstore.ErrRejected }
			owner.setInterceptor(reject)
			c.client.setInterceptor(reject)
			c.startAppend("y")
		}, false, 0},
		"bucket hangs": {func(c *testCluster, owner *testOwner) {
			hang := func(ctx context.Context, _ objstore.Request, _ func() error) error { <-ctx.Done(); return ctx.Err() }
			owner.setInterceptor(hang)
			c.client.setInterceptor(hang)
		}, false, 0},
		"owner killed": {func(_ *testCluster, owner *testOwner) { owner.kill() }, false, 4 * storeLatency},
		"owner paused": {func(_ *testCluster, owner *testOwner) { owner.pause() }, false, 2*ownerHedgeDelay + 4*storeLatency},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				owner := c.startOwner("a", Limits{})
				follower := c.startFollower(c.client, testSelector, 1)
				sequence := c.appendValues("x")
				time.Sleep(time.Second)
				test.inject(c, owner)
				for i := range 200 {
					if test.canAppend && i%20 == 0 {
						sequence = c.appendValues("x")
					}
					calledAt := time.Now()
					end, err := c.client.ReadIndex(c.ctx, testLog)
					require.NoError(c, err)
					require.Equal(c, sequence+1, end)
					require.LessOrEqual(
						c,
						time.Since(calledAt),
						test.maxDelay,
						"simulated wait for a timeout or the bucket",
					)
					time.Sleep(300 * time.Millisecond)
					require.Equal(c, end, follower.getEnd())
					require.True(c, c.client.IsFresh(testLog, end))
				}
			})
		})
	}
}

func TestFreshnessCountsFromTheRequestOfAnAppliedReadIndex(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		require.False(c, c.client.IsFresh(testLog, 100))
		c.client.bucketDown.Store(true)
		owner.setRPCInterceptor(func(_ context.Context, _ string, handle func() (any, error)) (any, error) {
			defer time.Sleep(time.Second)
			return handle()
		})
		requestedAt := time.Now()
		first, err := c.client.ReadIndex(c.ctx, testLog)
		require.NoError(c, err)
		owner.resume()
		c.appendValues("x")
		second, err := c.client.ReadIndex(c.ctx, testLog)
		require.NoError(c, err)

		time.Sleep(time.Until(requestedAt.Add(MaxStaleness - time.Millisecond)))
		assert.False(c, c.client.IsFresh(testLog, first-1))
		assert.True(c, c.client.IsFresh(testLog, first))
		time.Sleep(time.Millisecond)
		assert.False(c, c.client.IsFresh(testLog, first))
		assert.True(c, c.client.IsFresh(testLog, second))
	})
}

func TestIdleFollowersSendOneRequestEveryTwoSecondsAndStayFresh(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		for range 10 {
			c.startFollower(c.client, testSelector, 1)
		}
		time.Sleep(time.Second)
		callCount, probeCount := owner.getCallCount("GetReadIndex").Load(), owner.requestCount.Load()
		for range 60 {
			time.Sleep(time.Second)
			require.True(c, c.client.IsFresh(testLog, 2))
		}
		assert.InDelta(c, 30, owner.getCallCount("GetReadIndex").Load()-callCount, 1)
		assert.InDelta(c, 120, owner.requestCount.Load()-probeCount, 2)
		assert.Zero(c, c.client.requestCount.Load())
	})
}

func TestTrimPointIsStoredBeforeAnyDeletionAndNeverDecreases(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{})
		c.appendValues("2", "3", "4", "5")
		var deleteCount atomic.Int64
		c.client.setInterceptor(func(ctx context.Context, request objstore.Request, apply func() error) error {
			if request.Method == "DELETE" {
				deleteCount.Add(1)
				trimPoint, err := c.catalog.ReadTrimPoint(ctx, testLog)
				assert.NoError(c, err)
				assert.EqualValues(c, 5, trimPoint)
			}
			return apply()
		})
		require.NoError(c, c.client.Trim(c.ctx, testLog, 5))
		assert.EqualValues(c, 7, deleteCount.Load(), "three chunks, their copies and the claim of the fence")
		c.trimLog(3)
		trimPoint, err := c.catalog.ReadTrimPoint(c.ctx, testLog)
		require.NoError(c, err)
		assert.EqualValues(c, 5, trimPoint)
		assert.Equal(c, []string{"5"}, c.readValues())
	})
}

func TestTrimResumesAndRemovesARecreatedChunkWithoutReadingFences(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		const end = 2*listPageSize + 10
		expected := map[uint64]chunk.Type{}
		for sequence := uint64(1); sequence < end; sequence++ {
			identity := chunk.Identity{Log: testLog, Sequence: sequence}
			if sequence%100 == 1 {
				expected[sequence] = chunk.Fence
				c.putChunk(sequence, chunk.EncodeFence(identity))
			} else {
				c.putChunk(sequence, chunk.EncodeRelease(identity))
			}
		}
		ctx, cancel := context.WithCancel(c.ctx)
		c.client.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if isChunkRequest(request, "DELETE", 500) {
				cancel()
			}
			return apply()
		})
		require.Error(c, c.client.Trim(ctx, testLog, end))

		restarted := c.addClient()
		var readCount atomic.Int64
		restarted.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if request.Method == "GET" && strings.HasPrefix(request.Key, catalog.LogsPrefix) {
				sequence, _ := catalog.ParseChunkKey(request.Key)
				assert.NotContains(c, expected, sequence)
				assert.LessOrEqual(c, readCount.Add(1), int64(6), "two reads for each of three listed pages")
			}
			return apply()
		})
		require.NoError(c, restarted.Trim(c.ctx, testLog, 1))
		require.Equal(c, expected, c.readTypes())
		requestCount := restarted.requestCount.Load()
		require.NoError(c, restarted.Trim(c.ctx, testLog, end))
		assert.Equal(c, requestCount, restarted.requestCount.Load())

		c.putChunk(2, chunk.EncodeRelease(chunk.Identity{Log: testLog, Sequence: 2}))
		time.Sleep(FullScanInterval)
		require.NoError(c, restarted.Trim(c.ctx, testLog, end))
		assert.Equal(c, expected, c.readTypes())
	})
}

// countChunkReads counts the client's requests for chunks from now on.
func (c *testCluster) countChunkReads() *atomic.Int64 {
	var count atomic.Int64
	c.client.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
		if strings.HasPrefix(request.Key, catalog.LogsPrefix) {
			count.Add(1)
		}
		return apply()
	})
	return &count
}

func TestSuccessorServesTheUnflushedChunksOfEarlierOwnersFromMemory(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		first := c.startOwner("a", Limits{})
		var values []string
		for index := range 2 * windowChunkCount {
			values = append(values, fmt.Sprint(index))
		}
		end := c.appendValues(values...) + 1
		first.kill()
		second := c.startOwner("b", Limits{})
		second.SetAssignments(
			second.makeAssignments(
				&seguepb.ShardLogState{CollectionId: testCollection, Range: fullRange, FlushSequence: 12},
			),
		)
		time.Sleep(2 * flushedRetention)

		readCount, consumer := c.countChunkReads(), &testConsumer{}
		selector := Selector{Log: testLog, CollectionID: testCollection, Range: fullRange}
		require.NoError(c, c.client.ReadRange(c.ctx, selector, 12, end, consumer.deliverBatch))
		read, _ := consumer.getState()
		require.Equal(c, values[10:], read)
		require.Zero(c, readCount.Load())

		// The flushed chunks are in the bucket only.
		consumer = &testConsumer{}
		require.NoError(c, c.client.ReadRange(c.ctx, selector, 1, end, consumer.deliverBatch))
		read, _ = consumer.getState()
		require.Equal(c, values, read)
	})
}

func TestOnlyTheLocalServersOwnLogsAreReadWithoutAnRPC(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		other, owner := c.addOwner("b", Limits{}), c.startOwner("a", Limits{})
		end := c.appendValues("1", "2") + 1
		readCount := c.countChunkReads()
		for _, local := range []*testOwner{other, owner} {
			c.client.SetLocalServer(local.Server)
			values, err := c.readRange(1, end)
			require.NoError(c, err)
			require.Equal(c, []string{"1", "2"}, values)
			require.EqualValues(c, 1, owner.getCallCount("ReadTail").Load())
		}
		require.Zero(c, readCount.Load())
	})
}

func TestIdleCollectionSkipsEvictedChunksWithoutTheBucket(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{TailBytes: 1})
		end := c.appendValues("1", "2", "3") + 1
		readCount := c.countChunkReads()
		for collectionID, expectedValues := range [][]string{nil, {"1", "2", "3"}} {
			consumer := &testConsumer{}
			selector := Selector{
				Log:          testLog,
				CollectionID: testCollection + 1 - uint64(collectionID),
				Range:        fullRange,
			}
			require.NoError(c, c.client.ReadRange(c.ctx, selector, 1, end, consumer.deliverBatch))
			values, readEnd := consumer.getState()
			require.Equal(c, expectedValues, values)
			require.Equal(c, end, readEnd)
			require.Equal(c, expectedValues == nil, readCount.Load() == 0)
		}
	})
}
