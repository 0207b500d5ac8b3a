package proxy

import (
	"runtime"
	"sync/atomic"

	"github.com/segue-db/segue/internal/query/scheduler"
)

// readsPerRound is the number of reads that a cpuQueue starts before it lets all runnable goroutines run.
const readsPerRound = 64

// cpuQueue holds new reads while the proxy has no idle processor. They would otherwise wait in the runtime's queues,
// which have no fairness and no bound, and where they delay the reads that have started. The scheduler of a query node
// orders and sheds them here too, with one slot (journal/read-scheduler.md).
type cpuQueue struct {
	scheduler    *scheduler.Scheduler
	waitingCount atomic.Int64
	// startedCount belongs to the holder of the slot.
	startedCount int
}

func newCPUQueue() *cpuQueue { return &cpuQueue{scheduler: scheduler.New(1)} }

// mustQueue reports whether waitForTurn can block. While no read waits, only one in readsPerRound enters the queue, and
// so detects a lack of processors.
func (q *cpuQueue) mustQueue(rank uint32) bool {
	return q.waitingCount.Load() > 0 || rank%readsPerRound == 0
}

// waitForTurn reports whether the read may start.
func (q *cpuQueue) waitForTurn(collectionID uint64, class scheduler.Class, rank uint32) (isAdmitted bool) {
	if !q.mustQueue(rank) {
		return true
	}
	waiter := &cpuWaiter{queue: q, startsRound: q.waitingCount.Add(1) == 1, outcome: make(chan bool, 1)}
	defer q.waitingCount.Add(-1)
	task := &scheduler.Task{Work: waiter, Output: waiter, CollectionID: collectionID, Class: class, Rank: rank}
	q.scheduler.Submit(task, q.scheduler.ReadClock())
	q.scheduler.StartWorkers()
	return <-waiter.outcome
}

// cpuWaiter implements scheduler.Work and scheduler.Flusher.
type cpuWaiter struct {
	queue       *cpuQueue
	startsRound bool
	outcome     chan bool
}

func (w *cpuWaiter) Execute() {
	w.queue.startedCount++
	if w.startsRound || w.queue.startedCount%readsPerRound == 0 {
		runtime.Gosched()
	}
	w.outcome <- true
}

func (w *cpuWaiter) Refuse() { w.outcome <- false }

func (*cpuWaiter) Flush() {}
