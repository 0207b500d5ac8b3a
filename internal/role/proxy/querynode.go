package proxy

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/node"
)

const (
	maxCallsPerNode = 4096
	// maxBatchBytes ends a batch; a single request may be larger.
	maxBatchBytes    = 1 << 20
	streamRetryDelay = 20 * time.Millisecond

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

// queryNode multiplexes the calls to one query node over one stream, and measures the node's load.
type queryNode struct {
	address string
	queued  chan struct{}

	// These are written under mutex and read without it.
	connected atomic.Bool
	callCount atomic.Int64
	// latency is a moving average of the durations of light calls.
	latency atomic.Int64
	// progressTime is the time of the last response, or of the call that ended an idle period if later.
	progressTime atomic.Int64

	mutex         sync.Mutex
	lastRequestID uint64
	// calls holds every unanswered call, also of reads that have finished, so that a silent node
	// keeps its load.
	calls map[uint64]*call
	// queue holds the calls that have not been sent.
	queue []*call
}

func newQueryNode(address string) *queryNode {
	return &queryNode{address: address, queued: make(chan struct{}, 1), calls: map[uint64]*call{}}
}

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

// startCall queues c. The call finishes exactly once, at once if the node cannot take it.
func (n *queryNode) startCall(c *call) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch {
	case !n.connected.Load():
		c.fail(seguepb.ReadError_READ_ERROR_UNAVAILABLE, "no connection")
	case max(len(n.calls), len(n.queue)) >= maxCallsPerNode:
		c.fail(seguepb.ReadError_READ_ERROR_OVERLOADED, "too many unanswered calls")
	default:
		if len(n.calls) == 0 {
			n.latency.Store(int64(n.getLatency(c.startTime)))
			n.progressTime.Store(int64(c.startTime))
		}
		n.lastRequestID++
		c.request.RequestId = n.lastRequestID
		n.calls[n.lastRequestID] = c
		n.callCount.Store(int64(len(n.calls)))
		if n.queue = append(n.queue, c); len(n.queue) == 1 {
			node.Notify(n.queued)
		}
	}
}

// keepStream reopens the stream until ctx ends.
func (n *queryNode) keepStream(ctx context.Context, peers *node.Peers, logger *slog.Logger) {
	for {
		err := n.runStream(ctx, peers)
		if ctx.Err() != nil {
			return
		}
		logger.Debug("the stream to a query node ended", "address", n.address, "error", err)
		if !sleepFor(ctx, streamRetryDelay) {
			return
		}
	}
}

// runStream opens a stream and receives its responses. When the stream ends, it fails the open calls.
func (n *queryNode) runStream(ctx context.Context, peers *node.Peers) error {
	connection, err := peers.GetConnection(n.address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := seguepb.NewQueryClient(connection).Read(ctx, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	n.connected.Store(true)
	var sender sync.WaitGroup
	sender.Go(func() {
		n.sendBatches(ctx, stream)
		cancel()
	})
	for {
		batch, err := stream.Recv()
		if err != nil {
			n.failCalls(err)
			cancel()
			sender.Wait()
			return err
		}
		n.finishCalls(batch.GetResponses())
	}
}

// sendBatches sends whatever has queued since the previous send. It never waits for a batch to fill.
func (n *queryNode) sendBatches(ctx context.Context, stream seguepb.Query_ReadClient) {
	var calls []*call
	for {
		select {
		case <-n.queued:
		case <-ctx.Done():
			return
		}
		n.mutex.Lock()
		calls, n.queue = n.queue, calls[:0]
		n.mutex.Unlock()
		for remaining := calls; len(remaining) > 0; {
			batch := &seguepb.ReadRequestBatch{Requests: make([]*seguepb.ReadRequest, 0, len(remaining))}
			for size := 0; len(remaining) > 0 && size < maxBatchBytes; remaining = remaining[1:] {
				batch.Requests = append(batch.Requests, &remaining[0].request)
				size += remaining[0].read.requestBytes
			}
			if stream.Send(batch) != nil {
				return
			}
		}
		clear(calls)
	}
}

func (n *queryNode) finishCalls(responses []*seguepb.ReadResponse) {
	now := readClock()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	latency := time.Duration(n.latency.Load())
	for _, response := range responses {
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
	n.connected.Store(false)
	for _, c := range n.calls {
		c.fail(seguepb.ReadError_READ_ERROR_UNAVAILABLE, "the stream ended: "+cause.Error())
	}
	clear(n.calls)
	n.queue = nil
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
