package query

import (
	"cmp"
	"context"
	"encoding"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/transport/framed"
	"github.com/segue-db/segue/internal/transport/readcodec"
)

const (
	maxQueuedTasks = 4096
	maxStrongReads = 16384
	// A connection is not read while more than maxBacklogBytes of its responses are unsent.
	maxBacklogBytes    = 16 << 20
	defaultReadTimeout = 30 * time.Second
	// A search of more query vector bytes than this runs on the scan workers.
	maxSearchQueueBytes = 32 << 10
	// A light search has at most maxLightLimit rows for one query vector.
	maxLightLimit = 256
	// maxTaskCost bounds the predicted execution time of the light reads that one goroutine runs in
	// sequence and answers with one write.
	maxTaskCost  = time.Millisecond
	maxTaskReads = 32
	// maxPooledBytes bounds the request buffer that a finished read keeps.
	maxPooledBytes = 64 << 10
)

// responder is the part of framed.Conn that sends.
type responder interface {
	QueueFrame(message encoding.BinaryAppender) error
	Flush()
}

// read is one request in progress. It is also the context of its execution, and reports its deadline
// through Err, which is all that shard.Execute polls. That saves a timer on every read.
type read struct {
	context.Context
	decoder readcodec.RequestDecoder
	// request belongs to decoder.
	request    *seguepb.ReadRequest
	deadline   time.Time
	connection responder
	replicas   []*replica
	views      []*shard.View
	// cost is nil unless the read is light.
	cost *costEstimate
	// readIndexWait is the time for which a strong read has waited for the log.
	readIndexWait time.Duration
}

func (r *read) Err() error {
	if time.Until(r.deadline) <= 0 {
		return context.DeadlineExceeded
	}
	return r.Context.Err()
}

var readPool = sync.Pool{New: func() any {
	r := &read{}
	r.request = &r.decoder.Request
	return r
}}

// queueResponse ends the read, which must not be used afterwards.
func (r *read) queueResponse(response *seguepb.ReadResponse) {
	response.RequestId = r.request.GetRequestId()
	if err := r.connection.QueueFrame((*readcodec.Response)(response)); err != nil {
		r.refuse(seguepb.ReadError_READ_ERROR_INVALID, "encode the response: %v", err)
		return
	}
	for _, view := range r.views {
		view.Release()
	}
	clear(r.views)
	clear(r.replicas)
	r.Context, r.connection, r.replicas, r.views, r.cost, r.readIndexWait = nil, nil, r.replicas[:0], r.views[:0], nil, 0
	if r.decoder.GetRetainedBytes() <= maxPooledBytes {
		readPool.Put(r)
	}
}

// refuse ends the read with an error.
func (r *read) refuse(code seguepb.ReadError, message string, arguments ...any) {
	connection := r.connection
	r.queueResponse(&seguepb.ReadResponse{Error: code, ErrorMessage: fmt.Sprintf(message, arguments...)})
	connection.Flush()
}

// costEstimate is a moving average of execution times. Races only lose samples.
type costEstimate struct{ nanoseconds atomic.Int64 }

func (e *costEstimate) getDuration() time.Duration { return time.Duration(e.nanoseconds.Load()) }

func (e *costEstimate) addDuration(duration time.Duration) {
	e.nanoseconds.Store(int64(e.getDuration() + (duration-e.getDuration())/32))
}

// ServeReads implements node.ReadServer. If the requests that arrive together are one short task, it
// runs them itself, since waking a worker costs as much as a search.
func (c *component) ServeReads(ctx context.Context, connection *framed.Conn) error {
	defer context.AfterFunc(c.ctx, connection.Close)()
	taskStorage := make([]*read, 0, maxTaskReads)
	for {
		connection.WaitForBacklog(maxBacklogBytes)
		frames, err := connection.ReceiveFrames()
		if err != nil {
			return err
		}
		now, mayRunInline := time.Now(), true
		task, taskCost := taskStorage, time.Duration(0)
		for _, frame := range frames {
			r := readPool.Get().(*read)
			r.Context, r.connection = ctx, connection
			if err := r.decoder.DecodeRequest(frame); err != nil {
				return fmt.Errorf("decode a read request: %w", err)
			}
			r.deadline = now.Add(cmp.Or(time.Duration(r.request.GetTimeoutMs())*time.Millisecond, defaultReadTimeout))
			if !c.admitRead(r) {
				continue
			}
			cost := r.cost.getDuration()
			if len(task) == maxTaskReads || len(task) > 0 && taskCost+cost > maxTaskCost {
				c.enqueueTask(slices.Clone(task))
				task, taskCost, mayRunInline = task[:0], 0, false
			}
			task, taskCost = append(task, r), taskCost+cost
		}
		switch {
		case len(task) == 0:
		case mayRunInline && taskCost <= maxTaskCost && len(c.searchQueue) == 0:
			c.executeTask(task)
		default:
			c.enqueueTask(slices.Clone(task))
		}
		clear(taskStorage[:min(len(frames), maxTaskReads)])
	}
}

