package query

import (
	"encoding"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/transport/readcodec"
)

// delayingResponder holds each response other than a refusal, and thus its read, until resume is closed.
type delayingResponder struct {
	responseChannel
	resume chan struct{}
}

func (r delayingResponder) QueueFrame(message encoding.BinaryAppender) error {
	response, isResponse := message.(*readcodec.Response)
	if isResponse && response.Error != seguepb.ReadError_READ_ERROR_OVERLOADED {
		<-r.resume
	}
	return r.responseChannel.QueueFrame(message)
}

func TestWaitingReadsOfAllConnectionsShareAMemoryLimit(t *testing.T) {
	const limitBytes, requestBytes, connectionCount = 160 << 20, 3 << 20, 8
	// This is far smaller in a frame than when it is compiled.
	integers := &seguepb.ValueSet{Integers: make([]int64, requestBytes/filterValueBytes)}
	terms := []*seguepb.SparseQuery{{Terms: make([][]byte, requestBytes/queryTermBytes)}}
	for name, large := range map[string]*seguepb.ReadRequest{
		"vectors":      {Search: &seguepb.Search{Vectors: make([]byte, requestBytes)}},
		"filter":       {Filter: &seguepb.Expression{Operands: []*seguepb.Expression{{Values: integers}}}},
		"hybrid terms": {SubSearches: []*seguepb.SubSearch{{Search: &seguepb.Search{SparseQueries: terms}}}},
	} {
		t.Run(name, func(t *testing.T) {
			runWithMemory(t, func(f *fixture, m *testMemory) {
				m.limitBytes.Store(limitBytes)
				f.loadStoredRows()
				responses := make(responseChannel, connectionCount+1)
				output := delayingResponder{responses, make(chan struct{})}
				sendWaitingRead := func(request *seguepb.ReadRequest) {
					request.CollectionId, request.ShardIds, request.TimeoutMs = collectionID, []uint32{0}, 1000
					frame, err := proto.Marshal(request)
					require.NoError(f.t, err)
					proxy := f.component.newConnection(f.t.Context(), output)
					require.NoError(f.t, proxy.admitReads([][]byte{frame}, f.component.scheduler.ReadClock()))
				}
				for range connectionCount {
					sendWaitingRead(large)
				}
				sendWaitingRead(&seguepb.ReadRequest{Search: &seguepb.Search{Vectors: make([]byte, 4096)}})
				const admittedCount = limitBytes / requestMemoryDivisor / requestBytes
				require.Len(f.t, responses, connectionCount-admittedCount)
				for range len(responses) {
					require.Equal(f.t, seguepb.ReadError_READ_ERROR_OVERLOADED, (<-responses).GetError())
				}
				close(output.resume)
				f.component.scheduler.StartWorkers()
				time.Sleep(2 * time.Second)
				require.Len(f.t, responses, admittedCount+1)
				require.Zero(f.t, f.component.requests.smallBytes.Load()+f.component.requests.largeBytes.Load())
			})
		})
	}
}

func TestRequestAboveTheLimitIsAdmittedAloneAndRefusesNoSmallerOne(t *testing.T) {
	requests := newRequestMemory(func() int64 { return 100 << 20 })
	require.NotNil(t, requests.tryAdmit(50<<20))
	require.Nil(t, requests.tryAdmit(50<<20))
	for range 3 {
		require.NotNil(t, requests.tryAdmit(1<<20))
		require.NotNil(t, requests.tryAdmit(4<<10))
	}
}

func TestLargeFramesOfAllConnectionsAreReceivedWithinAMemoryLimit(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const frameBytes = 1 << 20
		requests := newRequestMemory(func() int64 { return 5 * frameBytes * receiveMemoryDivisor })
		receptions := []receiveReservation{{node: requests}, {node: requests}, {node: requests}}
		for index := range 2 {
			require.True(t, receptions[index].waitForMemory(t.Context(), frameBytes))
		}
		var isReserved atomic.Bool
		go func() { isReserved.Store(receptions[2].waitForMemory(t.Context(), frameBytes)) }()
		receptions[0].releaseIfReceived([][]byte{{1}})
		synctest.Wait()
		require.False(t, isReserved.Load())
		receptions[0].releaseIfReceived([][]byte{make([]byte, frameBytes)})
		synctest.Wait()
		require.True(t, isReserved.Load())
	})
}

func TestStalledFrameDelaysOnlyOtherOversizedFramesAndOnlyBriefly(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		requests, startTime := newRequestMemory(func() int64 { return 1 << 30 }), time.Now()
		stalled, other := receiveReservation{node: requests}, receiveReservation{node: requests}
		require.True(t, stalled.waitForMemory(t.Context(), 64<<20))
		require.True(t, other.waitForMemory(t.Context(), 1<<20))
		require.Zero(t, time.Since(startTime))
		require.True(t, other.waitForMemory(t.Context(), 64<<20))
		require.Equal(t, receiveTimeout, time.Since(startTime))
		stalled.release()
		other.release()
		require.True(t, requests.receiveUnits.TryAcquire(receiveUnitCount))
	})
}
