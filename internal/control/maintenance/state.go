package maintenance

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/format"
)

// deadRowsInterval is the shortest time between two plans that only a replica's report causes.
const deadRowsInterval = 2 * time.Second

type logState struct {
	report *seguepb.LogReport
	// Every chunk below trimPoint is deleted if isTrimmed is set.
	trimPoint uint64
	isTrimmed bool
}

type collectionState struct {
	id      uint64
	name    string
	record  *seguepb.CollectionRecord
	dropped bool
	// shards is empty for a dropped collection.
	shards     []*shardState
	shardsByID map[uint32]*shardState
	attempts   map[string]*attempt
	// operationSlot serializes the operations that read or write several manifests: garbage collection,
	// splits and snapshots. It guards garbage.collector, garbage.listing and garbage.shardIDs.
	operationSlot chan struct{}

	training trainingState
	garbage  garbageState
	// splitting is set while a split runs.
	splitting    bool
	splitBackoff backoff
	// earlyMergeShard is the result of compaction.SelectEarlyMerge for the latest plans, or nil.
	earlyMergeShard *shardState
}

type shardState struct {
	compaction.Shard
	collection *collectionState

	// The latest reports. Each may be nil.
	logState *seguepb.ShardLogState
	replica  *seguepb.ReplicaReport

	// The results of the last plan, which isStale, a change of options or replanTime invalidates.
	planned      []*compaction.Task
	summary      compaction.Summary
	debt         compaction.Debt
	liveRowCount uint64
	needsSplit   bool
	isStale      bool
	options      planOptions
	planTime     time.Time
	replanTime   time.Time

	running []*compaction.Task
	manual  bool
	// failures is indexed by input ID.
	failures map[string]*backoff
	// failedNodeID ran the shard's last failed task.
	failedNodeID string

	flush flushState
}

// planOptions are the inputs of a shard's plan that come from outside the shard.
type planOptions struct {
	generation                                    format.Generation
	paused, loading, training, manual, mergeEarly bool
}

func (s *shardState) getFlushSequence() uint64 { return s.Manifest.GetContents().GetFlushSequence() }

func (c *collectionState) findShard(shardID uint32) *shardState {
	if c == nil {
		return nil
	}
	return c.shardsByID[shardID]
}

