package filter

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/model/column"
)

const (
	// fenceStride is the number of sorted rows per fence.
	fenceStride = 64
	topStride   = 32
	// valueStride divides the rows between two fences into two steps.
	valueStride = 8
)

// getSortKey never decreases in the order of compareValues, but different values can share a key.
func (x *scalarIndex) getSortKey(v value) uint64 {
	var key uint64
	switch v.kind {
	case kindBoolean, kindNumber:
		// The addition turns -0 into 0.
		bits := math.Float64bits(v.toFloat() + 0)
		key = bits ^ (uint64(int64(bits)>>63) | 1<<63)
	case kindString:
		if rest, hasPrefix := strings.CutPrefix(v.text, x.commonPrefix); hasPrefix {
			var head [8]byte
			copy(head[:], rest)
			key = binary.BigEndian.Uint64(head[:])
		} else if v.text > x.commonPrefix {
			key = math.MaxUint64
		}
	default:
	}
	return uint64(v.kind)<<61 | key>>3
}

func (x *scalarIndex) indexFences() {
	if first := slices.IndexFunc(x.fences, func(fence value) bool { return fence.kind == kindString }); first >= 0 {
		x.commonPrefix = x.fences[first].text
		for _, fence := range x.fences[first:] {
			for fence.kind == kindString && !strings.HasPrefix(fence.text, x.commonPrefix) {
				x.commonPrefix = x.commonPrefix[:len(x.commonPrefix)-1]
			}
		}
	}
	x.fenceKeys = make([]uint64, len(x.fences))
	for index, fence := range x.fences {
		if x.fenceKeys[index] = x.getSortKey(fence); index%topStride == 0 {
			x.topKeys = append(x.topKeys, x.fenceKeys[index])
		}
	}
}

func (x *scalarIndex) getSketchValue(rank int) int { return rank * 256 / len(x.rows) }

// rankSearch finds the first rank that satisfies a monotonic condition. Each step prefetches what
// the next one reads, so a caller can overlap the cache misses of several searches.
type rankSearch struct {
	// key is that of the value at which the condition changes, or 0 if that is unknown.
	key  uint64
	step searchStep
	// After findFence, the rank is in [first, end].
	first, end int
}

type searchStep uint8

const (
	findTopKey searchStep = iota
	findFence
	loadValues
	findValueGroup
	findValue
	searchDone
)

func (x *scalarIndex) prefetchTopKeys() {
	simd.Prefetch(column.Cast[byte](x.topKeys[:min(len(x.topKeys), 128)]))
}

// getFenceKeys returns the keys that follow the first topCount top keys, and the index of the first.
func (x *scalarIndex) getFenceKeys(topCount int) (keys []uint64, first int) {
	first = max(topCount-1, 0) * topStride
	return x.fenceKeys[first:min(topCount*topStride, len(x.fenceKeys))], first
}

// prefetchValues loads the values of the last rank of each group of stride ranks.
func (r *rankSearch) prefetchValues(x *scalarIndex, stride int) {
	for rank := r.first + stride - 1; rank < r.end; rank += stride {
		data := x.values.Bytes(int(x.rows[rank]))
		simd.Prefetch(data[:min(len(data), 1)])
	}
}

func (r *rankSearch) narrowRanks(x *scalarIndex, stride int, isReached func(value) bool) {
	r.first += stride * sort.Search((r.end-r.first)/stride, func(group int) bool { return isReached(x.load(r.first + (group+1)*stride - 1)) })
	r.end = min(r.end, r.first+stride-1)
}

func (r *rankSearch) advanceSearch(x *scalarIndex, isReached func(value) bool) {
	switch r.step {
	case findTopKey:
		r.first, _ = slices.BinarySearch(x.topKeys, r.key)
		keys, _ := x.getFenceKeys(r.first)
		simd.Prefetch(column.Cast[byte](keys))
	case findFence:
		keys, fence := x.getFenceKeys(r.first)
		offset, _ := slices.BinarySearch(keys, r.key)
		if fence += offset; r.key == 0 || fence < len(x.fences) && x.fenceKeys[fence] == r.key {
			fences := x.fences[fence:]
			fence += sort.Search(len(fences), func(index int) bool { return isReached(fences[index]) })
		}
		r.first, r.end = max((fence-1)*fenceStride+1, 0), min(fence*fenceStride, len(x.rows))
		simd.Prefetch(column.Cast[byte](x.rows[r.first:r.end]))
	case loadValues:
		r.prefetchValues(x, valueStride)
	case findValueGroup:
		r.narrowRanks(x, valueStride, isReached)
		r.prefetchValues(x, 1)
	case findValue:
		r.narrowRanks(x, 1, isReached)
	case searchDone:
		return
	}
	r.step++
}

// search returns the first rank whose value satisfies isReached, which changes at boundary. A null
// boundary means that it is unknown.
func (x *scalarIndex) search(boundary value, isReached func(value) bool) int {
	r := rankSearch{key: x.getSortKey(boundary)}
	for r.step != searchDone {
		r.advanceSearch(x, isReached)
	}
	return r.first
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
