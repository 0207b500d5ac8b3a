package routing

import (
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

const (
	// maxMissedShare bounds the calls that the remaining replicas do not take in time. The stalls of a shared machine
	// cause a few percent.
	maxMissedShare = 0.1
	// slackCallCount keeps one stall from deciding a window with few calls.
	slackCallCount = 2
	// maxMeanWait is half of the wait at which a proxy returns calls. A slight overload keeps the queue near that, and
	// returns few.
	maxMeanWait = 10 * time.Millisecond
	// maxExecutionShare bounds the share of their cores that they spend in reads, by the wall clock. The rest is for
	// their sockets and the log.
	maxExecutionShare = 0.9
	// Shifted calls below minShiftedShare of a replica's calls are not the cause of its load.
	minShiftedShare = 0.05
	// An overload beyond severeMissedShare needs no second window.
	severeMissedShare = 0.5
	// minConclusiveCallCount is the fewest calls whose missed share can show a margin.
	minConclusiveCallCount = 100
)

// ReplicaLoad sums what proxies have measured of the remaining replicas of a shard, while they shifted reads to them.
type ReplicaLoad struct {
	// These are increases of the fields of seguepb.CallTotals.
	AnsweredCount, FailedCount, ShiftedCount, ReturnedCount, WaitMicroseconds float64
	// ExecutionCores is the execution time per second, and CoreCount the cores of the replicas' nodes.
	ExecutionCores, CoreCount float64
	// ToleratesStalls accepts missed calls if the time that the replicas have lost leaves enough for all calls. Such
	// replicas delay searches, but their queues do not grow. It also accepts any execution share of replicas that are
	// far from the other two limits, since a wall-clock time can include waits that occupy no core.
	ToleratesStalls bool
}

// GetWindowDuration returns the time between two reports of one proxy.
func GetWindowDuration(first, last *seguepb.ReadShiftReport) time.Duration {
	return time.Duration(last.GetClockUs()-first.GetClockUs()) * time.Microsecond
}

// AddCalls adds the calls to address between two reports of one proxy.
func (l *ReplicaLoad) AddCalls(address string, first, last *seguepb.ReadShiftReport) {
	before, after := first.GetCallTotals()[address], last.GetCallTotals()[address]
	duration := GetWindowDuration(first, last)
	if duration <= 0 {
		return
	}
	// A total starts again after the node has been absent.
	subtract := func(later, earlier uint64) float64 { return float64(later - min(earlier, later)) }
	l.AnsweredCount += subtract(after.GetAnsweredCount(), before.GetAnsweredCount())
	l.FailedCount += subtract(after.GetFailedCount(), before.GetFailedCount())
	l.ShiftedCount += subtract(after.GetShiftedCount(), before.GetShiftedCount())
	l.ReturnedCount += subtract(after.GetReturnedCount(), before.GetReturnedCount())
	l.WaitMicroseconds += subtract(after.GetWaitUs(), before.GetWaitUs())
	l.ExecutionCores += subtract(after.GetExecutionUs(), before.GetExecutionUs()) / float64(duration.Microseconds())
}

// GetMissedShare returns the share of the calls that the replicas have failed, or that the proxies have returned.
func (l *ReplicaLoad) GetMissedShare() float64 {
	return max(l.FailedCount-slackCallCount, 0)/max(l.AnsweredCount+l.FailedCount, 1) +
		max(l.ReturnedCount-slackCallCount, 0)/max(l.ShiftedCount, 1)
}

// GetMeanWait returns that of the answered calls.
func (l *ReplicaLoad) GetMeanWait() time.Duration {
	return time.Duration(l.WaitMicroseconds/(l.AnsweredCount+slackCallCount)) * time.Microsecond
}

// GetExecutionShare returns the share of their cores that the replicas would have spent in reads, had they missed none.
func (l *ReplicaLoad) GetExecutionShare() float64 {
	if l.CoreCount == 0 {
		return 0
	}
	return l.ExecutionCores / l.CoreCount * (1 + (l.FailedCount+l.ReturnedCount)/max(l.AnsweredCount, 1))
}

// IsOverloaded reports whether the replicas have not kept up with the shifted reads.
func (l *ReplicaLoad) IsOverloaded() bool {
	if l.ShiftedCount <= minShiftedShare*(l.AnsweredCount+l.FailedCount) {
		return false
	}
	missedShare, executionShare := l.GetMissedShare(), l.GetExecutionShare()
	hasTimeForAllCalls := missedShare <= severeMissedShare && missedShare+executionShare <= maxExecutionShare
	hasKeptUp := missedShare <= maxMissedShare/2 && l.GetMeanWait() <= maxMeanWait/2
	if l.ToleratesStalls && (hasTimeForAllCalls || hasKeptUp) {
		return false
	}
	return missedShare > maxMissedShare || l.GetMeanWait() > maxMeanWait || executionShare > maxExecutionShare
}

// HasWideMargin reports whether the replicas have missed no call, had almost no queue, and could have executed twice
// as many calls.
func (l *ReplicaLoad) HasWideMargin() bool {
	return l.ShiftedCount >= minConclusiveCallCount && l.GetMissedShare() == 0 &&
		l.GetMeanWait() < maxMeanWait/4 && l.GetExecutionShare() < maxExecutionShare/2
}

// IsSeverelyOverloaded reports whether the overload is beyond what noise, or a cold replica, explains.
func (l *ReplicaLoad) IsSeverelyOverloaded() bool {
	return l.IsOverloaded() && l.GetMissedShare() > severeMissedShare
}
