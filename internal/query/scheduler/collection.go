package scheduler

import (
	"slices"
	"time"
)

// suspendedTasksPerSlot bounds the preempted tasks of one class and collection, each of which holds memory and views.
const suspendedTasksPerSlot = 4

// fairQueue is the virtual time of start-time fair queueing: the next turn goes to the user with the least used time.
type fairQueue struct{ virtualTime time.Duration }

// maxSavedTime is the time that a user can save up while it has no work. One that needs less than its share thus runs
// its few tasks at once, instead of alternating with a backlog.
const maxSavedTime = 2 * timeSlice

// startTurn limits the saved time of the user whose turn begins.
func (q *fairQueue) startTurn(usedTime *time.Duration) {
	q.virtualTime = max(q.virtualTime, *usedTime)
	*usedTime = max(*usedTime, q.virtualTime-maxSavedTime)
}

// suspendedLane is the lane of the preempted tasks. Each class is the lane of its new tasks.
const suspendedLane = classCount

// collectionQueue holds the unfinished tasks of one collection.
type collectionQueue struct {
	id        uint64
	usedTime  time.Duration
	taskCount int

	waiting [classCount]waitQueue
	// suspended is served in turns.
	suspended       []*Task
	suspendedCounts [classCount]int
	laneTimes       [suspendedLane + 1]time.Duration
	fairQueue       fairQueue
}

// account names the lane that a running task was taken from.
type account struct {
	collection  *collectionQueue
	lane, class Class
	// cost is the processor time of the task so far.
	cost time.Duration
	// blockedTime is the duration of the waits of RunBlocking.
	blockedTime time.Duration
}

// chargeTime limits duration, because a task yields within about one slice unless its thread was descheduled.
func (a *account) chargeTime(duration time.Duration) {
	duration = min(duration, 4*timeSlice)
	a.cost += duration
	a.collection.waiting[a.class].backlogAge += duration
	a.collection.usedTime += duration
	a.collection.laneTimes[a.lane] += duration
}

func (c *collectionQueue) addTask(task *Task, now time.Duration) {
	c.taskCount++
	c.waiting[task.Class].addTask(task, now)
}

func (c *collectionQueue) suspendTask(task *Task) {
	c.suspended = append(c.suspended, task)
	c.suspendedCounts[task.Class]++
}

// findNextLane returns the lane with a runnable task that has used the least time.
func (c *collectionQueue) findNextLane(maxSuspendedCount int) (lane Class, isFound bool) {
	lane, isFound = suspendedLane, len(c.suspended) > 0
	for class := range classCount {
		canStart := c.waiting[class].getLength() > 0 && c.suspendedCounts[class] < maxSuspendedCount
		if canStart && (!isFound || c.laneTimes[class] < c.laneTimes[lane]) {
			lane, isFound = class, true
		}
	}
	return lane, isFound
}

func (c *collectionQueue) hasRunnableTask(maxSuspendedCount int) bool {
	_, isFound := c.findNextLane(maxSuspendedCount)
	return isFound
}

// takeTask requires hasRunnableTask.
func (c *collectionQueue) takeTask(maxSuspendedCount int) (task *Task) {
	lane, _ := c.findNextLane(maxSuspendedCount)
	c.fairQueue.startTurn(&c.laneTimes[lane])
	if lane == suspendedLane {
		task = c.suspended[0]
		c.suspended = slices.Delete(c.suspended, 0, 1)
		c.suspendedCounts[task.Class]--
	} else {
		task = c.waiting[lane].takeTask()
	}
	task.account.collection, task.account.lane, task.account.class = c, lane, task.Class
	return task
}

func (c *collectionQueue) resetUsage() {
	c.usedTime, c.fairQueue = 0, fairQueue{}
	for class := range c.waiting {
		c.waiting[class].meanCost = 0
	}
	clear(c.laneTimes[:])
}
