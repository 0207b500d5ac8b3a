// The race detector's shadow memory counts towards RLIMIT_DATA, and it ends the process when that is reached.
//go:build !race

package memory

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/segue-db/segue/internal/dev/bubble"
)

func TestMonitorFollowsTheDataLimitAndTheHeap(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const limitBytes, allocatedBytes = 2 << 30, 1 << 30
		var monitor Monitor
		pollUsage := func() Usage {
			time.Sleep(pollInterval)
			return monitor.GetUsage()
		}
		initial := pollUsage()
		require.Less(t, initial.LimitBytes, uint64(Unlimited))
		if initial.AvailableBytes < limitBytes*3/2 {
			t.Skipf("AvailableBytes is %d, so RLIMIT_DATA would not be the tightest limit", initial.AvailableBytes)
		}
		var original unix.Rlimit
		require.NoError(t, unix.Getrlimit(unix.RLIMIT_DATA, &original))
		require.NoError(t, unix.Setrlimit(unix.RLIMIT_DATA, &unix.Rlimit{Cur: limitBytes, Max: original.Max}))
		defer func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_DATA, &original)) }()
		limited := pollUsage()
		require.EqualValues(t, limitBytes, limited.LimitBytes)

		allocation := make([]byte, allocatedBytes)
		require.LessOrEqual(t, pollUsage().AvailableBytes, limited.AvailableBytes-allocatedBytes*9/10)
		runtime.KeepAlive(allocation)
		debug.FreeOSMemory()
		require.Greater(t, pollUsage().AvailableBytes, limited.AvailableBytes-allocatedBytes/2)
	})
}

func TestBudgetReservesMemoryForFragmentationUnderADataLimit(t *testing.T) {
	require.Zero(t, readUsage().FragmentationBytes)
	var previous unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_DATA, &previous))
	limitBytes := readUsage().LimitBytes
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_DATA, &unix.Rlimit{Cur: limitBytes, Max: previous.Max}))
	defer func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_DATA, &previous)) }()
	budget, usableBytes := NewBudget(), float64(GetUsableBytes(limitBytes))
	for priority, expected := range map[Priority]float64{Optional: 0.3, Required: 0.4875, Essential: 0.9} {
		require.InDelta(t, expected, float64(budget.GetHeapLimitBytes(priority))/usableBytes, 0.001)
	}

	const mappedBytes = 256 << 20
	mappableBytes := budget.GetMappableBytes()
	mapping, err := unix.Mmap(-1, 0, mappedBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	require.Less(t, budget.GetMappableBytes(), mappableBytes-mappedBytes/2)
}
