package proxy

import "time"

const (
	// An overload is a burst unless it is a surge, has lasted for maxBurstDuration, or a read exceeds its share.
	maxBurstDuration = 9 * time.Second
	// A read is suspended only if it has minResumeTime left at the end of the longest burst.
	minResumeTime = 500 * time.Millisecond
	// An overload has ended if the queue is half as long as at its last excess read after overloadEndDelay, or empty
	// sooner, or less short later.
	overloadEndDelay = 200 * time.Millisecond
)

// overload is a period in which reads exceed the bound of a readQueue. Its start does not tell how long it will last, so
// the excess of a burst is suspended: it is answered if the overload ends, and refused if that becomes sustained.
// The zero value is no overload.
type overload struct {
	isActive, isSustained bool
	// startTime is when the queue began to grow, and peakReadCount its greatest length since then.
	startTime     time.Duration
	peakReadCount int
	// excessTime is when the last excess read arrived, and excessReadCount is the queue's length at that time.
	excessTime      time.Duration
	excessReadCount int
}

func (o *overload) recordExcess(readCount int, now time.Duration) {
	o.isActive, o.excessTime, o.excessReadCount = true, now, readCount
}

func (o *overload) hasEnded(readCount int, now time.Duration) bool {
	elapsed := max(now-o.excessTime, 0)
	return time.Duration(readCount)*(elapsed+overloadEndDelay) <= time.Duration(o.excessReadCount)*elapsed
}

// recordEnd starts a new period, unless this one is too long for a burst. Its queue can still be almost as long, and
// recordLength then starts the next.
func (o *overload) recordEnd(now time.Duration) {
	if o.isActive, o.isSustained = false, false; now-o.startTime <= maxBurstDuration {
		o.startTime, o.peakReadCount = now, 0
	}
}

func (o *overload) canSuspend(ticket *queueTicket) bool {
	return ticket.deadline >= o.startTime+maxBurstDuration+minResumeTime
}

// recordLength restarts the period once a queue without excess has fallen to half of its peak.
func (o *overload) recordLength(readCount int, now time.Duration) {
	if !o.isActive && 2*readCount <= o.peakReadCount {
		o.startTime, o.peakReadCount = now, 0
	}
	o.peakReadCount = max(o.peakReadCount, readCount)
}
