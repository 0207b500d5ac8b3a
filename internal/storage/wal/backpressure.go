package wal

import (
	"context"
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

// The leading coordinator has the writes of a full replica's collection refused. Without a leader, no flush makes room,
// so the replica's node also tells the log's owner, which then refuses the writes of the whole log.

const (
	// A request lasts for backpressureDuration, and is repeated every backpressureInterval.
	backpressureDuration = 3 * time.Second
	backpressureInterval = 500 * time.Millisecond
)

// RequestBackpressure makes the log refuse writes if its owner has no coordinator, for as long as the calls repeat.
// It does not block.
func (c *Client) RequestBackpressure(log uint32) {
	state := c.getLog(log)
	now, dueTime := c.config.Clock(), state.feed.backpressureDueTime.Load()
	if int64(now) < dueTime ||
		!state.feed.backpressureDueTime.CompareAndSwap(dueTime, int64(now+backpressureInterval)) {
		return
	}
	go func() {
		ctx, request := backpressureHeader.addIf(c.ctx, true), &seguepb.LogRequest{Log: log}
		// The next call repeats a failed request.
		_, _ = callOwner(ctx, state, state.route.Load(), controlTimeout, seguepb.LogClient.GetReadIndex, request)
	}()
}

func (t *term) recordBackpressureRequest(ctx context.Context) {
	if backpressureHeader.isSet(ctx) {
		t.owned.backpressureEndTime.Store(int64(t.config.Clock() + backpressureDuration))
	}
}

// isRefusingForReplicas is false while there is a coordinator, which has only the lagging collection refused.
func (t *term) isRefusingForReplicas() bool {
	return int64(t.config.Clock()) < t.owned.backpressureEndTime.Load() && !t.config.IsAssignmentFresh()
}
