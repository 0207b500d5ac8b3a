package wal

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
)

const (
	// maxSubscriberBytes bounds the pushed records that wait for one consumer.
	maxSubscriberBytes = 32 << 20
	// pushTimeout is how long a consumer waits for the push of a chunk that is known to exist.
	pushTimeout = 100 * time.Millisecond
	// maxStreamDelay bounds the backoff of a stream, and so the cost of an unreachable owner.
	maxStreamDelay = time.Second
	// minStreamInterval batches the stream restarts of consumers that start together.
	minStreamInterval = 20 * time.Millisecond
)

// Follower is one consumer of a log, over consecutive calls of Follow.
type Follower struct {
	client   *Client
	selector Selector
	fences   fenceCheck
}

// NewFollower returns a consumer of the selected records.
func (c *Client) NewFollower(selector Selector) *Follower {
	return &Follower{client: c, selector: selector}
}

// Follow is that of a new Follower.
func (c *Client) Follow(ctx context.Context, selector Selector, from uint64, deliver func(Batch) error) error {
	return c.NewFollower(selector).Follow(ctx, from, deliver)
}

// Follow calls deliver with the selected records from sequence from on, in order and each once,
// until ctx ends or deliver fails. It also calls deliver when only the end advances, and once if from
// is already the end. deliver runs on the caller's goroutine and delays no other consumer. Follow
// outlasts failures of the owner and the bucket. It returns a *TrimmedError if the next chunk is no
// longer available, a *DamagedError while the log refuses reads, and a *ReplacedError.
func (f *Follower) Follow(ctx context.Context, from uint64, deliverBatch func(Batch) error) error {
	c, selector := f.client, f.selector
	from = max(from, firstSequence)
	f.fences.moveTo(from)
	deliver := func(batch Batch) error {
		err := f.fences.checkFence(selector.Log, batch.fenceSequence)
		if err == nil {
			err = deliverBatch(batch)
		}
		if err == nil {
			f.fences.recordBatch(batch)
		}
		return err
	}
	feed := &c.getLog(selector.Log).feed
	if feed.checkDamage() != nil {
		// Without a subscriber, nothing else would notice the repair.
		if _, err := c.ReadIndex(ctx, selector.Log); err != nil {
			return err
		}
	}
	consumer := feed.addSubscriber(&seguepb.LogSelector{CollectionId: selector.CollectionID, Range: selector.Range})
	defer feed.removeSubscriber(consumer)

	next := from
	// idleSequence is the start, until an empty batch has shown that nothing follows it.
	idleSequence := next
	// overdueEnd is a known end whose push has timed out.
	var overdueEnd uint64
	var pushDeadline <-chan time.Time
	var awaitedEnd uint64
	for ctx.Err() == nil {
		if err := feed.checkDamage(); err != nil {
			return err
		}
		pushed, knownEnd, streaming := feed.takeBatch(consumer)
		if err := f.fences.checkFence(selector.Log, consumer.statedFence.Load()); err != nil {
			return err
		}
		readEnd := max(pushed.from, overdueEnd)
		if pushed.EndSequence == 0 && (!streaming || feed.log.route.Load().unresponsive.Load()) {
			readEnd = knownEnd
		}
		if next < readEnd {
			if err := c.ReadRange(ctx, selector, next, readEnd, deliver); err != nil {
				return err
			}
			next = readEnd
		}
		if next < pushed.EndSequence {
			pushed.Entries = slices.DeleteFunc(
				pushed.Entries,
				func(entry Entry) bool { return entry.Position.Sequence() < next },
			)
			if err := deliver(pushed.Batch); err != nil {
				return err
			}
			next = pushed.EndSequence
		}
		feed.releaseBatch(consumer)

		if next == idleSequence && knownEnd != 0 && next >= knownEnd {
			idleSequence = 0
			if err := deliver(Batch{EndSequence: next}); err != nil {
				return err
			}
		}

		if next >= awaitedEnd {
			pushDeadline = nil
			if next < knownEnd {
				pushDeadline, awaitedEnd = time.After(pushTimeout), knownEnd
			}
		}
		select {
		case <-consumer.signal:
		case <-pushDeadline:
			overdueEnd = awaitedEnd
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// pushedBatch has the selected records of [from, EndSequence).
type pushedBatch struct {
	Batch
	from      uint64
	byteCount int
}

// subscriber is one Follow call. The feed's mutex guards pending and the fields after it.
type subscriber struct {
	selector *seguepb.LogSelector
	signal   chan struct{}
	// statedFence is the fence of the latest owner that has answered since the start of the call, or 0.
	statedFence atomic.Uint64
	pending     pushedBatch
	// takenBytes is the size of the batch that is being delivered.
	takenBytes int
	// streaming is set while an open stream includes the selector.
	streaming bool
	// isRemoved is set when the call has returned. A stream can still list the subscriber.
	isRemoved bool
}

// feed multiplexes one stream from the owner to the log's subscribers. The stream may skip chunks:
// each subscriber reads its own gaps.
type feed struct {
	log *logClient
	// damagedSequence is that of the latest read index request.
	damagedSequence atomic.Uint64
	// backpressureDueTime is the clock value from which RequestBackpressure sends its next request.
	backpressureDueTime atomic.Int64
	// pushedBytes is the size of the subscribers' pending and taken records.
	pushedBytes atomic.Int64

	mutex       sync.Mutex
	subscribers []*subscriber
	// knownEnd is the highest end that a push or a read index has stated.
	knownEnd uint64
	// stop ends the feed's goroutines, and restartStream makes the stream reopen with new selectors.
	stop, restartStream context.CancelFunc
}

func (f *feed) addSubscriber(selector *seguepb.LogSelector) *subscriber {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	added := &subscriber{selector: selector, signal: make(chan struct{}, 1)}
	f.subscribers = append(f.subscribers, added)
	if len(f.subscribers) == 1 {
		var ctx context.Context
		ctx, f.stop = context.WithCancel(f.log.ctx)
		go f.runStreams(ctx)
		go f.log.pollReadIndex(ctx)
	} else if f.restartStream != nil {
		f.restartStream()
	}
	return added
}

func (f *feed) removeSubscriber(removed *subscriber) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.subscribers = slices.DeleteFunc(f.subscribers, func(other *subscriber) bool { return other == removed })
	f.pushedBytes.Add(-int64(removed.pending.byteCount + removed.takenBytes))
	removed.pending, removed.isRemoved = pushedBatch{}, true
	if len(f.subscribers) == 0 {
		f.stop()
	} else if f.restartStream != nil {
		f.restartStream()
	}
}

func (f *feed) takeBatch(consumer *subscriber) (batch pushedBatch, knownEnd uint64, streaming bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	batch, consumer.pending = consumer.pending, pushedBatch{}
	consumer.takenBytes = batch.byteCount
	return batch, f.knownEnd, consumer.streaming
}

// releaseBatch follows the delivery of the taken batch.
func (f *feed) releaseBatch(consumer *subscriber) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.pushedBytes.Add(-int64(consumer.takenBytes))
	consumer.takenBytes = 0
}

func (f *feed) getKnownEnd() uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.knownEnd
}

