package recall

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/search/ivf"
)

const testClassID, seedCount = 7, 200

// searchesPerAudit is the cost of an audit in runSearches.
const searchesPerAudit = 8

// workload returns the losses of one query at every effort.
type workload func(*rand.Rand) (losses [ivf.MaxEffort + 1]float32)

// makeWorkload loses each hit with probability baseLoss at MinEffort, and with 0.7 times that at each higher effort.
func makeWorkload(baseLoss float64) workload {
	return func(random *rand.Rand) (losses [ivf.MaxEffort + 1]float32) {
		for range MinHitCount {
			draw := random.Float64()
			loss := baseLoss
			for effort := MinEffort; effort <= ivf.MaxEffort && draw < loss; effort, loss = effort+1, 0.7*loss {
				losses[effort] = min(losses[effort]+1.0/MinHitCount, 1)
			}
		}
		return losses
	}
}

// simulation is one class and its controller.
type simulation struct {
	*Controller
	random *rand.Rand
	// isWritten follows each audit with a write.
	isBusy, isWritten bool
	// classID is that of the next audits.
	classID uint64
}

func newSimulation(seed uint64) *simulation {
	return &simulation{
		Controller: NewController(),
		random:     rand.New(rand.NewPCG(seed, 1)),
		isBusy:     true,
		isWritten:  true,
		classID:    testClassID,
	}
}

func (s *simulation) findEntry() *seguepb.ClassEffort {
	for _, entry := range s.GetCalibration().GetClasses() {
		if entry.GetClassId() == s.classID {
			return entry
		}
	}
	return nil
}

func (s *simulation) getEffort() ivf.Effort { return GetEffort(s.findEntry()) }

// runAudits returns the mean loss of the audited queries at the efforts that they had.
func (s *simulation) runAudits(auditCount int, drawLosses workload) (meanLoss float64) {
	for range auditCount {
		losses, effort := drawLosses(s.random), s.getEffort()
		meanLoss += float64(losses[effort]) / float64(auditCount)
		s.AddAudit(&seguepb.RecallAudit{
			ClassId: s.classID, Effort: uint32(effort), IsBusy: s.isBusy,
			Losses: losses[MinEffort : max(effort, ivf.DefaultEffort)+1],
		}, 0)
		if s.isWritten {
			s.RecordWrites([]uint64{0}, 0)
		}
	}
	return meanLoss
}

func TestEasyQueriesEarnTheLowestEffortAndKeepIt(t *testing.T) {
	for seed := range uint64(seedCount) {
		s := newSimulation(seed)
		s.runAudits(60, makeWorkload(0))
		require.Equal(t, ivf.DefaultEffort, s.getEffort(), "after 60 audits, 5% of the queries may lose every hit")
		s.runAudits(200, makeWorkload(0.015))
		require.Equal(t, MinEffort, s.getEffort(), "seed %d", seed)
		version := s.GetCalibration().GetVersion()
		s.runAudits(2000, makeWorkload(0.015))
		require.Equal(t, version, s.GetCalibration().GetVersion(), "seed %d", seed)
	}
}

// Half an hour of the headline scenario has this many audits, and its hardest minutes have this loss.
func TestSufficientEffortNearTheLimitIsNotRefutedByChance(t *testing.T) {
	for seed := range uint64(20) {
		s := newSimulation(seed)
		s.runAudits(100, makeWorkload(0))
		version := s.GetCalibration().GetVersion()
		s.runAudits(20_000, makeWorkload(0.033))
		require.Equal(t, version, s.GetCalibration().GetVersion(), "seed %d", seed)
	}
}

func TestProofOfAnInsufficientEffortIsRarerThanErrorProbability(t *testing.T) {
	loseAllOrNothing := func(random *rand.Rand) (losses [ivf.MaxEffort + 1]float32) {
		if random.Float64() < 1-Target {
			losses[MinEffort] = 1
		}
		return losses
	}
	workloads := map[string]workload{"independent": makeWorkload(1 - Target), "total": loseAllOrNothing}
	for name, drawLosses := range workloads {
		const attemptCount = 2000
		provedCount := 0
		for seed := range uint64(attemptCount) {
			tested, random := evidence{}, rand.New(rand.NewPCG(seed, 2))
			// An attempt ends with a proof, or with the refutation that resets the evidence.
			for isOpen := true; isOpen; isOpen = !tested.isAccepted && tested != (evidence{}) {
				tested.addLoss(float64(drawLosses(random)[MinEffort]), true)
			}
			if tested.isAccepted {
				provedCount++
			}
		}
		require.LessOrEqual(t, float64(provedCount)/attemptCount, errorProbability, name)
	}
}

