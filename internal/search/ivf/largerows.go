package ivf

import (
	"math"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
)

// Under the inner product, a row is large if its norm exceeds the trained one by largeDeviations times the
// deviation of its source's norms. The calibration has seen too few such rows. The limit, as a multiple of the
// trained norm, stays in [minLargeRatio, maxLargeRatio].
const (
	largeDeviations              = 6
	minLargeRatio, maxLargeRatio = 1.25, 4
)

// largeRowFinder finds the large rows of one source, in row order.
type largeRowFinder struct {
	rowCount            int
	squaredDeviationSum float64
	normRatios          []float32
	decodedVector       []float32
}

// appendLargeRows appends the large rows below rowCount that no earlier call has seen.
func (f *largeRowFinder) appendLargeRows(rows []uint32, c *Codebook, vectors column.Vectors, rowCount int) []uint32 {
	if c.Metric() != seguepb.Metric_METRIC_INNER_PRODUCT {
		return rows
	}
	firstRow, trainedNorm := f.rowCount, float64(c.Parameters.QueryNorm)
	f.rowCount, f.normRatios = rowCount, resize(f.normRatios, rowCount-firstRow)
	for index := range f.normRatios {
		ratio := measureRadius(nil, vectors.DecodeRow(firstRow+index, &f.decodedVector)) / trainedNorm
		f.normRatios[index] = float32(ratio)
		// Without the cap, one outlier would hide the other large rows.
		deviation := min(ratio, maxLargeRatio) - 1
		f.squaredDeviationSum += deviation * deviation
	}
	limit := 1 + largeDeviations*math.Sqrt(f.squaredDeviationSum/float64(rowCount))
	limit = min(max(limit, minLargeRatio), maxLargeRatio)
	for index, ratio := range f.normRatios {
		if float64(ratio) > limit {
			rows = append(rows, uint32(firstRow+index))
		}
	}
	return rows
}
