package scheduler

import (
	"slices"
	"time"
)

const (
	// A queue is never overloaded while its oldest task has waited for less than minOverloadDelay.
	minOverloadDelay = 50 * time.Millisecond
	// Above that, it is observed for as long as that task has waited. It is overloaded if it has not shrunk
	// meanwhile, and the wait would at that rate exceed maxDelay within trendHorizon.
	trendHorizon, maxDelay = 300 * time.Millisecond, 500 * time.Millisecond
	// Fewer started tasks than minTrendCount do not measure the capacity.
	minTrendCount = 16
	// A shedding queue refuses the tasks that have waited for targetDelay.
	targetDelay = 10 * time.Millisecond
	// It starts the task with the highest rank among the oldest maxRankedCount, which bounds the cost of a choice.
	maxRankedCount = 128
	// Shedding ends sheddingTimeout after the last refusal.
	sheddingTimeout = 100 * time.Millisecond
)

type waitingTask struct {
	task        *Task
	arrivalTime time.Duration
	rank        uint32
}

// waitQueue holds the tasks of one class and collection that have not started. It is a FIFO, so the backlog of a burst
// or a stall is served late. An overloaded queue sheds instead: it starts tasks by rank and refuses the others.
type waitQueue struct {
	// entries[head:] is in the order of arrival.
	entries     []waitingTask
	head        int
	sheddingEnd time.Duration
	// trendEnd is the end of the period that the counts cover, or 0 while the wait is below minOverloadDelay.
	trendEnd                 time.Duration
	addedCount, startedCount int
}

func (q *waitQueue) getLength() int { return len(q.entries) - q.head }

// getDelay returns the wait of the oldest task, or 0.
func (q *waitQueue) getDelay(now time.Duration) time.Duration {
	if q.getLength() == 0 {
		return 0
	}
	return now - q.entries[q.head].arrivalTime
}

func (q *waitQueue) isShedding(now time.Duration) bool { return now < q.sheddingEnd }

func (q *waitQueue) addTask(task *Task, now time.Duration) {
	q.addedCount++
	q.entries = append(q.entries, waitingTask{task: task, arrivalTime: now, rank: task.Rank})
}

// takeTask requires a task.
func (q *waitQueue) takeTask(now time.Duration) *Task {
	q.startedCount++
	if q.isShedding(now) {
		moveHighestRankFirst(q.entries[q.head:min(q.head+maxRankedCount, len(q.entries))])
	}
	return q.takeOldestTask()
}

// moveHighestRankFirst keeps the order of the other entries.
func moveHighestRankFirst(entries []waitingTask) {
	bestIndex, bestRank := 0, uint32(0)
	for index := range entries {
		if rank := entries[index].rank; rank > bestRank {
			bestIndex, bestRank = index, rank
		}
	}
	best := entries[bestIndex]
	copy(entries[1:], entries[:bestIndex])
	entries[0] = best
}

func (q *waitQueue) takeOldestTask() *Task {
	task := q.entries[q.head].task
	q.entries[q.head].task = nil
	q.head++
	if q.head >= q.getLength() {
		q.entries, q.head = slices.Delete(q.entries, 0, q.head), 0
	}
	return task
}

// shedTasks appends the tasks that the queue refuses.
func (q *waitQueue) shedTasks(refused []*Task, now time.Duration) []*Task {
	mustShed := q.detectOverload(now) || q.isShedding(now)
	for mustShed && q.getDelay(now) >= targetDelay {
		refused = append(refused, q.takeOldestTask())
		q.sheddingEnd = now + sheddingTimeout
	}
	return refused
}

func (q *waitQueue) detectOverload(now time.Duration) (isOverloaded bool) {
	delay := q.getDelay(now)
	switch {
	case delay < minOverloadDelay:
		q.trendEnd = 0
		return false
	case now < q.trendEnd:
		return false
	case q.trendEnd != 0 && q.addedCount >= q.startedCount:
		growth := float64(q.addedCount-q.startedCount) / float64(max(q.startedCount, minTrendCount))
		isOverloaded = delay+time.Duration(growth*float64(trendHorizon)) > maxDelay
	}
	q.trendEnd, q.addedCount, q.startedCount = now+delay, 0, 0
	return isOverloaded
}
