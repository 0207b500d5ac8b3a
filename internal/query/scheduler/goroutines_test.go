package scheduler

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/segue-db/segue/internal/dev/bubble"
)

func TestBoundedNumberOfGoroutinesIsReusedUntilTheContextEnds(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		node := New(ctx, 2)
		countIdleGoroutines := func() int64 {
			synctest.Wait()
			return node.goroutines.idleCount.Load()
		}
		for range 100 {
			node.StartJob(func() { time.Sleep(time.Millisecond) })
		}
		time.Sleep(time.Millisecond)
		assert.EqualValues(t, 2*idleGoroutinesPerSlot, countIdleGoroutines(), "no job has waited for another")

		submitTask(node, &Task{}, time.Millisecond, func(bool) {})
		node.StartWorkers()
		assert.EqualValues(t, 2*idleGoroutinesPerSlot-1, countIdleGoroutines())
		time.Sleep(time.Second)
		cancel()
		assert.Zero(t, countIdleGoroutines())
	})
}
