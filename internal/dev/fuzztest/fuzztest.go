// Package fuzztest has the assertions that all fuzz targets share.
package fuzztest

import (
	"runtime/metrics"
	"testing"
)

const (
	// baseBytes covers a target's fixtures and buffers of a fixed size.
	baseBytes = 16 << 20
	// bytesPerInputByte covers an empty message that decodes to a struct, and the target's own checks.
	bytesPerInputByte = 2048
)

// LimitAllocation fails t if the process allocates more than a linear function of inputBytes until t
// ends. That detects a decoder that trusts a length in its input.
func LimitAllocation(t testing.TB, inputBytes int) {
	limit, startBytes := uint64(baseBytes+bytesPerInputByte*inputBytes), readAllocatedBytes()
	t.Cleanup(func() {
		if allocatedBytes := readAllocatedBytes() - startBytes; allocatedBytes > limit {
			t.Errorf(
				"allocated %d bytes for an input of %d bytes, expected at most %d",
				allocatedBytes,
				inputBytes,
				limit,
			)
		}
	})
}

func readAllocatedBytes() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}
