package recall

import (
	"math"
	"sync/atomic"

	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/search/ivf"
)

// Hit is one row of a search's result.
type Hit struct {
	Key      string
	Distance float32
	// Group is the zero value in a search without groups.
	Group column.GroupKey
}

// SearchFunc searches the audited query, and returns its hits by ascending distance.
type SearchFunc func(effort ivf.Effort) ([]Hit, error)

const (
	// The usual reference of an audit is referenceSteps above the highest effort that it measures. ivf.ReferenceEffort
	// costs several times as much, and also finds the rows that the stopping rule misses at every effort.
	referenceSteps = 2
	// One audit in fullAuditInterval has ivf.ReferenceEffort. If the usual reference misses one in MinHitCount of
	// its rows, so have the next fullAuditInterval audits, and after a smaller loss proportionally fewer.
	fullAuditInterval = 32
)

// ReferenceSchedule selects the references of one class's audits. The zero value begins with ivf.ReferenceEffort. It is
// safe for concurrent use.
type ReferenceSchedule struct {
	// auditCount audits have started. Those with an index below fullEndIndex have ivf.ReferenceEffort.
	auditCount, fullEndIndex atomic.Uint64
}

// MeasureLosses returns RecallAudit.losses for a query that was searched at servedEffort, or nil if no row matches it.
func (s *ReferenceSchedule) MeasureLosses(servedEffort ivf.Effort, search SearchFunc) ([]float32, error) {
	var efforts []ivf.Effort
	for effort := MinEffort; effort <= max(servedEffort, ivf.DefaultEffort); effort++ {
		efforts = append(efforts, effort)
	}
	usualReference := min(efforts[len(efforts)-1]+referenceSteps, ivf.ReferenceEffort)
	auditIndex := s.auditCount.Add(1) - 1
	isFull := auditIndex%fullAuditInterval == 0 || auditIndex < s.fullEndIndex.Load()
	if !isFull || usualReference == ivf.ReferenceEffort {
		return compareEfforts(efforts, usualReference, search)
	}
	losses, err := compareEfforts(append(efforts, usualReference), ivf.ReferenceEffort, search)
	if losses == nil {
		return nil, err
	}
	if loss := losses[len(efforts)]; loss > 0 {
		addedCount := uint64(math.Round(float64(min(loss*MinHitCount, 1) * fullAuditInterval)))
		startedCount := s.auditCount.Load()
		s.fullEndIndex.Store(min(max(s.fullEndIndex.Load(), startedCount)+addedCount, startedCount+fullAuditInterval))
	}
	return losses[:len(efforts)], nil
}

// compareEfforts returns the loss of each of the ascending efforts, or nil if the reference has no hit.
func compareEfforts(efforts []ivf.Effort, referenceEffort ivf.Effort, search SearchFunc) ([]float32, error) {
	reference, err := search(referenceEffort)
	if err != nil || len(reference) == 0 {
		return nil, err
	}
	losses, results := make([]float32, len(efforts)), make([][]Hit, len(efforts))
	for index, effort := range efforts {
		if results[index], err = search(effort); err != nil {
			return nil, err
		}
		if losses[index] = computeLoss(results[index], reference); losses[index] == 0 {
			// A higher effort reads a superset of the rows.
			return losses, nil
		}
	}
	// Every effort misses a row that was deleted after the reference, but so does a second reference.
	if reference, err = search(referenceEffort); err != nil {
		return nil, err
	}
	for index, hits := range results {
		losses[index] = min(losses[index], computeLoss(hits, reference))
	}
	return losses, nil
}

// computeLoss returns the share of reference that hits lacks. A row that is as near as one of reference replaces it.
// If reference has the row's group, that must be a row of the same group.
func computeLoss(hits, reference []Hit) float32 {
	if len(reference) == 0 {
		return 0
	}
	// Two replicas can round the distance of a row differently.
	referenceKeys, groupDistances := make(map[string]bool, len(reference)), map[column.GroupKey]float32{}
	for _, hit := range reference {
		referenceKeys[hit.Key], groupDistances[hit.Group] = true, hit.Distance
	}
	foundCount := 0
	for _, hit := range hits {
		maxDistance, hasGroup := groupDistances[hit.Group]
		if !hasGroup {
			maxDistance = reference[len(reference)-1].Distance
		}
		if hit.Distance <= maxDistance || referenceKeys[hit.Key] {
			foundCount++
		}
	}
	return float32(max(len(reference)-foundCount, 0)) / float32(len(reference))
}
