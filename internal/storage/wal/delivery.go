package wal

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format/chunk"
)

// A delivery notice states that the response to a logged request has reached its client, so that no resend follows.
// It is a request ID without records, which chunks, checkpoints and archives store like any other.

const (
	// noticeCommitDelay is how long a notice waits for the chunk of a write. An earlier chunk of its own would delay
	// the next write of a sequential caller.
	noticeCommitDelay = 2 * time.Second
	// noticeWaitTimeout is how long a lookup waits for the notice of an equal write whose response is not pending.
	noticeWaitTimeout = time.Second
	// noticeDrainTimeout bounds the wait of Client.Close for the notices in transit.
	noticeDrainTimeout = time.Second
)

// makeNoticeID swaps the halves of id, so the prefix of the result is random.
func makeNoticeID(id chunk.RequestID) (notice chunk.RequestID) {
	copy(notice[:], id[RequestIDPrefixBytes:])
	copy(notice[RequestIDPrefixBytes:], id[:RequestIDPrefixBytes])
	return notice
}

func makeNotice(request *Request) *Request {
	return &Request{Log: request.Log, ID: makeNoticeID(request.ID), CollectionID: request.CollectionID}
}

// ForgetRequestPrefix sends the delivery notice that hides a logged request from HasRequestPrefix. It does not block,
// and retries across a takeover.
func (c *Client) ForgetRequestPrefix(request *Request) {
	notice := makeNotice(request)
	c.unsentNoticeCount.Add(1)
	go func() {
		defer c.unsentNoticeCount.Add(-1)
		if !c.sendBatchedNotice(c.ctx, notice) {
			_ = c.SendNotice(c.ctx, notice) // A missing notice only causes a refusal.
		}
	}()
}

// SendNotice adds the ID of a request without records to its log. It takes ownership of notice.
func (c *Client) SendNotice(ctx context.Context, notice *Request) error {
	// The token shows the owner's term to runNoticeReplay. The owner does not check it.
	if err := c.AcquireToken(ctx, notice); err != nil {
		return err
	}
	notice.operation = operationNotice
	_, err := c.AppendIf(ctx, notice)
	if err == nil {
		c.getLog(notice.Log).retainNotice(notice)
	}
	return err
}

// waitForUnsentNotices keeps a planned stop from leaving its last writes without notices.
func (c *Client) waitForUnsentNotices() {
	for deadline := time.Now().Add(noticeDrainTimeout); c.unsentNoticeCount.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(minRetryDelay)
	}
}

// HasRequestPrefix reports whether the log has a request with the first RequestIDPrefixBytes of request.ID whose
// delivery notice does not arrive. It logs nothing. Every error matches ErrNotLogged.
func (c *Client) HasRequestPrefix(ctx context.Context, request *Request) (bool, error) {
	lookup := Request{Log: request.Log, ID: request.ID, CollectionID: request.CollectionID, MatchesIDPrefix: true}
	latestSequence, isLogged, err := c.findSequence(ctx, new(lookup), operationAppend)
	if err != nil || !isLogged {
		return false, err
	}
	for logged, err := range c.listUndelivered(ctx, lookup, latestSequence) {
		if err != nil {
			return false, err
		}
		logged.NeedsDeliveryNotice = request.NeedsDeliveryNotice
		if isDelivered, err := c.waitForNotice(ctx, logged); err != nil || !isDelivered {
			return err == nil, err
		}
	}
	return false, nil
}

// listUndelivered yields the requests with the prefix of lookup that may lack a notice. It advances only if the last
// one has its notice. A request after latestSequence is omitted, so that it ends despite steady equal writes.
func (c *Client) listUndelivered(
	ctx context.Context,
	lookup Request,
	latestSequence uint64,
) iter.Seq2[*Request, error] {
	return func(yield func(*Request, error) bool) {
		for previousID := (chunk.RequestID{}); ; {
			logged := lookup
			sequence, isLogged, err := c.findSequence(ctx, &logged, operationFindUndelivered)
			if err != nil {
				yield(nil, err)
			}
			if !isLogged || sequence > latestSequence || logged.ID == previousID || !yield(&logged, nil) {
				return
			}
			previousID = logged.ID
		}
	}
}

// waitForNotice reports whether logged has a delivery notice. With NeedsDeliveryNotice, it waits until the response
// has not been pending for noticeWaitTimeout.
func (c *Client) waitForNotice(ctx context.Context, logged *Request) (isDelivered bool, err error) {
	notice, deadline := makeNotice(logged), time.Now().Add(noticeWaitTimeout)
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		isExpired := !time.Now().Before(deadline)
		if isDelivered, err := c.FindRequest(ctx, notice); err != nil || isDelivered || !logged.NeedsDeliveryNotice {
			return isDelivered, err
		}
		_, isPending, err := c.findSequence(ctx, notice, operationFindPendingResponse)
		if err != nil || isExpired && !isPending || !syncutil.Sleep(ctx, delay) {
			return false, err
		}
		if isPending {
			deadline = time.Now().Add(noticeWaitTimeout)
		}
	}
}

