package scheduler

import (
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/segue-db/segue/internal/dev/bubble"
)

func TestBackgroundWorkPausesOnASaturatedHostForAsLongAsItHasRun(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		node, isSaturated := New(t.Context(), 4), false
		node.SetSaturationProbe(func() bool { return isSaturated })
		for second, step := range []struct {
			isSaturated   bool
			expectedShare float64
		}{
			{true, 0.5}, {false, 1}, {true, 0}, {true, 0.5},
			{false, 1}, {false, 1}, {false, 1}, {true, 0}, {true, 0}, {true, 0.5},
		} {
			isSaturated = step.isSaturated
			share, _ := runBackground(t, node.NewBackground(), new(atomic.Int64))
			assert.InDelta(t, step.expectedShare, share, 0.02, "second %d", second)
		}
	})
}

func TestUrgentBackgroundWorkIgnoresTheHost(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		node := New(t.Context(), 4)
		node.SetSaturationProbe(func() bool { return true })
		background := node.NewBackground()
		background.SetUrgent(true)
		share, _ := runBackground(t, background, new(atomic.Int64))
		assert.InDelta(t, 1, share, 0.01)
	})
}

func TestSaturationFollowsTheRunnableThreads(t *testing.T) {
	assert.Equal(t, 27, parseRunnableCount([]byte("10.42 3.10 1.00 27/1523 9259\n")))
	assert.Zero(t, parseRunnableCount(nil))
	for processorCount, maxRunnableCount := range map[int]int{1: 1, 4: 4, 8: 7, 32: 25} {
		assert.False(t, exceedsProcessors(maxRunnableCount, processorCount))
		assert.True(t, exceedsProcessors(maxRunnableCount+1, processorCount))
	}
	assert.Equal(t, runtime.GOOS == "linux", NewSaturationProbe(func() int { return 0 }) != nil)
	if hasThread := newHostProbe(func(runnableCount, _ int) bool { return runnableCount > 0 }); hasThread != nil {
		for range 2 {
			assert.True(t, hasThread(), "this thread is runnable")
		}
	}
}
