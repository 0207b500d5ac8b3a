package syncutil

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestRunQueueRunsEachJobOnceOnAtMostOneGoroutinePerProcessor(t *testing.T) {
	const producerCount, jobsPerProducer = 4, 5000
	var runCounts [producerCount * jobsPerProducer]atomic.Int32
	var runningCount atomic.Int32
	var unfinished sync.WaitGroup
	unfinished.Add(len(runCounts))
	queue := RunQueue[int]{RunBatch: func(jobs []int) {
		assert.LessOrEqual(t, int(runningCount.Add(1)), runtime.GOMAXPROCS(0))
		runtime.Gosched()
		for _, job := range jobs {
			runCounts[job].Add(1)
		}
		runningCount.Add(-1)
		unfinished.Add(-len(jobs))
	}}
	for producer := range producerCount {
		go func() {
			for index := range jobsPerProducer {
				queue.AddJob(producer*jobsPerProducer + index)
			}
		}()
	}
	unfinished.Wait()
	for job := range runCounts {
		assert.EqualValues(t, 1, runCounts[job].Load(), "job %d", job)
	}
}
