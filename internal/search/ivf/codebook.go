package ivf

import (
	"slices"
	"sync"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/model/column"
)

// Codebook is a stored codebook and the tables that rank its lists. It is immutable and safe for concurrent use.
type Codebook struct {
	*rabitq.Codebook
	centroidFactors []centroidFactors
	groupTable
	// ranking scores by the metric and RankBiases.
	ranking scoreBiases
	// A list's score is its squared centroid distance, plus its rank offset, less the squared query norm.
	rankOffsets []float32
	// getUnresolvedClusters caches findUnresolvedClusters.
	getUnresolvedClusters func() [][]uint32
	// getGroupingFactor caches computeGroupingFactor.
	getGroupingFactor func() float32
}

// centroidFactors repeats the scale of a centroid, so that its distance reads one cache line fewer.
type centroidFactors struct{ scale, squaredNorm float32 }

// NewCodebook derives the ranking tables of stored.
func NewCodebook(stored *rabitq.Codebook) *Codebook {
	c := &Codebook{Codebook: stored}
	c.getUnresolvedClusters = sync.OnceValue(c.findUnresolvedClusters)
	c.getGroupingFactor = sync.OnceValue(c.computeGroupingFactor)
	c.resetGroups()
	for group := range stored.Parameters.GroupSizes {
		c.buildGroup(group)
	}
	c.setRankBiases(stored.Parameters.RankBiases)
	return c
}

// getNegatedMean returns the transform of the zero vector.
func (c *Codebook) getNegatedMean() []float32 {
	negatedMean := make([]float32, c.CodeDimension)
	c.TransformVector(make([]float32, c.Dimension()), 1, negatedMean)
	return negatedMean
}

func (c *Codebook) setRankBiases(biases []float32) {
	c.rankOffsets = slices.Clone(biases)
	if c.Metric() == seguepb.Metric_METRIC_INNER_PRODUCT {
		negatedMean := c.getNegatedMean()
		for list, scale := range c.Parameters.CentroidScales {
			c.rankOffsets[list] += 2*scale*simd.DotInt8(
				negatedMean,
				c.GetCentroidCodes(uint32(list)),
			) - c.centroidFactors[list].squaredNorm
		}
	}
	c.ranking = c.shiftBiases(c.rankOffsets)
}

func (c *Codebook) prefetchCentroid(list uint32) {
	simd.Prefetch(column.Cast[byte](c.GetCentroidCodes(list)))
	simd.PrefetchValue(&c.centroidFactors[list])
}

// computeCentroidDistance returns the squared distance of the centroid of list from a vector of the estimate space.
func (c *Codebook) computeCentroidDistance(vector []float32, squaredNorm float32, list uint32) float32 {
	dot := simd.DotInt8(vector, c.GetCentroidCodes(list))
	factors := &c.centroidFactors[list]
	return max(squaredNorm+factors.squaredNorm-2*factors.scale*dot, 0)
}
