// Package inline runs short request handlers on the thread that has received their input.
//
// Each goroutine that becomes runnable wakes an idle processor, and often moves to it and its cold caches.
// That costs more than a proxy's work for a search (journal/public-transport.md). A task is ordinary
// sequential code in a coroutine: starting or resuming it switches stacks without the scheduler, and the
// caller continues when the task waits for a Signal or ends. A task must call Detach before it blocks in
// any other way, or computes for long.
package inline

import (
	"context"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
)

// maxIdleTasks coroutines keep their grown stacks between jobs.
const maxIdleTasks = 256

// Flusher writes buffered output.
type Flusher interface{ Flush() }

// Runner is the goroutine on which tasks run. It delays their flushes, so that they share system calls.
// A nil Runner runs each task on a new goroutine.
type Runner struct{ flushers []Flusher }

// Flush performs the delayed flushes. The owner calls it before it blocks.
func (r *Runner) Flush() {
	for _, flusher := range r.flushers {
		flusher.Flush()
	}
	clear(r.flushers)
	r.flushers = r.flushers[:0]
}

// Job is the work of a task.
type Job interface {
	// RunJob must not pass ctx to another goroutine that waits for a Signal.
	RunJob(ctx context.Context)
}

// Start runs job until it waits or ends.
func (r *Runner) Start(ctx context.Context, job Job) {
	t := acquireTask()
	t.job, t.ctx, t.isDetached = job, context.WithValue(ctx, taskKey{}, t), false
	t.state.Store(taskRunning)
	t.runOn(r)
}

type taskKey struct{}

// The states of a task. A notified task is running, and its next wait returns at once.
const (
	taskRunning int32 = iota
	taskNotified
	taskSuspended
)

// yieldReason tells a runner why its task has returned control.
type yieldReason uint8

const (
	yieldToWait yieldReason = iota
	yieldToDetach
	yieldAtEnd
)

type task struct {
	state atomic.Int32
	next  func() (yieldReason, bool)
	stop  func()
	yield func(yieldReason) bool

	// Only the coroutine and its current runner use these.
	job        Job
	ctx        context.Context
	runner     *Runner
	isDetached bool
}

// idleTasks is a stack, so that the stack memory that was used last is used next.
var idleTasks struct {
	sync.Mutex
	tasks []*task
}

func acquireTask() *task {
	idleTasks.Lock()
	defer idleTasks.Unlock()
	if last := len(idleTasks.tasks) - 1; last >= 0 {
		t := idleTasks.tasks[last]
		idleTasks.tasks[last], idleTasks.tasks = nil, idleTasks.tasks[:last]
		return t
	}
	t := &task{}
	t.next, t.stop = iter.Pull(func(yield func(yieldReason) bool) {
		t.yield = yield
		for t.job.RunJob(t.ctx); yield(yieldAtEnd); {
			t.job.RunJob(t.ctx)
		}
	})
	return t
}

func (t *task) release() {
	t.job, t.ctx, t.runner = nil, nil, nil
	idleTasks.Lock()
	defer idleTasks.Unlock()
	if len(idleTasks.tasks) < maxIdleTasks {
		idleTasks.tasks = append(idleTasks.tasks, t)
	} else {
		t.stop()
	}
}

func (t *task) runOn(runner *Runner) {
	if runner == nil {
		go t.runUntilSuspended(nil)
	} else {
		t.runUntilSuspended(runner)
	}
}

func (t *task) runUntilSuspended(runner *Runner) {
	for t.runner = runner; ; t.state.Store(taskRunning) {
		switch reason, _ := t.next(); {
		case reason == yieldAtEnd:
			t.release()
			return
		case reason == yieldToDetach:
			t.runOn(nil)
			return
		case t.state.CompareAndSwap(taskRunning, taskSuspended):
			return
		}
	}
}

func (t *task) resume(runner *Runner) {
	for !t.state.CompareAndSwap(taskRunning, taskNotified) && t.state.Load() != taskNotified {
		if t.state.CompareAndSwap(taskSuspended, taskRunning) {
			t.runOn(runner)
			return
		}
	}
}

// findTask returns nil unless ctx belongs to a task that has not been detached.
func findTask(ctx context.Context) *task {
	if t, isTask := ctx.Value(taskKey{}).(*task); isTask && !t.isDetached {
		return t
	}
	return nil
}

// IsAttached reports whether ctx belongs to a task that has not been detached.
func IsAttached(ctx context.Context) bool { return findTask(ctx) != nil }

// Detach moves the task of ctx, if there is one, to a goroutine of its own for the rest of its job. A
// Signal that it has bound must be bound again.
func Detach(ctx context.Context) {
	if t := findTask(ctx); t != nil {
		t.isDetached = true
		t.yield(yieldToDetach)
	}
}

// ScheduleFlush calls flusher when the runner of the task of ctx has no more input, or else at once.
func ScheduleFlush(ctx context.Context, flusher Flusher) {
	if t := findTask(ctx); t == nil || t.runner == nil {
		flusher.Flush()
	} else if !slices.Contains(t.runner.flushers, flusher) {
		t.runner.flushers = append(t.runner.flushers, flusher)
	}
}
