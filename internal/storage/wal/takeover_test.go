package wal

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/columnartest"
	"github.com/segue-db/segue/internal/format/allcodecs"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/format/record/recordv1"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func (c *testCluster) waitForChunk(sequence uint64) {
	c.waitUntil("the chunk exists", func() bool { return c.readTypes()[sequence] != 0 })
}

func TestFenceSurvivesTrimAndStopsAPausedOwner(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous := c.startOwner("a", Limits{})
		c.appendValues("x")
		previous.pause()
		c.startOwner("b", Limits{})
		c.trimLog(c.appendValues("y") + 1)
		require.Equal(c, map[uint64]chunk.Type{1: chunk.Fence, 3: chunk.Fence}, c.readTypes())

		// Only the PUT reaches the bucket, so no probe reveals the fence first.
		previous.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if isChunkPut(request) {
				previous.interceptor.Store(nil)
				return apply()
			}
			return errInjected
		})
		previous.resume()
		_, err := previous.Append(c.ctx, makeRequest(1, 3, false))
		require.Error(c, err)
		assert.Nil(c, previous.interceptor.Load(), "the owner attempted its PUT")
		assert.Empty(c, c.readValues())
		assert.Zero(c, previous.getStatedEnd())
	})
}

func TestFenceBelowTheTrimPointDoesNotCount(t *testing.T) {
	runWithAndWithoutClaims(t, func(c *testCluster, hasClaims bool) {
		previous := c.startOwner("a", Limits{})
		successor := c.addOwner("b", Limits{})
		unblock := successor.blockRequests(
			func(request objstore.Request) bool { return isChunkRequest(request, "PUT", 2) },
		)
		successor.SetAssignments(successor.makeAssignments())
		time.Sleep(time.Second)
		fenceCount := c.letOwnerPassClaim(previous, 2, hasClaims)
		c.appendValues("2", "3", "4")
		c.trimLog(4 + fenceCount)
		unblock()
		successor.waitUntilActive()

		c.assignLog(successor)
		assert.Equal(c, 6+fenceCount, c.appendValues("6"))
		expected := map[uint64]chunk.Type{
			1:              chunk.Fence,
			2:              chunk.Fence,
			4 + fenceCount: chunk.Data,
			5 + fenceCount: chunk.Fence,
			6 + fenceCount: chunk.Data,
		}
		if hasClaims {
			expected[3] = chunk.Fence
		}
		assert.Equal(c, expected, c.readTypes())
		assert.False(c, previous.isActive())
	})
}

func TestRecoveryIgnoresAFenceThatReplacedATrimmedChunk(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous := c.startOwner("a", Limits{})
		_, err := previous.Append(c.ctx, makeRequest(1, 2, false))
		require.NoError(c, err)
		c.appendValues("x")
		previous.kill()
		successor := c.addOwner("b", Limits{})
		unblock := successor.blockRequests(
			func(request objstore.Request) bool { return isChunkRequest(request, "GET", 2) },
		)
		c.assignLog(successor, successor)
		successor.waitUntilActive()
		c.trimLog(3)
		c.putChunk(2, chunk.EncodeFence(chunk.Identity{Log: testLog, Sequence: 2}))
		unblock()

		response, err := successor.Append(c.ctx, makeRequest(1, 2, true))
		require.NoError(c, err)
		assert.Equal(c, seguepb.AppendOutcome_APPEND_OUTCOME_SEEN_SEQUENCE_EXPIRED, response.Outcome)
		assert.EqualValues(c, 3, successor.CollectReports()[0].FirstKnownSequence)
	})
}

