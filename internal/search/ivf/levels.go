package ivf

import (
	"bytes"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/segue-db/segue/internal/base/simd"
)

const (
	// A level stands in for a centroid distance if its error is at most this share of the distance.
	maxLevelError = 0.03
	// scoreError bounds the error of a score from an int8 query, as a share of the squared query norm.
	scoreError = 0.004
	// A centroid's two-level form stands in for it from this multiple of their squared distance on.
	minRoundedDistance = 64
	// levelsPerCount is the step of estimateListRank.
	levelsPerCount = 8
)

// countLevels returns the number of filled lists that have at most level.
func (t *levelTable) countLevels(level int) int {
	if t.levelCounts[level] == 0 {
		t.levelCounts[level] = 1 + uint32(simd.CountAtMost(t.receivedLevels[:t.orderedCount], byte(level))+
			simd.CountAtMost(t.otherLevels, byte(level)))
	}
	return int(t.levelCounts[level]) - 1
}

// findLevel returns the lowest level up to which there are count lists.
func (p *plan) findLevel(count int) byte {
	p.ensureLevels(count)
	p.lastCount = count
	if p.cutoff < maxLevel && p.countLevels(int(p.cutoff)) < count {
		p.restoreOmittedLevels()
	}
	p.lastLevel = byte(sort.Search(int(p.cutoff), func(level int) bool { return p.countLevels(level) >= count }))
	return p.lastLevel
}

// prepareMeasures precedes each use of listMeasures. A search that ends within the sorted probes has none.
func (p *plan) prepareMeasures() {
	if len(p.measuredLists) > 0 {
		return
	}
	p.listMeasures = resize(p.listMeasures, p.codebook.ListCount())
	p.measuredLists = resetBitmap(p.measuredLists, p.codebook.ListCount())
	p.sortedLists = resetBitmap(p.sortedLists, p.codebook.ListCount())
	for index, probe := range p.probes[:p.sortedCount] {
		p.listMeasures[probe.list] = listMeasure{probe.distance, uint32(index + 1)}
		if setBit(p.sortedLists, probe.list); index < p.measuredCount {
			setBit(p.measuredLists, probe.list)
		}
	}
}

// isMeasuredRank reports whether a rank of simd.ListTerms is that of a probe with its distance.
func (p *plan) isMeasuredRank(rank uint32) bool { return rank-1 < uint32(p.measuredCount) }

// getListDistance returns the squared distance of the query and the centroid of list.
func (p *plan) getListDistance(list uint32) float32 {
	if !p.hasListDistance(list) {
		p.setListDistance(list, p.computeListDistance(list))
	}
	return p.listMeasures[list].distance
}

func (p *plan) prefetchListDistance(list uint32) {
	if !p.hasListDistance(list) {
		p.codebook.prefetchCentroid(list)
	}
}

func (p *plan) hasListDistance(list uint32) bool { return testBit(p.measuredLists, list) }

func (p *plan) setListDistance(list uint32, distance float32) {
	p.listMeasures[list].distance = distance
	setBit(p.measuredLists, list)
}

// getSortedRank returns the 1-based rank of list among the sorted probes, or 0.
func (p *plan) getSortedRank(list uint32) uint32 {
	if testBit(p.sortedLists, list) {
		return p.listMeasures[list].rank
	}
	return 0
}

// estimateListRank returns about how many lists rank before the middle of a list that has a level. It interpolates
// between multiples of levelsPerCount, so that the best rows share a few counts.
func (p *plan) estimateListRank(list uint32) float32 {
	level := int(p.levels[list])
	first, lowCount := level&^(levelsPerCount-1), 0
	if first > 0 {
		lowCount = p.countLevels(first - 1)
	}
	share := (float32(level-first) + 0.5) / levelsPerCount
	return float32(lowCount) + share*float32(p.countLevels(first+levelsPerCount-1)-lowCount) + 0.5
}

