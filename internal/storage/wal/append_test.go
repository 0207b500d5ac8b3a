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
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestWriteIsAcknowledgedAndPushedOnlyAfterItsPut(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		follower := c.startFollower(c.client, testSelector, 1)
		unblock := owner.blockRequests(func(request objstore.Request) bool { return request.Method == "PUT" })
		result := c.startAppend("x")
		time.Sleep(2 * time.Second)
		values, end := follower.getState()
		assert.Empty(c, result)
		assert.Empty(c, values)
		assert.EqualValues(c, 2, end)
		assert.EqualValues(c, 2, owner.getStatedEnd())

		unblock()
		require.NoError(c, <-result)
		assert.Equal(c, []string{"x"}, c.waitForValues(follower, 2))
	})
}

func TestConcurrentAppendsShareChunksUpToTheSizeLimit(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{ChunkBytes: 25 * (recordOverheadBytes + 3)})
		var results []<-chan error
		for i := range 100 {
			results = append(results, c.startAppend(fmt.Sprintf("%03d", i)))
		}
		for _, result := range results {
			require.NoError(c, <-result)
		}
		types, values := c.readBucket()
		assert.Len(c, values, 100)
		assert.Contains(c, []int{1 + 4, 1 + 5}, len(types))
	})
}

func TestRetriedPutSendsIdenticalBytesAndReadsBack(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		var putCount atomic.Int64
		owner.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			err := apply()
			if request.Method == "PUT" && request.Key == formatTestKey(2) && putCount.Add(1) <= 3 {
				return errInjected
			}
			return err
		})
		assert.EqualValues(c, 2, c.appendValues("x"))
		assert.EqualValues(c, 4, putCount.Load())
		assert.EqualValues(c, 3, c.appendValues("y"))
		assert.Equal(c, []string{"x", "y"}, c.readValues())
	})
}

func TestHedgedPutCompletesBeforeAStraggler(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		var putCount atomic.Int64
		unblock := owner.blockRequests(
			func(request objstore.Request) bool { return isChunkPut(request) && putCount.Add(1) == 1 },
		)
		c.appendValues("x", "y")
		unblock()
		time.Sleep(time.Second)
		assert.Equal(c, []string{"x", "y"}, c.readValues())
	})
}

func TestRetryAfterALostResponseIsAppliedOnce(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		owner.setRPCInterceptor(func(_ context.Context, method string, handle func() (any, error)) (any, error) {
			response, err := handle()
			if method == "AppendIf" && owner.getCallCount(method).Load() < 3 {
				return nil, errInjected
			}
			return response, err
		})
		assert.EqualValues(c, 2, c.appendValues("x"))
		assert.Equal(c, []string{"x"}, c.readValues())
	})
}

func TestConcurrentAttemptsOfOneRequestAreAppliedOnce(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		var attempts sync.WaitGroup
		for i := range 4 {
			attempts.Go(func() {
				time.Sleep(time.Duration(i) * storeLatency / 2)
				response, err := owner.Append(c.ctx, makeRequest(1, 2, i > 0))
				assert.NoError(c, err)
				assert.EqualValues(c, 2, response.GetSequence())
			})
		}
		attempts.Wait()
		assert.Equal(c, []string{"1"}, c.readValues())
	})
}

// pauseAfterPut makes the owner apply its next PUT and then answer nothing.
func (o *testOwner) pauseAfterPut() {
	o.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
		err := apply()
		if isChunkPut(request) {
			o.pause()
			return errInjected
		}
		return err
	})
}

func TestSuccessorDeduplicatesARetryToAPausedOwner(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous := c.startOwner("a", Limits{})
		previous.pauseAfterPut()
		pausedAt := time.Now()
		result := c.startAppend("x")
		time.Sleep(1500 * time.Millisecond)
		c.startOwner("b", Limits{})
		require.NoError(c, <-result)
		assert.Less(c, time.Since(pausedAt), 4*time.Second, "simulated time until writes resume")
		assert.Equal(c, []string{"x"}, c.readValues())
	})
}

func TestOutcomeIsUnknownIfTheTableStartsAfterTheSeenSequence(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		previous := c.startOwner("a", Limits{})
		previous.pauseAfterPut()
		result := c.startAppend("x")
		time.Sleep(time.Second)
		c.trimLog(3)
		c.startOwner("b", Limits{})
		err := <-result
		require.ErrorIs(c, err, ErrOutcomeUnknown)
		require.NotErrorIs(c, err, ErrNotLogged)
		assert.Empty(c, c.readValues(), "the trimmed write is not applied again")
	})
}

