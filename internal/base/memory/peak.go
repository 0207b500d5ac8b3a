package memory

import "runtime/metrics"

// The garbage that a server's heap may hold (journal/control/heap-headroom.md).
const (
	// It is at most MaxGarbageBytes, or LargeHeapGCPercent of the live bytes if that is more.
	MaxGarbageBytes    = 128 << 20
	LargeHeapGCPercent = 25
	// MinGCPercent bounds the processor time that collections take near the memory limit.
	MinGCPercent = 20
	// The runtime keeps free pages of retainedPercent of the heap's goal, within its soft limit.
	retainedPercent = 10
)

// ReadHeapSizes returns the live bytes of the last garbage collection, and the size of all objects now.
func ReadHeapSizes() (liveBytes, objectBytes uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64(), uint64(readHeapBytes())
}

// GetGarbageLimitBytes returns the heap size above which a collection leaves only MinGCPercent for garbage.
func GetGarbageLimitBytes(usableBytes uint64) uint64 { return usableBytes / 3 * 2 }

// AddOptionalBytes returns the size of a heap of liveBytes after Optional allocations of optionalBytes, as far as a Budget
// admits them.
func AddOptionalBytes(liveBytes, optionalBytes, limitBytes uint64) uint64 {
	optionalLimitBytes := GetUsableBytes(limitBytes) / 100 * uint64(Optional+maxReplacementPercent)
	return max(liveBytes, min(liveBytes+optionalBytes, optionalLimitBytes))
}

// EstimatePeakBytes bounds Usage.OwnBytes of a server whose heap has liveBytes, and which replaces Optional structures
// of replacedBytes as far as a Budget admits that. The result exceeds limitBytes only if liveBytes do not fit.
func EstimatePeakBytes(liveBytes, replacedBytes, limitBytes uint64) uint64 {
	usableBytes := GetUsableBytes(limitBytes)
	liveBytes = AddOptionalBytes(liveBytes, replacedBytes, limitBytes)
	goalBytes := liveBytes + max(MaxGarbageBytes, liveBytes*LargeHeapGCPercent/100)
	goalBytes = min(goalBytes, max(GetGarbageLimitBytes(usableBytes), liveBytes+liveBytes*MinGCPercent/100))
	heapBytes := max(goalBytes, min(goalBytes+goalBytes*retainedPercent/100, usableBytes))
	return heapBytes + limitBytes - usableBytes
}
