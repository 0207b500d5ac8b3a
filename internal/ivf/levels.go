package ivf

import (
	"math/bits"

	"github.com/segue-db/segue/internal/simd"
)

const (
	// maxLevel stands for every score from its lower end up.
	maxLevel = 255
	// A level stands in for a centroid distance if its error is at most this share of the distance.
	maxLevelError = 0.03
	// scoreError bounds the error of a score from an int8 query, as a share of the squared query norm.
	scoreError = 0.004
)

// levelTable holds the score of every list in one byte, so that a node can probe any number of
// lists without ranking. A level is the integer part of sqrt((score - minScore) * scale).
type levelTable struct {
	// levels is padded to whole tiles. It is empty until it is received or computed.
	levels          []byte
	minScore, scale float32
}

// ensureLevels scores the centroids unless the levels are known.
func (r *ranker) ensureLevels() {
	if len(r.levels) > 0 {
		return
	}
	if len(r.scores) == 0 {
		r.scoreCentroids()
	}
	// The highest score of a sample is robust against one distant centroid.
	listCount, highScore := r.codebook.ListCount(), r.minScore
	for list := 0; list < listCount; list += listCount/32 + 1 {
		highScore = max(highScore, r.scores[list])
	}
	r.levelBuffer = resize(r.levelBuffer, len(r.scores))
	r.levels, r.scale = r.levelBuffer, maxLevel*maxLevel/(highScore-r.minScore)
	simd.QuantizeRoots(r.scores, r.levels, r.minScore, r.scale)
}

// findLevel returns the lowest level up to which there are count lists, and sets masks to those lists.
func (r *ranker) findLevel(count int) byte {
	r.ensureLevels()
	r.masks = resize(r.masks, len(r.levels)/64)
	low, high := 0, maxLevel
	for low < high {
		if middle := (low + high) / 2; simd.MaskRange(r.levels, r.masks, 0, byte(middle)) >= count {
			high = middle
		} else {
			low = middle + 1
		}
	}
	simd.MaskRange(r.levels, r.masks, 0, byte(high))
	return byte(high)
}

// getListDistance returns the squared distance of the query and the centroid of list.
func (p *plan) getListDistance(list uint32) float32 {
	if !p.hasListDistance(list) {
		p.setListDistance(list, p.computeListDistance(list))
	}
	return p.listDistances[list]
}

func (p *plan) prefetchListDistance(list uint32) {
	if !p.hasListDistance(list) {
		p.codebook.prefetchCentroid(list)
	}
}

func (p *plan) hasListDistance(list uint32) bool { return testBit(p.measuredLists, list) }

func (p *plan) setListDistance(list uint32, distance float32) {
	p.listDistances[list] = distance
	setBit(p.measuredLists, list)
}

// estimateListDistance is getListDistance, or up to maxLevelError less. It needs the levels, and
// usually reads no centroid.
func (p *plan) estimateListDistance(list uint32) float32 {
	if level := float32(p.levels[list]); level < maxLevel && !p.hasListDistance(list) {
		step := 1 / p.scale
		distance := p.squaredNorm + p.minScore + level*level*step - p.codebook.rankOffsets[list]
		if (2*level+1)*step+scoreError*p.squaredNorm <= maxLevelError*distance {
			return distance
		}
	}
	return p.getListDistance(list)
}

// extendProbes appends lists to probes, in list order, until it has at least the count best.
func (p *plan) extendProbes(count int) {
	p.findLevel(count)
	for _, probe := range p.probes {
		p.masks[probe.list/64] &^= 1 << (probe.list % 64)
	}
	for word, mask := range p.masks {
		for ; mask != 0; mask &= mask - 1 {
			if list := uint32(64*word + bits.TrailingZeros64(mask)); int(list) < p.codebook.ListCount() {
				p.probes = append(p.probes, probe{list, p.estimateListDistance(list)})
			}
		}
	}
}

func testBit(bitmap []uint64, index uint32) bool { return bitmap[index/64]>>(index%64)&1 != 0 }

func setBit(bitmap []uint64, index uint32) { bitmap[index/64] |= 1 << (index % 64) }

// resetBitmap returns bitCount zero bits.
func resetBitmap(bitmap []uint64, bitCount int) []uint64 {
	bitmap = resize(bitmap, (bitCount+63)/64)
	clear(bitmap)
	return bitmap
}