func TestDelayedFirstAttemptIsRefusedAfterEviction(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{RequestCount: 2})
		_, err := owner.Append(c.ctx, makeRequest(1, 2, true))
		require.NoError(c, err)
		time.Sleep(ResendWindow)
		c.appendValues("x", "y", "z")
		response, err := owner.Append(c.ctx, makeRequest(1, 2, false))
		require.NoError(c, err)
		assert.Equal(c, seguepb.AppendOutcome_APPEND_OUTCOME_SEEN_SEQUENCE_EXPIRED, response.Outcome)
		assert.Equal(c, []string{"1", "x", "y", "z"}, c.readValues())
	})
}

func TestUnsentRequestWithAnExpiredSeenSequenceSucceeds(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{RequestCount: 1})
		require.NoError(c, c.client.CheckAppend(c.ctx, testLog))
		outdated := c.client.getLog(testLog).getCachedStatus()
		for id := range byte(3) {
			_, err := owner.Append(c.ctx, makeRequest(id, 2+uint64(id), false))
			require.NoError(c, err)
		}
		// The client receives the status only after the eviction, as if it had been paused.
		time.Sleep(ResendWindow + 2*housekeepingInterval)
		c.client.storeStatus(c.client.getLog(testLog).route.Load(), outdated.AppendStatus)
		c.appendValues("x")
		// The first attempt has an expired seen sequence, and the second an expired token.
		assert.EqualValues(c, 3, owner.getCallCount("AppendIf").Load())
	})
}

func TestUnreachableOwnerGivesARefusal(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		require.ErrorIs(c, <-c.startAppend("unassigned"), ErrNoOwner)
		require.ErrorIs(c, c.client.CheckAppend(c.ctx, testLog), ErrNoOwner)
		owner := c.startOwner("a", Limits{})
		c.appendValues("x")
		owner.kill()
		time.Sleep(time.Millisecond)
		// The cached status leads to an attempt, which gRPC cannot send.
		require.ErrorIs(c, <-c.startAppend("y"), ErrNoOwner)
	})
}

func TestRefusalAfterAnAmbiguousAttemptIsAnUnknownOutcome(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		owner.setRPCInterceptor(func(_ context.Context, method string, handle func() (any, error)) (any, error) {
			switch {
			case method != "AppendIf":
				return handle()
			case owner.getCallCount(method).Load() == 1:
				return nil, errInjected
			}
			return &seguepb.AppendResponse{Outcome: seguepb.AppendOutcome_APPEND_OUTCOME_BACKPRESSURE}, nil
		})
		err := <-c.startAppend("x")
		require.ErrorIs(c, err, ErrOutcomeUnknown)
		require.NotErrorIs(c, err, ErrNotLogged)
	})
}

func TestInvalidRecordsAreRefused(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		for _, records := range [][]Record{
			{{CollectionID: testCollection, Range: fullRange, RowCount: -1, Version: 1}},
			{{CollectionID: testCollection, Range: fullRange, RowCount: 1<<32 + 1, Version: 1}},
			{{CollectionID: testCollection, Range: fullRange, RowCount: 1}},
			{{CollectionID: testCollection, RowCount: 1, Version: 1}},
		} {
			_, err := c.client.Append(c.ctx, testLog, records)
			require.ErrorIs(c, err, ErrInvalidRecords)
		}
		_, err := c.client.AppendIf(
			c.ctx,
			&Request{Log: testLog, CollectionID: testCollection, Records: makeRecords("x")},
		)
		require.ErrorContains(c, err, "the request has no token")
		request := makeRequest(1, 2, false)
		request.RequestId = []byte{1}
		response, err := owner.Append(c.ctx, request)
		require.NoError(c, err)
		assert.Equal(c, seguepb.AppendOutcome_APPEND_OUTCOME_INVALID, response.Outcome)
		assert.Empty(c, c.readValues())
	})
}

func TestUnflushedBytesCauseBackpressureUntilAFlush(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{UnflushedBytes: 100_000})
		value := strings.Repeat("x", 60_000)
		c.appendValues(value)
		require.NoError(c, c.client.CheckAppend(c.ctx, testLog))
		c.appendValues(value)
		require.ErrorIs(c, c.client.CheckAppend(c.ctx, testLog), ErrBackpressure)
		// A request that passed its check earlier is accepted up to the hard limit.
		last := c.appendValues(value)
		require.ErrorIs(c, <-c.startAppend(value), ErrBackpressure)
		assert.Len(c, c.readValues(), 3)
		assert.True(c, owner.CollectReports()[0].Backpressure)

		owner.SetAssignments(
			owner.makeAssignments(
				&seguepb.ShardLogState{CollectionId: testCollection, Range: fullRange, FlushSequence: last},
			),
		)
		time.Sleep(statusMaxAge)
		require.NoError(c, c.client.CheckAppend(c.ctx, testLog))
		c.appendValues(value)
	})
}

