package ivf

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

// makeProgress returns a dense plan whose confidence is factor times that of BaseEffort.
func makeProgress(probeRatio, factor float32) progress {
	p := progress{
		probedCount: 100, listCount: 1600, probeRatio: probeRatio, meanRank: 10, gap: 1,
		rowsPerResult: 1, distinctShare: 1, candidateShare: 1, resultShare: 1,
	}
	p.gap = factor * baseConfidence / p.computeConfidence()
	return p
}

func TestALowEffortHoldsOnlyWithinTheCalibratedCount(t *testing.T) {
	assert.EqualValues(t, 1, makeProgress(1, 1.01).computeGrowth(BaseEffort))
	assert.Greater(t, makeProgress(1, 1.01).computeGrowth(DefaultEffort), float32(1))
	for _, factor := range []float32{1.01, 2, 3} {
		beyond := makeProgress(2, factor)
		assert.Equal(t, beyond.computeGrowth(DefaultEffort), beyond.computeGrowth(BaseEffort))
	}
	assert.EqualValues(t, 1, makeProgress(100, 3).computeGrowth(DefaultEffort))
}

func TestAGapDoesNotStopASearchWhoseBestRowsAreInAllProbedLists(t *testing.T) {
	p := makeProgress(2, 100)
	assert.EqualValues(t, 1, p.computeGrowth(DefaultEffort))
	p.meanRank = p.probedCount / 2
	assert.Greater(t, p.computeGrowth(DefaultEffort), float32(1))
}

func TestDependentRowsRaiseTheEffortByTheirShare(t *testing.T) {
	assert.Equal(t, Effort(9), MinEffort.raiseForDependence(0.25))
	assert.Equal(t, Effort(10), Effort(0).raiseForDependence(0.5))
	assert.Equal(t, MaxEffort, BaseEffort.raiseForDependence(1))
	assert.Equal(t, ReferenceEffort, ReferenceEffort.raiseForDependence(1))
}
