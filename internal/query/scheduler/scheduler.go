// Package scheduler shares the processors of a query node. Collections get equal time, a read that exceeds its time
// slice is preempted, a read is refused only on arrival, and background work yields to reads.
// docs/internals/read-path.md has the rules, and journal/search/read-scheduler.md the reasons.
package scheduler

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Class separates the reads of a collection. Each class has its own queue and an equal share of the collection's time.
type Class uint8

const (
	// Light is a small approximate search or a key lookup.
	Light Class = iota
	// Strong is a Light read that has waited for a read index.
	Strong
	// Scan is any other read.
	Scan
	classCount
)

// Work is a read. The scheduler does not use the Task after Execute, which may call Task.Yield.
type Work interface{ Execute() }

// Flusher sends the responses that Work has queued.
type Flusher interface{ Flush() }

// Task is the scheduler's state of one read. It can be reused.
type Task struct {
	Work Work
	// Output is flushed within one time slice after Work has ended.
	Output       Flusher
	CollectionID uint64
	Class        Class
	// Deadline is a time of the scheduler's clock.
	Deadline time.Duration

	// backlogAge is that of the task's queue when the task started.
	arrivalTime, backlogAge time.Duration
	suspendedTime           time.Duration
	// account is charged for the task's processor time.
	account account
	// worker is nil until the task has started.
	worker *Worker
}

// Scheduler runs at most slotCount reads at a time.
type Scheduler struct {
	slotCount   int
	clockOrigin time.Time
	goroutines  goroutinePool
	// backgroundPollTime is when background work last polled the network.
	backgroundPollTime atomic.Int64
	host               hostMeter
	isOversubscribed   func() bool

	mutex sync.Mutex
	// runningCount is the number of occupied slots.
	runningCount int
	// idleTime is idleTimeout after the end of the last read.
	idleTime time.Duration
	load     loadMeter
	// collections has those with an unfinished task. spareCollection saves an allocation.
	collections     []*collectionQueue
	spareCollection *collectionQueue
	fairQueue       fairQueue
}

// idleGoroutinesPerSlot covers the workers, and the receivers that have passed their connections to others.
const idleGoroutinesPerSlot = 2

// New returns a scheduler for slotCount processors. It keeps idle goroutines until ctx ends.
func New(ctx context.Context, slotCount int) *Scheduler {
	return &Scheduler{slotCount: slotCount, clockOrigin: time.Now(), goroutines: goroutinePool{
		done: ctx.Done(), jobs: make(chan func()), maxIdleCount: int64(idleGoroutinesPerSlot * slotCount),
	}}
}

// StartJob runs job on another goroutine, if possible one whose stack has grown in earlier reads.
func (s *Scheduler) StartJob(job func()) { s.goroutines.startJob(job) }

// ReadClock returns the scheduler's monotonic time.
func (s *Scheduler) ReadClock() time.Duration { return time.Since(s.clockOrigin) }

// Submit queues task at the time now, unless the work that waits in its queue would take half of the time until its
// deadline. The caller must then call Worker.RunInline or StartWorkers.
func (s *Scheduler) Submit(task *Task, now time.Duration) (isQueued bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	collection := s.findCollectionLocked(task.CollectionID)
	if collection.waiting[task.Class].isFull(max(task.Deadline-now, 0) / 2 * time.Duration(s.slotCount)) {
		return false
	}
	task.worker, task.account, task.suspendedTime = nil, account{}, 0
	collection.addTask(task, now)
	return true
}

func (s *Scheduler) findCollectionLocked(collectionID uint64) *collectionQueue {
	for _, collection := range s.collections {
		if collection.id == collectionID {
			return collection
		}
	}
	collection := s.spareCollection
	if collection == nil {
		collection = &collectionQueue{}
	}
	collection.id, s.spareCollection = collectionID, nil
	s.collections = append(s.collections, collection)
	return collection
}

// StartWorkers gives each free slot a task, and returns the number of slots that stay free.
func (s *Scheduler) StartWorkers() (freeSlotCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.runningCount < s.slotCount {
		task := s.takeTaskLocked()
		if task == nil {
			break
		}
		s.runningCount++
		s.transferSlot(task)
	}
	return s.slotCount - s.runningCount
}

// transferSlot passes the caller's slot to task, on another goroutine.
func (s *Scheduler) transferSlot(task *Task) {
	if task.worker != nil {
		task.worker.resume <- struct{}{}
		return
	}
	s.StartJob(func() { s.NewWorker(nil).runTasks(task, s.ReadClock()) })
}

// takeTaskLocked returns the next task of the collection that has used the least time, or nil.
func (s *Scheduler) takeTaskLocked() *Task {
	maxSuspendedCount := suspendedTasksPerSlot * s.slotCount
	var next *collectionQueue
	for _, collection := range s.collections {
		if collection.hasRunnableTask(maxSuspendedCount) && (next == nil || collection.usedTime < next.usedTime) {
			next = collection
		}
	}
	if next == nil {
		return nil
	}
	s.fairQueue.startTurn(&next.usedTime)
	return next.takeTask(maxSuspendedCount)
}

// finishTaskLocked records the end of a task, and forgets its collection if that has no other.
func (s *Scheduler) finishTaskLocked(finished account) (wasLast bool) {
	collection := finished.collection
	// A slot has suspendedTasksPerSlot waits at a time, so a slow device can limit its rate before the processor does.
	collection.waiting[finished.class].recordCost(max(finished.cost, finished.blockedTime/suspendedTasksPerSlot))
	if collection.taskCount--; collection.taskCount > 0 {
		return false
	}
	s.collections = slices.DeleteFunc(s.collections, func(other *collectionQueue) bool { return other == collection })
	collection.resetUsage()
	s.spareCollection = collection
	return true
}
