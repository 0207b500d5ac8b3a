package scheduler

import (
	"slices"
	"time"
)

const (
	// maxWaitingCount bounds the memory of one queue.
	maxWaitingCount = 16384
	// costSampleCount is the number of tasks that the moving average of the cost covers.
	costSampleCount = 8
)

// waitQueue holds the tasks of one class and collection that have not started, in the order of arrival.
type waitQueue struct {
	// tasks[head:] are waiting.
	tasks []*Task
	head  int
	// backlogAge is the processor time of the class's tasks since the queue was last empty.
	backlogAge time.Duration
	// meanCost is the moving average of the time for which the finished tasks have kept a slot from starting another.
	meanCost time.Duration
}

func (q *waitQueue) getLength() int { return len(q.tasks) - q.head }

// isFull reports whether the waiting tasks need more than maxWork of processor time. It does not consider how long they
// have waited, because that also grows while the process is descheduled.
func (q *waitQueue) isFull(maxWork time.Duration) bool {
	return q.getLength() >= maxWaitingCount || time.Duration(q.getLength())*q.meanCost > maxWork
}

func (q *waitQueue) addTask(task *Task, now time.Duration) {
	if q.getLength() == 0 {
		q.backlogAge = 0
	}
	task.arrivalTime = now
	q.tasks = append(q.tasks, task)
}

// takeTask requires a task.
func (q *waitQueue) takeTask() *Task {
	task := q.tasks[q.head]
	task.backlogAge = q.backlogAge
	q.tasks[q.head] = nil
	q.head++
	if q.head >= q.getLength() {
		q.tasks, q.head = slices.Delete(q.tasks, 0, q.head), 0
	}
	return task
}

func (q *waitQueue) recordCost(cost time.Duration) {
	q.meanCost += (cost - q.meanCost) / costSampleCount
}
