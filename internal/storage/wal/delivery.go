package wal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format/chunk"
)

// A delivery notice states that the response to a logged request has reached its client, so that no resend follows.
// It is a request ID without records, which chunks, checkpoints and archives store like any other.

const (
	// noticeHeader is the gRPC metadata of a notice. An owner of the second release ignores it, and logs the ID at once.
	noticeHeader = "segue-delivery-notice"
	// maxNoticeTokenCount bounds the tokens of one notice. Only a released owner checks them.
	maxNoticeTokenCount = maxStrictConflictCount + 2
	// noticeCommitDelay is how long a notice waits for the chunk of a write. An earlier chunk of its own would delay
	// the next write of a sequential caller.
	noticeCommitDelay = 2 * time.Second
	// noticeWaitTimeout is how long a lookup waits for the notice of an equal write, whose response may be in transit.
	noticeWaitTimeout = time.Second
)

// makeNoticeID swaps the halves of id, so the prefix of the result is random.
func makeNoticeID(id chunk.RequestID) chunk.RequestID {
	return chunk.RequestID(slices.Concat(id[RequestIDPrefixBytes:], id[:RequestIDPrefixBytes]))
}

// ForgetRequestPrefix sends the delivery notice that hides a logged request from HasRequestPrefix. It does not block,
// and retries across a takeover.
func (c *Client) ForgetRequestPrefix(request *Request) {
	notice := &Request{Log: request.Log, ID: makeNoticeID(request.ID), CollectionID: request.CollectionID}
	go func() {
		for range maxNoticeTokenCount {
			if err := c.AcquireToken(c.ctx, notice); err != nil || notice.token == nil {
				return
			}
			if _, err := c.AppendIf(addNumericHeader(c.ctx, noticeHeader, 1), notice); !errors.Is(err, ErrConflict) {
				return
			}
		}
	}()
}

// HasRequestPrefix reports whether the log has a request with the first RequestIDPrefixBytes of request.ID, and no
// delivery notice for the latest one. It follows AcquireToken, and logs nothing. An owner that lacks AppendIf has
// none. Every error matches ErrNotLogged.
func (c *Client) HasRequestPrefix(ctx context.Context, request *Request) (bool, error) {
	if request.token == nil {
		return false, nil
	}
	lookup := &Request{Log: request.Log, ID: request.ID, CollectionID: request.CollectionID, MatchesIDPrefix: true}
	if isLogged, err := c.FindRequest(ctx, lookup); err != nil || !isLogged {
		return false, err
	}
	lookup.ID, lookup.MatchesIDPrefix = makeNoticeID(lookup.ID), false
	deadline := time.Now().Add(noticeWaitTimeout)
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		isDelivered, err := c.FindRequest(ctx, lookup)
		mayFollow := request.NeedsDeliveryNotice && time.Now().Before(deadline)
		if err != nil || isDelivered || !mayFollow || !syncutil.Sleep(ctx, delay) {
			return err == nil && !isDelivered, err
		}
	}
}

// FindRequest reports whether request is logged, and then sets its ID to the logged one. It needs no token, and logs
// nothing. An owner that lacks AppendIf has no request. With a CollectionName that the collection has lost, the owner
// first learns of that change. Every error matches ErrNotLogged.
func (c *Client) FindRequest(ctx context.Context, request *Request) (bool, error) {
	lookup := request.makeEmptyAttempt()
	lookup.IsResendable, lookup.MatchesIDPrefix = true, request.MatchesIDPrefix
	lookup.CollectionName = request.CollectionName
	_, err := c.AppendIf(ctx, lookup)
	// An owner looks for the ID before it checks its limits.
	if err != nil && !errors.Is(err, ErrConflict) && !errors.Is(err, ErrBackpressure) {
		// The cause is not wrapped, because it may match ErrOutcomeUnknown.
		return false, fmt.Errorf("%w: look up a request ID: %s", ErrNotLogged, err.Error())
	}
	request.ID = lookup.ID
	return err == nil, nil
}

// addNotice makes a notice visible at once, and leaves it to the next chunk. A crash before that chunk loses it.
func (t *term) addNotice(id chunk.RequestID) *seguepb.AppendResponse {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isAdmittingLocked() {
		return &seguepb.AppendResponse{Outcome: seguepb.AppendOutcome_APPEND_OUTCOME_NOT_OWNER}
	}
	if _, isKnown := t.requests.findRequest(id, false); !isKnown {
		if len(t.unloggedNotices) == 0 {
			t.noticeTimer.Reset(noticeCommitDelay)
		}
		t.unloggedNotices = append(t.unloggedNotices, id)
		t.requests.indexRequests(chunkRequests{sequence: t.tail.getEnd(), ids: []chunk.RequestID{id}})
	}
	return &seguepb.AppendResponse{Outcome: seguepb.AppendOutcome_APPEND_OUTCOME_LOGGED}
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
		padding := makePaddingRecords(t.maxRecordVersion)
		t.queue = []*pendingAppend{{id: NewRequestID(), records: padding, done: make(chan struct{})}}
	}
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
