package proxy

import (
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

// refusedReadSilenceTimeout is how long the last replica of a refused read may be silent. A busy host or a garbage
// collection silences a healthy node for much longer than minSilence.
const refusedReadSilenceTimeout = time.Second

// isUnresponsive reports whether a read that the other replicas have refused stops waiting for c.
func (c *call) isUnresponsive(now, hedgeDelay time.Duration) bool {
	return c.isStalled(now, hedgeDelay) && c.node.getSilence(now) > refusedReadSilenceTimeout
}

// isRefused reports whether the read has processed a refusal of c for overload.
func (c *call) isRefused() bool {
	return c.state == callFailed && c.getResponse().GetError() == seguepb.ReadError_READ_ERROR_OVERLOADED
}

// findRefusedCall returns the first call for a shard that a node has refused for overload, or nil.
func (r *read) findRefusedCall(shardIndex int) *call {
	for _, c := range r.calls {
		if c.isRefused() && c.hasShard(shardIndex) {
			return c
		}
	}
	return nil
}

// recordRefusal takes the time at which the proxy admitted the refused read. A refusal can arrive after the node's
// overload has ended, so its own time says nothing about a later read.
func (n *queryNode) recordRefusal(readStartTime time.Duration) {
	n.refusalTime.Store(int64(readStartTime))
}

// hasRefusedSince reports whether the node's last refusal for overload was of a read admitted at or after startTime.
func (n *queryNode) hasRefusedSince(startTime time.Duration) bool {
	return time.Duration(n.refusalTime.Load()) >= startTime
}
