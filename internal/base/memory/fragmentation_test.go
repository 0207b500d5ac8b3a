package memory

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

func TestKnownBugFragmentedHeapGrowsBeyondTheDataLimit(t *testing.T) {
	const heapBytes, demandBytes, retentionInterval = 512 * mebibyte, 48 * mebibyte, 8
	runtime.GC()
	arrays := make([][]byte, max(readReusableHeapBytes(), heapBytes)/mebibyte)
	for index := range arrays {
		arrays[index] = make([]byte, mebibyte)
	}
	for index := range arrays {
		if index%retentionInterval != 0 {
			arrays[index] = nil
		}
	}
	runtime.GC()
	budget := &Budget{
		GetLimitBytes: func() int64 { return runtimeBytes + heapBytes }, GetMappableBytes: func() uint64 { return 0 },
		ReadHeapBytes: readHeapBytes, CollectGarbage: runtime.GC,
	}
	var violation error
	if budget.CheckContiguousRoom(demandBytes) == nil {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		arrays[1] = make([]byte, demandBytes)
		if runtime.ReadMemStats(&after); after.HeapSys > before.HeapSys {
			violation = fmt.Errorf("an admitted array mapped %d bytes beyond RLIMIT_DATA", after.HeapSys-before.HeapSys)
		}
	}
	runtime.KeepAlive(arrays)
	knownbug.ExpectFailure(t, "BUG-842", violation)
}