// findLastProbe returns a probed list of about the worst rank.
func (p *plan) findLastProbe() probe {
	if p.probedCount <= p.sortedCount {
		last := p.probes[p.probedCount-1]
		if p.probedCount > p.measuredCount {
			last.distance = p.computeListDistance(last.list)
		}
		return last
	}
	lists := [1]uint32{uint32(max(bytes.IndexByte(p.levels[:p.codebook.ListCount()], p.lastLevel), 0))}
	var distances [1]float32
	p.estimateListDistances(lists[:], distances[:])
	return probe{lists[0], distances[0]}
}

// estimateListDistances sets distances to getListDistance of lists, or to about maxLevelError less. With the levels, it
// reads few centroids.
func (p *plan) estimateListDistances(lists []uint32, distances []float32) {
	const prefetchLists = 8
	c, distances := p.codebook, distances[:len(lists)]
	if len(p.levels) > 0 {
		simd.PrefetchElements(c.rankOffsets, lists)
		simd.PrefetchElements(c.squaredErrors, lists)
	}
	step, base, queryError := 1/p.scale, p.squaredNorm+p.base, scoreError*p.squaredNorm
	p.exactIndexes = p.exactIndexes[:0]
	for index, list := range lists {
		// Level 0 also stands for the scores below base, so it can be too high.
		if len(p.levels) > 0 && p.levels[list]-1 < maxLevel-1 && !testBit(p.sortedLists, list) {
			level := float32(p.levels[list])
			distance := base + level*level*step - c.rankOffsets[list]
			if (2*level+1)*step+queryError <= maxLevelError*distance &&
				distance >= minRoundedDistance*c.squaredErrors[list] {
				distances[index] = distance
				continue
			}
		}
		p.exactIndexes = append(p.exactIndexes, uint32(index))
	}
	for offset := -prefetchLists; offset < len(p.exactIndexes); offset++ {
		if offset+prefetchLists < len(p.exactIndexes) {
			p.prefetchListDistance(lists[p.exactIndexes[offset+prefetchLists]])
		}
		if offset < 0 {
			continue
		}
		// Few of these lists are measured twice, and a store to listMeasures is a cache miss.
		if index := p.exactIndexes[offset]; p.hasListDistance(lists[index]) {
			distances[index] = p.listMeasures[lists[index]].distance
		} else {
			distances[index] = p.computeListDistance(lists[index])
		}
	}
}

// extendProbes appends lists to p.probes, in list order, until it has at least the count best.
func (s *Searcher) extendProbes(p *plan, count int) {
	level := p.findLevel(count)
	p.masks = resize(p.masks, len(p.levels)/64)
	simd.MaskRange(p.levels, p.masks, 0, level)
	p.masks[len(p.masks)-1] &= math.MaxUint64 >> (len(p.levels) - p.codebook.ListCount())
	lists := takeNewBits(s.selectedLists[:0], p.masks, p.probedLists)
	s.selectedLists = lists
	for batch := range slices.Chunk(lists, listsPerBatch) {
		p.estimateListDistances(batch, s.distances[:])
		for index, list := range batch {
			p.probes = append(p.probes, probe{list, s.distances[index]})
		}
	}
}

// takeNewBits appends the indexes of the bits of masks that taken lacks, and adds them to taken.
func takeNewBits(indexes []uint32, masks, taken []uint64) []uint32 {
	taken = taken[:len(masks)]
	for word, mask := range masks {
		mask, taken[word] = mask&^taken[word], mask|taken[word]
		for ; mask != 0; mask &= mask - 1 {
			indexes = append(indexes, uint32(64*word+bits.TrailingZeros64(mask)))
		}
	}
	return indexes
}

func testBit(bitmap []uint64, index uint32) bool { return bitmap[index/64]>>(index%64)&1 != 0 }

func setBit(bitmap []uint64, index uint32) { bitmap[index/64] |= 1 << (index % 64) }

// resetBitmap returns bitCount zero bits.
func resetBitmap(bitmap []uint64, bitCount int) []uint64 {
	bitmap = resize(bitmap, (bitCount+63)/64)
	clear(bitmap)
	return bitmap
}
