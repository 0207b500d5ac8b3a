package syncutil

import (
	"runtime"
	"sync"
)

// runBatchLength is the number of short jobs that are worth the wakeup of a thread.
const runBatchLength = 16

// RunQueue runs short jobs in batches, in the order of their arrival, on at most one goroutine per processor. A saturated
// process thus needs no goroutine for each job, and a batch can share its packets (journal/search/request-cost.md).
type RunQueue[Job any] struct {
	// RunBatch must not block or retain jobs.
	RunBatch func(jobs []Job)

	mutex       sync.Mutex
	jobs        []Job
	runnerCount int
}

// AddJob does not block.
func (q *RunQueue[Job]) AddJob(job Job) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.jobs = append(q.jobs, job)
	if len(q.jobs) > q.runnerCount*runBatchLength && q.runnerCount < runtime.GOMAXPROCS(0) {
		q.runnerCount++
		go q.runJobs()
	}
}

func (q *RunQueue[Job]) runJobs() {
	GrowStack()
	batch := make([]Job, runBatchLength)
	for count := q.takeJobs(batch); count > 0; count = q.takeJobs(batch) {
		q.RunBatch(batch[:count])
		// The runtime would otherwise let other goroutines wait for 10 ms while the queue is never empty.
		if count == len(batch) {
			runtime.Gosched()
		}
	}
}

// takeJobs fills a prefix of batch, and returns its length. The runner must end if that is 0.
func (q *RunQueue[Job]) takeJobs(batch []Job) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	count := copy(batch, q.jobs)
	clear(q.jobs[:count])
	if q.jobs = q.jobs[count:]; count == 0 {
		q.runnerCount--
	}
	return count
}
