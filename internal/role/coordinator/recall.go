package coordinator

import (
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

// The leader combines the recall audits of all proxies into one calibration, so that a proof takes less time, all
// proxies search with the same efforts, and a restarted proxy needs no new proof. A new leader learns it from the next
// reports.

// mergeAuditsLocked returns whether the report has changed the calibration. previousReport may be nil.
func (s *scheduler) mergeAuditsLocked(report, previousReport *seguepb.NodeReport, now time.Time) (isChanged bool) {
	previous, termTime := s.efforts.GetCalibration(), now.Sub(s.startTime)
	s.efforts.MergeCalibration(report.GetEffortCalibration(), termTime)
	for _, audit := range report.GetRecallAudits() {
		s.efforts.AddAudit(audit, termTime)
		s.recallMeter.AddAudit(audit, termTime)
	}
	s.efforts.RecordWrites(listWrittenCollections(report.GetLogs(), previousReport.GetLogs()), termTime)
	return s.efforts.GetCalibration() != previous
}

// listWrittenCollections returns the collections to which a log owner has appended rows between two of its reports. It
// can omit a write that coincides with a flush.
func listWrittenCollections(logs, previousLogs []*seguepb.LogReport) (collectionIDs []uint64) {
	for _, log := range logs {
		index := slices.IndexFunc(previousLogs, func(previous *seguepb.LogReport) bool {
			return previous.GetLog() == log.GetLog() && previous.GetActive()
		})
		// The unflushed rows also rise when a new owner reads the earlier chunks.
		if index < 0 || log.GetEndSequence() == previousLogs[index].GetEndSequence() ||
			log.GetFirstKnownSequence() < previousLogs[index].GetFirstKnownSequence() {
			continue
		}
		addedRowCounts := map[uint64]int64{}
		for _, shard := range log.GetShards() {
			addedRowCounts[shard.GetCollectionId()] += int64(shard.GetUnflushedRows())
		}
		for _, shard := range previousLogs[index].GetShards() {
			addedRowCounts[shard.GetCollectionId()] -= int64(shard.GetUnflushedRows())
		}
		for collectionID, rowCount := range addedRowCounts {
			if rowCount > 0 {
				collectionIDs = append(collectionIDs, collectionID)
			}
		}
	}
	return collectionIDs
}

func (s *scheduler) expireAuditsLocked(now time.Time) {
	s.efforts.ExpireClasses(now.Sub(s.startTime), func(id uint64) bool { return s.collections[id] != nil })
	s.recallMeter.ExpireCollections(now.Sub(s.startTime))
}

// listRecallsLocked returns ClusterStatus.recalls.
func (s *scheduler) listRecallsLocked() (recalls []*seguepb.RecallStatus) {
	for _, route := range s.routing.GetCollections() {
		if measured, isFound := s.recallMeter.FindMeasurement(route.GetCollection().GetId()); isFound {
			recalls = append(recalls, &seguepb.RecallStatus{
				CollectionName:    route.GetName(),
				Recall:            measured.Recall,
				MeanEffort:        measured.MeanEffort,
				AuditCount:        measured.AuditCount,
				LowestRecall:      measured.LowestRecall,
				LowestRecallShare: measured.LowestRecallShare,
			})
		}
	}
	return recalls
}
