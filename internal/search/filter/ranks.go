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
		x.commonPrefix = strings.Clone(x.fences[first].text)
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

// search returns the first rank whose value satisfies isReached, which changes at boundary. A null
// boundary means that it is unknown.
func (x *scalarIndex) search(boundary value, isReached func(value) bool) int {
	if x.starts != nil {
		return int(
			x.starts[sort.Search(len(x.dictionary), func(entry int) bool { return isReached(x.dictionary[entry]) })],
		)
	}
	fence := x.searchFences(x.getSortKey(boundary), isReached)
	// The rank is in [first, end].
	first, end := max((fence-1)*fenceStride+1, 0), min(fence*fenceStride, len(x.rows))
	simd.Prefetch(column.Cast[byte](x.rows[first:end]))
	for _, stride := range [...]int{valueStride, 1} {
		for rank := first + stride - 1; rank < end; rank += stride {
			data := x.values.Bytes(int(x.rows[rank]))
			simd.Prefetch(data[:min(len(data), 1)])
		}
		isGroupReached := func(group int) bool { return isReached(x.load(first + (group+1)*stride - 1)) }
		first += stride * sort.Search((end-first)/stride, isGroupReached)
		end = min(end, first+stride-1)
	}
	return first
}

// searchFences returns the first fence that satisfies isReached. key is that of the boundary, or 0.
func (x *scalarIndex) searchFences(key uint64, isReached func(value) bool) int {
	topCount, _ := slices.BinarySearch(x.topKeys, key)
	fence := max(topCount-1, 0) * topStride
	keys := x.fenceKeys[fence:min(topCount*topStride, len(x.fenceKeys))]
	simd.Prefetch(column.Cast[byte](keys))
	offset, _ := slices.BinarySearch(keys, key)
	fence += offset
	if key == 0 || fence < len(x.fences) && x.fenceKeys[fence] == key {
		fences := x.fences[fence:]
		fence += sort.Search(len(fences), func(index int) bool { return isReached(fences[index]) })
	}
	return fence
}

func (i *interval) isReached(v value) bool { return !i.isBelow(v) }

// span is the ranks [first, end) of an index.
type span struct {
	index      *scalarIndex
	first, end int
}

func (s span) getRows() []uint32 { return s.index.rows[s.first:s.end] }

// indexReader searches an index for a Selection.
type indexReader struct {
	index *scalarIndex
	reads *readLog
}

// findRank is scalarIndex.search. The result of a binary search is right if the two values beside it are intact.
func (r indexReader) findRank(boundary value, isReached func(value) bool) int {
	x := r.index
	rank := x.search(boundary, isReached)
	if x.starts == nil && r.reads.maxRowCount > 0 {
		for _, row := range x.rows[max(rank-1, 0):min(rank+1, len(x.rows))] {
			r.reads.addRow(x.source.columnIndex, int(row))
		}
	}
	return rank
}

// findSpan returns the ranks of the values in bounds.
func (r indexReader) findSpan(bounds *interval) span {
	first := r.findRank(bounds.lower.value, bounds.isReached)
	return span{r.index, first, max(first, r.findRank(bounds.upper.value, bounds.isAbove))}
}

// findPrefixSpan returns the ranks of the strings that start with prefix.
func (r indexReader) findPrefixSpan(prefix value) span {
	first := r.findRank(prefix, func(v value) bool { return compareValues(v, prefix) >= 0 })
	end := r.findRank(value{}, func(v value) bool {
		return compareValues(v, prefix) > 0 && (v.kind != kindString || !strings.HasPrefix(v.text, prefix.text))
	})
	return span{r.index, first, end}
}

func (r indexReader) countNulls() int {
	return r.findRank(value{}, func(v value) bool { return v.kind != kindNull })
}