func TestLatePutNeitherAcknowledgesNorRenewsTheLease(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous := c.startOwner("a", Limits{})
		previous.pauseAfterPut()
		result := make(chan *seguepb.AppendResponse, 1)
		go func() {
			response, _ := previous.Append(c.ctx, makeRequest(1, 2, false))
			result <- response
		}()
		c.waitForChunk(2)
		c.startOwner("b", Limits{})
		c.trimLog(c.appendValues("x"))

		// The key is free again, so the retry succeeds although the owner is fenced. A lost fence looks the same.
		previous.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if request.Method != "PUT" {
				return errInjected
			}
			return apply()
		})
		previous.bucketDown.Store(false)
		c.waitForChunk(2)
		time.Sleep(storeLatency)
		assert.Zero(c, previous.getStatedEnd())
		previous.interceptor.Store(nil)
		require.Zero(c, (<-result).GetSequence())
		assert.Zero(c, previous.getStatedEnd())
	})
}

func TestLeaseCountsFromTheStartOfAProbe(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		// A read of the recovery would be taken for the probe.
		<-owner.findTerm(testLog).resendWindowLoaded
		owner.etcdDown.Store(true)
		var probedAt atomic.Int64
		owner.setInterceptor(func(_ context.Context, _ objstore.Request, apply func() error) error {
			owner.bucketDown.Store(true)
			probedAt.Store(int64(c.readClock()))
			// A response after the end of the previous lease would renew nothing by itself.
			defer time.Sleep(renewalLead * 8 / 10)
			return apply()
		})
		c.waitUntil("a probe starts", func() bool { return probedAt.Load() != 0 })
		time.Sleep(leaseDuration * 95 / 100)
		assert.NotZero(c, owner.getStatedEnd())
		time.Sleep(time.Duration(probedAt.Load()) + leaseDuration - c.readClock())
		assert.Zero(c, owner.getStatedEnd())
	})
}

func TestProbeDuringAPutAlsoChecksTheNextSequence(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous := c.startOwner("a", Limits{})
		previous.pauseAfterPut()
		go func() { _, _ = previous.Append(c.ctx, makeRequest(1, 2, false)) }()
		c.waitForChunk(2)
		c.startOwner("b", Limits{})
		c.trimLog(c.appendValues("x"))

		// The owner's own sequence is absent, and the fence is at the next one.
		previous.blockRequests(func(request objstore.Request) bool { return request.Method == "PUT" })
		previous.bucketDown.Store(false)
		_, err := previous.GetReadIndex(c.ctx, &seguepb.LogRequest{Log: testLog})
		require.Error(c, err)
	})
}

func TestSuccessorWritesFenceThenKeyThenOutlastsTheLease(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous := c.startOwner("a", Limits{})
		time.Sleep(time.Second)
		previous.bucketDown.Store(true)
		initialKey, _ := previous.GetValue(c.ctx, formatKeyName(testLog))

		successor := c.addOwner("b", Limits{})
		unblock := successor.blockRequests(func(request objstore.Request) bool { return request.Method == "PUT" })
		c.assignLog(successor, successor)
		time.Sleep(3 * time.Second)
		key, _ := previous.GetValue(c.ctx, formatKeyName(testLog))
		require.Equal(c, initialKey, key, "the key is unchanged before the fence")

		successor.etcdDown.Store(true)
		unblock()
		time.Sleep(5 * time.Second)
		require.Equal(c, chunk.Fence, c.readTypes()[2])
		require.NotZero(c, previous.getStatedEnd(), "the predecessor renews its lease through etcd")
		require.False(c, successor.isActive())

		successor.etcdDown.Store(false)
		var changedAt time.Time
		c.waitUntil("the successor is active", func() bool {
			if key, _ := previous.GetValue(
				c.ctx,
				formatKeyName(testLog),
			); changedAt.IsZero() &&
				string(key) != string(initialKey) {
				changedAt = time.Now()
			}
			return successor.isActive()
		})
		assert.Greater(c, time.Since(changedAt), leaseDuration)
		assert.Zero(c, previous.getStatedEnd())
	})
}

