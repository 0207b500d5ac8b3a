package ivf

import (
	"slices"

	"github.com/segue-db/segue/internal/base/simd"
)

const (
	// Stored centroids, code factors and query tables have about 8 bits relative to the codebook's one mean. They
	// do not resolve a cluster of lists that is farther from the mean than this multiple of its radius.
	maxOffsetRatio = 12
	// A smaller cluster is cheap to rerank whole.
	minClusterLists = 4
	// A list with this multiple of the usual rows holds rows that training has not seen, or has failed to divide.
	maxListSizeRatio = 16
)

// listUnresolvedClusters returns the codebook's unresolved clusters, and each other oversized list as one more.
func (x *Index) listUnresolvedClusters() [][]uint32 {
	c := x.codebook
	clusters := slices.Clone(c.getUnresolvedClusters())
	rowCount := max(c.Parameters.Calibration.RowCount, uint64(x.RowCount()))
	maxListSize := maxListSizeRatio * rowCount / uint64(c.ListCount())
	for _, list := range x.filledLists {
		start, end := x.layout.GetListRange(list)
		containsList := func(lists []uint32) bool { return slices.Contains(lists, list) }
		if uint64(end-start) > maxListSize && !slices.ContainsFunc(clusters, containsList) {
			clusters = append(clusters, []uint32{list})
		}
	}
	return clusters
}

// findUnresolvedClusters returns the lists of each cluster that the stored encoding does not resolve. Groups of
// rows that are far apart give such clusters, and so does a mean that outliers have moved.
func (c *Codebook) findUnresolvedClusters() (clusters [][]uint32) {
	center, isVisited := make([]float32, c.CodeDimension), make([]bool, c.ListCount())
	for seed := range uint32(c.ListCount()) {
		if isVisited[seed] {
			continue
		}
		c.DecodeCentroid(seed, center)
		squaredRadius := c.centroidFactors[seed].squaredNorm / (maxOffsetRatio * maxOffsetRatio)
		// Nearby lists share a group, so this test keeps the search below quadratic time.
		start, end := c.getGroupLists(c.findGroup(seed))
		if len(c.findListsWithin(center, squaredRadius, start, end)) < minClusterLists {
			continue
		}
		// The wider ball holds a whole cluster. If other lists surround the seed, it fails the test of the radius.
		var lists []uint32
		for _, list := range c.findListsWithin(center, 9*squaredRadius, 0, uint32(c.ListCount())) {
			if !isVisited[list] {
				lists, isVisited[list] = append(lists, list), true
			}
		}
		if len(lists) >= minClusterLists && c.computeVariance(lists) < squaredRadius {
			clusters = append(clusters, lists)
		}
	}
	return clusters
}

// findListsWithin returns those of the lists [start, end) whose centroid is within a ball.
func (c *Codebook) findListsWithin(center []float32, squaredRadius float32, start, end uint32) (lists []uint32) {
	squaredNorm := simd.Dot(center, center)
	for list := start; list < end; list++ {
		if c.computeCentroidDistance(center, squaredNorm, list) < squaredRadius {
			lists = append(lists, list)
		}
	}
	return lists
}

// computeVariance returns the mean squared distance of the centroids of lists from their mean.
func (c *Codebook) computeVariance(lists []uint32) (variance float32) {
	mean, count := make([]float32, c.CodeDimension), float32(len(lists))
	for _, list := range lists {
		addScaledCodes(mean, c.Parameters.CentroidScales[list]/count, c.GetCentroidCodes(list))
	}
	squaredNorm := simd.Dot(mean, mean)
	for _, list := range lists {
		variance += c.computeCentroidDistance(mean, squaredNorm, list) / count
	}
	return variance
}
