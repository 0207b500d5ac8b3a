package memory

import (
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

const gibibyte = 1 << 30

// newEvictingBudget has 100 GiB of usable memory, and sends each argument of EvictDownTo to limits, if that has room.
func newEvictingBudget(t *testing.T, heapBytes *atomic.Int64) (_ *Budget, limits chan int64) {
	AddEvictableBytes(1)
	t.Cleanup(func() { AddEvictableBytes(-1) })
	limits = make(chan int64, 1)
	return &Budget{
		GetLimitBytes: func() int64 { return runtimeBytes + 100*gibibyte }, ReadHeapBytes: heapBytes.Load,
		CollectGarbage: func() {},
		EvictDownTo: func(limitBytes int64) {
			select {
			case limits <- limitBytes:
			default:
			}
		},
	}, limits
}

func TestEvictableMemoryIsGivenUpBeforeAnAllocation(t *testing.T) {
	var heapBytes atomic.Int64
	heapBytes.Store(10 * gibibyte)
	budget, limits := newEvictingBudget(t, &heapBytes)
	for demandBytes, expectedBytes := range map[int]int64{gibibyte: 50, 30 * gibibyte: 35, 80 * gibibyte: -15} {
		require.NoError(t, RunAllocation(budget.WrapContext(t.Context()), Essential, demandBytes, func() error {
			require.Len(t, limits, 1)
			require.Equal(t, expectedBytes*gibibyte, <-limits)
			return nil
		}))
		require.NoError(t, budget.CheckCapacity(Essential, int64(demandBytes)))
		require.Equal(t, expectedBytes*gibibyte, <-limits)
	}
}

func TestEvictableMemoryIsGivenUpAfterEachCollection(t *testing.T) {
	var heapBytes atomic.Int64
	budget, limits := newEvictingBudget(t, &heapBytes)
	defer budget.WatchCollections()()
	for _, sizeBytes := range []int64{40 * gibibyte, 60 * gibibyte} {
		heapBytes.Store(sizeBytes)
		for runtime.GC(); <-limits != 75*gibibyte-sizeBytes; {
			runtime.GC()
		}
	}
}

func TestEvictableMemoryLeavesPartOfASharedPoolFree(t *testing.T) {
	for usedBytes, expected := range map[int64]EvictableLimits{
		500: {480, 400}, 850: {130, 50}, 990: {-10, -90},
	} {
		limits := EvictableLimits{1000, 1000}
		limits.applyPool(pool{1000, usedBytes}, usedBytes, 100)
		require.Equal(t, expected, limits)
	}
}

func TestEvictableMemoryLeavesOtherProcessesRoomToGrow(t *testing.T) {
	for otherGibibytes, expectedGibibytes := range map[int64]int64{0: 78, 3: 72, 40: 34} {
		limits := EvictableLimits{100 * gibibyte, 100 * gibibyte}
		limits.applyPool(pool{100 * gibibyte, (10 + otherGibibytes) * gibibyte}, 10*gibibyte, 0)
		require.Equal(t, expectedGibibytes*gibibyte, limits.MaxBytes)
	}
}
