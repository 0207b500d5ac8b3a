package memory

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
)

func TestBudgetCollectsGarbageWaitsAndRefuses(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var liveBytes, garbageBytes, collectionCount atomic.Int64
		budget := &Budget{
			GetLimitBytes: func() int64 { return runtimeBytes + 100*mebibyte },
			ReadHeapBytes: func() int64 { return liveBytes.Load() + garbageBytes.Load() },
			CollectGarbage: func() {
				garbageBytes.Store(0)
				collectionCount.Add(1)
			},
		}
		ctx, startTime := budget.WrapContext(t.Context()), time.Now()
		allocate := func(priority Priority, mebibyteCount int) error {
			return RunAllocation(ctx, priority, mebibyteCount*mebibyte, func() error {
				time.Sleep(time.Minute)
				garbageBytes.Add(int64(mebibyteCount * mebibyte))
				return nil
			})
		}
		go func() { assert.NoError(t, allocate(Required, 40)) }()
		synctest.Wait()
		require.NoError(t, allocate(Required, 40))
		require.Equal(t, 2*time.Minute, time.Since(startTime), "the second allocation waits for the first")

		liveBytes.Store(40 * mebibyte)
		collectionCount.Store(0)
		for range 10 {
			require.ErrorIs(t, allocate(Optional, 10), ErrExhausted)
			require.ErrorIs(t, allocate(Required, 26), ErrExhausted)
		}
		require.EqualValues(t, 1, collectionCount.Load())
		require.NoError(t, allocate(Required, 25))

		liveBytes.Store(0)
		budget.GetMappableBytes = func() uint64 { return mappingReserveBytes + 20*mebibyte }
		require.ErrorIs(t, allocate(Optional, 21), ErrExhausted)
		require.NoError(t, allocate(Optional, 20))
	})
}