func TestRecallReachesTheTargetAtAnyDifficulty(t *testing.T) {
	for _, baseLoss := range []float64{0.03, 0.045, 0.05, 0.055, 0.07, 0.1, 0.14, 0.2, 0.3} {
		for seed := range uint64(10) {
			s := newSimulation(seed)
			s.runAudits(100, makeWorkload(baseLoss))
			require.Less(t, s.runAudits(5000, makeWorkload(baseLoss)), 1-Target, "loss %g, seed %d", baseLoss, seed)
		}
	}
}

func TestHardClassAmongEasyOnesNeedsItsOwnProof(t *testing.T) {
	for seed := range uint64(20) {
		s := newSimulation(seed)
		s.runAudits(300, makeWorkload(0.015))
		s.classID++
		s.runAudits(60, makeWorkload(0))
		require.Equal(t, ivf.DefaultEffort, s.getEffort())

		var meanLoss float64
		const auditCount = 2000
		for range auditCount {
			s.classID = testClassID
			s.runAudits(5, makeWorkload(0.015))
			s.classID = testClassID + 2
			meanLoss += s.runAudits(1, makeWorkload(0.09)) / auditCount
		}
		require.Less(t, meanLoss, maxLoss, "seed %d", seed)
	}
}

// The hard queries are in the difficulty range of the easy ones, and so in their class.
func TestKnownBugHardMinorityOfAClassReachesTheTarget(t *testing.T) {
	const hardShare = 0.05
	easy, hard := makeWorkload(0.01), makeWorkload(0.3)
	s := newSimulation(1)
	s.runAudits(2000, func(random *rand.Rand) [ivf.MaxEffort + 1]float32 {
		if random.Float64() < hardShare {
			return hard(random)
		}
		return easy(random)
	})
	var meanLoss float64
	for range 1000 {
		meanLoss += float64(hard(s.random)[s.getEffort()]) / 1000
	}
	var violation error
	if meanLoss > 1-Target {
		violation = fmt.Errorf("the hard queries have a recall of %.2f at effort %d", 1-meanLoss, s.getEffort())
	}
	knownbug.ExpectFailure(t, "BUG-2811", violation)
}

// runSearches audits within the budget until maxSearchCount or a change of the effort.
func (s *simulation) runSearches(maxSearchCount int, drawLosses workload) (searchCount, auditCount int) {
	const searchTime, auditTime = time.Millisecond, searchesPerAudit * time.Millisecond
	var budget Budget
	account := Account{Seed: s.random.Uint64()}
	account.AddSearch(minBusyCount, minBusyCount*searchTime, nil)
	for entry, effort := s.findEntry(), s.getEffort(); searchCount < maxSearchCount && GetEffort(entry) == effort; {
		if grant, isGranted := budget.TryAcquire(&account, entry, 1, 0); isGranted {
			losses := drawLosses(s.random)
			audit := &seguepb.RecallAudit{
				ClassId: s.classID,
				Effort:  uint32(effort),
				IsBusy:  true,
				Losses:  losses[MinEffort : ivf.DefaultEffort+1],
			}
			grant.RecordLosses(audit)
			budget.Release(grant, auditTime, 0)
			s.AddAudit(audit, 0)
			entry, auditCount = s.findEntry(), auditCount+1
		}
		account.AddSearch(1, searchTime, entry)
		searchCount++
	}
	return searchCount, auditCount
}

// The limits are the means of a refutation at decisionThreshold, which errs by chance, without RecordLosses.
func TestHarderQueriesRaiseTheEffortWithinAFewThousandSearches(t *testing.T) {
	for baseLoss, maxMeanCount := range map[float64]int{0.07: 11_500, 0.1: 4100, 0.15: 2000} {
		totalCount := 0
		for seed := range uint64(seedCount) {
			s := newSimulation(seed)
			s.runAudits(100, makeWorkload(0))
			s.runAudits(100, makeWorkload(0.02))
			searchCount, _ := s.runSearches(100_000, makeWorkload(baseLoss))
			totalCount += searchCount
		}
		require.Less(t, totalCount/seedCount, maxMeanCount, "loss %g", baseLoss)
	}
}

