package ivf

import (
	"context"
	"math"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format/rabitq"
)

const (
	// targetCoverage is the share of true neighbors that the probed lists hold. Recall is about
	// 0.006 lower: the groups that are not scored hold a few, and the error bound prunes a few.
	targetCoverage = 0.982
	// referenceNeighborCount is the first point of the curve; a smaller k probes as many lists.
	referenceNeighborCount = 10
	calibrationQueryCount  = 2048
	// calibrationDepth is the number of sample neighbors that are found for each query.
	calibrationDepth = 256
	// extrapolationDamping continues the flattening of the curve below the sample's resolution.
	extrapolationDamping = 0.5
	// calibrationBatch queries are ranked by one goroutine.
	calibrationBatch = 16
	// groupCoverage is the share of the covered neighbors whose lists are in the scored groups.
	groupCoverage = 0.998
	// minGroupFactor leaves a margin for queries that are unlike the sample.
	minGroupFactor = 0.5
)

// queryTrace is what one held-out query reveals about the codebook.
type queryTrace struct {
	// query is in the estimate space.
	query []float32
	queryShape
	// lists holds the list of each neighbor, nearest first; the ranks of it and its group are 1-based.
	lists                 []uint32
	listRanks, groupRanks []float32
}

// calibrate measures the probe counts with held-out queries. The k-th neighbor in the collection
// is about as far away as the (k * sample share)-th neighbor in the sample.
func (t *Trainer) calibrate(ctx context.Context) (rabitq.Calibration, error) {
	rowCount, listCount := max(t.config.CollectionRowCount, len(t.lists)), float32(t.codebook.ListCount())
	calibration := rabitq.Calibration{
		RowCount:    uint64(rowCount),
		GroupFactor: listCount,
		Curve:       []rabitq.CurvePoint{{NeighborCount: referenceNeighborCount, ProbeCount: listCount}},
	}
	t.codebook.Parameters.RankBiases = make([]float32, t.codebook.ListCount())
	t.codebook.setRankBiases(t.codebook.Parameters.RankBiases)
	if listCount <= 4 || len(t.lists) < 2*calibrationDepth {
		return calibration, nil
	}
	traces := make([]queryTrace, len(t.rows)-len(t.lists))
	for index := range traces {
		traces[index].query = t.decodeQuery(len(t.lists) + index)
	}
	if err := t.runParallel(
		ctx,
		len(traces),
		simd.TileRows,
		func(start, end int) { t.findNeighbors(ctx, traces[start:end]) },
	); err != nil {
		return rabitq.Calibration{}, err
	}
	rowsPerSampleRow := max(t.distinctShare*float32(rowCount)/float32(len(t.lists)), 1)
	firstDepth := max(3, int(math.Round(float64(referenceNeighborCount/rowsPerSampleRow))))
	if err := t.fitRankBiases(ctx, traces[:len(traces)/2], 4*firstDepth); err != nil {
		return rabitq.Calibration{}, err
	}
	if err := t.rankNeighbors(ctx, traces, calibrationDepth); err != nil {
		return rabitq.Calibration{}, err
	}
	fitDifficulty(&calibration, traces, firstDepth)

	var curve []rabitq.CurvePoint
	calibration.GroupFactor = minGroupFactor
	previous := float32(1)
	for depth := firstDepth; depth <= calibrationDepth; depth *= 4 {
		count, _ := measureProbeCount(&calibration, traces, depth)
		previous = max(previous, count)
		calibration.GroupFactor = max(
			calibration.GroupFactor,
			measureGroupFactor(&calibration, traces, depth, count, t.codebook),
		)
		curve = append(curve, rabitq.CurvePoint{NeighborCount: float32(depth) * rowsPerSampleRow, ProbeCount: previous})
	}
	if first := curve[0]; first.NeighborCount > referenceNeighborCount {
		exponent := extrapolationDamping * min(computeExponent(first, curve[1]), curveTailExponent)
		count := first.ProbeCount * computePower(referenceNeighborCount/first.NeighborCount, exponent)
		curve = slices.Insert(
			curve,
			0,
			rabitq.CurvePoint{NeighborCount: referenceNeighborCount, ProbeCount: max(count, 1)},
		)
	}
	calibration.Curve = curve
	return calibration, nil
}

// decodeQuery returns a sample row as setQuery would transform it.
func (t *Trainer) decodeQuery(row int) []float32 {
	query, scale := make([]float32, t.codebook.CodeDimension), float32(1)
	if t.config.Metric == seguepb.Metric_METRIC_INNER_PRODUCT && t.rows[row].normTerm > 1e-30 {
		scale = t.codebook.Parameters.QueryNorm / computeSqrt(t.rows[row].normTerm)
		for index, value := range t.codebook.getNegatedMean() {
			query[index] = (1 - scale) * value
		}
	}
	addScaledCodes(query, scale*t.rows[row].scale, t.getCodes(row))
	return query
}