func TestKeyConfirmsOnlyIfUnchangedSinceBeforeAProbe(t *testing.T) {
	for name, value := range map[string][]byte{"changed": []byte("other b"), "wiped": nil} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				owner := c.startOwner("a", Limits{})
				time.Sleep(time.Second)
				owner.bucketDown.Store(true)
				time.Sleep(3 * time.Second)
				require.NotZero(c, owner.getStatedEnd())

				c.setKey(formatKeyName(testLog), value)
				time.Sleep(leaseDuration)
				for range 100 {
					require.Zero(c, owner.getStatedEnd())
					time.Sleep(100 * time.Millisecond)
				}

				// A probe confirms the new value for the next outage.
				owner.bucketDown.Store(false)
				time.Sleep(2 * housekeepingInterval)
				owner.bucketDown.Store(true)
				time.Sleep(3 * time.Second)
				assert.NotZero(c, owner.getStatedEnd())
			})
		})
	}
}

func TestSuccessorSkipsTheWaitAfterARelease(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous := c.startOwner("a", Limits{})
		c.appendValues("x")
		successor := c.addOwner("b", Limits{})
		reassignedAt := time.Now()
		// The successor learns of the change first.
		c.assignLog(successor, successor)
		time.Sleep(50 * time.Millisecond)
		previous.Close()
		c.appendValues("y")
		assert.Less(c, time.Since(reassignedAt), leaseDuration/2)
		assert.Equal(
			c,
			map[uint64]chunk.Type{1: chunk.Fence, 2: chunk.Data, 3: chunk.Release, 4: chunk.Fence, 5: chunk.Data},
			c.readTypes(),
		)
		assert.Empty(c, previous.CollectReports())

		successor.Close()
		assert.Equal(c, chunk.Release, c.readTypes()[6])
		restartedAt := time.Now()
		c.startOwner("c", Limits{})
		assert.Less(c, time.Since(restartedAt), leaseDuration/2)
	})
}

func TestPlannedHandoverSucceedsWhileEtcdIsDown(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous, successor := c.startOwner("a", Limits{}), c.addOwner("b", Limits{})
		c.assignLog(previous, successor)
		previous.etcdDown.Store(true)
		successor.etcdDown.Store(true)
		c.assignLog(successor, successor)
		time.Sleep(releaseWaitTimeout / 2)
		c.assignLog(successor, previous)
		assert.EqualValues(c, 3, c.appendValues("x"))
	})
}

func TestOwnerWritesNoReleaseBeforeItsOwnWait(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{}).kill()
		second := c.addOwner("b", Limits{})
		c.assignLog(second, second)
		c.waitUntil("the fence is validated", second.hasWrittenKey)
		second.Close()
		require.Equal(c, map[uint64]chunk.Type{1: chunk.Fence, 2: chunk.Fence}, c.readTypes())
		startedAt := time.Now()
		c.startOwner("c", Limits{})
		assert.Greater(c, time.Since(startedAt), leaseDuration)
	})
}

func TestOwnerStopsStatingTheEndBeforeItsRelease(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		var statedEnds []uint64
		owner.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if isChunkRequest(request, "PUT", 2) || isChunkRequest(request, "PUT", 3) {
				statedEnds = append(statedEnds, owner.getStatedEnd())
			}
			return apply()
		})
		c.appendValues("x")
		owner.Close()
		assert.Equal(c, []uint64{2, 0}, statedEnds)
		assert.Equal(c, chunk.Release, c.readTypes()[3])
	})
}

func TestCloseReturnsWhileTheBucketIsDown(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		owner.bucketDown.Store(true)
		result := c.startAppend("x")
		time.Sleep(time.Second)
		owner.Close()
		c.startOwner("b", Limits{})
		require.NoError(c, <-result)
		assert.Equal(c, []string{"x"}, c.readValues())
	})
}

func TestFencedOwnerAcquiresAgainOnlyWithAFreshAssignment(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		first := c.startOwner("a", Limits{})
		second := c.startOwner("b", Limits{})
		time.Sleep(time.Minute)
		require.False(c, first.isActive())
		require.Len(c, c.readTypes(), 2)

		first.fresh.Store(true)
		first.waitUntilActive()
		time.Sleep(time.Minute)
		assert.True(c, first.isActive())
		assert.False(c, second.isActive())
		assert.Len(c, c.readTypes(), 3)
	})
}

