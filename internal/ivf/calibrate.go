package ivf

import (
	"context"
	"math"
	"slices"

	"github.com/segue-db/segue/internal/simd"
)

const (
	// targetCoverage is the share of true neighbors that the probed lists hold. Pruning by the
	// error bound loses about 0.003 more.
	targetCoverage = 0.968
	// referenceNeighborCount is the first point of the curve; a smaller k probes as many lists.
	referenceNeighborCount = 10
	calibrationQueryCount  = 1024
	// calibrationDepth is the number of sample neighbors that are found for each query.
	calibrationDepth = 256
	// extrapolationDamping flattens the curve below the sample's resolution, which errs toward
	// more probes.
	extrapolationDamping = 0.75
	// calibrationBatch queries share one pass over the sample.
	calibrationBatch = 16
)

// queryTrace is what one held-out query reveals about the codebook.
type queryTrace struct {
	contrast float32
	// listRanks holds the 1-based rank of each neighbor's list, nearest neighbor first.
	listRanks []float32
}

// calibrate measures the probe counts with held-out queries. The k-th neighbor in the collection
// is about as far away as the (k * sample share)-th neighbor in the sample.
func (t *trainer) calibrate(ctx context.Context, queries [][]float32) (Calibration, error) {
	rowCount, listCount := max(t.config.CollectionRowCount, len(t.lists)), float32(t.codebook.ListCount())
	calibration := Calibration{RowCount: uint64(rowCount), Curve: []CurvePoint{{referenceNeighborCount, listCount}}}
	if listCount <= 4 || len(t.lists) < 2*calibrationDepth {
		return calibration, nil
	}
	traces := make([]queryTrace, len(queries))
	if err := t.runParallel(ctx, len(queries), calibrationBatch, func(start, end int) {
		t.traceQueries(ctx, queries[start:end], traces[start:end])
	}); err != nil {
		return Calibration{}, err
	}
	rowsPerSampleRow := float32(rowCount) / float32(len(t.lists))
	firstDepth := max(3, int(math.Round(float64(referenceNeighborCount/rowsPerSampleRow))))
	calibration.fitDifficulty(traces, firstDepth)

	var curve []CurvePoint
	previous := float32(1)
	for depth := firstDepth; depth <= calibrationDepth; depth *= 4 {
		count, _ := calibration.measureProbeCount(traces, depth)
		previous = max(previous, count)
		curve = append(curve, CurvePoint{float32(depth) * rowsPerSampleRow, previous})
	}
	if first := curve[0]; first.NeighborCount > referenceNeighborCount {
		exponent := extrapolationDamping * min(computeExponent(first, curve[2]), 0.5)
		count := first.ProbeCount * computePower(referenceNeighborCount/first.NeighborCount, exponent)
		curve = slices.Insert(curve, 0, CurvePoint{referenceNeighborCount, max(count, 1)})
	}
	calibration.Curve = curve
	return calibration, nil
}

func (t *trainer) traceQueries(ctx context.Context, queries [][]float32, traces []queryTrace) {
	rankers, neighbors := make([]ranker, len(queries)), make([]hitHeap, len(queries))
	for index, query := range queries {
		rankers[index].setQuery(t.codebook, query)
		neighbors[index].reset(calibrationDepth, nil)
	}
	for row := range t.lists {
		if row%4096 == 0 && ctx.Err() != nil {
			return
		}
		vector := t.getRow(row)
		for index := range rankers {
			distance := simd.SquaredL2(rankers[index].query, vector) - t.normTerms[row]
			if heap := &neighbors[index]; !heap.isFull() || distance < heap.entries[0].Distance {
				heap.offerEntry(hitEntry{Hit: Hit{Row: uint32(row), Distance: distance}})
			}
		}
	}
	ranks := make([]float32, t.codebook.ListCount())
	for index := range rankers {
		rankers[index].sortLists(len(ranks))
		for rank, key := range rankers[index].keys {
			ranks[uint32(key)] = float32(rank + 1)
		}
		if contrast := rankers[index].computeContrast(); isFinite(contrast) {
			traces[index].contrast = contrast
		}
		for _, hit := range neighbors[index].appendSorted(nil) {
			traces[index].listRanks = append(traces[index].listRanks, ranks[t.lists[hit.Row]])
		}
	}
}

// fitDifficulty selects the contrast exponent that reaches the target with the fewest probes.
func (c *Calibration) fitDifficulty(traces []queryTrace, depth int) {
	contrasts := make([]float32, len(traces))
	for index := range traces {
		contrasts[index] = traces[index].contrast
	}
	slices.Sort(contrasts)
	if c.MedianContrast = contrasts[len(contrasts)/2]; c.MedianContrast <= 0 {
		return
	}
	trial, bestCost := *c, infinity
	for _, trial.ContrastExponent = range []float32{0, 0.5, 1, 1.5, 2} {
		// Fitting at another depth than the first point's limits the overfit of that point.
		if count, meanDifficulty := trial.measureProbeCount(traces, 2*depth); count*meanDifficulty < bestCost {
			bestCost, c.ContrastExponent = count*meanDifficulty, trial.ContrastExponent
		}
	}
}

// measureProbeCount returns the probe count that covers the target share of the first depth neighbors.
func (c *Calibration) measureProbeCount(traces []queryTrace, depth int) (count, meanDifficulty float32) {
	ranks := make([]float32, 0, len(traces)*depth)
	for _, trace := range traces {
		difficulty := c.getDifficulty(trace.contrast)
		meanDifficulty += difficulty / float32(len(traces))
		for _, rank := range trace.listRanks[:depth] {
			ranks = append(ranks, rank/difficulty)
		}
	}
	slices.Sort(ranks)
	return ranks[int(targetCoverage*float64(len(ranks)))], meanDifficulty
}
