package proxy

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/segue-db/segue/internal/query/scheduler"
)

func TestCPUQueueOfAnIdleProxyAdmitsEveryRead(t *testing.T) {
	queue := newCPUQueue()
	for rank := range uint32(4 * readsPerRound) {
		assert.True(t, queue.waitForTurn(1, lightRead, rank))
	}
	assert.Zero(t, queue.waitingCount.Load())
}

// slowWork stands for a round that a busy runtime delays by 1 ms.
type slowWork struct{ *cpuWaiter }

func (slowWork) Execute() { time.Sleep(time.Millisecond) }

func TestCPUQueueShedsOnlyTheCollectionThatExceedsTheProxy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, refusals := newCPUQueue(), make(chan bool, 3000)
		queue.waitingCount.Store(1)
		for step := range uint32(1000) {
			for range 3 {
				work := slowWork{&cpuWaiter{outcome: refusals}}
				task := &scheduler.Task{Work: work, Output: work, CollectionID: 1}
				queue.scheduler.Submit(task, queue.scheduler.ReadClock())
			}
			go func() { assert.True(t, queue.waitForTurn(2, lightRead, step)) }()
			time.Sleep(time.Millisecond)
		}
		time.Sleep(time.Second)
		assert.InDelta(t, 2000, len(refusals), 20)
	})
}
