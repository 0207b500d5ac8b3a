package recall

import (
	"maps"
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

// meterDecay is the factor by which each audit lowers the weight of its collection's earlier ones.
const meterDecay = 1 - 1.0/512

// Meter averages the recent audits of each collection. The zero value is empty. It is not safe for concurrent use.
type Meter struct{ collections map[uint64]*auditSums }

// auditSums weights each audit by the searches that it represents, because classes are sampled at different rates.
type auditSums struct {
	weight, loss, effort float64
	auditCount           uint64
	lastAuditTime        time.Duration
}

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
		sums = &auditSums{}
		m.collections[audit.GetCollectionId()] = sums
	}
	weight, loss := float64(max(audit.GetSearchCount(), 1)), audit.GetLosses()[audit.GetEffort()-uint32(MinEffort)]
	*sums = auditSums{
		weight: meterDecay*sums.weight + weight, loss: meterDecay*sums.loss + weight*float64(loss),
		effort:     meterDecay*sums.effort + weight*float64(audit.GetEffort()),
		auditCount: sums.auditCount + 1, lastAuditTime: now,
	}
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
	return Measurement{
		Recall: 1 - sums.loss/sums.weight, MeanEffort: sums.effort / sums.weight, AuditCount: sums.auditCount,
	}, true
}
