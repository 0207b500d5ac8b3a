package ivf

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/segue-db/segue/internal/format/rabitq"
)

const (
	// A codebook of up to maxUngroupedLists lists has one group.
	maxUngroupedLists = 512
	// More lists, L, are divided into about groupsPerRootList * sqrt(L) groups, which are trained on
	// sampleRowsPerGroup rows each.
	groupsPerRootList  = 4
	sampleRowsPerGroup = 128

	// The first k-means iterations use half of the sample, and the last ones split no list.
	iterationCount       = 10
	halfSampleIterations = 6
	splittingIterations  = 8
	// Until its last assignment, k-means compares a row with the lists of this many groups.
	trainingGroupCount = 4

	// noList marks a row that is not part of any centroid.
	noList = math.MaxUint32
)

// centroid is a list during training. It is the mean of its rows.
type centroid struct {
	rows  []uint32
	group uint32
}

// clusterRows trains about listCount centroids: first the groups, then the lists from a start within
// each group. It leaves them in the codebook, and the assignment in lists.
func (t *Trainer) clusterRows(ctx context.Context, listCount int) error {
	if listCount <= maxUngroupedLists {
		return t.runKMeans(ctx, len(t.lists), appendSeeds(nil, 0, listCount, 0))
	}
	groupCount := int(groupsPerRootList * math.Sqrt(float64(listCount)))
	if err := t.runKMeans(
		ctx,
		min(len(t.lists), groupCount*sampleRowsPerGroup),
		appendSeeds(nil, 0, groupCount, 0),
	); err != nil {
		return err
	}
	// Rows that are sorted by group find their centroids in the cache. Each half stays a uniform sample.
	var centroids []centroid
	targets, halfCount, sortedCount := make([]int, len(t.lists)), (len(t.lists)+1)/2, 0
	for half := range slices.Chunk(t.lists, halfCount) {
		halfTargets := targets[sortedCount:]
		for group, rows := range groupIndexes(half, groupCount) {
			for index, row := range rows {
				halfTargets[row] = sortedCount + index
			}
			centroids = appendSeeds(
				centroids,
				sortedCount,
				min(sortedCount+len(rows), halfCount)*listCount/halfCount-len(centroids),
				group,
			)
			sortedCount += len(rows)
		}
	}
	for row := range targets {
		for target := targets[row]; target != row; target = targets[row] {
			t.swapRows(row, target)
			targets[row], targets[target] = targets[target], target
		}
	}
	return t.runKMeans(ctx, len(t.lists), centroids)
}

// appendSeeds appends count centroids of one row each.
func appendSeeds(centroids []centroid, firstRow, count, group int) []centroid {
	for index := range count {
		centroids = append(centroids, centroid{[]uint32{uint32(firstRow + index)}, uint32(group)})
	}
	return centroids
}

// runKMeans fits centroids to the first rowCount rows, and then assigns all rows.
func (t *Trainer) runKMeans(ctx context.Context, rowCount int, centroids []centroid) error {
	for iteration := 0; ; iteration++ {
		if err := t.setCentroids(ctx, centroids, iteration > 0); err != nil {
			return err
		}
		if iteration == iterationCount {
			return t.assignRows(ctx, len(t.lists), assignGroupCount, centroids)
		}
		usedCount := rowCount
		if iteration < halfSampleIterations {
			usedCount = (rowCount + 1) / 2
		}
		if err := t.assignRows(ctx, usedCount, trainingGroupCount, nil); err != nil {
			return err
		}
		for list, rows := range groupIndexes(t.lists[:usedCount], len(centroids)) {
			if len(rows) == 0 {
				rows = centroids[list].rows[:1]
			}
			centroids[list].rows = rows
		}
		if iteration < splittingIterations {
			splitLargeLists(centroids, usedCount)
		}
	}
}