// findNeighbors sets the lists of up to simd.TileRows traces, in one pass over the sample.
func (t *Trainer) findNeighbors(ctx context.Context, traces []queryTrace) {
	tile, codes := &simd.NewTiles(len(traces), t.codebook.CodeDimension)[0], make([]int8, t.codebook.CodeDimension)
	neighbors := make([]hitHeap, len(traces))
	// A query's bias is the negated distance of its worst neighbor, so one comparison serves all queries.
	var thresholds, scores [simd.TileRows]float32
	var masks [simd.TileRows / 64]uint64
	for index, trace := range traces {
		scale := rabitq.QuantizeVector(trace.query, codes)
		tile.SetRow(index, codes, scale, 0)
		neighbors[index].reset(calibrationDepth, nil)
	}
	for row := range t.lists {
		if row%4096 == 0 && ctx.Err() != nil {
			return
		}
		rowTerm, limit := t.rows[row].squaredNorm-t.rows[row].normTerm, infinity
		if row >= calibrationDepth {
			limit = -rowTerm
		}
		if tile.Score(t.getCodes(row), -2*t.rows[row].scale, &scores) > limit {
			continue
		}
		simd.MaskAtMost(scores[:], masks[:], limit)
		for index := range iterateBits(masks[:]) {
			if index < len(traces) {
				neighbors[index].offerEntry(
					hitEntry{Hit: Hit{Row: uint32(row), Distance: scores[index] + thresholds[index] + rowTerm}},
				)
				thresholds[index] = neighbors[index].entries[0].Distance
				tile.SetBias(index, -thresholds[index])
			}
		}
	}
	for index := range traces {
		for _, hit := range neighbors[index].appendSorted(nil) {
			traces[index].lists = append(traces[index].lists, t.lists[hit.Row])
		}
	}
}

// rankNeighbors sets each trace's shape, and the ranks of its first depth neighbors among all lists.
func (t *Trainer) rankNeighbors(ctx context.Context, traces []queryTrace, depth int) error {
	c := t.codebook
	return t.runParallel(ctx, len(traces), calibrationBatch, func(start, end int) {
		var r ranker
		for index := start; index < end; index++ {
			trace := &traces[index]
			r.resetRanker(c)
			copy(r.query, trace.query)
			r.squaredNorm = simd.Dot(r.query, r.query)
			if trace.queryShape = r.measureShape(); !simd.IsFinite(trace.contrast + trace.distance) {
				trace.queryShape = queryShape{}
			}
			// One call for all groups leaves scores in row order.
			r.resetScorer(&c.groupTable, &c.ranking)
			r.scoreLists(c.getGroupCount(), 0)
			trace.listRanks, trace.groupRanks = trace.listRanks[:0], trace.groupRanks[:0]
			for _, list := range trace.lists[:depth] {
				group := c.findGroup(list)
				trace.listRanks = append(
					trace.listRanks,
					float32(r.maskAtMost(r.scores, r.scores[c.firstRows[group]+list-c.starts[group]])),
				)
				trace.groupRanks = append(
					trace.groupRanks,
					float32(r.maskAtMost(r.centerScores[:c.getGroupCount()], r.centerScores[group])),
				)
			}
		}
	})
}

// fitRankBiases selects the multiple of each list's spread that ranks the neighbors' lists best.
// It matters most for the inner product, whose best rows are in wide lists with any centroid.
func (t *Trainer) fitRankBiases(ctx context.Context, traces []queryTrace, depth int) error {
	spreads := make([]float32, t.codebook.ListCount())
	for list, rows := range groupIndexes(t.lists, len(spreads)) {
		for _, row := range rows {
			spreads[list] += max(t.rows[row].listDistance, 0) / float32(len(rows))
		}
		if t.config.Metric == seguepb.Metric_METRIC_INNER_PRODUCT {
			spreads[list] = -2 * t.codebook.Parameters.QueryNorm * computeSqrt(spreads[list])
		}
	}
	bestBiases, bestRankSum := t.codebook.Parameters.RankBiases, math.Inf(1)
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
	t.codebook.Parameters.RankBiases = bestBiases
	t.codebook.setRankBiases(bestBiases)
	return nil
}

// fitDifficulty selects the contrast exponent that reaches the target with the fewest probes.
// An exponent below 1 would not widen the search enough for queries unlike the sample.
func fitDifficulty(c *rabitq.Calibration, traces []queryTrace, depth int) {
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
		if count, meanDifficulty := measureProbeCount(&trial, traces, 2*depth); count*meanDifficulty < bestCost {
			bestCost, c.ContrastExponent = count*meanDifficulty, trial.ContrastExponent
		}
	}
}

// measureProbeCount returns the probe count that covers the target share of the first depth neighbors.
func measureProbeCount(c *rabitq.Calibration, traces []queryTrace, depth int) (count, meanDifficulty float32) {
	ranks := make([]float32, 0, len(traces)*depth)
	for _, trace := range traces {
		difficulty := getDifficulty(c, trace.queryShape)
		meanDifficulty += difficulty / float32(len(traces))
		for _, rank := range trace.listRanks[:depth] {
			ranks = append(ranks, rank/difficulty)
		}
	}
	slices.Sort(ranks)
	return ranks[int(targetCoverage*float64(len(ranks)))], meanDifficulty
}

// measureGroupFactor returns the GroupFactor that loses few of the first depth neighbors that
// probeCount lists cover.
func measureGroupFactor(
	c *rabitq.Calibration,
	traces []queryTrace,
	depth int,
	probeCount float32,
	codebook *Codebook,
) float32 {
	factors := []float32{0}
	for _, trace := range traces {
		count := probeCount * getDifficulty(c, trace.queryShape)
		for index, rank := range trace.listRanks[:depth] {
			if rank <= count {
				factors = append(
					factors,
					trace.groupRanks[index]/float32(
						codebook.getGroupCount(),
					)/computeSqrt(
						count/float32(codebook.ListCount()),
					),
				)
			}
		}
	}
	slices.Sort(factors)
	return factors[int(groupCoverage*float64(len(factors)))]
}