// FindRequest reports whether request is logged, and then sets its ID to the logged one. It needs no token, and logs
// nothing. With a CollectionName that the collection has lost, the owner first learns of that change. Every error
// matches ErrNotLogged.
func (c *Client) FindRequest(ctx context.Context, request *Request) (bool, error) {
	_, isLogged, err := c.findSequence(ctx, request, operationAppend)
	return isLogged, err
}

// FindOldestRequest is FindRequest for a request with MatchesIDPrefix, but prefers the oldest ID that lacks a delivery
// notice to the latest.
func (c *Client) FindOldestRequest(ctx context.Context, request *Request) (bool, error) {
	_, isLogged, err := c.findSequence(ctx, request, operationFindUndelivered)
	return isLogged, err
}

func (r *Request) makeLookupAttempt() *Request {
	lookup := r.makeEmptyAttempt()
	lookup.IsResendable, lookup.MatchesIDPrefix = true, r.MatchesIDPrefix
	return lookup
}

// findSequence is FindRequest with an operation, and also returns the sequence of the request's chunk.
func (c *Client) findSequence(
	ctx context.Context, request *Request, operation attemptOperation,
) (sequence uint64, isLogged bool, err error) {
	lookup := request.makeLookupAttempt()
	lookup.CollectionName, lookup.operation = request.CollectionName, operation
	sequence, err = c.AppendIf(ctx, lookup)
	// An owner looks for the ID before it checks its limits.
	if err != nil && !errors.Is(err, ErrConflict) && !errors.Is(err, ErrBackpressure) {
		// The cause is not wrapped, because it may match ErrOutcomeUnknown.
		return 0, false, fmt.Errorf("%w: look up a request ID: %s", ErrNotLogged, err.Error())
	}
	request.ID = lookup.ID
	return sequence, err == nil, nil
}

// lookUpUndelivered returns nil unless the prefix of request is logged.
func (t *term) lookUpUndelivered(request *seguepb.AppendIfRequest) *seguepb.AppendResponse {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	logged, isLogged := t.requests.findUndelivered(chunk.RequestID(request.Append.RequestId))
	if !isLogged {
		return nil
	}
	return newAppendResponse(request, seguepb.AppendOutcome_APPEND_OUTCOME_LOGGED, logged)
}

// addNotice makes a notice visible at once, and leaves it to the next chunk. After a crash before that chunk,
// its sender repeats it.
func (t *term) addNotice(id chunk.RequestID) *seguepb.AppendResponse {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isAdmittingLocked() {
		return &seguepb.AppendResponse{Outcome: seguepb.AppendOutcome_APPEND_OUTCOME_NOT_OWNER}
	}
	// A lookup by prefix returns the latest marker of a key, so one that another has displaced is logged again.
	if t.requests.byPrefix[requestIDPrefix(id[:])].id != id {
		if len(t.unloggedNotices) == 0 {
			t.noticeTimer.Reset(noticeCommitDelay)
		}
		t.unloggedNotices = append(t.unloggedNotices, id)
		t.requests.indexRequests(chunkRequests{sequence: t.tail.getEnd(), ids: []chunk.RequestID{id}})
	}
	return &seguepb.AppendResponse{Outcome: seguepb.AppendOutcome_APPEND_OUTCOME_LOGGED}
}

// reindexDisplacedNoticesLocked follows the indexing of a chunk, whose markers displace those of the same key that have
// arrived during its PUT. In the reversed order, a proxy could read one marker as both the latest and the oldest.
func (t *term) reindexDisplacedNoticesLocked() {
	for _, id := range t.unloggedNotices {
		if _, isDisplaced := t.requests.displaced[id]; isDisplaced {
			t.requests.indexRequests(chunkRequests{sequence: t.tail.getEnd(), ids: []chunk.RequestID{id}})
		}
	}
}

// takeNotices removes the notices for the next chunk.
func (t *term) takeNotices() (notices []chunk.RequestID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	notices, t.unloggedNotices = t.unloggedNotices, nil
	return notices
}

// enqueueNoticePadding causes a chunk for the notices, unless a request does.
func (t *term) enqueueNoticePadding() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// Only a record of this term shows which format version the gate admits.
	if len(t.queue) == 0 && len(t.unloggedNotices) > 0 && t.maxRecordVersion != 0 {
		t.queue = []*pendingAppend{t.newPadding()}
	}
}

// newPadding returns a request that no client waits for, and whose record no reader selects.
func (t *term) newPadding() *pendingAppend {
	padding := makePaddingRecords(t.server.limitVersion(t.maxRecordVersion))
	return &pendingAppend{id: NewRequestID(), records: padding, done: make(chan struct{})}
}

// restoreNotices reverses takeNotices.
func (t *term) restoreNotices(notices []chunk.RequestID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.unloggedNotices = append(notices, t.unloggedNotices...)
}

// commitLastNotices logs the notices that no chunk has followed, once the term admits nothing more.
func (t *term) commitLastNotices() error {
	t.mutex.Lock()
	t.refuseQueuedLocked()
	t.mutex.Unlock()
	t.enqueueNoticePadding()
	if appends, sequence, startedAt := t.takeAppends(); len(appends) > 0 {
		return t.commitChunk(appends, sequence, startedAt)
	}
	return nil
}
