package wal

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format/chunk"
)

// The owner of a busy log states a batch interval. Each client then sends its small appends for that owner together,
// at multiples of the interval on the wall clock, so that those of all clients fit in one chunk. Clock skew only
// costs more chunks. See journal/log/write-batching.md.

const (
	// maxBatchedAppendBytes is the size at which the call is a small part of an append's cost.
	maxBatchedAppendBytes = 512 << 10
	// maxBatchBytes is the size at which a batch is sent before its time.
	maxBatchBytes = 1 << 20
)

// attemptResult is the result of one attempt of an append.
type attemptResult struct {
	response *seguepb.AppendResponse
	// isSent is false if the attempt cannot be logged. It matters only without a response.
	isSent bool
}

type batchKey struct {
	address string
	// The batch is sent leadTime before a multiple of interval.
	interval, leadTime time.Duration
}

// appendBatch has the attempts for one AppendBatch call.
type appendBatch struct {
	// attempts has nil for those that have a result.
	attempts  []*batchedAttempt
	byteCount int
	timer     *time.Timer
}

type resultStream = grpc.ServerStreamingClient[seguepb.AppendBatchResponse]

// openBatches has the batches that wait for their time.
type openBatches struct {
	mutex sync.Mutex
	byKey map[batchKey]*appendBatch
	// closedLoop counts the appends of writes as arrivals, and lookupLoop their lookups.
	closedLoop, lookupLoop closedLoopDetector
}

// batchedAttempt is the first attempt of one request of AppendInBatches.
type batchedAttempt struct {
	route     *route
	message   *seguepb.AppendIfRequest
	byteCount int
	// marker, unless it is nil, is the notice with the request's MarkerID, since a batch has no headers.
	marker *batchedAttempt
	// result has capacity 1.
	result chan attemptResult
}

func (a *batchedAttempt) waitForResult(ctx context.Context) attemptResult {
	select {
	case result := <-a.result:
		return result
	case <-ctx.Done():
	case <-a.route.ctx.Done():
	}
	return attemptResult{isSent: true}
}

// AppendInBatches makes the first attempt of each request of one write, if the requests are small and one of their
// logs is busy. The caller must then call AppendIf for each request, which returns that attempt's result or makes
// more attempts. If areLogged is set, those calls do not block.
func (c *Client) AppendInBatches(ctx context.Context, requests []*Request) (areLogged bool) {
	attempts, interval := c.prepareBatchedAttempts(requests)
	if interval == 0 {
		return false
	}
	c.addWrite(attempts, interval)
	defer c.finishWrite(interval)
	areLogged = true
	for index, attempt := range attempts {
		result := attempt.waitForResult(ctx)
		requests[index].applyBatchResult(result)
		areLogged = areLogged && result.response.GetOutcome() == seguepb.AppendOutcome_APPEND_OUTCOME_LOGGED
	}
	return areLogged
}

// prepareBatchedAttempts returns the longest interval of the logs, since the write waits for that log anyway. It
// returns 0 if the requests must be sent at once.
func (c *Client) prepareBatchedAttempts(requests []*Request) (attempts []batchedAttempt, interval time.Duration) {
	statuses := make([]*appendStatus, len(requests))
	for index, request := range requests {
		statuses[index] = c.getLog(request.Log).getCachedStatus()
		// A delay would make a write that has read conflict more often.
		// A batch has no headers, so it cannot ask for the filters of revocations.
		if statuses[index] == nil || request.PrecedesRead() || request.MatchesFilter != nil ||
			!c.isVersionChecked(request) {
			return nil, 0
		}
		interval = max(interval, time.Duration(statuses[index].GetBatchIntervalMs())*time.Millisecond)
	}
	if interval == 0 {
		return nil, 0
	}
	attempts = make([]batchedAttempt, len(requests))
	for index, request := range requests {
		message := request.encodeMessage()
		byteCount := getRecordsSize(message.Append.Records)
		if byteCount > maxBatchedAppendBytes {
			return nil, 0
		}
		request.prepareAttempt(message, statuses[index])
		attempts[index] = batchedAttempt{
			route: c.getLog(request.Log).route.Load(), message: message, byteCount: byteCount,
			result: make(chan attemptResult, 1),
		}
		if request.MarkerID != (chunk.RequestID{}) {
			marker := &Request{Log: request.Log, ID: request.MarkerID, CollectionID: request.CollectionID}
			attempts[index].marker = c.prepareEmptyAttempt(marker.makeEmptyAttempt(), statuses[index])
		}
	}
	return attempts, interval
}

