package recall

import (
	"maps"
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

// meterDecay is the factor by which each audit lowers the weight of its collection's earlier ones.
const meterDecay = 1 - 1.0/512

// minStratumAudits is the decayed audit count below which a stratum is forgotten.
const minStratumAudits = 0.01

// Meter averages the recent audits of each collection. The zero value is empty. It is not safe for concurrent use.
type Meter struct{ collections map[uint64]*auditSums }

type auditSums struct {
	strata        map[stratum]*stratumSums
	auditCount    uint64
	lastAuditTime time.Duration
}

// stratum is audits that are sampled at one rate.
type stratum struct {
	classID uint64
	effort  uint32
	isBusy  bool
}

// stratumSums are decayed sums. The searches weight the stratum as a whole: those of one audit depend on the cost of
// the previous audit, so a few audits would have most of the weight.
type stratumSums struct{ searchCount, auditCount, loss float64 }

// Measurement describes the recent searches of one collection.
type Measurement struct {
	Recall, MeanEffort float64
	AuditCount         uint64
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
	key := stratum{audit.GetClassId(), audit.GetEffort(), audit.GetIsBusy()}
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
	var searchCount, loss, effort float64
	for key, known := range sums.strata {
		searchCount += known.searchCount
		loss += known.searchCount * known.loss / known.auditCount
		effort += known.searchCount * float64(key.effort)
	}
	return Measurement{
		Recall:     1 - loss/searchCount,
		MeanEffort: effort / searchCount,
		AuditCount: sums.auditCount,
	}, true
}
