package query

import (
	"context"
	"encoding"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/query/scheduler"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/storage/filecache"
	"github.com/segue-db/segue/internal/transport/framed"
)

type requestFrame struct{ request *seguepb.ReadRequest }

func (f requestFrame) AppendBinary(buffer []byte) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buffer, f.request)
}

// The requests name no shard or an absent one, so each is answered with an error from its own path: inline,
// after a detach, as a scan, after a read index, or at admission.
func TestEveryRequestOfABatchGetsOneResponse(t *testing.T) {
	logger := slog.New(slog.DiscardHandler)
	cache, err := filecache.New(t.TempDir(), nil, logger)
	require.NoError(t, err)
	c := New(&node.Env{Logger: logger, Cache: cache}, Config{}).(*component)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go func() { _ = c.Run(ctx) }()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer framed.Serve(listener, framed.Reads, nil, nil, 0, "", logger, c.ServeReads).Close()
	connection, err := framed.Dialer{}.Dial(ctx, listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()

	search := &seguepb.Search{Probes: [][]byte{{}}}
	for _, batchSize := range []uint64{1, 3, 320} {
		expected := map[uint64]seguepb.ReadError{}
		for id := uint64(1); id <= batchSize; id++ {
			request := &seguepb.ReadRequest{RequestId: id, Search: search, Strong: id%7 == 0}
			if expected[id] = seguepb.ReadError_READ_ERROR_INVALID; id%5 == 0 {
				request.Search = nil
			} else if id%11 == 0 {
				request.ShardIds, expected[id] = []uint32{1}, seguepb.ReadError_READ_ERROR_UNAVAILABLE
			} else if id%13 == 0 {
				request.ProtoReflect().SetUnknown([]byte{0xf8, 0x07, 1}) // Field 127.
				expected[id] = seguepb.ReadError_READ_ERROR_UNAVAILABLE
			}
			require.NoError(t, connection.QueueFrame(requestFrame{request}))
		}
		for connection.Flush(); len(expected) > 0; {
			frames, err := connection.ReceiveFrames()
			require.NoError(t, err)
			for _, frame := range frames {
				response := &seguepb.ReadResponse{}
				require.NoError(t, proto.Unmarshal(frame, response))
				require.Equal(t, expected[response.RequestId], response.Error)
				delete(expected, response.RequestId)
			}
		}
	}
	cancel()
	_, err = connection.ReceiveFrames()
	require.Error(t, err, "a node that stops closes its connections")
}

func TestCancellationStopsOnlyTheReadWithItsID(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.assignManifest(f.updateManifest(func(*seguepb.Manifest) {}))
		count := &seguepb.ReadRequest{RequestId: 7, CollectionId: collectionID, ShardIds: []uint32{0}, Count: true}
		for canceledID, expected := range map[uint64]seguepb.ReadError{
			7: seguepb.ReadError_READ_ERROR_CANCELED, 8: seguepb.ReadError_READ_ERROR_NONE,
		} {
			// The worker of the previous read could otherwise execute count before the admission of the next frame.
			synctest.Wait()
			response := f.sendRequests(count, &seguepb.ReadRequest{RequestId: canceledID, Cancel: true})
			require.Equal(t, expected, response.GetError())
		}
	})
}

func TestPanicFailsOnlyItsReadAndIsNotRetryable(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		r := readPool.New().(*read)
		r.Context, r.connection = t.Context(), f.component.newConnection(t.Context(), nil)
		r.views = []*shard.View{nil}
		response := r.computeResponse()
		require.Equal(f.t, seguepb.ReadError_READ_ERROR_INVALID, response.GetError())
		require.Contains(f.t, response.GetErrorMessage(), "internal error: runtime error")
	})
}

// loopingWork computes until its read tells it to stop.
type loopingWork struct {
	*read
	stopError chan error
}

func (w loopingWork) Execute() {
	checkpoint := preempt.NewCheckpoint(w.read)
	for !checkpoint.ShouldStop(time.Millisecond) {
		time.Sleep(time.Millisecond)
	}
	w.stopError <- checkpoint.Err()
}

