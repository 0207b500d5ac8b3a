package proxy

import (
	"context"
	"math/rand/v2"
	"net"
	"runtime/pprof"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// freshNames never makes a search wait for names.
type freshNames struct{ nameSource }

func (freshNames) AreNamesFresh() bool { return true }

func (freshNames) GetNameAge() time.Duration { return 0 }

// searchPort is the public port of a proxy with one collection.
type searchPort struct {
	backend backend
	client  milvuspb.MilvusServiceClient
}

func startSearchPort(t *testing.T, collection *milvusapi.Collection) searchPort {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	env := newTestEnv(t)
	created, err := New(env, Config{})
	require.NoError(t, err)
	proxy := created.(*component)
	proxy.backend.nameResolver.logs = freshNames{env.Log}
	proxy.ApplyDirective(
		&seguepb.NodeDirective{Routing: &seguepb.Routing{Collections: []*milvusapi.Collection{collection}}},
	)
	go proxy.backend.slots.runSlots()
	server := proxy.startPublicServer(listener)
	connection, err := grpc.NewClient(listener.Addr().String(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	require.NoError(t, err)
	t.Cleanup(func() {
		isIdle := func() bool { return proxy.backend.inFlight.GetUsed() == 0 }
		assert.Eventually(t, isIdle, testTimeout, time.Millisecond)
		connection.Close()
		server.drainConnections(0)
		proxy.backend.slots.stopSlots()
		proxy.backend.closeRoutes()
		env.Peers.Close()
	})
	return searchPort{proxy.backend, milvuspb.NewMilvusServiceClient(connection)}
}

func (p searchPort) sendSearch(ctx context.Context, limit int, query float32) (*milvuspb.SearchResults, error) {
	group, _ := proto.Marshal(&commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{
		{Tag: "$0", Type: commonpb.PlaceholderType_FloatVector, Values: [][]byte{column.Cast[byte]([]float32{query})}},
	}})
	return p.client.Search(ctx, &milvuspb.SearchRequest{
		CollectionName: "products", ConsistencyLevel: commonpb.ConsistencyLevel_Eventually,
		SearchInput:  &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: group},
		SearchParams: []*commonpb.KeyValuePair{{Key: "topk", Value: strconv.Itoa(limit)}},
	})
}

func (p searchPort) checkRandomSearch(t *testing.T, random *rand.Rand) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	limit, query, expected := 1+random.IntN(testRowCount), float32(random.IntN(40)), listAllKeys()
	sortByDistance(expected, query)
	response, err := p.sendSearch(ctx, limit, query)
	assert.NoError(t, err)
	assert.Equal(t, expected[:limit], response.GetResults().GetIds().GetIntId().GetData(), response.GetStatus())
}

// forceSlots replaces the batcher's verdict until the next window.
func (p searchPort) forceSlots(prefersSlots bool) {
	b := p.backend.batcher
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.prefersSlots, b.windowStart = prefersSlots, readClock()
}

func TestInlineSearchesAreExactWithFailingReplicasWhileSlotsStartAndEnd(t *testing.T) {
	nodes := startNodes(t, 6)
	port := startSearchPort(t, makeCollection(nodes[:2], nodes[2:4], nodes[4:]))
	for index, fault := range map[int]responseHook{0: dropResponse, 2: refuseWith(seguepb.ReadError_READ_ERROR_UNAVAILABLE)} {
		var responseCount atomic.Int64
		nodes[index].setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
			if responseCount.Add(1)%20 == 0 {
				return fault(response)
			}
			return response
		})
	}
	var clients sync.WaitGroup
	var slottedCount atomic.Int64
	for seed := range uint64(8) {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(seed, 0))
			for index := range 150 {
				if seed == 0 {
					port.forceSlots(index%30 < 20)
				}
				if seed == 1 && index == 75 {
					_ = nodes[4].listener.Close()
				}
				port.checkRandomSearch(t, random)
				if port.backend.batcher.isSlotted.Load() {
					slottedCount.Add(1)
				}
			}
		})
	}
	clients.Wait()
	assert.Positive(t, slottedCount.Load())
	isUnslotted := func() bool { return !port.backend.batcher.isSlotted.Load() }
	assert.Eventually(t, isUnslotted, testTimeout, time.Millisecond, "an idle proxy has no slots")
}

