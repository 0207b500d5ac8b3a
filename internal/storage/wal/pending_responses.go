package wal

import (
	"context"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format/chunk"
)

// The response of a logged request is pending while its call runs, or its client can still acknowledge it. The proxy
// announces that periodically, so that a lookup can tell a slow equal write from one whose connection has ended.

const (
	announcementInterval = noticeWaitTimeout / 4
	// announcementPeriod is the least time for which an owner keeps an announcement, and half of the longest.
	announcementPeriod = announcementInterval + maxRetryDelay/4
)

// pendingResponses has the notice IDs that were announced in the current announcementPeriod and the previous one.
type pendingResponses struct {
	periodIndex       int64
	current, previous map[chunk.RequestID]bool
}

// AnnouncePendingResponse makes HasRequestPrefix wait for the notice of a logged request for as long as isPending
// returns true. It does not block, and sends nothing within the first announcementInterval.
func (c *Client) AnnouncePendingResponse(request *Request, isPending func() bool) {
	notice := makeNotice(request)
	time.AfterFunc(announcementInterval, func() {
		for isRunning := true; isRunning && isPending(); isRunning = syncutil.Sleep(c.ctx, announcementInterval) {
			ctx, cancel := context.WithTimeout(c.ctx, noticeWaitTimeout)
			// The next announcement repeats a failed one.
			_, _, _ = c.findSequence(ctx, notice, operationAddPendingResponse)
			cancel()
		}
	})
}

// accessPendingResponse answers LOGGED if noticeID is announced after the operation, and CONFLICT otherwise.
func (t *term) accessPendingResponse(noticeID chunk.RequestID, operation attemptOperation) *seguepb.AppendResponse {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	pending := &t.pendingResponses
	periodIndex := int64(t.config.Clock() / announcementPeriod)
	if pending.current == nil || periodIndex != pending.periodIndex {
		if pending.previous = nil; periodIndex == pending.periodIndex+1 {
			pending.previous = pending.current
		}
		pending.periodIndex, pending.current = periodIndex, map[chunk.RequestID]bool{}
	}
	if operation == operationAddPendingResponse {
		pending.current[noticeID] = true
	}
	if !pending.current[noticeID] && !pending.previous[noticeID] {
		return newConflictResponse()
	}
	return &seguepb.AppendResponse{Outcome: seguepb.AppendOutcome_APPEND_OUTCOME_LOGGED}
}
