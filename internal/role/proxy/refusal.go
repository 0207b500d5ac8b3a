package proxy

import (
	"maps"
	"sync"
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

// refusalRetention is the age at which an entry of refusalHistory expires.
const refusalRetention = time.Minute

// queueKey identifies a queue of a query node's scheduler, each of which sheds reads independently.
type queueKey struct {
	collectionID uint64
	class        readClass
}

func (r *read) getQueueKey() queueKey { return queueKey{r.collectionID, r.class} }

// refusalHistory has, for each queue of a node, the admission time of the read that it last refused for overload.
type refusalHistory struct {
	mutex      sync.Mutex
	startTimes map[queueKey]time.Duration
}

// recordRefusal takes the time at which the proxy admitted the refused read. A refusal can arrive after the node's
// overload has ended, so its own time says nothing about a later read.
func (h *refusalHistory) recordRefusal(queue queueKey, readStartTime time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.startTimes == nil {
		h.startTimes = map[queueKey]time.Duration{}
	}
	h.startTimes[queue] = readStartTime
}

// hasRefusedSince reports whether the last refusal of queue was of a read admitted at or after startTime.
func (h *refusalHistory) hasRefusedSince(queue queueKey, startTime time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.startTimes[queue] >= startTime
}

func (h *refusalHistory) expireEntries(now time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	maps.DeleteFunc(h.startTimes, func(_ queueKey, startTime time.Duration) bool { return now-startTime > refusalRetention })
}
