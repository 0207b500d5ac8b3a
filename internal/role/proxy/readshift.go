package proxy

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

// Before a query node gets its drain permit, the leader has the proxies shift its reads to the other replicas. The node
// still serves, so a proxy returns a read to it as soon as those are late, without a round trip to the leader. The leader
// judges by the share of such reads (journal/control/read-shifting.md).
const (
	// shiftRampDuration is the time in which the shifted share of a node's reads rises to all.
	shiftRampDuration = 250 * time.Millisecond
	// A call is late if it has waited for maxShiftWait, and lateExecutionFactor times its own execution time. The second
	// term keeps a wait for one or two expensive reads from counting as a queue.
	maxShiftWait        = 20 * time.Millisecond
	lateExecutionFactor = 2
	// Each strong read lowers shiftState.logWaitTime by one part in logWaitDecayDivisor.
	logWaitDecayDivisor = 64
	// A node without a call for shiftIdleDuration has no reads to shift.
	shiftIdleDuration = 2 * time.Second
)

// shiftState has a queryNode's part in the shifts: as the node whose reads are shifted, and as one that takes them.
type shiftState struct {
	// startTime is when the shift of the node's reads began, or 0 without one.
	startTime atomic.Int64
	// wasIdle describes the node at startTime. It requires nodePool.mutex.
	wasIdle bool

	// roundTripTime is the shortest time that a call has spent outside its execution since the shifts began, or 0.
	roundTripTime atomic.Int64
	// isLate describes the latest response of each class, since each has its own queue on the node.
	isLate [readClassCount]atomic.Bool
	// awaitTime is when the node got its first shifted call after its latest frame. Its silence begins earlier if it
	// only runs a scan.
	awaitTime atomic.Int64
	// logWaitTime is a decaying maximum of the strong reads' waits for the log. awaitedLogWait is its value at awaitTime
	// if that call is strong, and otherwise 0.
	logWaitTime, awaitedLogWait atomic.Int64
	// These are the fields of seguepb.CallTotals.
	answeredCount, failedCount, shiftedCount, returnedCount atomic.Uint64
	executionMicroseconds, waitMicroseconds                 atomic.Uint64
}

// recordResponse takes the response of a call that has lasted for duration.
func (s *shiftState) recordResponse(
	response *seguepb.ReadResponse, class readClass, isStrong bool, duration time.Duration,
) {
	switch code := response.GetError(); {
	case code == seguepb.ReadError_READ_ERROR_OVERLOADED || code == seguepb.ReadError_READ_ERROR_CANCELED:
		s.failedCount.Add(1)
		s.setLate(class, true)
	// Another error concerns one request or one replica, so only the time of its execution is a sign of load.
	case code == seguepb.ReadError_READ_ERROR_NONE || response.GetExecutionUs() > 0:
		s.recordTimes(response, class, isStrong, duration)
	}
}

// recordAbandonedCall takes the response to the cancellation of a read that has ended without a result. The call is
// not missed, since its deadline may be too short for any node, but its times count.
func (s *shiftState) recordAbandonedCall(
	response *seguepb.ReadResponse, class readClass, isStrong bool, duration time.Duration,
) {
	if response.GetExecutionUs() == 0 && response.GetQueueWaitMs() == 0 {
		// A node before 0.8.0 reports no time, so a queue shows as more execution time than its cores have.
		executionTime := max(duration-time.Duration(s.roundTripTime.Load()), 0)
		response.ExecutionUs = uint32(min(executionTime.Microseconds(), math.MaxUint32))
	}
	s.recordTimes(response, class, isStrong, duration)
}

func (s *shiftState) recordTimes(
	response *seguepb.ReadResponse, class readClass, isStrong bool, duration time.Duration,
) {
	s.answeredCount.Add(1)
	executionTime, logWaitTime := time.Duration(response.GetExecutionUs())*time.Microsecond, time.Duration(0)
	if isStrong {
		logWaitTime = s.recordLogWait(response)
	}
	s.executionMicroseconds.Add(uint64((executionTime - logWaitTime).Microseconds()))
	waitTime, roundTripTime := max(duration-executionTime, 1), time.Duration(s.roundTripTime.Load())
	if response.GetError() == seguepb.ReadError_READ_ERROR_NONE && (roundTripTime == 0 || waitTime < roundTripTime) {
		roundTripTime = waitTime
		s.roundTripTime.Store(int64(roundTripTime))
	}
	// The node's own figure omits the time in its socket, and roundTripTime includes a queue that was never empty.
	waitTime = max(waitTime-roundTripTime, time.Duration(response.GetQueueWaitMs())*time.Millisecond)
	waitTime = max(waitTime-lateExecutionFactor*executionTime, 0)
	s.waitMicroseconds.Add(uint64(min(waitTime, 2*maxShiftWait).Microseconds()))
	s.setLate(class, waitTime > maxShiftWait)
}

func (s *shiftState) setLate(class readClass, isLate bool) {
	if s.isLate[class].Load() != isLate {
		s.isLate[class].Store(isLate)
	}
}

