package wal

import (
	"context"
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

// A write needs several lookups and a notice in each of its logs. Their first attempts share one AppendBatch call for
// each owner. In a batch, a request without records is a lookup if it has Retry, and otherwise a notice. An owner of
// d58eb88 answers such a notice with CONFLICT, so its sender repeats it alone.

const (
	// immediateInterval is the batch interval of a request that must not wait.
	immediateInterval = time.Microsecond
	// minNoticeInterval lets the delivery notices of one write share their batches. On a busy log, they join the appends.
	minNoticeInterval = time.Millisecond
	// lookupLeadDivisor gives the part of the batch interval by which lookups precede the appends that depend on them.
	lookupLeadDivisor = 8
)

func isBatchedNotice(request *seguepb.AppendIfRequest) bool {
	return len(request.Append.Records) == 0 && !request.Append.Retry
}

// RuleOutRequests reports, for each lookup, whether FindRequest would return false. It makes one attempt, so false
// proves nothing. With precedesBatch, AppendInBatches follows, so the lookups wait until shortly before that batch.
func (c *Client) RuleOutRequests(ctx context.Context, lookups []*Request, precedesBatch bool) (areAbsent []bool) {
	key, attempts := batchKey{interval: immediateInterval}, make([]*Request, len(lookups))
	for index, lookup := range lookups {
		attempts[index] = lookup.makeLookupAttempt()
		if interval := c.getBatchInterval(lookup.Log); precedesBatch && interval > key.interval {
			key = batchKey{interval: interval, leadTime: interval / lookupLeadDivisor}
		}
	}
	for _, response := range c.sendEmptyAttempts(ctx, attempts, key) {
		areAbsent = append(areAbsent, response.GetOutcome() == seguepb.AppendOutcome_APPEND_OUTCOME_CONFLICT)
	}
	return areAbsent
}

// sendBatchedNotice reports whether one attempt has added notice. It then takes ownership of it.
func (c *Client) sendBatchedNotice(ctx context.Context, notice *Request) bool {
	key := batchKey{interval: max(minNoticeInterval, c.getBatchInterval(notice.Log))}
	response := c.sendEmptyAttempts(ctx, []*Request{notice.makeEmptyAttempt()}, key)[0]
	if notice.token = findNoticeToken(response); notice.token == nil {
		return false
	}
	c.getLog(notice.Log).retainNotice(notice)
	return true
}

// getBatchInterval returns 0 unless the owner has recently stated one.
func (c *Client) getBatchInterval(log uint32) time.Duration {
	if status := c.getLog(log).getCachedStatus(); status != nil {
		return time.Duration(status.GetBatchIntervalMs()) * time.Millisecond
	}
	return 0
}

// findNoticeToken returns a token of the term that has added a notice, or nil.
func findNoticeToken(response *seguepb.AppendResponse) *seguepb.AppendToken {
	if response.GetOutcome() != seguepb.AppendOutcome_APPEND_OUTCOME_LOGGED {
		return nil
	}
	return response.GetStatus().GetToken()
}

func (c *Client) prepareEmptyAttempt(request *Request, status *appendStatus) *batchedAttempt {
	message := request.encodeMessage()
	request.prepareAttempt(message, status)
	return &batchedAttempt{
		route:   c.getLog(request.Log).route.Load(),
		message: message,
		result:  make(chan attemptResult, 1),
	}
}

// sendEmptyAttempts returns the response to each request, or nil if it has none. It sets the address of key.
func (c *Client) sendEmptyAttempts(ctx context.Context, requests []*Request, key batchKey) []*seguepb.AppendResponse {
	attempts := make([]*batchedAttempt, len(requests))
	for index, request := range requests {
		if status := c.getLog(request.Log).getCachedStatus(); status != nil {
			attempts[index] = c.prepareEmptyAttempt(request, status)
		}
	}
	c.batches.mutex.Lock()
	for _, attempt := range attempts {
		if attempt != nil {
			key.address = attempt.route.address
			c.addToBatchLocked(key, attempt)
		}
	}
	if key.leadTime > 0 {
		c.addArrivalLocked(&c.batches.lookupLoop)
	}
	c.batches.mutex.Unlock()
	responses := make([]*seguepb.AppendResponse, len(requests))
	for index, attempt := range attempts {
		if attempt != nil {
			responses[index] = attempt.waitForResult(ctx).response
		}
	}
	return responses
}