// admitRead reports whether r is a light read that the caller must run. It refuses or starts any other.
func (c *component) admitRead(r *read) bool {
	if err := readcodec.CheckSupport(r.request); err != nil {
		r.refuse(seguepb.ReadError_READ_ERROR_UNAVAILABLE, "node %s: %v", c.env.Registration.GetId(), err)
		return false
	}
	replicas := *c.replicas.Load()
	for _, shardID := range r.request.GetShardIds() {
		held := replicas[replicaKey{r.request.GetCollectionId(), shardID}]
		if held == nil || !held.canAnswer() {
			r.refuse(seguepb.ReadError_READ_ERROR_UNAVAILABLE, "node %s does not serve shard %d", c.env.Registration.GetId(), shardID)
			return false
		}
		r.replicas = append(r.replicas, held)
	}
	if search := r.request.GetSearch(); isApproximateSearch(search) && len(search.GetProbes()) == 1 && r.request.GetLimit() <= maxLightLimit {
		if r.cost = &c.plainCost; r.request.GetFilter() != nil {
			r.cost = &c.filteredCost
		}
	}
	switch {
	case r.request.GetStrong() && !r.hasAppliedReadIndexes():
		c.startStrongRead(r)
	case r.cost == nil:
		c.enqueueTask([]*read{r})
	default:
		return true
	}
	return false
}

// hasAppliedReadIndexes reports whether every replica has applied a read index that the proxy has supplied.
func (r *read) hasAppliedReadIndexes() bool {
	ends := r.request.GetReadIndexes()
	return len(ends) > 0 && !slices.ContainsFunc(r.replicas, func(held *replica) bool {
		log := int(held.selector.Log)
		return log >= len(ends) || ends[log] == 0 || held.shard.GetEndSequence() < ends[log]
	})
}

func isApproximateSearch(search *seguepb.Search) bool {
	return search != nil && !search.GetExact() && len(search.GetVectors()) <= maxSearchQueueBytes
}

func (c *component) startStrongRead(r *read) {
	if c.strongReadCount.Add(1) > maxStrongReads {
		c.strongReadCount.Add(-1)
		r.refuse(seguepb.ReadError_READ_ERROR_OVERLOADED, "node %s has %d waiting strong reads", c.env.Registration.GetId(), maxStrongReads)
		return
	}
	go func() {
		defer c.strongReadCount.Add(-1)
		startTime := time.Now()
		if err := c.waitForReadIndexes(r); err != nil {
			r.refuse(seguepb.ReadError_READ_ERROR_UNAVAILABLE, "wait for the read index: %v", err)
			return
		}
		r.readIndexWait = time.Since(startTime)
		c.enqueueTask([]*read{r})
	}()
}

// waitForReadIndexes returns when the replicas hold every write acknowledged before the read arrived.
func (c *component) waitForReadIndexes(r *read) error {
	ctx, cancel := context.WithDeadline(r.Context, r.deadline)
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

// enqueueTask queues reads of one connection. A task of several reads has only light ones.
func (c *component) enqueueTask(task []*read) {
	queue := c.scanQueue
	if isApproximateSearch(task[0].request.GetSearch()) {
		queue = c.searchQueue
	}
	select {
	case queue <- task:
	default:
		for _, r := range task {
			r.refuse(seguepb.ReadError_READ_ERROR_OVERLOADED, "node %s has %d queued tasks", c.env.Registration.GetId(), maxQueuedTasks)
		}
	}
}

func (c *component) executeTasks(queue <-chan []*read) {
	stopped := c.ctx.Done()
	for {
		select {
		case task := <-queue:
			c.executeTask(task)
		case <-stopped:
			return
		}
	}
}

func (c *component) executeTask(task []*read) {
	connection := task[0].connection
	for _, r := range task {
		c.executeRead(r)
	}
	connection.Flush()
}

func (c *component) executeRead(r *read) {
	timeout := time.Until(r.deadline)
	if timeout <= 0 {
		r.refuse(seguepb.ReadError_READ_ERROR_OVERLOADED, "the read timed out in the queue of node %s", c.env.Registration.GetId())
		return
	}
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
		r.views = append(r.views, view)
	}
	response := shard.Execute(r, r.views, r.request)
	duration := timeout - time.Until(r.deadline)
	if r.cost != nil {
		r.cost.addDuration(duration)
	}
	response.ExecutionUs = uint32(min((duration + r.readIndexWait).Microseconds(), math.MaxUint32))
	r.queueResponse(response)
	shard.ReleaseResponse(response)
}
