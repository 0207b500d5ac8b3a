package ivf

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/segue-db/segue/internal/format/rabitq"
)

// makeProgress returns a dense plan whose confidence is factor times that of BaseEffort.
func makeProgress(probeRatio, factor float32) progress {
	p := progress{
		probedCount: 100, listCount: 1600, probeRatio: probeRatio, meanRank: 10, gap: 1, spread: 1,
		listShare: probeRatio / 100, collectionRowCount: 1e9,
		rowsPerResult: 1, distinctShare: 1, candidateShare: 1, resultShare: 1,
	}
	p.gap = factor * baseConfidence / p.computeConfidence()
	return p
}

func TestEachEffortRequiresMoreConfidenceThanThePreviousOne(t *testing.T) {
	assert.EqualValues(t, 1, makeProgress(1, 1.01).computeGrowth(BaseEffort))
	for effort := MinEffort; effort < MaxEffort; effort++ {
		p := makeProgress(1, 1.01*effort.getConfidence()/baseConfidence)
		assert.EqualValues(t, 1, p.computeGrowth(effort))
		assert.Greater(t, p.computeGrowth(effort+1), float32(1))
	}
	assert.Equal(t, DefaultEffort.getSetting(), Effort(0).getSetting())
}

func TestALowEffortHoldsOnlyNearTheCalibratedCount(t *testing.T) {
	assert.EqualValues(t, 1, makeProgress(minUnlikeRatio, 1.01).computeGrowth(BaseEffort))
	for _, factor := range []float32{1.01, 1.9, 2.1} {
		beyond := makeProgress(2*minUnlikeRatio, factor)
		assert.Equal(t, beyond.computeGrowth(DefaultEffort), beyond.computeGrowth(BaseEffort))
		assert.Equal(t, factor < 2, beyond.computeGrowth(BaseEffort) > 1)
	}
	assert.EqualValues(t, 1, makeProgress(100, 1.01*maxHardFactor).computeGrowth(DefaultEffort))
}

func TestAQueryFarFromEveryCentroidRequiresMoreConfidenceWithinItsCount(t *testing.T) {
	p := makeProgress(1, 1.01*maxHardFactor)
	p.difficulty = maxDifficulty / 2
	assert.EqualValues(t, 1, p.computeGrowth(BaseEffort))
	p.difficulty = maxDifficulty
	assert.Greater(t, p.computeGrowth(DefaultEffort), float32(1))
}

func TestRowsThatShareFewListsDoNotStopASearch(t *testing.T) {
	p := makeProgress(1, 3)
	assert.EqualValues(t, 1, p.computeGrowth(BaseEffort))
	p.distinctShare = 0.5
	assert.Greater(t, p.computeGrowth(BaseEffort), float32(1))

	insideGroup := makeProgress(1, 10)
	insideGroup.distinctShare = 1.0 / minEvidenceRows
	assert.EqualValues(t, 1, insideGroup.computeGrowth(BaseEffort))
}

func TestAWideSearchRequiresMoreConfidenceOnlyWhileItIsCheap(t *testing.T) {
	for name, test := range map[string]struct {
		probeRatio, listShare, rowCount float32
		isExtended                      bool
	}{
		"narrow":                {1, minWideShare / 2, 1e6, false},
		"wide":                  {1, minWideShare, 1e6, true},
		"beyond its count":      {2, minWideShare / 2, 1e6, true},
		"wide in a large index": {2, minWideShare, 1e7, false},
	} {
		p := makeProgress(test.probeRatio, maxHardFactor/2.0)
		p.listShare, p.collectionRowCount = test.listShare, test.rowCount
		assert.Equal(t, test.isExtended, p.computeGrowth(BaseEffort) > 1, name)
	}
}

func TestOnlyACurveThatIsSteeperThanASquareRootRaisesTheConfidence(t *testing.T) {
	for exponent, expectedFactor := range map[float32]float32{0.25: 0.125, 0.5: 1, 0.75: 8} {
		c := &Codebook{Codebook: &rabitq.Codebook{}}
		c.Parameters.Calibration = rabitq.Calibration{RowCount: 1e9, Curve: []rabitq.CurvePoint{
			{NeighborCount: 10, ProbeCount: 20}, {NeighborCount: 1000, ProbeCount: 20 * computePower(100, exponent)},
		}}
		p := makeProgress(1, 2)
		p.groupingFactor = c.computeGroupingFactor()
		assert.InDelta(t, expectedFactor, p.groupingFactor, 0.01)
		assert.Equal(t, expectedFactor > 2, p.computeGrowth(BaseEffort) > 1)
	}
}

func TestAGapDoesNotStopASearchWhoseBestRowsAreInAllProbedLists(t *testing.T) {
	p := makeProgress(2, 100)
	assert.EqualValues(t, 1, p.computeGrowth(DefaultEffort))
	p.meanRank = p.probedCount / 2.5
	assert.Greater(t, p.computeGrowth(DefaultEffort), float32(1))
}

func TestDependentRowsRaiseTheEffortByTheirShare(t *testing.T) {
	assert.Equal(t, Effort(9), MinEffort.raiseForDependence(0.25))
	assert.Equal(t, Effort(10), Effort(0).raiseForDependence(0.5))
	assert.Equal(t, MaxEffort, BaseEffort.raiseForDependence(1))
	assert.Equal(t, ReferenceEffort, ReferenceEffort.raiseForDependence(1))
}
