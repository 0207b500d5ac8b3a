package scheduler

import (
	"slices"
	"time"
)

// timeSlice is how long a worker runs before it flushes its responses, gives waiting tasks the free slots, and
// offers its own to other tasks.
const timeSlice = time.Millisecond

// An inline worker keeps a batch for up to maxInlineSlice while at most maxInlineWaitingCount tasks wait. Waking other
// threads for so few costs about as much as running them (journal/search/request-cost.md).
const maxInlineSlice, maxInlineWaitingCount = 3 * timeSlice, 8

// oversubscribedFactor multiplies the three limits of an inline worker while the host has no idle processor. Another thread
// would then only wait too, and a descheduled task looks like a long one (journal/search/many-nodes.md).
const oversubscribedFactor = 4

// Worker runs tasks on one goroutine, which holds a slot except while its task is suspended.
type Worker struct {
	scheduler *Scheduler
	// detach is set while the worker runs inline.
	detach func()
	// resume receives a slot for the suspended task.
	resume  chan struct{}
	account account
	// chargeStart is when the current task started or was last charged.
	sliceStart, chargeStart time.Duration
	// limitFactor is 0 until the slice has tested the host, and then 1 or oversubscribedFactor.
	limitFactor int
	unflushed   []Flusher
}

// NewWorker returns a worker for the calling goroutine. detach is called at most once, if RunInline would keep that
// goroutine for more than a time slice, and must start another goroutine for its other duties.
func (s *Scheduler) NewWorker(detach func()) *Worker {
	return &Worker{scheduler: s, detach: detach, resume: make(chan struct{}, 1)}
}

// RunInline runs the waiting tasks on the calling goroutine if a slot is free, since waking another thread costs as
// much as a search. It reports whether it has called detach, after which the worker must not be used.
func (w *Worker) RunInline(now time.Duration) (isDetached bool) {
	s := w.scheduler
	var task *Task
	s.mutex.Lock()
	if s.runningCount < s.slotCount {
		task = s.takeTaskLocked()
	}
	if task != nil {
		s.runningCount++
	}
	s.mutex.Unlock()
	w.runTasks(task, now)
	return w.detach == nil
}

// runTasks has a slot unless task is nil. It returns when it has released the slot or passed it to a suspended task.
func (w *Worker) runTasks(task *Task, now time.Duration) {
	defer w.flushOutputs()
	for w.sliceStart, w.limitFactor = now, 0; task != nil; {
		if task.worker != nil {
			w.scheduler.transferSlot(task)
			return
		}
		if w.hasSliceEnded(now, now) || task.Class == Scan && w.detach != nil {
			now = w.endSlice()
		}
		task.worker, w.chargeStart = w, now
		// Execute may reuse the task, so the worker keeps what it needs afterwards.
		w.account = task.account
		output := task.Output
		task.Work.Execute()
		w.addOutput(output)
		now = w.scheduler.ReadClock()
		task = w.finishTask(now)
	}
}

// hasSliceEnded extends the slice of an inline worker for the last tasks of a batch, unless the current task, which has
// run since taskStart, is long or another collection has a task.
func (w *Worker) hasSliceEnded(taskStart, now time.Duration) bool {
	elapsed := now - w.sliceStart
	if elapsed < timeSlice || w.detach == nil {
		return elapsed >= timeSlice
	}
	s := w.scheduler
	s.mutex.Lock()
	collectionCount, waitingCount := len(s.collections), s.collections[0].taskCount-s.runningCount
	s.mutex.Unlock()
	exceedsLimits := func(factor int) bool {
		return collectionCount > 1 || waitingCount > factor*maxInlineWaitingCount ||
			elapsed >= time.Duration(factor)*maxInlineSlice || now-taskStart >= time.Duration(factor)*timeSlice
	}
	if w.limitFactor == 0 && exceedsLimits(1) {
		if w.limitFactor = 1; !exceedsLimits(oversubscribedFactor) && s.isOversubscribed != nil &&
			s.isOversubscribed() {
			w.limitFactor = oversubscribedFactor
		}
	}
	return exceedsLimits(max(w.limitFactor, 1))
}

