package ivf

import "slices"

// These bound Query.K with a Quota. With fewer hits, a round too often improves none of them by chance. With more, the
// search for the upper bound that a row replaces costs too much.
const MinQuotaHits, MaxQuotaHits = 5, 1024

// Quota limits the hits of a search to Size for each partition of the rows. Such a search ends once further lists no
// longer improve its hits, so it may return fewer than match. See journal/search/grouped-and-hybrid-search.md.
type Quota struct {
	Size       int
	Partitions Partitioner
}

// Partitioner numbers the partitions from 0 on, without gaps, in any order. It must accept rows that do not match.
type Partitioner interface {
	FindPartition(source, row uint32) int
	// PrefetchPartition starts loading what FindPartition reads.
	PrefetchPartition(source, row uint32)
}

const (
	// A round with a Quota multiplies the probe count by at most maxQuotaGrowth.
	maxQuotaGrowth = 1.5
	// A round counts as an improvement if it has changed more than one in hitsPerChange of the hits.
	hitsPerChange = 32
)

// quotaCollector is the part of the collector that a Quota needs.
type quotaCollector struct {
	// partitionBounds has Quota.Size upper bounds for each partition, in ascending order. The first boundCounts are
	// valid, and the others infinite.
	partitionBounds []float32
	boundCounts     []int
	// quotaHits replaces collector.hits, and can exceed the quotas.
	quotaHits []Hit
	hitCounts []int
	// changeCount is the number of upper bounds that the round has added.
	changeCount int
}

func (c *quotaCollector) resetQuotas() {
	c.partitionBounds, c.boundCounts, c.quotaHits = c.partitionBounds[:0], c.boundCounts[:0], c.quotaHits[:0]
	c.changeCount = 0
}

// findBounds returns the partition of a row, and its part of partitionBounds.
func (s *Searcher) findBounds(source, row uint32) (partition int, bounds []float32) {
	partition, size := s.query.Quota.Partitions.FindPartition(source, row), s.query.Quota.Size
	for len(s.boundCounts) <= partition {
		s.boundCounts = append(s.boundCounts, 0)
		for range size {
			s.partitionBounds = append(s.partitionBounds, infinity)
		}
	}
	return partition, s.partitionBounds[partition*size:][:size]
}

// exceedsQuota reports whether the partition of a row is full of rows that are nearer than lowerBound.
func (s *Searcher) exceedsQuota(source, row uint32, lowerBound float32) bool {
	_, bounds := s.findBounds(source, row)
	return lowerBound > bounds[len(bounds)-1]
}

// applyQuotas removes the candidates that exceed the quota of their partition.
func (s *Searcher) applyQuotas(batch []candidate) []candidate {
	if s.query.Quota == nil {
		return batch
	}
	for _, entry := range batch {
		s.query.Quota.Partitions.PrefetchPartition(entry.source, entry.row)
	}
	return slices.DeleteFunc(batch, func(entry candidate) bool {
		return s.exceedsQuota(entry.source, entry.row, entry.bound)
	})
}

// addQuotaBound is addUpperBound with a Quota. In a full partition, bound replaces the highest one.
func (s *Searcher) addQuotaBound(hit Hit, bound float32) {
	partition, bounds := s.findBounds(hit.Source, hit.Row)
	isFull, highest := s.boundCounts[partition] == len(bounds), bounds[len(bounds)-1]
	if isFull && bound >= highest {
		return
	}
	index, _ := slices.BinarySearch(bounds[:len(bounds)-1], bound)
	copy(bounds[index+1:], bounds[index:])
	if bounds[index] = bound; bound <= s.threshold {
		s.changeCount++
	}
	if isFull {
		s.upperBounds.replaceBound(highest, bound)
	} else {
		s.upperBounds.offerBound(bound)
		s.boundCounts[partition]++
		s.foundCount++
	}
	if s.foundCount >= s.hitCount {
		s.threshold = min(s.threshold, s.upperBounds.bounds[0])
	}
}

// replaceBound is offerBound, except that the lower bound takes the place of replaced if the heap has that.
func (h *boundHeap) replaceBound(replaced, bound float32) {
	if index := slices.Index(h.bounds, replaced); index >= 0 {
		h.siftDown(index, bound)
	} else {
		h.offerBound(bound)
	}
}

func (s *Searcher) addQuotaHit(hit Hit) {
	if s.quotaHits = append(s.quotaHits, hit); len(s.quotaHits) >= 2*MaxQuotaHits {
		s.quotaHits = s.selectQuotaHits(s.quotaHits)
	}
}

// selectQuotaHits sorts hits, and returns the best distinct ones that are within the quotas.
func (s *Searcher) selectQuotaHits(hits []Hit) []Hit {
	slices.SortFunc(hits, s.hits.compareHits)
	s.hitCounts = s.hitCounts[:0]
	hits = slices.DeleteFunc(slices.Compact(hits), func(hit Hit) bool {
		partition := s.query.Quota.Partitions.FindPartition(hit.Source, hit.Row)
		s.hitCounts = append(s.hitCounts, make([]int, max(partition+1-len(s.hitCounts), 0))...)
		s.hitCounts[partition]++
		return s.hitCounts[partition] > s.query.Quota.Size
	})
	return hits[:min(len(hits), s.hitCount)]
}

// recordImprovement follows each round of p.
func (s *Searcher) recordImprovement(p *plan) {
	if s.changeCount > s.hitCount/hitsPerChange {
		p.improvedCount = p.probedCount
	}
	s.changeCount = 0
}

// getQuotaGrowth is getGrowth with a Quota. The best rows of the nearest partition say nothing about the others, so the
// search has no evidence. It probes a multiple of the lists that have improved its hits.
func (s *Searcher) getQuotaGrowth(p *plan) float32 {
	if s.foundCount == 0 && len(s.results) == 0 {
		return maxGrowth
	}
	growth := (1 + s.query.Effort.getProbeFactor()) * float32(p.improvedCount) / float32(p.probedCount)
	return min(max(growth, 1), maxQuotaGrowth)
}