func TestAuditsOfASufficientEffortNearTheLimitCostUnderThreePercent(t *testing.T) {
	s := newSimulation(1)
	s.runAudits(100, makeWorkload(0))
	searchCount, auditCount := s.runSearches(1_000_000, makeWorkload(0.033))
	require.Equal(t, 1_000_000, searchCount)
	require.Less(t, float64(auditCount*searchesPerAudit)/float64(searchCount), 0.03)
}

func TestProofExpiresAfterAFewLossesHoweverOldItIs(t *testing.T) {
	for seed := range uint64(seedCount) {
		s := newSimulation(seed)
		s.runAudits(2000, makeWorkload(0.01))
		require.Equal(t, MinEffort, s.getEffort())
		s.runAudits(25, makeWorkload(0.2))
		require.Greater(t, s.getEffort(), MinEffort, "seed %d", seed)
		require.False(t, s.findEntry().GetIsSettled())
	}
}

func TestRaisedEffortReturnsWhenTheQueriesBecomeEasy(t *testing.T) {
	s := newSimulation(1)
	s.runAudits(300, makeWorkload(0.3))
	require.Greater(t, s.getEffort(), ivf.DefaultEffort)
	s.runAudits(300, makeWorkload(0.01))
	require.Equal(t, MinEffort, s.getEffort())
}

func TestClassThatIsNotBusyNeverFallsBelowTheDefault(t *testing.T) {
	s := newSimulation(1)
	s.isBusy = false
	s.runAudits(300, makeWorkload(0.3))
	require.Greater(t, s.getEffort(), ivf.DefaultEffort)
	s.runAudits(2000, makeWorkload(0))
	require.Equal(t, ivf.DefaultEffort, s.getEffort())
}

func TestClassSettlesAtAnEffortThatItCannotLower(t *testing.T) {
	needDefault := func(*rand.Rand) (losses [ivf.MaxEffort + 1]float32) {
		return [ivf.MaxEffort + 1]float32{5: 0.3, 6: 0.2, 7: 0.1}
	}
	s := newSimulation(1)
	s.runAudits(urgentAuditCount-1, needDefault)
	require.Nil(t, s.findEntry())
	s.runAudits(1, needDefault)
	require.True(t, s.findEntry().GetIsSettled())
	require.Equal(t, ivf.DefaultEffort, s.getEffort())
	require.Zero(t, s.GetCalibration().GetVersion())
}

func hasNoCollection(uint64) bool    { return false }
func hasEveryCollection(uint64) bool { return true }

func TestEffortOfUnchangedRowsOnlyRisesAndOnlyForALowRecall(t *testing.T) {
	s := newSimulation(1)
	s.isWritten = false
	s.runAudits(1000, makeWorkload(0))
	s.RecordWrites([]uint64{1}, 0)
	require.Equal(t, ivf.DefaultEffort, s.getEffort())
	require.True(t, s.findEntry().GetIsSettled(), "a proof that awaits a write needs no urgent audits")
	s.RecordWrites([]uint64{0}, 0)
	require.Equal(t, MinEffort, s.getEffort())

	s.ExpireClasses(IdleTimeout, hasEveryCollection)
	require.Equal(t, MinEffort, s.getEffort())
	s.runAudits(300, makeWorkload(0.3))
	raisedEffort := s.getEffort()
	require.Greater(t, raisedEffort, ivf.DefaultEffort)
	s.runAudits(1000, makeWorkload(0))
	require.Equal(t, raisedEffort, s.getEffort())
	s.RecordWrites([]uint64{0}, IdleTimeout)
	require.Nil(t, s.findEntry())
}

func TestIdleClassesOfUnchangedRowsDoNotExcludeANewClass(t *testing.T) {
	controller, calibration := NewController(), &seguepb.EffortCalibration{}
	for id := range uint64(MaxClassCount) {
		calibration.Classes = append(calibration.Classes, &seguepb.ClassEffort{ClassId: id, Effort: 5})
	}
	controller.MergeCalibration(calibration, 0)
	controller.ExpireClasses(IdleTimeout, hasEveryCollection)
	require.Len(t, controller.classes, MaxClassCount-1)
}

