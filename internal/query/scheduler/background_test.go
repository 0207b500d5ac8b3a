package scheduler

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/dev/bubble"
)

// runBackground works for one second, and returns the share of it in which it was not paused, and the number of its
// steps that began during the step of another caller with the same activeCount.
func runBackground(t *testing.T, background *Background, activeCount *atomic.Int64) (share float64, overlapCount int) {
	const stepDuration = 100 * time.Microsecond
	ctx, cancel := context.WithTimeout(background.WrapContext(t.Context()), time.Second)
	defer cancel()
	for preempt.Yield(ctx) == nil {
		if activeCount.Add(1) > 1 {
			overlapCount++
		}
		time.Sleep(stepDuration)
		activeCount.Add(-1)
		share += stepDuration.Seconds()
	}
	return share, overlapCount
}

func TestBackgroundWorkGetsAQuarterOfTheTimeWhileReadsOccupyHalfOfTheSlots(t *testing.T) {
	for clientCount, expectedShare := range map[int]float64{0: 1, 1: 1, 2: 0.25, 16: 0.25} {
		bubble.RunTest(t, func(t *testing.T) {
			node := New(t.Context(), 4)
			clients := startClients(node, clientCount, Task{}, 2*time.Second)
			synctest.Wait()
			share, _ := runBackground(t, node.NewBackground(), new(atomic.Int64))
			assert.InDelta(t, expectedShare, share, 0.01, "clientCount %d", clientCount)
			clients.stopClients()
			time.Sleep(time.Minute)
		})
	}
}

func TestReplicasThatAnswerReadsTakeTurns(t *testing.T) {
	for clientCount, expectedShare := range map[int]float64{0: 1, 1: 0.5} {
		bubble.RunTest(t, func(t *testing.T) {
			var replicas sync.WaitGroup
			var activeCount atomic.Int64
			for index := range uint32(turnCount) {
				node := New(t.Context(), 4)
				background := node.NewBackground()
				background.SetOrdinal(index + 1)
				clients := startClients(node, clientCount, Task{}, time.Millisecond)
				replicas.Go(func() {
					defer clients.stopClients()
					time.Sleep(10 * time.Millisecond)
					share, overlapCount := runBackground(t, background, &activeCount)
					assert.InDelta(t, expectedShare, share, 0.01)
					if clientCount > 0 {
						assert.LessOrEqual(t, overlapCount, 10, "at most one step at each change of turn")
					}
				})
			}
			replicas.Wait()
			time.Sleep(time.Second)
		})
	}
}

// One client occupies one of three slots, which alone does not pause background work.
func TestBackgroundWorkYieldsToAPeakUntilThatIsTheUsualLoad(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		node := New(t.Context(), 3)
		measureShare := func() float64 {
			share, _ := runBackground(t, node.NewBackground(), new(atomic.Int64))
			return share
		}
		for range 2000 {
			runTask(node, Task{}, 5*time.Millisecond)
			time.Sleep(5 * time.Millisecond)
		}
		clients := startClients(node, 1, Task{}, time.Millisecond)
		time.Sleep(recentLoadPeriod)
		assert.InDelta(t, 0.25, measureShare(), 0.01, "in the peak")
		time.Sleep(usualLoadPeriod)
		assert.InDelta(t, 1, measureShare(), 0.01, "after a lasting increase")
		clients.stopClients()
		time.Sleep(time.Minute)
	})
}