type keepaliveCounter struct {
	responseChannel
	keepaliveCount int
}

func (c *keepaliveCounter) QueueFrame(message encoding.BinaryAppender) error {
	if message == (framed.Keepalive{}) {
		c.keepaliveCount++
	}
	return nil
}

// checkpointWork passes checkpointCount checkpoints, each after stepDuration.
type checkpointWork struct {
	*read
	checkpointCount int
	stepDuration    time.Duration
}

func (w checkpointWork) Execute() {
	for range w.checkpointCount {
		time.Sleep(w.stepDuration)
		_ = preempt.Yield(w.read)
	}
}

func TestOnlyAnExpensiveLightReadSendsKeepalives(t *testing.T) {
	for name, testCase := range map[string]struct {
		class                          scheduler.Class
		checkpointCount, expectedCount int
		stepDuration                   time.Duration
	}{
		"expensive":            {scheduler.Light, 3 * yieldsPerKeepalive, 3, 50 * time.Microsecond},
		"cheap on a slow node": {scheduler.Light, 10, 0, 100 * time.Millisecond},
		"scan":                 {scheduler.Scan, 3 * yieldsPerKeepalive, 0, 50 * time.Microsecond},
	} {
		runWithFixture(t, func(f *fixture) {
			node, r, output := f.component.scheduler, readPool.New().(*read), &keepaliveCounter{}
			r.Context, r.connection = f.t.Context(), f.component.newConnection(f.t.Context(), output)
			work := checkpointWork{r, testCase.checkpointCount, testCase.stepDuration}
			r.task = scheduler.Task{Work: work, Output: r.connection, Class: testCase.class}
			node.Submit(&r.task, node.ReadClock())
			node.NewWorker(nil).RunInline(node.ReadClock())
			require.Equal(f.t, testCase.expectedCount, output.keepaliveCount, name)
		})
	}
}

func TestStrongScanSendsKeepalivesByTime(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		node, r, output := f.component.scheduler, &read{
			request: &seguepb.ReadRequest{Strong: true},
		}, &keepaliveCounter{}
		r.Context, r.connection = f.t.Context(), f.component.newConnection(f.t.Context(), output)
		work := checkpointWork{r, 10, strongScanKeepaliveInterval / 2}
		r.task, r.keepaliveTime = scheduler.Task{
			Work:   work,
			Output: r.connection,
			Class:  scheduler.Scan,
		}, node.ReadClock()
		node.Submit(&r.task, node.ReadClock())
		node.NewWorker(nil).RunInline(node.ReadClock())
		require.Equal(f.t, 5, output.keepaliveCount)
	})
}

func TestRunningReadStopsAtItsDeadlineItsCancellationOrTheEndOfItsConnection(t *testing.T) {
	for name, testCase := range map[string]struct {
		interrupt        func(c *connection, disconnect func())
		expectedError    error
		expectedDuration time.Duration
	}{
		"deadline":      {func(*connection, func()) {}, context.DeadlineExceeded, 2 * time.Second},
		"cancellation":  {func(c *connection, _ func()) { c.cancelRead(0) }, context.Canceled, time.Second},
		"disconnection": {func(_ *connection, disconnect func()) { disconnect() }, context.Canceled, time.Second},
	} {
		runWithFixture(t, func(f *fixture) {
			ctx, disconnect := context.WithCancel(f.t.Context())
			defer disconnect()
			node, r := f.component.scheduler, readPool.New().(*read)
			startTime, work := node.ReadClock(), loopingWork{r, make(chan error)}
			r.Context, r.connection = ctx, f.component.newConnection(ctx, responseChannel(nil))
			r.task, r.deadline = scheduler.Task{Work: work, Output: r.connection}, startTime+2*time.Second
			r.connection.addRead(r)
			node.Submit(&r.task, startTime)
			node.StartWorkers()
			time.Sleep(time.Second)
			testCase.interrupt(r.connection, disconnect)
			require.ErrorIs(f.t, <-work.stopError, testCase.expectedError, name)
			require.InDelta(f.t, testCase.expectedDuration, node.ReadClock()-startTime, float64(time.Millisecond), name)
		})
	}
}