// SetOversubscriptionProbe lengthens the inline slices while isOversubscribed, which may be nil, is true. It must precede
// the first task.
func (s *Scheduler) SetOversubscriptionProbe(isOversubscribed func() bool) {
	s.isOversubscribed = isOversubscribed
}

// finishTask returns the next task, or releases the slot and returns nil.
func (w *Worker) finishTask(now time.Duration) *Task {
	s := w.scheduler
	s.mutex.Lock()
	w.account.chargeTime(now - w.chargeStart)
	s.load.addBusyTime(now-w.chargeStart, now)
	wasLast := s.finishTaskLocked(w.account)
	s.idleTime = now + idleTimeout
	next := s.takeTaskLocked()
	if next == nil {
		s.runningCount--
	}
	s.mutex.Unlock()
	if wasLast {
		// The responses of a collection without a backlog must not wait for the tasks of another.
		w.flushOutputs()
	}
	return next
}

// GetStartTime returns the time at which Execute was called. It is valid until the first Yield.
func (t *Task) GetStartTime() time.Duration { return t.worker.chargeStart }

// GetQueueTimes returns how long the task has waited, and the processor time per slot that its queue has used since it
// was last empty. It is valid until the first Yield.
func (t *Task) GetQueueTimes() (waitTime, backlogAge time.Duration) {
	return max(t.GetStartTime()-t.arrivalTime, 0), t.backlogAge / time.Duration(t.worker.scheduler.slotCount)
}

// GetSuspendedTime returns how long the task has waited in Yield and RunBlocking.
func (t *Task) GetSuspendedTime() time.Duration { return t.suspendedTime }

// Yield lets other tasks use the slot if the time slice has ended, and returns the current time.
func (t *Task) Yield() (now time.Duration) {
	w, s := t.worker, t.worker.scheduler
	now = s.ReadClock()
	if !w.hasSliceEnded(w.chargeStart, now) {
		return now
	}
	usedTime := now - w.chargeStart
	now = w.endSlice()
	s.mutex.Lock()
	w.account.chargeTime(usedTime)
	s.load.addBusyTime(usedTime, now)
	t.account = w.account
	w.account.collection.suspendTask(t)
	next := s.takeTaskLocked()
	s.mutex.Unlock()
	w.flushOutputs()
	if next != t {
		s.transferSlot(next)
		<-w.resume
		suspendTime := now
		now = s.ReadClock()
		t.suspendedTime += now - suspendTime
	}
	w.account, w.sliceStart, w.chargeStart = t.account, now, now
	return now
}

// RunBlocking gives the slot to other tasks while wait runs. The task counts as suspended from then on, which bounds
// the tasks that wait for a slow device.
func (t *Task) RunBlocking(wait func()) {
	w, s := t.worker, t.worker.scheduler
	suspendTime := s.ReadClock()
	collection := w.account.collection
	s.mutex.Lock()
	w.account.chargeTime(suspendTime - w.chargeStart)
	t.account = w.account
	collection.suspendedCounts[t.Class]++
	s.runningCount--
	s.mutex.Unlock()
	w.endSlice()
	wait()
	t.account.blockedTime += s.ReadClock() - suspendTime
	s.mutex.Lock()
	collection.suspended = append(collection.suspended, t)
	s.mutex.Unlock()
	s.StartWorkers()
	<-w.resume
	now := s.ReadClock()
	t.suspendedTime += now - suspendTime
	w.account, w.sliceStart, w.chargeStart = t.account, now, now
}

// endSlice returns the start of the next slice.
func (w *Worker) endSlice() time.Duration {
	if w.detach != nil {
		w.detach()
		w.detach = nil
	}
	w.flushOutputs()
	if freeSlotCount := w.scheduler.StartWorkers(); freeSlotCount == 0 {
		pollNetwork()
	}
	w.sliceStart = w.scheduler.ReadClock()
	return w.sliceStart
}

func (w *Worker) addOutput(output Flusher) {
	if !slices.Contains(w.unflushed, output) {
		w.unflushed = append(w.unflushed, output)
	}
}

func (w *Worker) flushOutputs() {
	for _, output := range w.unflushed {
		output.Flush()
	}
	clear(w.unflushed)
	w.unflushed = w.unflushed[:0]
}
