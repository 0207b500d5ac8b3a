package server

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapIsTrimmedAfterABurstAndNotWhileBusy(t *testing.T) {
	var trimmer heapTrimmer
	var allocatedBytes uint64
	var trimmedChecks []int
	for check, allocatedMiB := range []uint64{100, 100, 100, 1, 1, 1, 1, 1, 1, 1, 1, 100} {
		if allocatedBytes += allocatedMiB << 20; trimmer.isTrimDue(64<<20, allocatedBytes) {
			trimmedChecks = append(trimmedChecks, check)
		}
	}
	require.Equal(t, []int{3, 6, 10}, trimmedChecks)
}
