package ivf

import "encoding/binary"

const (
	// DifficultyRangeCount ranges divide the difficulties up to maxDifficulty. Each has its own effort, so that the mean
	// recall of many easy queries cannot hide that of a few difficult ones. See journal/search/difficulty-ranges.md.
	DifficultyRangeCount = 3
	// Range i > 0 starts at difficultyRangeRatio to the power of i. A typical row of the collection has difficulty 1.
	difficultyRangeRatio = 4
)

// GetDifficultyRange returns an index below DifficultyRangeCount.
func GetDifficultyRange(difficulty float32) (rangeIndex int) {
	for ; difficulty >= difficultyRangeRatio && rangeIndex < DifficultyRangeCount-1; rangeIndex++ {
		difficulty /= difficultyRangeRatio
	}
	return rangeIndex
}

// selectEffort returns the effort of a query that has difficulty.
func (o RankOptions) selectEffort(difficulty float32) Effort {
	if rangeIndex := GetDifficultyRange(difficulty); rangeIndex > 0 && rangeIndex <= len(o.DifficultEfforts) {
		return Effort(o.DifficultEfforts[rangeIndex-1])
	}
	return o.Effort
}

// MeasureDifficulty returns the factor by which query multiplies the calibrated probe count. probes is empty, or the
// result of RankCodebooks with c as the active codebook, which saves the measurement.
func (c *Codebook) MeasureDifficulty(query []float32, probes []byte) float32 {
	if len(probes) > 0 {
		for binary.LittleEndian.Uint32(probes[4:]) == 0 {
			probes = probes[otherProbesHeaderSize+binary.LittleEndian.Uint32(probes):]
		}
		return readFloat(probes[4:])
	}
	searcher := AcquireSearcher()
	defer searcher.Release()
	r := &searcher.ranker
	defer r.releaseRanker()
	r.setQuery(c, query)
	return getDifficulty(&c.Parameters.Calibration, r.measureShape())
}