// announceEnd tells the subscribers that every chunk below end exists.
func (f *feed) announceEnd(end uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if end > f.knownEnd {
		f.knownEnd = end
		for _, consumer := range f.subscribers {
			syncutil.Notify(consumer.signal)
		}
	}
}

// announceFence tells the subscribers of the fence of an owner that has stated a read index. It ignores 0.
func (f *feed) announceFence(sequence uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, consumer := range f.subscribers {
		if sequence != 0 && consumer.statedFence.Swap(sequence) != sequence {
			syncutil.Notify(consumer.signal)
		}
	}
}

func (f *feed) runStreams(ctx context.Context) {
	var from uint64
	for delay := minStreamInterval; ; {
		f.mutex.Lock()
		if ctx.Err() != nil {
			f.mutex.Unlock()
			return
		}
		streamCtx, cancel := context.WithCancel(ctx)
		f.restartStream = cancel
		consumers := slices.Clone(f.subscribers)
		if from != 0 {
			// Without a stream, the subscribers read up to the known end themselves.
			from = f.knownEnd
		}
		f.mutex.Unlock()

		route := f.log.route.Load()
		startedAt := time.Now()
		if end, err := f.receiveBatches(streamCtx, route, consumers, from); end != 0 {
			from, delay = end, minStreamInterval
		} else if streamCtx.Err() == nil {
			f.log.config.Logger.Debug(
				"log stream failed",
				"log",
				f.log.bucket.log,
				"owner",
				route.address,
				"error",
				err,
			)
			syncutil.SleepOrWake(streamCtx, delay, route.replaced)
			if delay = min(2*delay, maxStreamDelay); syncutil.IsClosed(route.replaced) {
				delay = minStreamInterval
			}
		}
		cancel()
		syncutil.Sleep(ctx, minStreamInterval-time.Since(startedAt))
	}
}

