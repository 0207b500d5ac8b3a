package proxy

import (
	"math"
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

const (
	// A node that starts a call within maxShortWait has spare capacity, as has a proxy that starts a read so soon.
	maxShortWait = 5 * time.Millisecond
	// A limit starts at defaultReadLimit, and returns to it while it is not needed.
	minReadLimit, defaultReadLimit = 8, 64
	// One read lowers the limit by limitDecrease, or raises it by limitIncrease divided by its square root. A low limit
	// thus grows faster, and the proxies of a cluster converge to equal limits.
	limitDecrease, limitIncrease = 0.125, 3.0
	// slowLimitIncrease applies after a longer wait than maxShortWait.
	slowLimitIncrease = 1.0
	// A limit is not needed while it exceeds the running reads by a factor of unusedLimitRatio.
	unusedLimitRatio = 4
)

// nodeLoad is what a read has learned about the busiest of its query nodes.
type nodeLoad struct {
	// waitTime is the longest time for which a call has waited in a node's queue.
	waitTime time.Duration
	// hasBacklog is set by a refusal, or by a wait in a queue that has not been empty for minBacklogAge of processor
	// time. A descheduled node also has long waits, but then empties its queue, and needs more reads to stay busy.
	hasBacklog bool
}

// unknownNodeLoad is that of a read that lacks an answer.
var unknownNodeLoad = nodeLoad{waitTime: maxShortWait}

func (l *nodeLoad) addResponse(response *seguepb.ReadResponse) {
	waitTime := time.Duration(response.GetQueueWaitMs()) * time.Millisecond
	backlogAge := time.Duration(response.GetBacklogAgeMs()) * time.Millisecond
	l.waitTime = max(l.waitTime, waitTime)
	l.hasBacklog = l.hasBacklog || waitTime >= maxShortWait && backlogAge >= minBacklogAge ||
		response.GetError() == seguepb.ReadError_READ_ERROR_OVERLOADED
}

// concurrencyLimit is the number of running reads that keeps the query nodes busy with short queues. It follows those
// queues instead of the reads' latency, which also grows with their cost, the network and a busy host. The zero value
// is defaultReadLimit.
type concurrencyLimit struct{ offset float64 }

func (l *concurrencyLimit) getCount() int { return int(defaultReadLimit + l.offset) }

// update takes the result of one read. In a proxy without an idle processor, more running reads would only wait in the
// runtime's queues, which have no bound and no order.
func (l *concurrencyLimit) update(load nodeLoad, isProxyBusy bool, runningCount, waitingCount int) {
	switch isUnused := unusedLimitRatio*runningCount < l.getCount(); {
	case load.hasBacklog || l.offset > 0 && (isProxyBusy || isUnused):
		l.offset = max(l.offset-limitDecrease, minReadLimit-defaultReadLimit)
	case l.offset < 0 || waitingCount > 0 && !isProxyBusy:
		increase := slowLimitIncrease
		if load.waitTime < maxShortWait {
			increase = limitIncrease
		}
		l.offset += increase / math.Sqrt(defaultReadLimit+l.offset)
	}
}
