package preempt

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
)

func TestNestedRangesFillThePoolAndFollowItsLimit(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var limit, runningCount atomic.Int64
		limit.Store(5)
		pool, finished := NewPool(func() int { return int(limit.Load()) }), make(chan struct{})
		checkpoint := NewCheckpoint(WithPool(t.Context(), pool))
		go func() {
			defer close(finished)
			checkpoint.RunRanges(2, func(_, _ int, checkpoint *Checkpoint) {
				checkpoint.RunRanges(80, func(start, end int, _ *Checkpoint) {
					runningCount.Add(1)
					defer runningCount.Add(-1)
					time.Sleep(time.Duration(end-start) * time.Second)
				})
			})
		}()
		time.Sleep(time.Second / 2)
		for _, expectedCount := range []int64{5, 2, 4} {
			limit.Store(expectedCount)
			time.Sleep(4 * time.Second)
			require.Equal(t, expectedCount, runningCount.Load())
		}
		<-finished
		require.Zero(t, pool.helperCount.Load())
	})
}

func TestJobsEndAfterTheFirstError(t *testing.T) {
	expected := errors.New("job 3 failed")
	for _, goroutineCount := range []int{1, 3} {
		checkpoint := NewCheckpoint(WithConcurrency(t.Context(), goroutineCount))
		require.ErrorIs(t, checkpoint.RunJobs(100, func(index int, _ *Checkpoint) error {
			if index == 3 {
				return expected
			}
			if index > 3 && goroutineCount == 1 {
				t.Errorf("job %d has started after the error", index)
			}
			return nil
		}), expected)
	}
}
