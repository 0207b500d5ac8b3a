package proxy

import (
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

// unresponsiveSilence is the silence after which a read treats a node like one without a connection. A busy host or a
// garbage collection silences a healthy node for much longer than minSilence.
const unresponsiveSilence = time.Second

// isUnresponsive reports whether the node of c has been silent for unresponsiveSilence.
func (c *call) isUnresponsive(now, hedgeDelay time.Duration) bool {
	return c.isStalled(now, hedgeDelay) && c.node.getSilence(now) > unresponsiveSilence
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
