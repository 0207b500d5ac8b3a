package gc

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/segue-db/segue/internal/control/jobs"
	"github.com/segue-db/segue/internal/control/state"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// scheduleAbandonedLocked deletes the outputs of Collection.AbandonedAttempts while the passes fail or hang. No record
// that the leader has sent names one, so this needs no PUT, and no outcome of a swap that a full bucket has refused.
func (s *Service) scheduleAbandonedLocked(collection *collectionState, now time.Time) {
	isBlocked := collection.running || collection.backoff.FailureCount > 0
	if !isBlocked || !collection.IsIntact || collection.isCollectingAbandoned ||
		collection.abandonedBackoff.IsWaiting(now) || s.checkpointJobCount >= maxPassCount {
		return
	}
	attemptIDs := map[string]bool{}
	for attemptID, failureTime := range collection.AbandonedAttempts {
		if now.Sub(failureTime) >= max(s.gracePeriod, jobs.OrphanListingDelay+maxPassDelay) {
			attemptIDs[attemptID] = true
		}
	}
	if len(attemptIDs) == 0 {
		return
	}
	collection.isCollectingAbandoned = true
	s.checkpointJobCount++
	s.runner.StartJob(func() error { return s.deleteOutputs(collection.ID, attemptIDs) }, func(err error) {
		s.checkpointJobCount--
		collection.isCollectingAbandoned = false
		collection.abandonedBackoff.Record(err)
		if err == nil {
			maps.DeleteFunc(collection.AbandonedAttempts, func(id string, _ time.Time) bool { return attemptIDs[id] })
		}
	})
}

// forgetAbandonedLocked follows a successful pass with a listing, which has made those outputs ordinary orphans.
func (c *collectionState) forgetAbandonedLocked(passStartTime time.Time) {
	maps.DeleteFunc(c.AbandonedAttempts, func(_ string, failureTime time.Time) bool {
		return passStartTime.Sub(failureTime) >= jobs.OrphanListingDelay
	})
}

func (s *Service) deleteOutputs(collectionID uint64, attemptIDs map[string]bool) error {
	if err := errors.Join(s.cluster.Mirror.CheckIntact(0), s.cluster.Mirror.CheckIntact(collectionID)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.cluster.Context, state.RecordTimeout)
	defer cancel()
	objects, err := objstore.List(ctx, s.cluster.Env.Store, catalog.FormatDataPrefix(collectionID), "", 0)
	var keys []string
	for _, object := range objects {
		if _, attemptID, err := catalog.ParseDataKey(object.Key); err == nil && attemptIDs[attemptID] {
			keys = append(keys, object.Key)
		}
	}
	if err != nil || len(keys) == 0 {
		return err
	}
	return s.deleteAsLeader(ctx, keys)
}
