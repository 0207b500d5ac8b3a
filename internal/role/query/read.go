package query

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/node"
	"github.com/segue-db/segue/internal/shard"
)

const (
	maxQueuedReads = 4096
	// maxStreamReads bounds the reads of one stream that are waiting, running or unsent.
	maxStreamReads     = 16384
	defaultReadTimeout = 30 * time.Second
	// A search of more query vector bytes than this runs on the scan workers.
	maxSearchQueueBytes = 32 << 10
)

// read is one request in progress.
type read struct {
	request  *seguepb.ReadRequest
	deadline time.Time
	stream   *readStream
	replicas []*replica
}

// readStream collects the responses of one proxy, so that one message carries all that are ready.
type readStream struct {
	ctx   context.Context
	slots chan struct{}
	ready chan struct{}

	mutex     sync.Mutex
	responses []*seguepb.ReadResponse
}

func (r *read) respond(response *seguepb.ReadResponse) {
	response.RequestId = r.request.GetRequestId()
	r.stream.mutex.Lock()
	r.stream.responses = append(r.stream.responses, response)
	r.stream.mutex.Unlock()
	node.Notify(r.stream.ready)
}

func (r *read) refuse(code seguepb.ReadError, message string, arguments ...any) {
	r.respond(&seguepb.ReadResponse{Error: code, ErrorMessage: fmt.Sprintf(message, arguments...)})
}

// Read implements seguepb.QueryServer.
func (c *component) Read(server seguepb.Query_ReadServer) error {
	stream := &readStream{ctx: server.Context(), slots: make(chan struct{}, maxStreamReads), ready: make(chan struct{}, 1)}
	receiveError := make(chan error, 1)
	go func() { receiveError <- c.receiveReads(server, stream) }()
	for {
		select {
		case err := <-receiveError:
			return err
		case <-c.ctx.Done():
			return status.Error(codes.Unavailable, "the query node is stopping")
		case <-stream.ready:
		}
		stream.mutex.Lock()
		responses := stream.responses
		stream.responses = nil
		stream.mutex.Unlock()
		if len(responses) == 0 {
			continue
		}
		if err := server.Send(&seguepb.ReadResponseBatch{Responses: responses}); err != nil {
			return err
		}
		for range responses {
			<-stream.slots
		}
	}
}

func (c *component) receiveReads(server seguepb.Query_ReadServer, stream *readStream) error {
	for {
		batch, err := server.Recv()
		if err != nil {
			return err
		}
		now := time.Now()
		for _, request := range batch.GetRequests() {
			select {
			case stream.slots <- struct{}{}:
			case <-stream.ctx.Done():
				return stream.ctx.Err()
			}
			timeout := time.Duration(request.GetTimeoutMs()) * time.Millisecond
			if timeout == 0 {
				timeout = defaultReadTimeout
			}
			c.admitRead(&read{request: request, deadline: now.Add(timeout), stream: stream})
		}
	}
}

func (c *component) admitRead(r *read) {
	replicas := *c.replicas.Load()
	for _, shardID := range r.request.GetShardIds() {
		held := replicas[replicaKey{r.request.GetCollectionId(), shardID}]
		if held == nil || !held.canAnswer() {
			r.refuse(seguepb.ReadError_READ_ERROR_UNAVAILABLE, "node %s does not serve shard %d", c.env.Registration.GetId(), shardID)
			return
		}
		r.replicas = append(r.replicas, held)
	}
	if !r.request.GetStrong() {
		c.enqueueRead(r)
		return
	}
	go func() {
		if err := c.waitForReadIndexes(r); err != nil {
			r.refuse(seguepb.ReadError_READ_ERROR_UNAVAILABLE, "wait for the read index: %v", err)
			return
		}
		c.enqueueRead(r)
	}()
}

// waitForReadIndexes returns when the replicas hold every write acknowledged before the read arrived.
func (c *component) waitForReadIndexes(r *read) error {
	ctx, cancel := context.WithDeadline(r.stream.ctx, r.deadline)
	defer cancel()
	ends := map[uint32]uint64{}
	for _, held := range r.replicas {
		log := held.selector.Log
		if ends[log] == 0 {
			end, err := c.env.Log.ReadIndex(ctx, log)
			if err != nil {
				return err
			}
			ends[log] = end
		}
		if err := held.shard.WaitForSequence(ctx, ends[log]); err != nil {
			return err
		}
	}
	return nil
}

func (c *component) enqueueRead(r *read) {
	queue := c.scanQueue
	if search := r.request.GetSearch(); search != nil && !search.GetExact() && len(search.GetVectors()) <= maxSearchQueueBytes {
		queue = c.searchQueue
	}
	select {
	case queue <- r:
	default:
		r.refuse(seguepb.ReadError_READ_ERROR_OVERLOADED, "node %s has %d queued reads", c.env.Registration.GetId(), maxQueuedReads)
	}
}

func (c *component) executeReads(queue <-chan *read) {
	stopped := c.ctx.Done()
	for {
		select {
		case r := <-queue:
			c.executeRead(r)
		case <-stopped:
			return
		}
	}
}

func (c *component) executeRead(r *read) {
	if time.Until(r.deadline) <= 0 {
		r.refuse(seguepb.ReadError_READ_ERROR_OVERLOADED, "the read timed out in the queue of node %s", c.env.Registration.GetId())
		return
	}
	views := make([]*shard.View, 0, 4)
	defer func() {
		for _, view := range views {
			view.Release()
		}
	}()
	for _, held := range r.replicas {
		// Freshness is checked before the view is acquired, so the view is at least as recent.
		if !r.request.GetStrong() && !held.isFresh() {
			r.refuse(seguepb.ReadError_READ_ERROR_UNAVAILABLE, "shard %d is stale on node %s", held.shardID, c.env.Registration.GetId())
			return
		}
		view, isOpen := held.shard.AcquireView()
		if !isOpen {
			r.refuse(seguepb.ReadError_READ_ERROR_UNAVAILABLE, "shard %d has left node %s", held.shardID, c.env.Registration.GetId())
			return
		}
		views = append(views, view)
	}
	r.respond(shard.Execute(deadlineContext{r.stream.ctx, r.deadline}, views, r.request))
}

// deadlineContext reports a deadline through Err, which is all that shard.Execute polls. It saves the
// timer of context.WithDeadline on every read.
type deadlineContext struct {
	context.Context
	deadline time.Time
}

func (c deadlineContext) Err() error {
	if time.Until(c.deadline) <= 0 {
		return context.DeadlineExceeded
	}
	return c.Context.Err()
}
