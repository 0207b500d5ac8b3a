package ivf

import (
	"context"
	"math"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/simd"
)

const (
	// targetCoverage is the share of true neighbors that the probed lists hold. Recall is about
	// 0.01 lower: the centroids fit the sample better than other rows, and the error bound prunes a few.
	targetCoverage = 0.977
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
	query []float32
	queryShape
	// lists holds the list of each neighbor, nearest first; listRanks holds its 1-based rank.
	lists     []uint32
	listRanks []float32
}

// calibrate measures the probe counts with held-out queries. The k-th neighbor in the collection
// is about as far away as the (k * sample share)-th neighbor in the sample.
func (t *trainer) calibrate(ctx context.Context, queries [][]float32) (Calibration, error) {
	rowCount, listCount := max(t.config.CollectionRowCount, len(t.lists)), float32(t.codebook.ListCount())
	calibration := Calibration{RowCount: uint64(rowCount), Curve: []CurvePoint{{referenceNeighborCount, listCount}}}
	t.codebook.setRankBiases(make([]float32, t.codebook.ListCount()))
	if listCount <= 4 || len(t.lists) < 2*calibrationDepth {
		return calibration, nil
	}
	traces := make([]queryTrace, len(queries))
	if err := t.runParallel(ctx, len(queries), calibrationBatch, func(start, end int) {
		t.findNeighbors(ctx, queries[start:end], traces[start:end])
	}); err != nil {
		return Calibration{}, err
	}
	rowsPerSampleRow := max(t.distinctShare*float32(rowCount)/float32(len(t.lists)), 1)
	firstDepth := max(3, int(math.Round(float64(referenceNeighborCount/rowsPerSampleRow))))
	if err := t.fitRankBiases(ctx, traces, 4*firstDepth); err != nil {
		return Calibration{}, err
	}
	if err := t.rankNeighbors(ctx, traces, calibrationDepth); err != nil {
		return Calibration{}, err
	}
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

func (t *trainer) findNeighbors(ctx context.Context, queries [][]float32, traces []queryTrace) {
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
	for index, query := range queries {
		traces[index].query = query
		for _, hit := range neighbors[index].appendSorted(nil) {
			traces[index].lists = append(traces[index].lists, t.lists[hit.Row])
		}
	}
}

// rankNeighbors sets each trace's shape, and the list ranks of its first depth neighbors.
func (t *trainer) rankNeighbors(ctx context.Context, traces []queryTrace, depth int) error {
	return t.runParallel(ctx, len(traces), calibrationBatch, func(start, end int) {
		var r ranker
		for index := start; index < end; index++ {
			trace := &traces[index]
			r.setQuery(t.codebook, trace.query)
			r.sortLists(contrastFarRank + 1)
			if trace.queryShape = r.measureShape(); !isFinite(trace.contrast + trace.distance) {
				trace.queryShape = queryShape{}
			}
			trace.listRanks = trace.listRanks[:0]
			for _, list := range trace.lists[:depth] {
				trace.listRanks = append(trace.listRanks, float32(simd.MaskAtMost(r.scores, r.masks, r.scores[list])))
			}
		}
	})
}

// fitRankBiases selects the multiple of each list's spread that ranks the neighbors' lists best.
// It matters most for the inner product, whose best rows are in wide lists with any centroid.
func (t *trainer) fitRankBiases(ctx context.Context, traces []queryTrace, depth int) error {
	spreads, centroid := make([]float32, t.codebook.ListCount()), make([]float32, t.codebook.codeDimension)
	for list, rows := range groupRows(t.lists, len(spreads)) {
		t.codebook.decodeCentroid(uint32(list), centroid)
		for _, row := range rows {
			spreads[list] += simd.SquaredL2(centroid, t.getRow(int(row))) / float32(len(rows))
		}
		if t.config.Metric == seguepb.Metric_METRIC_INNER_PRODUCT {
			spreads[list] = -2 * t.codebook.parameters.QueryNorm * computeSqrt(spreads[list])
		}
	}
	bestBiases, bestRankSum := t.codebook.parameters.RankBiases, math.Inf(1)
	for _, weight := range []float32{0, 0.1, 0.2, 0.35, 0.5, 0.75, -0.15} {
		biases := make([]float32, len(spreads))
		for list, spread := range spreads {
			biases[list] = weight * spread
		}
		t.codebook.setRankBiases(biases)
		if err := t.rankNeighbors(ctx, traces, depth); err != nil {
			return err
		}
		rankSum := 0.0
		for _, trace := range traces {
			for _, rank := range trace.listRanks {
				rankSum += float64(rank)
			}
		}
		if rankSum < bestRankSum {
			bestBiases, bestRankSum = biases, rankSum
		}
	}
	t.codebook.setRankBiases(bestBiases)
	return nil
}

// fitDifficulty selects the contrast exponent that reaches the target with the fewest probes.
// An exponent below 1 would not widen the search enough for queries unlike the sample.
func (c *Calibration) fitDifficulty(traces []queryTrace, depth int) {
	contrasts, distances := make([]float32, len(traces)), make([]float32, len(traces))
	for index := range traces {
		contrasts[index], distances[index] = traces[index].contrast, traces[index].distance
	}
	slices.Sort(contrasts)
	slices.Sort(distances)
	c.TypicalDistance = distances[len(distances)*9/10]
	if c.MedianContrast = contrasts[len(contrasts)/2]; c.MedianContrast <= 0 {
		return
	}
	trial, bestCost := *c, infinity
	for _, trial.ContrastExponent = range []float32{1, 1.5, 2} {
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
		difficulty := c.getDifficulty(trace.queryShape)
		meanDifficulty += difficulty / float32(len(traces))
		for _, rank := range trace.listRanks[:depth] {
			ranks = append(ranks, rank/difficulty)
		}
	}
	slices.Sort(ranks)
	return ranks[int(targetCoverage*float64(len(ranks)))], meanDifficulty
}
