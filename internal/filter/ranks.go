package filter

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/segue-db/segue/internal/column"
	"github.com/segue-db/segue/internal/simd"
)

// A search of a scalar index is a chain of cache misses, so each step loads all of its lines at once.
const (
	// fenceStride is the number of sorted rows per fence.
	fenceStride = 64
	topStride   = 32
	// valueStride divides the rows between two fences into two steps.
	valueStride = 8
)

// getSortKey never decreases in the order of compareValues, but different values can share a key.
func getSortKey(v value) uint64 {
	var key uint64
	switch v.kind {
	case kindBoolean, kindNumber:
		// The addition turns -0 into 0.
		bits := math.Float64bits(v.toFloat() + 0)
		key = bits ^ (uint64(int64(bits)>>63) | 1<<63)
	case kindString:
		var prefix [8]byte
		copy(prefix[:], v.text)
		key = binary.BigEndian.Uint64(prefix[:])
	default:
	}
	return uint64(v.kind)<<61 | key>>3
}

func (x *scalarIndex) indexFences() {
	x.fenceKeys = make([]uint64, len(x.fences))
	for index, fence := range x.fences {
		if x.fenceKeys[index] = getSortKey(fence); index%topStride == 0 {
			x.topKeys = append(x.topKeys, x.fenceKeys[index])
		}
	}
}

func (x *scalarIndex) getSketchValue(rank int) byte { return byte(rank * 256 / len(x.rows)) }

// countFencesBelow returns the number of fences whose key is below key.
func (x *scalarIndex) countFencesBelow(key uint64) int {
	simd.Prefetch(column.Cast[byte](x.topKeys[:min(len(x.topKeys), 128)]))
	top, _ := slices.BinarySearch(x.topKeys, key)
	if top == 0 {
		return 0
	}
	keys := x.fenceKeys[(top-1)*topStride : min(top*topStride, len(x.fenceKeys))]
	simd.Prefetch(column.Cast[byte](keys))
	offset, _ := slices.BinarySearch(keys, key)
	return (top-1)*topStride + offset
}

// findFence returns the first fence that satisfies the monotonic condition isReached, which changes
// at the value boundary. A null boundary means that it is unknown.
func (x *scalarIndex) findFence(boundary value, isReached func(value) bool) int {
	first, end := 0, len(x.fences)
	if boundary.kind != kindNull {
		key := getSortKey(boundary)
		if first = x.countFencesBelow(key); first == end || x.fenceKeys[first] != key {
			return first
		}
		end = x.countFencesBelow(key + 1)
	}
	return first + sort.Search(end-first, func(offset int) bool { return isReached(x.fences[first+offset]) })
}

// findRank returns the first rank whose value satisfies isReached, given the result of findFence.
func (x *scalarIndex) findRank(fence int, isReached func(value) bool) int {
	if fence == 0 {
		return 0
	}
	// The value at rank `below` has not reached the condition.
	below, end := (fence-1)*fenceStride, min(fence*fenceStride, len(x.rows))
	simd.Prefetch(column.Cast[byte](x.rows[below:end]))
	for _, stride := range [...]int{valueStride, 1} {
		count := (end - below - 1) / stride
		for step := 1; step <= count; step++ {
			simd.Prefetch(x.values.Bytes(int(x.rows[below+step*stride])))
		}
		below += stride * sort.Search(count, func(step int) bool { return isReached(x.load(below + (step+1)*stride)) })
		end = min(end, below+stride)
	}
	return below + 1
}

func (x *scalarIndex) search(boundary value, isReached func(value) bool) int {
	return x.findRank(x.findFence(boundary, isReached), isReached)
}

func (i *interval) isReached(v value) bool { return !i.isBelow(v) }

// findRanks returns the ranks [first, end) of the values in bounds.
func (x *scalarIndex) findRanks(bounds *interval) (first, end int) {
	first = x.search(bounds.lower.value, bounds.isReached)
	return first, max(first, x.search(bounds.upper.value, bounds.isAbove))
}

// findRows returns the rows in bounds, in the order of their values.
func (x *scalarIndex) findRows(bounds *interval) []uint32 {
	first, end := x.findRanks(bounds)
	return x.rows[first:end]
}

// findPrefixRanks returns the ranks [first, end) of the strings that start with prefix.
func (x *scalarIndex) findPrefixRanks(prefix value) (first, end int) {
	return x.search(prefix, func(v value) bool { return compareValues(v, prefix) >= 0 }), x.search(value{}, func(v value) bool {
		return compareValues(v, prefix) > 0 && (v.kind != kindString || !strings.HasPrefix(v.text, prefix.text))
	})
}

func (x *scalarIndex) countNulls() int {
	return x.search(value{}, func(v value) bool { return v.kind != kindNull })
}