func TestFullQueueAndStalledPutCauseBackpressure(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{QueueBytes: 10_000})
		for _, test := range []struct {
			size  int
			delay time.Duration
		}{{20_000, time.Second}, {1, 2 * stallTimeout}} {
			unblock := owner.blockRequests(func(request objstore.Request) bool { return request.Method == "PUT" })
			result := c.startAppend(strings.Repeat("x", test.size))
			time.Sleep(test.delay)
			require.ErrorIs(c, c.client.CheckAppend(c.ctx, testLog), ErrBackpressure)
			require.ErrorIs(c, <-c.startAppend("refused"), ErrBackpressure)
			unblock()
			require.NoError(c, <-result)
		}
		assert.Len(c, c.readValues(), 2)
	})
}

func TestReportCountsUnflushedRowsAcrossSplitAndTakeover(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		c.appendValues("2", "3", "4")
		lower := &seguepb.ShardLogState{CollectionId: testCollection, ShardId: 1, Range: lowerRange, FlushSequence: 5}
		upper := &seguepb.ShardLogState{CollectionId: testCollection, ShardId: 2, Range: upperRange, FlushSequence: 3}
		idle := &seguepb.ShardLogState{CollectionId: testCollection + 1, Range: fullRange, FlushSequence: 1}
		checkReport := func(owner *testOwner, expectedEnd uint64) {
			// A directive that omits one child must not discard the other child's rows.
			owner.SetAssignments(owner.makeAssignments(lower))
			owner.SetAssignments(owner.makeAssignments(lower, upper, idle))
			report := owner.CollectReports()[0]
			assert.EqualValues(c, 1, report.FirstKnownSequence)
			assert.Equal(c, expectedEnd, report.EndSequence)
			assert.Zero(c, report.Shards[0].UnflushedRows)
			assert.EqualValues(c, 4, report.Shards[1].UnflushedRows)
			assert.EqualValues(c, 2*chunk.GetRecordSize(1), report.Shards[1].UnflushedBytes)
			assert.Zero(c, report.Shards[2].UnflushedRows)
		}
		assert.Len(c, owner.CollectReports()[0].PutLatenciesUs, 3)
		assert.Empty(c, owner.CollectReports()[0].PutLatenciesUs)
		checkReport(owner, 5)
		owner.kill()
		checkReport(c.startOwner("b", Limits{}), 6)
	})
}

func TestDroppedCollectionIsRefusedAfterRefreshAndAfterTakeover(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		first := c.startOwner("a", Limits{UnflushedBytes: 1000})
		c.appendValues(strings.Repeat("x", 2000))
		c.setCollections(7)
		c.runBarrier()
		require.ErrorIs(c, <-c.startAppend("y"), ErrCollectionDropped)
		require.NoError(c, c.client.CheckAppend(c.ctx, testLog), "a dropped collection causes no backpressure")

		// A collection that is newer than the owner's view is accepted.
		c.setCollections(7, 8)
		records := []Record{{CollectionID: 8, Range: fullRange, RowCount: 1, Version: 1}}
		_, err := c.client.Append(c.ctx, testLog, records)
		require.NoError(c, err)

		// The first owner regains the log, although its view predates the drop.
		second := c.addOwner("b", Limits{})
		c.assignLog(second, first, second)
		c.setCollections(7)
		c.runBarrier()
		c.assignLog(first, first, second)
		_, err = c.client.Append(c.ctx, testLog, records)
		require.ErrorIs(c, err, ErrCollectionDropped)
	})
}

func TestFencedOwnerDoesNotConfirmADirectoryRefresh(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		c.putChunk(2, chunk.EncodeFence(chunk.Identity{Log: testLog, Sequence: 2}))
		require.NotZero(c, owner.getStatedEnd(), "the lease is still valid")
		_, err := owner.RunBarrier(c.ctx, &seguepb.LogRequest{Log: testLog})
		require.Error(c, err)
	})
}

func TestReplicaLagsAfterMaxLagBehindTheReadIndex(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{})
		sequence := c.appendValues("1")
		_, err := c.client.ReadIndex(c.ctx, testLog)
		require.NoError(c, err)
		require.False(c, c.client.IsLagging(testLog, sequence))
		time.Sleep(maxLag)
		require.True(c, c.client.IsLagging(testLog, sequence))
		require.False(c, c.client.IsLagging(testLog, sequence+1))
	})
}