// recordLogWait returns the part of a strong read's ExecutionUs that may have been a wait for the log. That is all of it
// if the node does not report the wait, so only its queue and its missed calls can show an overload.
func (s *shiftState) recordLogWait(response *seguepb.ReadResponse) time.Duration {
	waitMicroseconds := min(cmp.Or(response.GetReadIndexWaitUs(), math.MaxUint32), response.GetExecutionUs())
	waitTime, previous := time.Duration(waitMicroseconds)*time.Microsecond, s.logWaitTime.Load()
	s.logWaitTime.Store(max(int64(waitTime), previous-previous/logWaitDecayDivisor))
	return waitTime
}

// getShiftedShare returns the share of the node's reads that other replicas should get. It may exceed 1.
func (s *shiftState) getShiftedShare(now time.Duration) float64 {
	startTime := time.Duration(s.startTime.Load())
	if startTime == 0 {
		return 0
	}
	return float64(now-startTime) / float64(shiftRampDuration)
}

// tryAcceptShiftedCall reports whether the node keeps up with the calls of class. One that has answered all calls does,
// so a past stall costs it no further call, and an overloaded node gets one batch at a time from each proxy.
func (n *queryNode) tryAcceptShiftedCall(class readClass, now time.Duration) bool {
	awaitTime := time.Duration(n.shift.awaitTime.Load())
	isAwaited := awaitTime > time.Duration(max(n.progressTime.Load(), n.keepaliveTime.Load()))
	isSilent := isAwaited &&
		now-awaitTime > maxShiftWait+time.Duration(n.shift.roundTripTime.Load()+n.shift.awaitedLogWait.Load())
	if n.callCount.Load() > 0 && (isSilent || n.shift.isLate[class].Load()) {
		return false
	}
	if !isAwaited && class != heavyRead {
		logWaitTime := int64(0)
		if class == strongRead {
			logWaitTime = n.shift.logWaitTime.Load()
		}
		n.shift.awaitedLogWait.Store(logWaitTime)
		n.shift.awaitTime.Store(int64(now))
	}
	return true
}

// shiftChoice finds the replacement for the shifted ones among the serving nodes of a shard.
type shiftChoice struct {
	hasShiftedNode  bool
	replacement     *queryNode
	replacementCost time.Duration
}

func (c *shiftChoice) addCandidate(node *queryNode, cost, now time.Duration) {
	if share := node.shift.getShiftedShare(now); share > 0 && share > rand.Float64() {
		c.hasShiftedNode = true
	} else if c.replacement == nil || cost < c.replacementCost {
		c.replacement, c.replacementCost = node, cost
	}
}

// chooseNode returns cheapest, which may be nil, unless the replacement of a shifted node keeps up.
func (c *shiftChoice) chooseNode(cheapest *queryNode, class readClass, now time.Duration) *queryNode {
	if !c.hasShiftedNode || c.replacement == nil {
		return cheapest
	}
	c.replacement.shift.shiftedCount.Add(1)
	if c.replacement.tryAcceptShiftedCall(class, now) || c.replacement == cheapest {
		return c.replacement
	}
	c.replacement.shift.returnedCount.Add(1)
	return cheapest
}

// setShiftedAddresses applies NodeDirective.shifted_addresses.
func (p *nodePool) setShiftedAddresses(addresses []string, now time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(addresses) == 0 && len(p.shiftedAddresses) == 0 {
		return
	}
	for address, entry := range p.entries {
		node := entry.node
		if len(p.shiftedAddresses) == 0 {
			node.shift.roundTripTime.Store(0)
		}
		if !slices.Contains(addresses, address) {
			node.shift.startTime.Store(0)
		} else if node.shift.startTime.CompareAndSwap(0, int64(max(now, 1))) {
			progressTime := time.Duration(node.progressTime.Load())
			node.shift.wasIdle = node.callCount.Load() == 0 &&
				(progressTime == 0 || now-progressTime > shiftIdleDuration)
		}
	}
	p.shiftedAddresses = addresses
}

// buildShiftReport returns the value of NodeReport.read_shift.
func (p *nodePool) buildShiftReport(now time.Duration) *seguepb.ReadShiftReport {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.shiftedAddresses) == 0 {
		return nil
	}
	report := &seguepb.ReadShiftReport{
		ClockUs: uint64(now.Microseconds()), CallTotals: make(map[string]*seguepb.CallTotals, len(p.entries)),
	}
	for _, address := range p.shiftedAddresses {
		entry := p.entries[address]
		if entry == nil || entry.node.shift.wasIdle {
			report.IdleAddresses = append(report.IdleAddresses, address)
		}
		if entry == nil || entry.node.shift.getShiftedShare(now) >= 1 {
			report.FullyShiftedAddresses = append(report.FullyShiftedAddresses, address)
		}
	}
	for address, entry := range p.entries {
		state := &entry.node.shift
		report.CallTotals[address] = &seguepb.CallTotals{
			AnsweredCount: state.answeredCount.Load(), ExecutionUs: state.executionMicroseconds.Load(),
			FailedCount: state.failedCount.Load(), WaitUs: state.waitMicroseconds.Load(),
			ShiftedCount: state.shiftedCount.Load(), ReturnedCount: state.returnedCount.Load(),
		}
	}
	return report
}