func TestCalibrationKeepsItsPointerUntilTheClassExpires(t *testing.T) {
	s := newSimulation(1)
	s.runAudits(100, makeWorkload(0))
	proved := s.GetCalibration()
	s.runAudits(100, makeWorkload(0))
	s.MergeCalibration(proved, 0)
	s.ExpireClasses(IdleTimeout-time.Second, hasNoCollection)
	require.Same(t, proved, s.GetCalibration())
	s.ExpireClasses(IdleTimeout, hasNoCollection)
	require.Empty(t, s.GetCalibration().GetClasses())
	require.Greater(t, s.GetCalibration().GetVersion(), proved.GetVersion())
}

func TestMergeKeepsTheHigherEffortAndRaisesTheVersion(t *testing.T) {
	makeCalibration := func(version uint64, effort uint32) *seguepb.EffortCalibration {
		classes := []*seguepb.ClassEffort{{ClassId: testClassID, Effort: effort}}
		return &seguepb.EffortCalibration{Version: version, Classes: classes}
	}
	s := newSimulation(1)
	for _, step := range []struct {
		merged          *seguepb.EffortCalibration
		expectedEffort  ivf.Effort
		expectedVersion uint64
	}{{makeCalibration(9, 6), 6, 10}, {makeCalibration(3, 5), 6, 10}, {makeCalibration(3, 10), 10, 11}} {
		s.MergeCalibration(step.merged, 0)
		require.Equal(t, step.expectedEffort, s.getEffort())
		require.Equal(t, step.expectedVersion, s.GetCalibration().GetVersion())
	}
}

func TestMalformedAuditsAndExcessClassesAreIgnored(t *testing.T) {
	controller, meter := NewController(), Meter{}
	for _, audit := range []*seguepb.RecallAudit{
		{Effort: 8}, {Effort: 4, Losses: make([]float32, 4)}, {Effort: 9, Losses: make([]float32, 4)},
		{Effort: 8, Losses: make([]float32, 9)}, {Effort: 5, Losses: []float32{float32(math.NaN())}},
	} {
		controller.AddAudit(audit, 0)
		meter.AddAudit(audit, 0)
	}
	require.Empty(t, controller.classes)
	require.Empty(t, meter.collections)
	for id := range uint64(MaxClassCount + 1) {
		controller.AddAudit(&seguepb.RecallAudit{ClassId: id, Effort: 5, Losses: []float32{0}}, 0)
	}
	require.Len(t, controller.classes, MaxClassCount)
}

func TestMeterWeightsAuditsByTheirSearches(t *testing.T) {
	var meter Meter
	for range 100 {
		meter.AddAudit(&seguepb.RecallAudit{Effort: 5, Losses: []float32{0.1, 0, 0, 0}, SearchCount: 300}, 0)
		meter.AddAudit(&seguepb.RecallAudit{Effort: 8, Losses: []float32{1, 1, 1, 0}, SearchCount: 100}, 0)
	}
	measured, _ := meter.FindMeasurement(0)
	require.InDelta(t, 0.925, measured.Recall, 0.001)
	require.InDelta(t, 5.75, measured.MeanEffort, 0.01)
	require.EqualValues(t, 200, measured.AuditCount)
	meter.ExpireCollections(IdleTimeout)
	_, isFound := meter.FindMeasurement(0)
	require.False(t, isFound)
}

// An upgrade halts at a low measured recall.
func TestOneAuditAfterALongPauseDoesNotDecideTheMeasuredRecall(t *testing.T) {
	var meter Meter
	for range 99 {
		meter.AddAudit(&seguepb.RecallAudit{Effort: 5, Losses: []float32{0}, SearchCount: 100}, 0)
	}
	meter.AddAudit(&seguepb.RecallAudit{Effort: 5, Losses: []float32{0.5}, SearchCount: 10_000}, 0)
	measured, _ := meter.FindMeasurement(0)
	require.InDelta(t, 0.995, measured.Recall, 0.001)
}
