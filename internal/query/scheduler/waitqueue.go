package scheduler

import (
	"slices"
	"time"
)

const (
	// A queue is congested from when a task has waited for congestionDelay until it is empty.
	congestionDelay = 100 * time.Millisecond
	// A task of a congested queue is overdue after targetDelay.
	targetDelay = 10 * time.Millisecond
	// A congested queue sheds if it gets twice as many tasks as it starts in a surgePeriod,
	// or if it does not fall 1/8 below its peak in a drainPeriod.
	surgePeriod, drainPeriod = 50 * time.Millisecond, 1500 * time.Millisecond
	// Fewer started tasks than minSurgeCount do not measure the capacity.
	minSurgeCount = 16
)

type waitingTask struct {
	task        *Task
	arrivalTime time.Duration
	rank        uint32
}

// waitQueue holds the tasks of one class and collection that have not started. It is a FIFO until it is congested.
// Overdue tasks then get only the time that the others leave, so a burst or a stall refuses nothing and does not delay
// later reads. If the queue does not drain, it sheds: it refuses each overdue task, until none has been overdue for
// congestionDelay.
type waitQueue struct {
	// entries[head:] is in the order of arrival.
	entries     []waitingTask
	head        int
	congestion  congestion
	sheddingEnd time.Duration
}

// congestion tells a backlog that will drain from an overload.
type congestion struct {
	// peakLength covers the current drainPeriod, and the counts the current surgePeriod.
	peakLength, addedCount, startedCount int
	surgePeriodEnd, drainPeriodEnd       time.Duration
}

func (c *congestion) isActive() bool { return c.peakLength > 0 }

// detectOverload reports whether a period has ended in an overload.
func (c *congestion) detectOverload(length int, now time.Duration) (isOverloaded bool) {
	if !c.isActive() {
		*c = congestion{surgePeriodEnd: now + surgePeriod, drainPeriodEnd: now + drainPeriod}
	}
	c.peakLength = max(c.peakLength, length)
	if now >= c.surgePeriodEnd {
		isOverloaded = c.addedCount > 2*max(c.startedCount, minSurgeCount)
		c.addedCount, c.startedCount, c.surgePeriodEnd = 0, 0, now+surgePeriod
	}
	if now >= c.drainPeriodEnd {
		isOverloaded = isOverloaded || 8*length > 7*c.peakLength
		c.peakLength, c.drainPeriodEnd = length, now+drainPeriod
	}
	return isOverloaded
}

func (q *waitQueue) getLength() int { return len(q.entries) - q.head }

func (q *waitQueue) isShedding(now time.Duration) bool { return now < q.sheddingEnd }

func (q *waitQueue) addTask(task *Task, now time.Duration) {
	q.congestion.addedCount++
	q.entries = append(q.entries, waitingTask{task: task, arrivalTime: now, rank: task.Rank})
}

func (q *waitQueue) isOverdue(index int, now time.Duration) bool {
	return now-q.entries[index].arrivalTime >= targetDelay
}

// takeTask requires a task.
func (q *waitQueue) takeTask(now time.Duration) *Task {
	q.congestion.startedCount++
	last := len(q.entries) - 1
	if !q.congestion.isActive() || q.head == last || q.isOverdue(last, now) {
		return q.takeOldestTask()
	}
	best := last
	for index := last - 1; index >= q.head && !q.isOverdue(index, now); index-- {
		if q.entries[index].rank >= q.entries[best].rank {
			best = index
		}
	}
	task := q.entries[best].task
	q.entries = slices.Delete(q.entries, best, best+1)
	return task
}

func (q *waitQueue) takeOldestTask() *Task {
	task := q.entries[q.head].task
	q.entries[q.head].task = nil
	q.head++
	if q.head >= q.getLength() {
		q.entries, q.head = slices.Delete(q.entries, 0, q.head), 0
	}
	if len(q.entries) == 0 {
		q.congestion = congestion{}
	}
	return task
}

// shedTasks updates the queue's state, and appends the tasks that it refuses.
func (q *waitQueue) shedTasks(refused []*Task, now time.Duration) []*Task {
	length := q.getLength()
	if length == 0 {
		return refused
	}
	mustShed := q.isShedding(now)
	if !mustShed && !q.congestion.isActive() && now-q.entries[q.head].arrivalTime < congestionDelay {
		return refused
	}
	mustShed = q.congestion.detectOverload(length, now) || mustShed
	for mustShed && q.getLength() > 0 && q.isOverdue(q.head, now) {
		refused = append(refused, q.takeOldestTask())
		q.sheddingEnd = now + congestionDelay
	}
	return refused
}