// acquireOperation takes operationSlot.
func (c *collectionState) acquireOperation(ctx context.Context) (release func(), err error) {
	select {
	case c.operationSlot <- struct{}{}:
		return func() { <-c.operationSlot }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (m *Manager) applyInboxLocked(events events, now time.Time) {
	if events.changedCollections[directoryID] {
		m.syncDirectoryLocked(events.changedCollections)
	}
	for collectionID := range events.changedCollections {
		if collection := m.collections[collectionID]; collection != nil {
			m.syncCollectionLocked(collection, now)
		}
	}
	for log, report := range events.logs {
		// A deposed owner reports an earlier end than its successor.
		if int(log) >= len(m.logs) || report.GetEndSequence() < m.logs[log].report.GetEndSequence() {
			continue
		}
		for _, state := range m.logs[log].report.GetShards() {
			if shard := m.collections[state.GetCollectionId()].findShard(state.GetShardId()); shard != nil {
				shard.logState = nil
			}
		}
		m.logs[log].report = report
		for _, state := range report.GetShards() {
			if shard := m.collections[state.GetCollectionId()].findShard(state.GetShardId()); shard != nil && shard.Shard.Shard.GetLog() == log {
				shard.logState = state
			}
		}
	}
	for key, report := range events.replicas {
		if shard := m.collections[key.collectionID].findShard(key.shardID); shard != nil {
			shard.replica = report
			if now.Sub(shard.planTime) >= deadRowsInterval && !maps.Equal(shard.DeadRowCounts, report.GetDeadRowCounts()) {
				shard.isStale = true
			}
		}
	}
}

// syncDirectoryLocked follows the directory, and adds the collections that it changes to changed.
func (m *Manager) syncDirectoryLocked(changed map[uint64]bool) {
	directory, listed := m.mirror.GetDirectory(), map[uint64]bool{}
	sync := func(collectionID uint64, name string, dropped bool) {
		listed[collectionID] = true
		collection := m.collections[collectionID]
		if collection == nil {
			collection = &collectionState{id: collectionID, attempts: map[string]*attempt{}, operationSlot: make(chan struct{}, 1)}
			collection.garbage = newGarbageState(m.config.GracePeriod, m.cluster.GetConvertedGeneration())
			m.collections[collectionID], changed[collectionID] = collection, true
		}
		if dropped && !collection.dropped {
			changed[collectionID], collection.garbage.listTime = true, time.Time{}
		}
		collection.name, collection.dropped = name, dropped
	}
	for name, collectionID := range directory.GetCollections() {
		sync(collectionID, name, false)
	}
	for _, collectionID := range directory.GetDroppedCollectionIds() {
		sync(collectionID, "(dropped)", true)
	}
	maps.DeleteFunc(m.collections, func(collectionID uint64, _ *collectionState) bool { return !listed[collectionID] })
}

func (m *Manager) syncCollectionLocked(collection *collectionState, now time.Time) {
	if record := m.mirror.GetCollection(collection.id); record != collection.record {
		collection.record, collection.training.planTime = record, time.Time{}
	}
	collection.training.isStale, collection.garbage.isPending = true, true
	var shards []*shardState
	shardsByID := make(map[uint32]*shardState, len(collection.shards))
	for _, stored := range collection.record.GetShards() {
		manifest := m.mirror.GetManifest(collection.id, stored.GetId())
		if collection.dropped || manifest == nil || int(stored.GetLog()) >= len(m.logs) {
			continue
		}
		shard := collection.findShard(stored.GetId())
		if shard == nil {
			shard = &shardState{collection: collection, failures: map[string]*backoff{}}
		}
		if shard.Manifest == nil || manifest.GetContents().GetFlushSequence() != shard.getFlushSequence() {
			shard.flush.changeTime, shard.flush.dirtyTime = now, time.Time{}
		}
		shard.isStale = shard.isStale || shard.Manifest != manifest || shard.Collection != collection.record
		shard.Collection, shard.Shard.Shard, shard.Manifest = collection.record, stored, manifest
		shards, shardsByID[stored.GetId()] = append(shards, shard), shard
	}
	m.shardCount += len(shards) - len(collection.shards)
	collection.shards, collection.shardsByID = shards, shardsByID
	for _, attempt := range collection.attempts {
		if collection.dropped || attempt.shard != nil && (shardsByID[attempt.task.GetShard().GetId()] == nil || attempt.shard.Manifest.GetSealed()) {
			attempt.cancel(errCancelled)
		}
	}
}

// replanLocked recomputes the plans whose inputs have changed.
func (m *Manager) replanLocked(collection *collectionState, now time.Time) {
	hasChanged := false
	for _, shard := range collection.shards {
		options := planOptions{
			generation: gate.GetWriteGeneration(m.cluster.GetGate()), paused: m.cluster.GetConversionPaused(),
			loading: collection.training.loading, training: collection.training.running, manual: shard.manual,
			mergeEarly: shard == collection.earlyMergeShard,
		}
		if !shard.isStale && options == shard.options && (shard.replanTime.IsZero() || now.Before(shard.replanTime)) {
			continue
		}
		shard.isStale, shard.options, shard.planTime = false, options, now
		shard.DeadRowCounts = shard.replica.GetDeadRowCounts()
		input := compaction.Input{
			Shard: shard.Shard, Generation: options.generation, SegmentBytes: m.config.SegmentBytes,
			Running: shard.running, Failures: shard.refreshFailures(now),
			Manual: options.manual, Loading: options.loading, Training: options.training, ConversionPaused: options.paused,
			MergeEarly: options.mergeEarly,
		}
		shard.planned, shard.debt, hasChanged = compaction.Plan(input), compaction.MeasureDebt(input), true
		if shard.manual && len(shard.planned) == 0 && len(shard.running) == 0 {
			shard.manual = false
		}
		shard.summary = compaction.Summarize(shard.Shard, options.generation)
		shard.liveRowCount, _ = shard.EstimateLiveSize()
		shard.needsSplit = compaction.NeedsSplit(shard.Shard, m.config.SplitBytes, m.config.SplitRows)
		collection.training.isStale = true
	}
	if hasChanged {
		collection.selectEarlyMerge()
	}
}

// refreshFailures drops the failures of replaced inputs, and sets replanTime to the next retry.
func (s *shardState) refreshFailures(now time.Time) map[string]compaction.Failure {
	s.replanTime = time.Time{}
	if len(s.failures) == 0 {
		return nil
	}
	contents, failures := s.Manifest.GetContents(), map[string]compaction.Failure{}
	for inputID, failure := range s.failures {
		if !slices.ContainsFunc(contents.GetSegments(), func(segment *seguepb.Segment) bool { return segment.GetId() == inputID }) &&
			!slices.ContainsFunc(contents.GetTombstoneFiles(), func(file *seguepb.TombstoneFile) bool { return file.GetFile().GetKey() == inputID }) {
			delete(s.failures, inputID)
			continue
		}
		failures[inputID] = compaction.Failure{Count: failure.failureCount, BackedOff: failure.isWaiting(now)}
		if failure.isWaiting(now) && (s.replanTime.IsZero() || failure.retryTime.Before(s.replanTime)) {
			s.replanTime = failure.retryTime
		}
	}
	return failures
}
