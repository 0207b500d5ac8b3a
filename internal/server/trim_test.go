package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHeapIsTrimmedAfterABurstAndNotWhileBusy(t *testing.T) {
	for name, test := range map[string]struct {
		liveMiB         uint64
		cpuTimePerCheck time.Duration
		expectedChecks  []int
	}{
		"a small heap is trimmed once":              {5, 0, []int{3}},
		"trims repeat while rows may be released":   {64, 0, []int{3, 7, 11, 15, 19}},
		"a larger heap is trimmed less often":       {128, 0, []int{3, 11, 19}},
		"a process that allocates little is in use": {64, trimCheckInterval, nil},
		"a tenth of a core is use":                  {64, trimCheckInterval / 10, nil},
	} {
		var trimmer heapTrimmer
		var allocatedBytes uint64
		var trimmedChecks []int
		for check := range 20 {
			if check < 3 {
				allocatedBytes += 100 << 20
			}
			if trimmer.isTrimDue(test.liveMiB<<20, allocatedBytes, time.Duration(check)*test.cpuTimePerCheck) {
				trimmedChecks = append(trimmedChecks, check)
			}
		}
		require.Equal(t, test.expectedChecks, trimmedChecks, name)
	}
}
