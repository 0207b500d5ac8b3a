package wal

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// makeKeyRequest returns a request for one row, with a token.
func (c *testCluster) makeKeyRequest(client *testClient, key string) *Request {
	records := makeRecords(key)
	records[0].RowCount = 1
	hash := make([]byte, keyHashBytes)
	copy(hash, key)
	request := &Request{
		Log: testLog, ID: NewRequestID(), CollectionID: testCollection, Records: records, KeyHashes: hash,
	}
	assert.NoError(c, client.AcquireToken(c.ctx, request))
	return request
}

// finishRequest appends request as a proxy does.
func (c *testCluster) finishRequest(client *testClient, request *Request) error {
	client.AppendInBatches(c.ctx, []*Request{request})
	for {
		_, err := client.AppendIf(c.ctx, request)
		if err != ErrConflict { //nolint:errorlint // AppendIf does not wrap it.
			return err
		}
		if err := client.AcquireToken(c.ctx, request); err != nil {
			return err
		}
	}
}

// runOpenLoop writes distinct keys through clients at random times, and returns the mean duration of a write.
func (c *testCluster) runOpenLoop(clients []*testClient, perSecond int, duration time.Duration) time.Duration {
	random, prefix := rand.New(rand.NewPCG(1, 2)), c.readClock().Milliseconds()
	durations := make([]time.Duration, perSecond*int(duration.Seconds()))
	var writers sync.WaitGroup
	for index := range durations {
		time.Sleep(time.Duration(random.ExpFloat64() * float64(time.Second) / float64(perSecond)))
		writers.Go(func() {
			client, startedAt := clients[index%len(clients)], time.Now()
			assert.NoError(c, c.finishRequest(client, c.makeKeyRequest(client, fmt.Sprint(prefix, "/", index))))
			durations[index] = time.Since(startedAt)
		})
	}
	writers.Wait()
	var total time.Duration
	for _, writeDuration := range durations {
		total += writeDuration
	}
	return total / time.Duration(len(durations))
}

// markBusy makes the owner state the longest interval for the next two seconds, and tells the client.
func (c *testCluster) markBusy(owner *testOwner) {
	term := owner.findTerm(testLog)
	term.mutex.Lock()
	term.pacer = batchPacer{windowStart: c.readClock(), interval: maxBatchInterval}
	term.mutex.Unlock()
	time.Sleep(statusMaxAge)
	require.NoError(c, c.client.CheckAppend(c.ctx, testLog))
}

func TestBatchIntervalFollowsThePutDurationAndTheLoad(t *testing.T) {
	for _, test := range []struct{ putMilliseconds, appendsPerSecond, expectedMilliseconds int }{
		{1, 100_000, 0}, {5, 100_000, 0}, {6, 1000, 16}, {6, 900, 0}, {15, 500, 32}, {21, 500, 32},
		{22, 250, 64}, {22, 240, 0}, {500, 100_000, 64},
	} {
		putDuration := time.Duration(test.putMilliseconds) * time.Millisecond
		interval := chooseBatchInterval(putDuration, float64(test.appendsPerSecond))
		assert.EqualValues(t, test.expectedMilliseconds, interval.Milliseconds(), "%+v", test)
	}
}

func TestOnlyABusyLogGetsBatchesAndTheyShareOneChunk(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		const putDuration = 25 * time.Millisecond
		clients := []*testClient{c.client, c.addClient(), c.addClient(), c.addClient()}
		owner := c.startOwner("a", Limits{})
		owner.setLatency(putDuration)
		assert.Less(c, c.runOpenLoop(clients, 100, 3*time.Second), 2*putDuration)
		require.Zero(c, owner.getCallCount("AppendBatch").Load())

		c.runOpenLoop(clients, 400, 3*time.Second)
		startedAt, firstEnd := time.Now(), owner.getStatedEnd()
		singleCount, batchCount := owner.getCallCount("AppendIf").Load(), owner.getCallCount("AppendBatch").Load()
		assert.Less(c, c.runOpenLoop(clients, 400, 3*time.Second), maxBatchInterval+putDuration/2)
		intervalCount := int64(time.Since(startedAt)/maxBatchInterval) + 1
		assert.Equal(c, singleCount, owner.getCallCount("AppendIf").Load())
		assert.LessOrEqual(c, owner.getCallCount("AppendBatch").Load()-batchCount, intervalCount*int64(len(clients)))
		assert.LessOrEqual(c, int64(owner.getStatedEnd()-firstEnd), intervalCount)
		assert.Len(c, c.readValues(), 2700)

		time.Sleep(2 * rateWindow)
		startedAt = time.Now()
		require.NoError(c, c.finishRequest(c.client, c.makeKeyRequest(c.client, "last")))
		assert.Equal(c, putDuration, time.Since(startedAt))
	})
}

func TestCallersThatWaitForEachWriteDoNotWaitForTheInterval(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		const putDuration, callerCount, writeCount = 25 * time.Millisecond, 32, 100
		owner := c.startOwner("a", Limits{})
		owner.setLatency(putDuration)
		startedAt := time.Now()
		var callers sync.WaitGroup
		for caller := range callerCount {
			callers.Go(func() {
				for index := range writeCount {
					request := c.makeKeyRequest(c.client, fmt.Sprint(caller, "/", index))
					assert.NoError(c, c.finishRequest(c.client, request))
					time.Sleep(time.Duration(1+caller) * 100 * time.Microsecond)
				}
			})
		}
		callers.Wait()
		assert.Positive(c, owner.getCallCount("AppendBatch").Load())
		assert.Less(c, time.Since(startedAt)/writeCount, 2*putDuration)
	})
}

