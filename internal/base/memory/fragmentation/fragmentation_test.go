// Package fragmentation_test has its own process, because it changes the heap that the tests of package memory measure.
package fragmentation_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/memory"
)

func TestFragmentedHeapDoesNotGrowBeyondTheDataLimit(t *testing.T) {
	const mebibyte = 1 << 20
	const heapBytes, demandBytes, retentionInterval = 512 * mebibyte, 48 * mebibyte, 8
	runtime.GC()
	var initial runtime.MemStats
	runtime.ReadMemStats(&initial)
	arrays := make([][]byte, max(initial.HeapIdle, heapBytes)/mebibyte)
	for index := range arrays {
		arrays[index] = make([]byte, mebibyte)
	}
	for index := range arrays {
		if index%retentionInterval != 0 {
			arrays[index] = nil
		}
	}
	runtime.GC()
	budget := memory.NewBudget()
	budget.GetLimitBytes, budget.GetMappableBytes = func() int64 { return heapBytes + 96*mebibyte }, func() uint64 { return 0 }
	var violation error
	if budget.CheckContiguousCapacity(demandBytes) == nil {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		arrays[1] = make([]byte, demandBytes)
		if runtime.ReadMemStats(&after); after.HeapSys > before.HeapSys {
			violation = fmt.Errorf("an admitted array mapped %d bytes beyond RLIMIT_DATA", after.HeapSys-before.HeapSys)
		}
	}
	runtime.KeepAlive(arrays)
	require.NoError(t, violation)
}
