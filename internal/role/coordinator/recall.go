package coordinator

import (
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

// The leader combines the recall audits of all proxies into one calibration, so that a proof takes less time, all
// proxies search with the same efforts, and a restarted proxy needs no new proof. A new leader learns it from the next
// reports.

// mergeAuditsLocked returns whether the report has changed the calibration.
func (s *scheduler) mergeAuditsLocked(report *seguepb.NodeReport, now time.Time) (isChanged bool) {
	previous, termTime := s.efforts.GetCalibration(), now.Sub(s.startTime)
	s.efforts.MergeCalibration(report.GetEffortCalibration(), termTime)
	for _, audit := range report.GetRecallAudits() {
		s.efforts.AddAudit(audit, termTime)
		s.recallMeter.AddAudit(audit, termTime)
	}
	return s.efforts.GetCalibration() != previous
}

func (s *scheduler) expireAuditsLocked(now time.Time) {
	s.efforts.ExpireClasses(now.Sub(s.startTime))
	s.recallMeter.ExpireCollections(now.Sub(s.startTime))
}

// listRecallsLocked returns ClusterStatus.recalls.
func (s *scheduler) listRecallsLocked() (recalls []*seguepb.RecallStatus) {
	for _, route := range s.routing.GetCollections() {
		if measured, isFound := s.recallMeter.FindMeasurement(route.GetCollection().GetId()); isFound {
			recalls = append(recalls, &seguepb.RecallStatus{
				CollectionName: route.GetName(), Recall: measured.Recall, MeanEffort: measured.MeanEffort,
				AuditCount: measured.AuditCount,
			})
		}
	}
	return recalls
}
