package gc

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/segue-db/segue/internal/control/state"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// maxPassDelay is how long a pass may be overdue before the last checkpoint is collected without it.
const maxPassDelay = 2 * time.Second

// checkpoint is the state of a pass that had resolved every swap, and stored its intent and the shadows. Its
// garbage can never be referenced again, and waits only for readers and for the grace period. So it can be deleted
// without a PUT or the operation slot, while a full bucket blocks the later passes.
type checkpoint struct {
	input Input
	// collector is a copy. Collector.Plan replaces its maps, and never modifies them.
	collector   Collector
	deletedKeys map[string]bool
}

// recordCheckpoint follows a successful storeIntent.
func (s *Service) recordCheckpoint(ctx context.Context, collection *collectionState, input Input, plan Plan) error {
	var next *checkpoint
	if len(plan.Remaining) > 0 {
		if err := s.cluster.Mirror.StoreShadows(ctx, collection.ID); err != nil {
			return err
		}
		// The deletion of an inherited orphan needs an audit.
		input.Listing = maps.Clone(input.Listing)
		maps.DeleteFunc(input.Listing, func(key string, _ uint64) bool {
			epoch, _, _ := catalog.ParseDataKey(key)
			return epoch < input.Epoch
		})
		next = &checkpoint{input: input, collector: *collection.collector, deletedKeys: map[string]bool{}}
		next.markDeleted(plan.DeletedKeys)
	}
	s.cluster.Mutex.Lock()
	defer s.cluster.Mutex.Unlock()
	collection.checkpoint = next
	return nil
}

func (c *checkpoint) markDeleted(keys []string) {
	for _, key := range keys {
		c.deletedKeys[key] = true
	}
}

// scheduleCheckpointLocked collects the checkpoint of a collection whose passes fail or are overdue.
func (s *Service) scheduleCheckpointLocked(collection *collectionState, now time.Time) {
	if !collection.IsIntact {
		// A repair can reference the files again.
		collection.checkpoint = nil
	}
	last := collection.checkpoint
	if last == nil || collection.isCollectingCheckpoint || now.Before(collection.checkpointTime) {
		return
	}
	isBlocked := collection.backoff.FailureCount > 0 || now.Sub(collection.passTime) > maxPassDelay
	if !isBlocked || s.checkpointJobCount >= maxPassCount {
		return
	}
	collection.isCollectingCheckpoint = true
	s.checkpointJobCount++
	s.runner.StartJob(func() error { return s.collectCheckpoint(last) }, func(err error) {
		s.checkpointJobCount--
		collection.isCollectingCheckpoint, collection.checkpointTime = false, time.Now().
			Add(collection.getPassInterval())
		if err != nil {
			s.cluster.Logger.Debug(
				"cannot delete the garbage of an earlier pass",
				"collection",
				collection.ID,
				"error",
				err,
			)
		}
	})
}

func (s *Service) collectCheckpoint(last *checkpoint) (err error) {
	if last.input.Pins, err = s.readPins(last.input.CollectionRecords); err != nil {
		return err
	}
	keys := last.collector.Plan(last.input, time.Now()).DeletedKeys
	if keys = slices.DeleteFunc(keys, func(key string) bool { return last.deletedKeys[key] }); len(keys) == 0 {
		return nil
	}
	if err := errors.Join(s.cluster.Mirror.CheckIntact(0), s.cluster.Mirror.CheckIntact(last.input.ID)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(s.cluster.Context, state.RecordTimeout)
	defer cancel()
	if err := s.deleteAsLeader(ctx, keys); err != nil {
		return err
	}
	last.markDeleted(keys)
	return nil
}
