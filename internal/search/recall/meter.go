package recall

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/search/ivf"
)

// meterDecay is the factor by which each audit lowers the weight of its collection's earlier ones.
const meterDecay = 1 - 1.0/512

// minStratumAudits is the decayed audit count below which a stratum is forgotten.
const minStratumAudits = 0.01

// minRangeAudits is the decayed audit count below which the recall of a difficulty range is mostly noise.
const minRangeAudits = 10

// Meter averages the recent audits of each collection. The zero value is empty. It is not safe for concurrent use.
type Meter struct{ collections map[uint64]*auditSums }

type auditSums struct {
	strata        map[stratum]*stratumSums
	auditCount    uint64
	lastAuditTime time.Duration
}

// stratum is audits that are sampled at one rate.
type stratum struct {
	classID                 uint64
	effort, difficultyRange uint32
	isBusy                  bool
}

// stratumSums are decayed sums. The searches weight the stratum as a whole: those of one audit depend on the cost of
// the previous audit, so a few audits would have most of the weight.
type stratumSums struct{ searchCount, auditCount, loss float64 }

// Measurement describes the recent searches of one collection.
type Measurement struct {
	Recall, MeanEffort float64
	// LowestRecall is that of the difficulty range with the highest loss, which has LowestRecallShare of the searches. Both
	// are 0 unless several ranges have minRangeAudits.
	LowestRecall, LowestRecallShare float64
	AuditCount                      uint64
}

// AddAudit records the loss at the effort that the audited search had.
func (m *Meter) AddAudit(audit *seguepb.RecallAudit, now time.Duration) {
	if !isValidAudit(audit) {
		return
	}
	if m.collections == nil {
		m.collections = map[uint64]*auditSums{}
	}
	sums := m.collections[audit.GetCollectionId()]
	if sums == nil {
		sums = &auditSums{strata: map[stratum]*stratumSums{}}
		m.collections[audit.GetCollectionId()] = sums
	}
	for key, earlier := range sums.strata {
		*earlier = stratumSums{
			meterDecay * earlier.searchCount,
			meterDecay * earlier.auditCount,
			meterDecay * earlier.loss,
		}
		if earlier.auditCount < minStratumAudits {
			delete(sums.strata, key)
		}
	}
	key := stratum{audit.GetClassId(), audit.GetEffort(), audit.GetDifficultyRange(), audit.GetIsBusy()}
	added := sums.strata[key]
	if added == nil {
		added = &stratumSums{}
		sums.strata[key] = added
	}
	added.searchCount += float64(max(audit.GetSearchCount(), 1))
	added.loss += getServedLoss(audit)
	added.auditCount++
	sums.auditCount, sums.lastAuditTime = sums.auditCount+1, now
}

// ExpireCollections forgets the collections that have had no audit for IdleTimeout.
func (m *Meter) ExpireCollections(now time.Duration) {
	maps.DeleteFunc(m.collections, func(_ uint64, sums *auditSums) bool {
		return now-sums.lastAuditTime >= IdleTimeout
	})
}

// FindMeasurement has no result for a collection without audits.
func (m *Meter) FindMeasurement(collectionID uint64) (measurement Measurement, isFound bool) {
	sums := m.collections[collectionID]
	if sums == nil {
		return Measurement{}, false
	}
	type rangeSums struct{ searchCount, auditCount, lostCount float64 }
	var ranges [ivf.DifficultyRangeCount]rangeSums
	var searchCount, loss, effort float64
	for key, known := range sums.strata {
		lostCount := known.searchCount * known.loss / known.auditCount
		searchCount += known.searchCount
		loss += lostCount
		effort += known.searchCount * float64(key.effort)
		r := &ranges[min(key.difficultyRange, ivf.DifficultyRangeCount-1)]
		*r = rangeSums{r.searchCount + known.searchCount, r.auditCount + known.auditCount, r.lostCount + lostCount}
	}
	measurement = Measurement{
		Recall:     1 - loss/searchCount,
		MeanEffort: effort / searchCount,
		AuditCount: sums.auditCount,
	}
	measured := slices.DeleteFunc(ranges[:], func(r rangeSums) bool { return r.auditCount < minRangeAudits })
	if len(measured) > 1 {
		worst := slices.MaxFunc(measured, func(left, right rangeSums) int {
			return cmp.Compare(left.lostCount/left.searchCount, right.lostCount/right.searchCount)
		})
		measurement.LowestRecall = 1 - worst.lostCount/worst.searchCount
		measurement.LowestRecallShare = worst.searchCount / searchCount
	}
	return measurement, true
}