func TestInlineSearchEndsAtItsDeadlineOrCancellationOrRefusal(t *testing.T) {
	nodes := startNodes(t, 1)
	port := startSearchPort(t, makeCollection(nodes))
	port.checkRandomSearch(t, rand.New(rand.NewPCG(1, 0)))

	nodes[0].setHook(refuseWith(seguepb.ReadError_READ_ERROR_INVALID))
	response, err := port.sendSearch(t.Context(), 1, 0)
	require.NoError(t, err)
	assert.Contains(t, response.GetStatus().GetReason(), "injected refusal")
	nodes[0].setHook(refuseWith(seguepb.ReadError_READ_ERROR_OVERLOADED))
	_, err = port.sendSearch(t.Context(), 1, 0)
	assert.Equal(t, codes.Unavailable, status.Code(err))

	ctx, cancel := context.WithCancel(t.Context())
	nodes[0].setHook(func(*seguepb.ReadResponse) *seguepb.ReadResponse {
		cancel()
		return nil
	})
	_, err = port.sendSearch(ctx, 1, 0)
	assert.Equal(t, codes.Canceled, status.Code(err))
	require.Eventually(t, func() bool { return nodes[0].canceledID.Load() != 0 }, testTimeout, time.Millisecond)

	ctx, stopTimer := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer stopTimer()
	_, err = port.sendSearch(ctx, 1, 0)
	assert.Error(t, err)
}

func TestSlotsAreOnlyForIndependentRequestsInSmallBatches(t *testing.T) {
	for name, test := range map[string]struct {
		batchCount, heldCount, concurrentCount, peakCount int64
		expected                                          bool
	}{
		"independent requests":        {40, 5, 6, 17, true},
		"16 slow synchronous clients": {40, 4, 9, 16, false},
		"16 fast synchronous clients": {80, 5, 6, 16, false},
		"a light load":                {40, 1, 1, 4, false},
		"saturation":                  {40, maxHeldReads, 100, 400, false},
	} {
		window := batchStatistics{
			test.batchCount,
			test.batchCount * test.heldCount,
			test.batchCount * test.concurrentCount,
		}
		assert.Equal(t, test.expected, window.prefersSlots(test.peakCount, 40), name)
	}
}

// occupyTurns makes every search of the collection wait until release is called.
func (p searchPort) occupyTurns() (queue *readQueue, release func()) {
	const turnCount = 100 * defaultReadLimit
	queue = &p.backend.router.table.Load().byID[1].queues[lightRead]
	queue.mutex.Lock()
	queue.runningCount = turnCount
	queue.mutex.Unlock()
	return queue, func() {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		queue.runningCount -= turnCount
		queue.startReadsLocked(readClock())
	}
}

func waitForQueueLength(t *testing.T, queue *readQueue, expectedLength int) {
	require.Eventually(t, func() bool {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		return queue.waiting.Len() == expectedLength
	}, testTimeout, time.Millisecond)
}

func TestInlineSearchesWaitForTheirTurnWithoutGoroutinesAndACanceledOneMakesNoCall(t *testing.T) {
	const searchCount = 200
	nodes := startNodes(t, 1)
	port := startSearchPort(t, makeCollection(nodes))
	queue, release := port.occupyTurns()
	var clients sync.WaitGroup
	for seed := range uint64(searchCount) {
		clients.Go(func() { port.checkRandomSearch(t, rand.New(rand.NewPCG(seed, 0))) })
	}
	waitForQueueLength(t, queue, searchCount)
	var stacks strings.Builder
	require.NoError(t, pprof.Lookup("goroutine").WriteTo(&stacks, 1))
	assert.NotContains(t, stacks.String(), "waitForTurn")

	ctx, cancel := context.WithCancel(t.Context())
	clients.Go(func() { _, _ = port.sendSearch(ctx, 1, 0) })
	waitForQueueLength(t, queue, searchCount+1)
	cancel()
	require.Eventually(t, func() bool {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		return queue.waiting.tickets[searchCount].waiter.(*read).caller.IsCanceled()
	}, testTimeout, time.Millisecond)
	release()
	clients.Wait()
	require.Eventually(t, func() bool { return port.backend.inFlight.GetUsed() == 0 }, testTimeout, time.Millisecond)
	assert.EqualValues(t, searchCount, nodes[0].requestCount.Load())
}

// A client sends no further call, strong or of another collection, while its connection has 4,096 open ones.
func TestSuspendedSearchesAreRefusedBeforeTheyFillTheirConnection(t *testing.T) {
	const searchCount = 4096
	port := startSearchPort(t, makeCollection(startNodes(t, 1)))
	queue, release := port.occupyTurns()
	queue.mutex.Lock()
	queue.rates.isSteep, queue.overload.startTime = true, readClock()+time.Hour
	queue.mutex.Unlock()
	var clients sync.WaitGroup
	var refusalCount atomic.Int64
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Hour)
	defer cancel()
	for index := range searchCount {
		clients.Go(func() {
			if _, err := port.sendSearch(ctx, 1, float32(index)); status.Code(err) == codes.Unavailable {
				refusalCount.Add(1)
			}
		})
	}
	assert.Eventually(t, func() bool { return refusalCount.Load() > searchCount/2 }, testTimeout, time.Millisecond)
	release()
	clients.Wait()
}
