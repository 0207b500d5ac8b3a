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
	// drainPeriod is the time in which a congested queue must fall 1/8 below its peak length.
	drainPeriod = 1500 * time.Millisecond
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
	entries []waitingTask
	head    int
	// peakLength is the greatest length since periodStart, or 0 if the queue is not congested.
	peakLength               int
	periodStart, sheddingEnd time.Duration
}

func (q *waitQueue) getLength() int { return len(q.entries) - q.head }

func (q *waitQueue) isShedding(now time.Duration) bool { return now < q.sheddingEnd }

func (q *waitQueue) addTask(task *Task, now time.Duration) {
	q.entries = append(q.entries, waitingTask{task: task, arrivalTime: now, rank: task.Rank})
}

func (q *waitQueue) isOverdue(index int, now time.Duration) bool {
	return now-q.entries[index].arrivalTime >= targetDelay
}

// takeTask requires a task.
func (q *waitQueue) takeTask(now time.Duration) *Task {
	last := len(q.entries) - 1
	if q.peakLength == 0 || q.head == last || q.isOverdue(last, now) {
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
		q.peakLength = 0
	}
	return task
}

// shedTasks updates the queue's state, and appends the tasks that it refuses.
func (q *waitQueue) shedTasks(refused []*Task, now time.Duration) []*Task {
	length := q.getLength()
	if length == 0 {
		return refused
	}
	if q.peakLength == 0 {
		if !q.isShedding(now) && now-q.entries[q.head].arrivalTime < congestionDelay {
			return refused
		}
		q.periodStart = now
	}
	q.peakLength = max(q.peakLength, length)
	mustShed := q.isShedding(now)
	if now-q.periodStart >= drainPeriod {
		mustShed = mustShed || 8*length > 7*q.peakLength
		q.periodStart, q.peakLength = now, length
	}
	for mustShed && q.getLength() > 0 && q.isOverdue(q.head, now) {
		refused = append(refused, q.takeOldestTask())
		q.sheddingEnd = now + congestionDelay
	}
	return refused
}
