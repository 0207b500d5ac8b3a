package text

import (
	"math"

	"github.com/segue-db/segue/api/seguepb"
)

// The default parameters of BM25.
const (
	DefaultK1 = 1.2
	DefaultB  = 0.75
)

// boundMargin covers the rounding errors of a bound.
const boundMargin = 1 + 1e-5

// ComputeAverageLength returns Bm25Parameters.average_length, which is positive also if no row has a term.
func ComputeAverageLength(totalLength, rowCount uint64) float32 {
	if totalLength == 0 || rowCount == 0 {
		return 1
	}
	return float32(float64(totalLength) / float64(rowCount))
}

// ComputeIDF returns the inverse document frequency of a term, which is positive. The counts may be of different times.
func ComputeIDF(documentFrequency, rowCount uint64) float64 {
	return math.Log1p((float64(rowCount-min(documentFrequency, rowCount)) + 0.5) / (float64(documentFrequency) + 0.5))
}

// scorer converts postings to their terms' parts of a score.
type scorer struct {
	isText bool
	// A text's value is frequency * gain / (frequency + constant + slope * length).
	gain, constant, slope float32
	// saturation / impact is at most (constant + slope * length) / frequency.
	saturation float64
}

// newScorer needs parameters for an index of texts.
func newScorer(index *Index, parameters *seguepb.Bm25Parameters) scorer {
	if !index.isText {
		return scorer{}
	}
	k1, b, averageLength := parameters.GetK1(), parameters.GetB(), parameters.GetAverageLength()
	// The impacts have other parameters. Each of the two summands of their normalization is scaled by at least this.
	scale := min((1-b)/(1-DefaultB), b/DefaultB*index.averageLength/averageLength)
	return scorer{
		isText:     true,
		gain:       k1 + 1,
		constant:   k1 * (1 - b),
		slope:      k1 * b / averageLength,
		saturation: float64(k1 * scale),
	}
}

// scorePosting rounds to float32, so that a float64 sum of the results does not depend on their order. The
// conversions prevent fused operations, which only some processors have.
func (s *scorer) scorePosting(weight float32, payload uint32) float64 {
	if !s.isText {
		return float64(float32(weight * math.Float32frombits(payload)))
	}
	frequency, length := float32(payload&math.MaxUint16), float32(payload>>16)
	return float64(weight * s.gain * frequency / (frequency + s.constant + float32(s.slope*length)))
}

// boundScore returns at least the scorePosting of each posting with at most that impact.
func (s *scorer) boundScore(weight, impact float32) float64 {
	if !s.isText {
		return float64(weight)*float64(impact)*boundMargin + math.SmallestNonzeroFloat32
	}
	return float64(weight*s.gain) / (1 + s.saturation/float64(impact)) * boundMargin
}