// setCentroids computes the centroids, and numbers them by group. With movesLists, each first moves to the
// group with the nearest center, which is a step of k-means on the centroids.
func (t *Trainer) setCentroids(ctx context.Context, centroids []centroid, movesLists bool) error {
	c, dimension := t.codebook, t.codebook.CodeDimension
	codes, scales := make([]int8, len(centroids)*dimension), make([]float32, len(centroids))
	if err := t.runParallel(ctx, len(centroids), 64, func(start, end int) {
		var scorer [1]listScorer
		mean := make([]float32, dimension)
		for list := start; list < end; list++ {
			listCodes := codes[list*dimension:][:dimension]
			t.averageRows(centroids[list].rows, mean)
			if scales[list] = rabitq.QuantizeVector(mean, listCodes); movesLists {
				scorer[0].resetScorer(&c.groupTable, &c.nearest)
				scorer[0].setCodes(listCodes, scales[list])
				c.scoreCenters(scorer[:])
				centroids[list].group = uint32(
					max(slices.Index(scorer[0].centerScores[:c.getGroupCount()], scorer[0].minCenterScore), 0),
				)
			}
		}
	}); err != nil {
		return err
	}
	unsorted, groups := slices.Clone(centroids), make([]uint32, len(centroids))
	for list, centroid := range centroids {
		groups[list] = centroid.group
	}
	for row := range t.lists {
		t.lists[row] = noList
	}
	p := &c.Parameters
	p.CentroidCodes, p.CentroidScales, p.GroupSizes = p.CentroidCodes[:0], p.CentroidScales[:0], p.GroupSizes[:0]
	for _, lists := range groupIndexes(groups, int(slices.Max(groups))+1) {
		for _, list := range lists {
			centroids[len(p.CentroidScales)] = unsorted[list]
			for _, row := range unsorted[list].rows {
				t.lists[row] = uint32(len(p.CentroidScales))
			}
			p.CentroidCodes, p.CentroidScales = append(
				p.CentroidCodes,
				codes[int(list)*dimension:][:dimension]...), append(
				p.CentroidScales,
				scales[list],
			)
		}
		if len(lists) > 0 {
			p.GroupSizes = append(p.GroupSizes, uint32(len(lists)))
		}
	}
	c.resetGroups()
	return t.runParallel(ctx, c.getGroupCount(), 1, func(group, _ int) { c.buildGroup(group) })
}

func (t *Trainer) averageRows(rows []uint32, mean []float32) {
	clear(mean)
	for _, row := range rows {
		addScaledCodes(mean, t.rows[row].scale/float32(len(rows)), t.getCodes(int(row)))
	}
}

// assignRows moves each of the first rowCount rows to the nearest list of groupCount groups. With centroids, it
// assigns a row as if training had not seen it, as the calibration requires.
func (t *Trainer) assignRows(ctx context.Context, rowCount, groupCount int, centroids []centroid) error {
	c := t.codebook
	return t.runParallel(ctx, rowCount, 256*assignBatchRows, func(start, end int) {
		var batch [assignBatchRows]listScorer
		for ; start < end; start += assignBatchRows {
			scorers := batch[:min(assignBatchRows, end-start)]
			for index := range scorers {
				scorers[index].resetScorer(&c.groupTable, &c.nearest)
				scorers[index].setCodes(t.getCodes(start+index), t.rows[start+index].scale)
			}
			c.scoreCenters(scorers)
			for index := range scorers {
				scorer, row := &scorers[index], start+index
				squaredNorm := t.rows[row].squaredNorm
				scorer.scoreGroups(groupCount)
				list := scorer.findBestList()
				if centroids != nil && list == t.lists[row] && len(centroids[list].rows) > 1 {
					list = findListWithoutRow(scorer, list, len(centroids[list].rows), squaredNorm)
				}
				t.lists[row], t.rows[row].listDistance = list, scorer.minScore+squaredNorm
			}
		}
	})
}

// findListWithoutRow returns the best list for a row if it were not one of the rowCount rows in the centroid
// of its best list.
func findListWithoutRow(scorer *listScorer, list uint32, rowCount int, squaredNorm float32) uint32 {
	factor := float32(rowCount) / float32(rowCount-1)
	scorer.minScore = (scorer.minScore+squaredNorm)*factor*factor - squaredNorm
	scorer.maskAtMost(scorer.scores, scorer.minScore)
	best := list
	for index := range iterateBits(scorer.masks) {
		if other, isList := scorer.getList(index); isList && other != list && scorer.scores[index] < scorer.minScore {
			best, scorer.minScore = other, scorer.scores[index]
		}
	}
	return best
}

// groupIndexes returns the ascending indexes at which each list occurs in lists.
func groupIndexes(lists []uint32, listCount int) [][]uint32 {
	sizes, rows, members := make([]int, listCount), make([]uint32, len(lists)), make([][]uint32, listCount)
	for _, list := range lists {
		sizes[list]++
	}
	for list, size := range sizes {
		members[list], rows = rows[:0:size], rows[size:]
	}
	for row, list := range lists {
		members[list] = append(members[list], uint32(row))
	}
	return members
}

// splitLargeLists gives the centroid of each very small list half of the rows of a large list.
// Queries probe large lists most often, so even lists reduce the rows scanned.
func splitLargeLists(centroids []centroid, rowCount int) {
	slices.SortStableFunc(
		centroids,
		func(left, right centroid) int { return cmp.Compare(len(left.rows), len(right.rows)) },
	)
	meanSize := float64(rowCount) / float64(len(centroids))
	for small, large := 0, len(centroids)-1; small < large; small, large = small+1, large-1 {
		rows := centroids[large].rows
		if float64(len(centroids[small].rows)) > meanSize/3 || float64(len(rows)) < 1.5*meanSize {
			return
		}
		centroids[small].rows, centroids[large].rows = rows[:len(rows)/2], rows[len(rows)/2:]
	}
}