func (r *Request) applyBatchResult(result attemptResult) {
	switch result.response.GetOutcome() {
	case seguepb.AppendOutcome_APPEND_OUTCOME_LOGGED, seguepb.AppendOutcome_APPEND_OUTCOME_CONFLICT:
		r.batchResponse = result.response
	case seguepb.AppendOutcome_APPEND_OUTCOME_UNSPECIFIED:
		r.MayBeLogged = r.MayBeLogged || result.isSent
	default:
		// The attempt is not logged, and AppendIf decides what follows from a repeated refusal.
	}
}

func (c *Client) addWrite(attempts []batchedAttempt, interval time.Duration) {
	c.batches.mutex.Lock()
	defer c.batches.mutex.Unlock()
	for index := range attempts {
		c.addToBatchLocked(batchKey{address: attempts[index].route.address, interval: interval}, &attempts[index])
	}
	c.addArrivalLocked(&c.batches.closedLoop)
}

func (c *Client) addArrivalLocked(detector *closedLoopDetector) {
	if detector.addArrival(c.config.Clock()) {
		for _, batch := range c.batches.byKey {
			batch.sendAfter(closedLoopDelay)
		}
	}
}

func (c *Client) finishWrite(interval time.Duration) {
	c.batches.mutex.Lock()
	defer c.batches.mutex.Unlock()
	c.batches.closedLoop.addCompletion(c.config.Clock(), interval)
	c.batches.lookupLoop.addCompletion(c.config.Clock(), interval)
}

// sendAfter does nothing if the batch is being sent.
func (b *appendBatch) sendAfter(delay time.Duration) {
	if b.timer.Stop() {
		b.timer.Reset(delay)
	}
}

func (c *Client) addToBatchLocked(key batchKey, attempt *batchedAttempt) {
	batch := c.batches.byKey[key]
	if batch == nil {
		batch = &appendBatch{}
		delay := key.interval - time.Duration(time.Now().Add(key.leadTime).UnixNano())%key.interval
		batch.timer = time.AfterFunc(delay, func() {
			syncutil.GrowStack()
			c.sendBatch(key, batch)
		})
		c.batches.byKey[key] = batch
	}
	if attempt.marker != nil {
		batch.attempts = append(batch.attempts, attempt.marker)
	}
	batch.attempts = append(batch.attempts, attempt)
	batch.byteCount += attempt.byteCount
	if batch.byteCount >= maxBatchBytes {
		delete(c.batches.byKey, key)
		batch.sendAfter(0)
	}
}

// sendBatch gives each attempt of batch a result.
func (c *Client) sendBatch(key batchKey, batch *appendBatch) {
	c.batches.mutex.Lock()
	if c.batches.byKey[key] == batch {
		delete(c.batches.byKey, key)
	}
	c.batches.mutex.Unlock()

	timeout := appendAttemptTimeout + getTransferDuration(batch.byteCount, minBytesPerSecond)
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	defer cancel()
	var failure attemptResult
	stream, err := c.startBatchCall(ctx, key.address, batch)
	if err == nil {
		// AppendIf repeats each attempt without a result, and reports the error if it persists.
		_ = c.receiveResults(stream, batch)
		failure.isSent = true
	}
	for _, attempt := range batch.attempts {
		if attempt != nil {
			c.storeStatus(attempt.route, nil)
			attempt.result <- failure
		}
	}
}

// startBatchCall has sent nothing if it fails: gRPC reports a failed write in the stream's status.
func (c *Client) startBatchCall(ctx context.Context, address string, batch *appendBatch) (resultStream, error) {
	owner, err := c.connectOwner(address)
	if err != nil {
		return nil, err
	}
	request := &seguepb.AppendBatchRequest{Requests: make([]*seguepb.AppendIfRequest, len(batch.attempts))}
	for index, attempt := range batch.attempts {
		request.Requests[index] = attempt.message
	}
	return owner.AppendBatch(ctx, request)
}

// receiveResults returns the error that ends stream, which is io.EOF after a success.
func (c *Client) receiveResults(stream resultStream, batch *appendBatch) error {
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		for resultIndex, result := range message.Results {
			if int(result.Index) >= len(batch.attempts) || batch.attempts[result.Index] == nil {
				return fmt.Errorf("result %d is repeated or outside the batch", result.Index)
			}
			attempt := batch.attempts[result.Index]
			batch.attempts[result.Index] = nil
			if resultIndex == 0 {
				c.storeStatus(attempt.route, message.Status)
			}
			if result.Response != nil {
				result.Response.Status = message.Status
			}
			attempt.result <- attemptResult{response: result.Response, isSent: true}
		}
	}
}