func TestTakeoverOfALongLogWaitsOnlyForRecentChunks(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		const chunkCount = 9000
		collection, random := columnartest.NewSmallSchema(3), columnartest.NewRandom(1)
		var expected []string
		for sequence := uint64(1); sequence <= chunkCount; sequence++ {
			operation := []record.Operation{record.Insert, record.Upsert, record.Delete}[sequence%3]
			mutation := record.Mutation{
				Operation: operation,
				Rows:      columnartest.FillRows(random, collection, record.NewBatch(collection, operation), 2),
			}
			encoded, err := recordv1.Codec{}.Encode(collection, mutation)
			require.NoError(c, err)
			expected = append(
				expected,
				fmt.Sprint(schema.MakePosition(sequence, 0), operation, columnartest.FormatRows(mutation.Rows)),
			)
			data, _ := chunk.EncodeData(
				chunk.Identity{Log: testLog, Sequence: sequence},
				[]chunk.RequestID{{}},
				[]*seguepb.LogRecord{
					{CollectionId: testCollection, Range: fullRange, RowCount: 2, Version: 1, Data: encoded},
				},
			)
			c.putChunk(sequence, data)
		}
		owner := c.addOwner("a", Limits{})
		// After the fence, no read of an older chunk or of its checkpoint returns.
		var hasFence atomic.Bool
		var stalledCount atomic.Int64
		owner.setInterceptor(func(ctx context.Context, request objstore.Request, apply func() error) error {
			if request.Method == "PUT" {
				hasFence.Store(true)
			}
			isOlder := request.Key < catalog.FormatChunkKey(testLog, chunkCount+1-recoveryChunkCount)
			isChunkRead := request.Method == "GET" && strings.HasPrefix(request.Key, catalog.LogsPrefix)
			isCheckpoint := strings.HasPrefix(request.Key, formatCheckpointPrefix(testLog))
			if hasFence.Load() && isChunkRead && isOlder || isCheckpoint {
				stalledCount.Add(1)
				<-ctx.Done()
				return ctx.Err()
			}
			time.Sleep(storeLatency)
			return apply()
		})
		c.assignLog(owner, owner)
		owner.waitUntilActive()
		assert.EqualValues(c, chunkCount+2, c.appendValues("x"))
		assert.Less(c, owner.requestCount.Load()-stalledCount.Load(), int64(recoveryChunkCount+41))
		assert.EqualValues(c, chunkCount+1-recoveryChunkCount, owner.CollectReports()[0].FirstKnownSequence)

		// A generation 2 reader decodes every record, also those that the owner has not read.
		var decoded []string
		codecs := allcodecs.NewSet().Records
		require.NoError(c, c.client.ReadRange(c.ctx, testSelector, 1, chunkCount+2, func(batch Batch) error {
			for _, entry := range batch.Entries {
				mutation, err := record.Decode(codecs, collection, entry.Data)
				if err != nil || entry.Version != 1 {
					return fmt.Errorf("record of version %d at position %d: %w", entry.Version, entry.Position, err)
				}
				decoded = append(
					decoded,
					fmt.Sprint(entry.Position, mutation.Operation, columnartest.FormatRows(mutation.Rows)),
				)
			}
			return nil
		}))
		require.True(c, slices.Equal(expected, decoded), "decoded %d records, expected %d", len(decoded), len(expected))
	})
}

func TestSuccessorWaitsForASlowRelease(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous, successor := c.startOwner("a", Limits{}), c.addOwner("b", Limits{})
		time.Sleep(time.Second)
		unblock := previous.blockRequests(func(request objstore.Request) bool { return request.Method == "PUT" })
		go previous.Close()
		time.Sleep(time.Millisecond)
		c.assignLog(successor, successor)
		time.Sleep(2 * releaseWaitTimeout)
		unblock()
		successor.waitUntilActive()
		assert.Equal(c, map[uint64]chunk.Type{1: chunk.Fence, 2: chunk.Release, 3: chunk.Fence}, c.readTypes())
	})
}
