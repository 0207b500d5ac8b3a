package scheduler

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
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

func TestBurstOfLongScansMakesProgress(t *testing.T) {
	for slotCount, cost := range map[int]time.Duration{1: taskTimeout / 2, 4: taskTimeout / 3} {
		bubble.RunTest(t, func(t *testing.T) {
			costs := slices.Repeat([]time.Duration{cost}, 50)
			require.Positive(t, countFinishedScans(New(t.Context(), slotCount), costs...))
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
		require.Equal(t, 1, countFinishedScans(New(t.Context(), 1), time.Hour, taskTimeout/4))
	})
}

func TestLastingOverloadOfLongScansMakesProgress(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const cost, duration = taskTimeout / 3, 20 * taskTimeout
		node := New(t.Context(), 1)
		var lateCount atomic.Int64
		var clients sync.WaitGroup
		for index := range uint64(30) {
			time.Sleep(time.Microsecond)
			clients.Go(func() {
				for random := rand.New(rand.NewPCG(index, 0)); node.ReadClock() < duration; {
					if !runScanUntilDeadline(node, cost) {
						time.Sleep(time.Duration(random.Int64N(int64(cost / 2))))
					} else if node.ReadClock() > duration/2 {
						lateCount.Add(1)
					}
				}
			})
		}
		clients.Wait()
		require.Greater(t, lateCount.Load(), int64(duration/2/cost/10))
	})
}
