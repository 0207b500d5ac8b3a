package preempt

import (
	"runtime/debug"
	"sync"
	"sync/atomic"
)

// rangesPerGoroutine evens out ranges of unequal cost.
const rangesPerGoroutine = 16

// RunRanges calls job for disjoint ranges that cover [0, count), each with a checkpoint for its goroutine. Without
// WithPool that is one call with c. If a job stops, so does c. A panic of a job, also for a memory fault,
// continues on the calling goroutine.
func (c *Checkpoint) RunRanges(count int, job func(start, end int, checkpoint *Checkpoint)) {
	var pool *Pool
	if c != nil && c.ctx != nil && c.err == nil {
		pool = GetPool(c.ctx)
	}
	if pool == nil || count <= 1 || pool.GetLimit() <= 1 {
		job(0, count, c)
		return
	}
	run := &rangeRun{parent: c, pool: pool, job: job, count: count}
	run.rangeCount = min(max(pool.GetLimit(), 1)*rangesPerGoroutine, count)
	run.runJobs(func() bool { return false })
	// The caller's processor is free for a helper of any call during the wait.
	pool.helperCount.Add(-1)
	run.helpers.Wait()
	pool.helperCount.Add(1)
	if panicValue := run.panicValue.Load(); panicValue != nil {
		panic(*panicValue)
	}
	if err := run.err.Load(); err != nil {
		c.err, c.workTime = *err, checkInterval
	}
}

// rangeRun is the state of one call of RunRanges.
type rangeRun struct {
	parent            *Checkpoint
	pool              *Pool
	job               func(start, end int, checkpoint *Checkpoint)
	count, rangeCount int
	startedCount      atomic.Int64
	helpers           sync.WaitGroup
	panicValue        atomic.Pointer[any]
	err               atomic.Pointer[error]
}

// runJobs takes ranges until none is left, a job fails, or shouldEnd returns true. Before each, it tries to add a helper.
func (r *rangeRun) runJobs(shouldEnd func() bool) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if panicValue := recover(); panicValue != nil {
			r.panicValue.CompareAndSwap(nil, &panicValue)
		}
	}()
	// The padding keeps the checkpoints of two goroutines out of one cache line.
	checkpoint := &(&struct {
		Checkpoint
		_ [128]byte
	}{Checkpoint: Checkpoint{ctx: r.parent.ctx}}).Checkpoint
	for r.err.Load() == nil && r.panicValue.Load() == nil && !shouldEnd() {
		number := int(r.startedCount.Add(1)) - 1
		if number >= r.rangeCount {
			return
		}
		if number+1 < r.rangeCount && r.pool.tryAddHelper() {
			r.helpers.Go(r.runHelper)
		}
		r.job(r.count*number/r.rangeCount, r.count*(number+1)/r.rangeCount, checkpoint)
		if checkpoint.err != nil {
			r.err.CompareAndSwap(nil, &checkpoint.err)
		}
	}
}

func (r *rangeRun) runHelper() {
	isRemoved := false
	r.runJobs(func() bool {
		isRemoved = r.pool.tryRemoveExcessHelper()
		return isRemoved
	})
	if !isRemoved {
		r.pool.helperCount.Add(-1)
	}
}

// RunJobs calls job for each index below count, by RunRanges, and returns the first error. After that it starts no job.
func (c *Checkpoint) RunJobs(count int, job func(index int, checkpoint *Checkpoint) error) error {
	var firstError atomic.Pointer[error]
	c.RunRanges(count, func(start, end int, checkpoint *Checkpoint) {
		for index := start; index < end && firstError.Load() == nil && checkpoint.Err() == nil; index++ {
			if err := job(index, checkpoint); err != nil {
				firstError.CompareAndSwap(nil, &err)
			}
		}
	})
	if err := firstError.Load(); err != nil {
		return *err
	}
	return c.Err()
}
