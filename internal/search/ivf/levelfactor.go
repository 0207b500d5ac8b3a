package ivf

import (
	"math"
	"sync/atomic"
)

// LevelFactorEstimate predicts Searcher.GetLevelFactor for one kind of filter. It tracks the value that one search in
// four exceeds: a level that is missing costs every node its scoring, and one too many costs only the proxy's. The zero
// value is ready. Concurrent calls only lose steps. See journal/search/level-prediction.md.
type LevelFactorEstimate struct{ bits atomic.Uint32 }

// minLevelFactor replaces lower factors. It gets no levels.
const minLevelFactor = 0.25

// GetFactor returns RankOptions.LevelFactor, which is 0 before AddFactor.
func (e *LevelFactorEstimate) GetFactor() float32 { return math.Float32frombits(e.bits.Load()) }

// AddFactor moves the estimate one step towards factor.
func (e *LevelFactorEstimate) AddFactor(factor float32) {
	// Three steps down undo one step up.
	const downStep = 1.05
	const upStep = downStep * downStep * downStep
	previous, estimate := e.GetFactor(), max(factor, minLevelFactor)
	if previous != 0 {
		estimate = min(max(estimate, previous/downStep), previous*upStep)
	}
	if estimate != previous {
		e.bits.Store(math.Float32bits(estimate))
	}
}
