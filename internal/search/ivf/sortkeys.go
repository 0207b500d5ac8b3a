package ivf

import (
	"slices"

	"github.com/segue-db/segue/internal/base/simd"
)

// maxInsertionLength is the largest bucket that an insertion sort finishes.
const maxInsertionLength = 16

// keySorter sorts the keys of makeScoreKey. A comparison sort mispredicts half of its branches, so this one distributes
// the keys by their scores first.
type keySorter struct {
	scratch []uint64
	// buckets is parallel to scratch.
	buckets []uint32
	// offsets has an element for each bucket.
	offsets []uint32
}

func (s *keySorter) sortKeys(keys []uint64) {
	if len(keys) <= maxInsertionLength {
		slices.Sort(keys)
		return
	}
	lowKey, highKey := keys[0], keys[0]
	for _, key := range keys {
		lowKey, highKey = min(lowKey, key), max(highKey, key)
	}
	low := getKeyScore(lowKey)
	scale := 1 / (getKeyScore(highKey) - low)
	if !simd.IsFinite(scale) || scale == 0 {
		slices.Sort(keys)
		return
	}
	bucketCount := 2 * len(keys)
	s.scratch, s.buckets, s.offsets = append(
		s.scratch[:0],
		keys...), resize(
		s.buckets,
		len(keys),
	), resize(
		s.offsets,
		bucketCount,
	)
	buckets, offsets := s.buckets, s.offsets
	clear(offsets)
	for index, key := range keys {
		// The number of lists below a score grows about as the fourth power of its distance from the lowest.
		fraction := (getKeyScore(key) - low) * scale
		fraction *= fraction
		buckets[index] = min(uint32(fraction*fraction*float32(bucketCount)), uint32(bucketCount-1))
		offsets[buckets[index]]++
	}
	var total, maxLength uint32
	for bucket, length := range offsets {
		offsets[bucket], total, maxLength = total, total+length, max(maxLength, length)
	}
	for index, key := range s.scratch {
		offset := &offsets[buckets[index]]
		keys[*offset] = key
		*offset++
	}
	if start := uint32(0); maxLength > maxInsertionLength {
		for _, end := range offsets {
			if end-start > maxInsertionLength {
				slices.Sort(keys[start:end])
			}
			start = end
		}
	}
	for index, key := range keys {
		for ; index > 0 && keys[index-1] > key; index-- {
			keys[index] = keys[index-1]
		}
		keys[index] = key
	}
}
