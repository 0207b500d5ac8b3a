package worker

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/internal/storage/filecache"
)

// threadPool runs CPU work on a bounded number of operating system threads of lowered priority.
// The work must not wait for the network or for the pool.
type threadPool struct {
	slots         chan struct{}
	niceIncrement int
	// files are those that the jobs may read.
	files  []*filecache.Group
	timers *taskTimers
}

func newThreadPool(threadCount, niceIncrement int) *threadPool {
	return &threadPool{slots: make(chan struct{}, threadCount), niceIncrement: niceIncrement, timers: &taskTimers{}}
}

// guardFiles returns a pool with the same threads, whose jobs fail if one of files is damaged. It has its own timers.
func (p *threadPool) guardFiles(files *filecache.Group) *threadPool {
	return &threadPool{p.slots, p.niceIncrement, []*filecache.Group{files}, &taskTimers{}}
}

// runJob returns job's error. Once job has started, runJob waits for it even if ctx ends, because job
// may read mapped files that the caller then closes.
func (p *threadPool) runJob(ctx context.Context, job func() error) error {
	endWait := p.timers.threadWait.startOperation()
	select {
	case p.slots <- struct{}{}:
		defer func() { <-p.slots }()
	case <-ctx.Done():
	}
	endWait()
	if err := ctx.Err(); err != nil {
		return err
	}
	return p.runWithoutSlot(job)
}

// runWithoutSlot runs job at the pool's priority. Unlike other jobs, it may wait for the pool.
func (p *threadPool) runWithoutSlot(job func() error) error {
	defer p.timers.compute.startOperation()()
	result := make(chan error, 1)
	go runAtLowerPriority(p.niceIncrement, func() { result <- filecache.RunGuarded(job, p.files...) })
	return <-result
}

// runJobs runs job for each index in [0, count) on all of the pool's threads.
func (p *threadPool) runJobs(ctx context.Context, count int, job func(index int) error) error {
	return runConcurrently(ctx, count, cap(p.slots), func(ctx context.Context, index int) error {
		return p.runJob(ctx, func() error { return job(index) })
	})
}

// startJob waits for a slot, then runs job in the background.
func (p *threadPool) startJob(job func()) {
	p.slots <- struct{}{}
	go runAtLowerPriority(p.niceIncrement, func() {
		defer func() { <-p.slots }()
		job()
	})
}

// runConcurrently calls run for each index in [0, count), at most limit at a time. It stops at the
// first error, and returns after every started call has.
func runConcurrently(ctx context.Context, count, limit int, run func(ctx context.Context, index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(limit)
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error { return run(groupContext, index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}
