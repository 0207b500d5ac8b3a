package proxy

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/framed"
	"github.com/segue-db/segue/internal/syncutil"
)

const (
	maxCallsPerNode = 4096
	// maxBacklogBytes bounds the requests that a node has not read; a single request may be larger.
	maxBacklogBytes = 64 << 20
	// A node that has restarted can be routed, and the other replica stopped, soon after it listens.
	reconnectDelay = 25 * time.Millisecond

	// baseLatency keeps small differences between fast nodes from deciding the choice.
	baseLatency = 500 * time.Microsecond
	// maxLatencySample keeps the backlog of a node that has resumed from excluding it for long.
	maxLatencySample = 100 * time.Millisecond
	// latencyHalfLife fades the latency of a node that gets no calls, so that it is tried again.
	latencyHalfLife = 100 * time.Millisecond
	// refusalLatency is charged for a refusal, which would otherwise look like a fast answer.
	refusalLatency = 40 * time.Millisecond
)

// clockOrigin is never modified.
var clockOrigin = time.Now()

// readClock returns the monotonic time as a number that fits an atomic variable.
func readClock() time.Duration { return time.Since(clockOrigin) }

// queryNode multiplexes the calls to one query node over one connection, and measures the node's load.
type queryNode struct {
	address string
	// isHeld is set while the batcher holds calls to this node. It is written under the batcher's mutex.
	isHeld atomic.Bool

	// These are written under mutex and read without it. connection is nil between connections.
	connection atomic.Pointer[framed.Conn]
	callCount  atomic.Int64
	// latency is a moving average of the durations of light calls.
	latency atomic.Int64
	// progressTime is the time of the last response, or of the call that ended an idle period if later.
	progressTime atomic.Int64

	mutex         sync.Mutex
	lastRequestID uint64
	// calls holds every unanswered call, also of reads that have finished, so that a silent node
	// keeps its load.
	calls map[uint64]*call
}

func newQueryNode(address string) *queryNode {
	return &queryNode{address: address, calls: map[uint64]*call{}}
}

func (n *queryNode) isConnected() bool { return n.connection.Load() != nil }

// getSilence returns for how long the node has had calls without answering any.
func (n *queryNode) getSilence(now time.Duration) time.Duration {
	if n.callCount.Load() == 0 {
		return 0
	}
	return now - time.Duration(n.progressTime.Load())
}

func (n *queryNode) getLatency(now time.Duration) time.Duration {
	age := max(now-time.Duration(n.progressTime.Load()), 0)
	return time.Duration(n.latency.Load() >> (age / latencyHalfLife))
}

// estimateCost estimates the duration of one more call. It grows without bound while the node is silent.
func (n *queryNode) estimateCost(now time.Duration) time.Duration {
	return (baseLatency + max(n.getLatency(now), n.getSilence(now))) * time.Duration(n.callCount.Load()+1)
}

// startCall queues the merge of the encoded shared request and request for the next flushCalls. The call
// finishes exactly once, at once if the node cannot take it.
func (n *queryNode) startCall(c *call, shared []byte, request *seguepb.ReadRequest) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch connection := n.connection.Load(); {
	case connection == nil:
		c.fail(seguepb.ReadError_READ_ERROR_UNAVAILABLE, "no connection")
	case len(n.calls) >= maxCallsPerNode || connection.GetBacklogBytes() > maxBacklogBytes:
		c.fail(seguepb.ReadError_READ_ERROR_OVERLOADED, "too many unanswered calls")
	default:
		n.lastRequestID++
		request.RequestId = n.lastRequestID
		if err := connection.QueueMessage(shared, request); err != nil {
			c.fail(seguepb.ReadError_READ_ERROR_INVALID, "encode the request: "+err.Error())
			return
		}
		if len(n.calls) == 0 {
			n.latency.Store(int64(n.getLatency(c.startTime)))
			n.progressTime.Store(int64(c.startTime))
		}
		n.calls[n.lastRequestID] = c
		n.callCount.Store(int64(len(n.calls)))
	}
}

func (n *queryNode) flushCalls() {
	if connection := n.connection.Load(); connection != nil {
		connection.Flush()
	}
}

// keepConnection reconnects until ctx ends.
func (n *queryNode) keepConnection(ctx context.Context, dialer framed.Dialer, logger *slog.Logger) {
	for {
		connection, err := dialer.Dial(ctx, n.address)
		if err == nil {
			n.connection.Store(connection)
			err = n.receiveResponses(ctx, connection)
			n.failCalls(err)
		}
		logger.Debug("no connection to a query node", "address", n.address, "error", err)
		if !syncutil.Sleep(ctx, reconnectDelay) {
			return
		}
	}
}

func (n *queryNode) receiveResponses(ctx context.Context, connection *framed.Conn) error {
	defer connection.Close()
	defer context.AfterFunc(ctx, connection.Close)()
	for {
		frames, err := connection.ReceiveFrames()
		if err != nil {
			return err
		}
		responses := make([]seguepb.ReadResponse, len(frames))
		for index, frame := range frames {
			if err := proto.Unmarshal(frame, &responses[index]); err != nil {
				return fmt.Errorf("decode a read response: %w", err)
			}
		}
		n.finishCalls(responses)
	}
}

func (n *queryNode) finishCalls(responses []seguepb.ReadResponse) {
	now := readClock()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	latency := time.Duration(n.latency.Load())
	for index := range responses {
		response := &responses[index]
		c := n.calls[response.GetRequestId()]
		if c == nil {
			continue
		}
		delete(n.calls, response.GetRequestId())
		c.duration = now - c.startTime
		if code := response.GetError(); code == seguepb.ReadError_READ_ERROR_UNAVAILABLE || code == seguepb.ReadError_READ_ERROR_OVERLOADED {
			latency += (refusalLatency - latency) / 8
		} else if c.read.class == lightRead {
			latency += (min(c.duration, maxLatencySample) - latency) / 8
		} else {
			latency -= latency / 64
		}
		n.callCount.Store(int64(len(n.calls)))
		c.finish(response)
	}
	n.latency.Store(int64(latency))
	n.progressTime.Store(int64(now))
}

func (n *queryNode) failCalls(cause error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.connection.Store(nil)
	for _, c := range n.calls {
		c.fail(seguepb.ReadError_READ_ERROR_UNAVAILABLE, "the connection ended: "+cause.Error())
	}
	clear(n.calls)
	n.callCount.Store(0)
}

// expireCalls forgets the calls whose deadline has passed, in case the node never answers them.
func (n *queryNode) expireCalls(now time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for requestID, c := range n.calls {
		if now > c.read.deadline {
			delete(n.calls, requestID)
			c.fail(seguepb.ReadError_READ_ERROR_UNAVAILABLE, "no response before the deadline")
		}
	}
	n.callCount.Store(int64(len(n.calls)))
}