func TestEachRequestOfABatchHasItsOwnOutcome(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		c.markBusy(owner)
		var requests []*Request
		for _, key := range []string{"x", "x", "dropped", "invalid", "y"} {
			requests = append(requests, c.makeKeyRequest(c.client, key))
		}
		requests[2].CollectionName, requests[3].KeyHashes = "unknown", nil
		require.False(c, c.client.AppendInBatches(c.ctx, requests))
		for index, expected := range []error{nil, ErrConflict, ErrCollectionDropped, ErrInvalidRecords, nil} {
			_, err := c.client.AppendIf(c.ctx, requests[index])
			require.ErrorIs(c, err, expected, "request %d", index)
		}
		assert.Equal(c, []string{"x", "y"}, c.readValues())
		assert.EqualValues(c, 1, owner.getCallCount("AppendBatch").Load())
	})
}

func TestBatchReportsAConflictBeforeItsChunkIsStored(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		c.markBusy(owner)
		first, second := c.makeKeyRequest(c.client, "x"), c.makeKeyRequest(c.client, "x")
		owner.blockRequests(func(request objstore.Request) bool { return request.Method == "PUT" })
		go c.client.AppendInBatches(c.ctx, []*Request{first})
		time.Sleep(time.Nanosecond)
		startedAt := time.Now()
		c.client.AppendInBatches(c.ctx, []*Request{second})
		_, err := c.client.AppendIf(c.ctx, second)
		require.ErrorIs(c, err, ErrConflict)
		assert.LessOrEqual(c, time.Since(startedAt), maxBatchInterval)
	})
}

func TestLargeRequestsAndThoseThatReadAreNotBatched(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		c.markBusy(owner)
		large, dependent := c.makeKeyRequest(c.client, "x"), c.makeKeyRequest(c.client, "y")
		large.Records[0].Data, dependent.DependsOnRead = []byte(strings.Repeat("x", maxBatchedAppendBytes)), true
		require.NoError(c, c.finishRequest(c.client, large))
		require.NoError(c, c.finishRequest(c.client, dependent))
		assert.Zero(c, owner.getCallCount("AppendBatch").Load())
	})
}

func TestBatchedRequestMayBeLoggedOnlyIfAnOwnerCanHaveReceivedIt(t *testing.T) {
	for name, test := range map[string]struct {
		inject      func(owner *testOwner)
		mayBeLogged bool
	}{
		"killed owner": {(*testOwner).kill, false},
		"paused owner": {(*testOwner).pause, true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				owner := c.startOwner("a", Limits{})
				c.markBusy(owner)
				request := c.makeKeyRequest(c.client, "x")
				test.inject(owner)
				require.False(c, c.client.AppendInBatches(c.ctx, []*Request{request}))
				assert.Equal(c, test.mayBeLogged, request.MayBeLogged)
			})
		})
	}
}

func TestAbandonedBatchedRequestIsLoggedOnce(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		c.markBusy(owner)
		request := c.makeKeyRequest(c.client, "x")
		ctx, cancel := context.WithCancel(c.ctx)
		cancel()
		require.False(c, c.client.AppendInBatches(ctx, []*Request{request}))
		require.True(c, request.MayBeLogged)
		_, err := c.client.AppendIf(c.ctx, request)
		require.NoError(c, err)
		time.Sleep(2 * maxBatchInterval)
		assert.EqualValues(c, 1, owner.getCallCount("AppendBatch").Load())
		assert.Equal(c, []string{"x"}, c.readValues())
	})
}

func TestBatchedWritesAreLoggedOnceAcrossAHandoverAndACrash(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		clients := []*testClient{c.client, c.addClient()}
		owners := []*testOwner{c.startOwner("a", Limits{}), c.addOwner("b", Limits{}), c.addOwner("c", Limits{})}
		for _, owner := range owners {
			owner.setLatency(25 * time.Millisecond)
		}
		time.AfterFunc(3*time.Second, func() { c.assignLog(owners[1], owners[0], owners[1]) })
		time.AfterFunc(7*time.Second, func() {
			// The chunk is stored, and no client learns that.
			owners[1].setInterceptor(func(_ context.Context, _ objstore.Request, apply func() error) error {
				defer owners[1].kill()
				return apply()
			})
		})
		time.AfterFunc(8*time.Second, func() { c.assignLog(owners[2], owners[2]) })
		c.runOpenLoop(clients, 300, 10*time.Second)
		assert.Positive(c, owners[0].getCallCount("AppendBatch").Load())
		assert.Positive(c, owners[1].getCallCount("AppendBatch").Load())
		assert.Len(c, c.readValues(), 3000)
	})
}

func TestBatchWithAnUnknownFieldIsRefused(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{})
		request := &seguepb.AppendIfRequest{Append: makeRequest(1, 2, false)}
		unknownField := protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1)
		request.Append.Records[0].ProtoReflect().SetUnknown(unknownField)
		owner, err := c.client.connectOwner("a")
		require.NoError(c, err)
		batch := &seguepb.AppendBatchRequest{Requests: []*seguepb.AppendIfRequest{request}}
		stream, err := owner.AppendBatch(c.ctx, batch)
		require.NoError(c, err)
		_, err = stream.Recv()
		assert.Equal(c, codes.FailedPrecondition, status.Code(err))
	})
}
