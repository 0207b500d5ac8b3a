package milvusapi

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
)

func TestBurstOfCallsThatEachFitAloneMakesProgress(t *testing.T) {
	const capacityBytes, clientCount, stepCount = 512 << 20, 200, 4
	const requestBytes, stepBytes = 14 << 20, 40 << 20
	const receiveTime, stepTime, duration = 100 * time.Millisecond, 10 * time.Millisecond, 10 * time.Second
	bubble.RunTest(t, func(t *testing.T) {
		budget, endTime := NewMemoryBudget(capacityBytes), time.Now().Add(duration)
		runCall := func() error {
			reservation := budget.NewReservation()
			defer reservation.Release()
			if err := reservation.Grow(requestBytes); err != nil {
				return err
			}
			time.Sleep(receiveTime)
			for range stepCount {
				if err := reservation.Grow(stepBytes); err != nil {
					return err
				}
				if budget.GetUsedBytes() > capacityBytes {
					t.Error("the reservations exceed the budget")
				}
				time.Sleep(stepTime)
			}
			return nil
		}
		var successCount atomic.Int64
		var clients sync.WaitGroup
		for range clientCount {
			// The arrivals are evenly spaced, and a refused client repeats its call.
			time.Sleep(receiveTime/32 + time.Microsecond)
			clients.Go(func() {
				for ; time.Now().Before(endTime); time.Sleep(stepTime) {
					if runCall() == nil && time.Until(endTime) > time.Second &&
						time.Until(endTime) < duration-time.Second {
						successCount.Add(1)
					}
				}
			})
		}
		clients.Wait()
		// The call with the priority waits for at most receiveTime in each step.
		minCount := (duration - 2*time.Second) / (stepCount*(receiveTime+stepTime) + receiveTime)
		require.GreaterOrEqual(t, successCount.Load(), int64(minCount))
		require.Zero(t, budget.GetUsedBytes())
		require.False(t, budget.isPriorityTaken.Load())
	})
}

func TestOnlyOneGrowthWaitsAndOnlyUntilItsTimeout(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const partBytes = 2 * maxSmallReservation
		budget := NewMemoryBudget(8 * partBytes)
		first, second, late := budget.NewReservation(), budget.NewReservation(), budget.NewReservation()
		require.NoError(t, first.Grow(partBytes))
		require.NoError(t, second.Grow(4*partBytes))
		startTime, firstError := time.Now(), make(chan error)
		require.ErrorIs(t, first.Grow(7*partBytes), ErrInvalid, "it can never fit")
		first.mustNotWait = true
		require.ErrorIs(t, first.Grow(3*partBytes), ErrUnavailable)
		first.mustNotWait = false
		require.Zero(t, time.Since(startTime))

		go func() { firstError <- first.Grow(3 * partBytes) }()
		time.Sleep(time.Millisecond)
		require.ErrorIs(t, second.Grow(partBytes), ErrUnavailable)
		require.ErrorIs(t, late.Grow(partBytes), ErrUnavailable)
		require.NoError(t, late.Grow(maxSmallReservation))
		require.Equal(t, time.Millisecond, time.Since(startTime))
		require.ErrorIs(t, <-firstError, ErrUnavailable)
		require.Equal(t, growthTimeout, time.Since(startTime))

		first.ReleaseRequest(0)
		require.False(t, budget.isPriorityTaken.Load())
		require.NoError(t, late.Grow(partBytes))
	})
}

func TestRepeatedCallThatNeverFitsRarelyExcludesOtherCalls(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const partBytes, attemptCount = 2 * maxSmallReservation, 600
		budget := NewMemoryBudget(8 * partBytes)
		upload := budget.NewReservation()
		require.NoError(t, upload.Grow(4*partBytes))
		var isStopped atomic.Bool
		var client sync.WaitGroup
		client.Go(func() {
			for ; !isStopped.Load(); time.Sleep(10 * time.Millisecond) {
				call := budget.NewReservation()
				if call.Grow(partBytes) != nil || call.Grow(3*partBytes) == nil {
					t.Error("expected the admission of the call, and the refusal of its growth")
				}
				call.Release()
			}
		})
		refusedCount := 0
		time.Sleep(time.Microsecond)
		for range attemptCount {
			write := budget.NewReservation()
			if write.Grow(partBytes) != nil {
				refusedCount++
			}
			write.Release()
			time.Sleep(100 * time.Millisecond)
		}
		isStopped.Store(true)
		client.Wait()
		require.Greater(t, refusedCount, attemptCount/20, "the priority returns after its pause")
		require.LessOrEqual(t, refusedCount, attemptCount/8)
	})
}
