package scheduler

import (
	"sync/atomic"
	"time"
)

// taskTimeout is the time from a task's arrival to its deadline.
const taskTimeout = 2 * time.Second

type nopFlusher struct{}

func (nopFlusher) Flush() {}

// funcWork is Work whose outcome goes to finish.
type funcWork struct {
	execute func()
	finish  func(isRefused bool)
}

func (w funcWork) Execute() {
	w.execute()
	w.finish(false)
}

// submitTask queues a task that takes cost, and that yields every 100 µs.
func submitTask(node *Scheduler, task *Task, cost time.Duration, finish func(isRefused bool)) {
	task.Output = nopFlusher{}
	task.Work = funcWork{finish: finish, execute: func() {
		const yieldInterval = 100 * time.Microsecond
		for ; cost > yieldInterval; cost -= yieldInterval {
			time.Sleep(yieldInterval)
			task.Yield()
		}
		time.Sleep(cost)
	}}
	task.Deadline = node.ReadClock() + taskTimeout
	if !node.Submit(task, node.ReadClock()) {
		finish(true)
	}
}

// closedLoop is a group of clients that each send the next read when one has ended, or 10 ms after a refusal.
type closedLoop struct {
	completedCount, refusedCount atomic.Int64
	isStopped                    atomic.Bool
}

func startClients(node *Scheduler, clientCount int, template Task, cost time.Duration) *closedLoop {
	clients := &closedLoop{}
	for range clientCount {
		go func() {
			for !clients.isStopped.Load() {
				if runTask(node, template, cost) {
					clients.refusedCount.Add(1)
					time.Sleep(10 * time.Millisecond)
				} else {
					clients.completedCount.Add(1)
				}
			}
		}()
	}
	return clients
}

func (c *closedLoop) stopClients() { c.isStopped.Store(true) }

// runTask returns when the task has ended.
func runTask(node *Scheduler, task Task, cost time.Duration) (isRefused bool) {
	outcome := make(chan bool, 1)
	submitTask(node, &task, cost, func(isRefused bool) { outcome <- isRefused })
	node.StartWorkers()
	return <-outcome
}
