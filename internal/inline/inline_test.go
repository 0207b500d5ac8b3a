package inline

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
)

type jobFunc func(context.Context)

func (f jobFunc) RunJob(ctx context.Context) { f(ctx) }

type flushCounter struct{ count int }

func (c *flushCounter) Flush() { c.count++ }

func TestTaskRunsOnItsRunnersAndSharesTheirFlush(t *testing.T) {
	var starter, resumer Runner
	var flushes flushCounter
	signals, step := []*Signal{NewSignal(), NewSignal()}, 0
	for _, signal := range signals {
		starter.Start(t.Context(), jobFunc(func(ctx context.Context) {
			signal.Bind(ctx)
			step++
			signal.Wait(ctx)
			step++
			ScheduleFlush(ctx, &flushes)
		}))
	}
	assert.Equal(t, 2, step)
	for _, signal := range signals {
		signal.Notify(&resumer)
	}
	starter.Flush()
	assert.Equal(t, []int{4, 0}, []int{step, flushes.count})
	resumer.Flush()
	assert.Equal(t, 1, flushes.count)
}

func TestDetachedTaskDoesNotBlockItsRunner(t *testing.T) {
	events := make(chan int)
	new(Runner).Start(t.Context(), jobFunc(func(ctx context.Context) {
		Detach(ctx)
		events <- 1
	}))
	assert.Equal(t, 1, <-events)
}

func TestNoConcurrentNotificationIsLost(t *testing.T) {
	const waiterCount, notifierCount = 2 * maxIdleTasks, 4
	var group sync.WaitGroup
	var finishedCount atomic.Int32
	for index := range waiterCount {
		group.Add(1)
		new(Runner).Start(t.Context(), jobFunc(func(ctx context.Context) {
			defer group.Done()
			if index%4 == 0 {
				Detach(ctx)
			}
			signal := NewSignal()
			signal.Bind(ctx)
			var eventCount atomic.Int32
			for notifier := range notifierCount {
				group.Go(func() {
					eventCount.Add(1)
					signal.Notify([]*Runner{nil, {}}[notifier%2])
				})
			}
			for eventCount.Load() < notifierCount {
				signal.Wait(ctx)
			}
			finishedCount.Add(1)
		}))
	}
	group.Wait()
	assert.EqualValues(t, waiterCount, finishedCount.Load())
}