// receiveBatches runs one stream, and returns the end of its last batch, or 0 if it had none.
func (f *feed) receiveBatches(
	ctx context.Context,
	route *route,
	consumers []*subscriber,
	from uint64,
) (end uint64, err error) {
	owner, err := f.log.connectOwner(route.address)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(route.ctx, cancel)()
	request := &seguepb.FollowRequest{Log: f.log.bucket.log, FromSequence: from}
	for _, consumer := range consumers {
		request.Selectors = append(request.Selectors, consumer.selector)
	}
	ctx = maxPushBytesHeader.addValue(ctx, f.log.getMaxPushBytes())
	stream, err := owner.Follow(ctx, request, grpc.MaxCallRecvMsgSize(MaxMessageBytes))
	if err != nil {
		return 0, err
	}
	defer f.markStreamClosed(consumers)
	for {
		batch, err := stream.Recv()
		if err != nil {
			return end, err
		}
		end = batch.EndSequence
		f.distributeBatch(consumers, batch)
	}
}

// distributeBatch leaves a gap for each consumer whose records exceed its own limit, or that of the process.
func (f *feed) distributeBatch(consumers []*subscriber, batch *seguepb.LogBatch) {
	freeBytes := getRecordLimitBytes() - f.log.countPushedBytes()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.knownEnd = max(f.knownEnd, batch.EndSequence)
	for _, consumer := range consumers {
		if consumer.isRemoved {
			continue
		}
		pending := &consumer.pending
		previousBytes := pending.byteCount
		if pending.EndSequence != batch.FromSequence || pending.byteCount > maxSubscriberBytes ||
			pending.fenceSequence != batch.TermFenceSequence {
			*pending = pushedBatch{from: batch.FromSequence}
		}
		for _, entry := range selectEntries(batch.Records, consumer.selector) {
			pending.Entries = append(pending.Entries, entry)
			pending.byteCount += recordOverheadBytes + len(entry.Data)
		}
		if int64(pending.byteCount-previousBytes) > max(freeBytes, 0) {
			*pending = pushedBatch{from: batch.EndSequence}
		}
		freeBytes -= int64(pending.byteCount - previousBytes)
		f.pushedBytes.Add(int64(pending.byteCount - previousBytes))
		pending.EndSequence, pending.fenceSequence = batch.EndSequence, batch.TermFenceSequence
		consumer.statedFence.Store(batch.TermFenceSequence)
		consumer.streaming = true
		syncutil.Notify(consumer.signal)
	}
}

func (f *feed) markStreamClosed(consumers []*subscriber) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, consumer := range consumers {
		consumer.streaming = false
		syncutil.Notify(consumer.signal)
	}
}
