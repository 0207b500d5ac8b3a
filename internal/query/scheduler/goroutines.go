package scheduler

import "sync/atomic"

// goroutinePool keeps goroutines between jobs. New ones copy their stacks several times during their first read, which
// cost 25 µs per search of six shards (journal/search/read-scheduler.md).
type goroutinePool struct {
	// done ends the idle goroutines.
	done         <-chan struct{}
	jobs         chan func()
	maxIdleCount int64
	idleCount    atomic.Int64
}

// startJob does not wait for a goroutine.
func (p *goroutinePool) startJob(job func()) {
	select {
	case p.jobs <- job:
	default:
		go p.runJobs(job)
	}
}

func (p *goroutinePool) runJobs(job func()) {
	for ; job != nil; job = p.waitForJob() {
		job()
	}
}

// waitForJob returns nil if the goroutine must end.
func (p *goroutinePool) waitForJob() (job func()) {
	defer p.idleCount.Add(-1)
	if p.idleCount.Add(1) <= p.maxIdleCount {
		select {
		case job = <-p.jobs:
		case <-p.done:
		}
	}
	return job
}
