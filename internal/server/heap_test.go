package server

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestHeapHeadroomFollowsTheAllocationRateWithinItsBounds(t *testing.T) {
	settlePercent := func(percent int, liveBytes uint64, allocatedBytesPerSecond float64) int {
		for range 10 {
			percent = computeGCPercent(percent, liveBytes, allocatedBytesPerSecond)
		}
		return percent
	}
	assert.Equal(t, 100, settlePercent(1600, 8<<20, 100<<10), "an idle process")
	assert.Equal(t, 400, settlePercent(100, 8<<20, 16<<20), "2 s of allocations")
	assert.Equal(t, 1600, settlePercent(100, 8<<20, 1<<30), "the upper bound")
	assert.Equal(t, 200, computeGCPercent(100, 8<<20, 1<<30), "one burst")
	assert.Equal(t, 100, computeGCPercent(1600, 128<<20, 1<<30), "a heap that has grown")
	assert.Equal(t, 50, computeGCPercent(100, 256<<20, 1<<30), "a large heap")
	assert.Equal(t, largeHeapGCPercent, computeGCPercent(100, 8<<30, 1<<30), "a very large heap")
}

func TestGarbageLeavesTheMemoryToAScarcePageCache(t *testing.T) {
	assert.Equal(t, 32, computeScarceGCPercent(400<<20))
	assert.Equal(t, largeHeapGCPercent, computeScarceGCPercent(8<<30))
}
