package scheduler

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/dev/knownbug"
)

// runScanUntilDeadline reports whether a scan of cost has finished within taskTimeout.
func runScanUntilDeadline(node *Scheduler, cost time.Duration) (isFinished bool) {
	task, done := &Task{Class: Scan, Output: nopFlusher{}, Deadline: node.ReadClock() + taskTimeout}, make(chan bool, 1)
	task.Work = funcWork{finish: func(bool) { done <- cost <= 0 }, execute: func() {
		for now := task.GetStartTime(); cost > 0 && now < task.Deadline; now = task.Yield() {
			time.Sleep(timeSlice)
			cost -= timeSlice
		}
	}}
	if !node.Submit(task, node.ReadClock()) {
		return false
	}
	node.StartWorkers()
	return <-done
}

// countFinishedScans starts a scan of each cost, in order.
func countFinishedScans(node *Scheduler, costs ...time.Duration) int {
	var finishedCount atomic.Int64
	var scans sync.WaitGroup
	for _, cost := range costs {
		scans.Go(func() {
			if runScanUntilDeadline(node, cost) {
				finishedCount.Add(1)
			}
		})
		time.Sleep(time.Microsecond)
	}
	scans.Wait()
	return int(finishedCount.Load())
}

func TestKnownBugBurstOfLongScansTimesOutAsAWhole(t *testing.T) {
	for slotCount, cost := range map[int]time.Duration{1: taskTimeout / 2, 4: taskTimeout / 3} {
		bubble.RunTest(t, func(t *testing.T) {
			costs := slices.Repeat([]time.Duration{cost}, 50)
			var violation error
			if countFinishedScans(New(t.Context(), slotCount), costs...) == 0 {
				violation = errors.New("none of 50 scans has finished, although each fits its timeout")
			}
			knownbug.ExpectFailure(t, "BUG-3742", violation)
		})
	}
}

func TestLongScansThatFitTogetherAllFinish(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		costs := slices.Repeat([]time.Duration{taskTimeout * 9 / 40}, 4)
		require.Equal(t, len(costs), countFinishedScans(New(t.Context(), 1), costs...))
	})
}

func TestLongScanFinishesBesideAnEarlierOneThatTimesOut(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		require.Equal(t, 1, countFinishedScans(New(t.Context(), 1), time.Hour, taskTimeout*2/5))
	})
}
