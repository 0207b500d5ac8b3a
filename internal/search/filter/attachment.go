package filter

import (
	"math/bits"
	"time"
)

// Sketch gives the owner of a Table the buckets of one scalar index, and holds what it derives from them for as long
// as the index exists.
type Sketch = sketch

// BucketSet has a bit for each bucket of a Sketch.
type BucketSet = [bucketCount / 64]uint64

// FindSketch returns the sketch of the index of target, or nil unless one covers every row. sortedRows has the
// row of each rank.
func (t *Table) FindSketch(target IndexTarget) (found *Sketch, sortedRows []uint32) {
	index := t.Indexes.find(target.source.key)
	if index == nil || index.buckets == nil || index.rowCount != t.CountRows(target) {
		return nil, nil
	}
	return &index.sketch, index.rows
}

// GetBuckets returns the bucket of each row, and the number of buckets.
func (k *Sketch) GetBuckets() (buckets []byte, count int) { return k.buckets, len(k.bucketStarts) - 1 }

// GetAttachment returns the argument of SetAttachment, or nil.
func (k *Sketch) GetAttachment() any { return k.attachment.Load() }

// SetAttachment may run while searches use the sketch. Each value must have the same type.
func (k *Sketch) SetAttachment(attachment any) { k.attachment.Store(attachment) }

// FindLeadingBuckets describes the most selective of the conditions that MaskRows tests. Each matching row is among the
// rowCount rows of buckets. The sketch is nil if there is no such condition.
func (s *Selection) FindLeadingBuckets() (leading *Sketch, buckets BucketSet, rowCount int) {
	s.ensurePlan()
	for index := range s.conditions {
		planned := &s.conditions[index]
		if planned.index == nil || planned.index.rowCount < s.rowCount {
			continue
		}
		for _, passing := range planned.ranges {
			for bucket := int(passing.low); bucket <= int(passing.high); bucket++ {
				buckets[bucket/64] |= 1 << (bucket % 64)
			}
		}
		return &planned.index.sketch, buckets, planned.passingRowCount
	}
	return nil, buckets, 0
}

// HasCandidateRanks reports whether the candidates are distinct ranks in the index of FindLeadingBuckets.
func (s *Selection) HasCandidateRanks() bool {
	leader := s.getLeader()
	return leader != nil && leader.index != nil && !leader.mayOverlap &&
		leader.indexedRowCount == s.rowCount && leader.index.rowCount == s.rowCount
}

// FindCandidateRanks needs HasCandidateRanks. It returns those ranks as [first, end), or an empty range unless they are
// known to be consecutive.
func (s *Selection) FindCandidateRanks() (first, end int) {
	if spans := s.getLeader().spans; len(s.conditions) == 1 && len(spans) == 1 {
		return spans[0].first, spans[0].end
	}
	return 0, 0
}

// AppendCandidateRanks needs HasCandidateRanks. It appends the rank of each row that AppendCandidates appends, in order.
func (s *Selection) AppendCandidateRanks(result []uint32) []uint32 {
	for _, ranks := range s.getLeader().spans {
		for first := ranks.first; first < ranks.end; first += chunkRows {
			chunk := span{ranks.index, first, min(first+chunkRows, ranks.end)}
			if s.checkpoint.ShouldStop(time.Duration((chunk.end - first) * len(s.conditions))) {
				return result
			}
			s.prefetchRanks(chunk)
			for word, mask := range s.maskRanks(chunk) {
				for ; mask != 0; mask &= mask - 1 {
					result = append(result, uint32(first+maskRows*word+bits.TrailingZeros64(mask)))
				}
			}
		}
	}
	return result
}
