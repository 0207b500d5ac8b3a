package filter

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/segue-db/segue/internal/base/simd"
)

const (
	// fenceStride is the number of sorted rows per fence.
	fenceStride = 64
	// keyStride is the number of keys per key of the next higher level.
	keyStride = 32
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
	keys := make([]uint64, len(x.fences))
	for index, fence := range x.fences {
		keys[index] = x.getSortKey(fence)
	}
	for x.keyLevels = [][]uint64{keys}; len(keys) > keyStride; x.keyLevels = slices.Insert(x.keyLevels, 0, keys) {
		lower := keys
		keys = make([]uint64, (len(lower)+keyStride-1)/keyStride)
		for index := range keys {
			keys[index] = lower[index*keyStride]
		}
	}
}

// rankSearch finds the first rank whose value satisfies isReached, which changes at boundary. A null boundary means that
// it is unknown.
type rankSearch struct {
	boundary  value
	isReached func(value) bool
	key       uint64
	// The result is in [first, end], and is first after searchRanks.
	first, end int
}

func (x *scalarIndex) search(boundary value, isReached func(value) bool) int {
	searches := [1]rankSearch{{boundary: boundary, isReached: isReached}}
	x.searchRanks(searches[:])
	return searches[0].first
}

// searchRanks advances the searches in turns, so that their cache misses overlap.
func (x *scalarIndex) searchRanks(searches []rankSearch) {
	for index := range searches {
		searches[index].key = x.getSortKey(searches[index].boundary)
	}
	x.countLowerKeys(searches)
	for index := range searches {
		s := &searches[index]
		if x.starts != nil {
			simd.PrefetchValue(&x.starts[s.first])
			s.first = int(x.starts[x.findFence(s)])
			s.end = s.first
			continue
		}
		fence := x.findFence(s)
		s.first, s.end = max((fence-1)*fenceStride+1, 0), min(fence*fenceStride, len(x.rows))
		simd.PrefetchValues(x.rows[s.first:s.end])
	}
	for _, stride := range [...]int{valueStride, 1} {
		for index := range searches {
			for rank := searches[index].first + stride - 1; rank < searches[index].end; rank += stride {
				data := x.values.Bytes(int(x.rows[rank]))
				simd.Prefetch(data[:min(len(data), 1)])
			}
		}
		for index := range searches {
			s := &searches[index]
			isGroupReached := func(group int) bool { return s.isReached(x.load(s.first + (group+1)*stride - 1)) }
			s.first += stride * sort.Search((s.end-s.first)/stride, isGroupReached)
			s.end = min(s.end, s.first+stride-1)
		}
	}
}

// countLowerKeys sets first of each search to the number of fences whose key is lower than its own.
func (x *scalarIndex) countLowerKeys(searches []rankSearch) {
	for level, keys := range x.keyLevels {
		for index := range searches {
			s, count := &searches[index], 1
			if level > 0 {
				count = s.first
			}
			s.first, s.end = max(count-1, 0)*keyStride, min(count*keyStride, len(keys))
			simd.PrefetchValues(keys[s.first:s.end])
		}
		for index := range searches {
			s := &searches[index]
			offset, _ := slices.BinarySearch(keys[s.first:s.end], s.key)
			s.first += offset
		}
	}
}

// findFence follows countLowerKeys, and returns the first fence that satisfies s.isReached.
func (x *scalarIndex) findFence(s *rankSearch) int {
	fences, keys := x.fences[s.first:], x.getFenceKeys()[s.first:]
	if len(keys) == 0 || s.key != 0 && keys[0] != s.key || s.isReached(fences[0]) {
		return s.first
	}
	if s.key != 0 {
		next := [1]rankSearch{{key: s.key + 1}}
		x.countLowerKeys(next[:])
		fences = x.fences[s.first:next[0].first]
	}
	// Fences with one key usually have one value.
	if !s.isReached(fences[len(fences)-1]) {
		return s.first + len(fences)
	}
	return s.first + sort.Search(len(fences), func(index int) bool { return s.isReached(fences[index]) })
}

func (x *scalarIndex) getFenceKeys() []uint64 {
	if len(x.keyLevels) == 0 {
		return nil
	}
	return x.keyLevels[len(x.keyLevels)-1]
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

// findRank is scalarIndex.search.
func (r indexReader) findRank(boundary value, isReached func(value) bool) int {
	return r.recordRank(r.index.search(boundary, isReached))
}

// recordRank returns rank. The result of a binary search is right if the two values beside it are intact.
func (r indexReader) recordRank(rank int) int {
	if x := r.index; x.starts == nil && r.reads.maxRowCount > 0 {
		for _, row := range x.rows[max(rank-1, 0):min(rank+1, len(x.rows))] {
			r.reads.addRow(x.source.columnIndex, int(row))
		}
	}
	return rank
}

// findSpan returns the ranks of the values in bounds.
func (r indexReader) findSpan(bounds *interval) span {
	searches := [...]rankSearch{
		{boundary: bounds.lower.value, isReached: bounds.isReached},
		{boundary: bounds.upper.value, isReached: bounds.isAbove},
	}
	r.index.searchRanks(searches[:])
	first := r.recordRank(searches[0].first)
	return span{r.index, first, max(first, r.recordRank(searches[1].first))}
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
