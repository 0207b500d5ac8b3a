package maintenance

import (
	"maps"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/control/jobs"
	"github.com/segue-db/segue/internal/control/state"
	"github.com/segue-db/segue/internal/format"
)

// deadRowsInterval is the shortest time between two plans that only a replica's report causes.
const deadRowsInterval = 2 * time.Second

type collectionState struct {
	*state.Collection
	// shards is parallel to Shards.
	shards []*shardState
	// changeCount and syncedRecord are the ChangeCount and the Record of the last step.
	changeCount  uint64
	syncedRecord *seguepb.CollectionRecord

	training trainingState
	// splitting is set while a split runs.
	splitting    bool
	splitBackoff jobs.Backoff
	// earlyMergeShard is the result of compaction.SelectEarlyMerge for the latest plans, or nil.
	earlyMergeShard *shardState
}

type shardState struct {
	*state.Shard
	collection *collectionState
	// stored is what the planners read.
	stored compaction.Shard
	// comparedReplica is the last report whose dead rows were compared with those of stored.
	comparedReplica *seguepb.ReplicaReport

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

	// unindexedRevision is the last manifest revision that had rows without an index, unindexedRowCount of them.
	unindexedRevision, unindexedRowCount uint64

	running  []*compaction.Task
	manual   bool
	shortage memoryShortage
	// failures is indexed by input ID.
	failures map[string]*jobs.Backoff

	flush flushState
}

// planOptions are the inputs of a shard's plan that come from outside the shard.
type planOptions struct {
	generation, conversionTarget                  format.Generation
	paused, loading, training, manual, mergeEarly bool
	maxMemoryBytes                                uint64
}

// refreshPlansLocked follows the cluster's state, and recomputes the plans whose inputs have changed.
func (m *Manager) refreshPlansLocked(now time.Time) {
	state.FollowCollectionsLocked(m.cluster, m.collections, func(collection *state.Collection) *collectionState {
		return &collectionState{Collection: collection}
	})
	for _, collection := range m.collections {
		if collection.changeCount != collection.ChangeCount {
			collection.syncShards(now)
		}
		m.replanLocked(collection, now)
	}
}

func (c *collectionState) syncShards(now time.Time) {
	if c.syncedRecord != c.Record {
		c.training.planTime = time.Time{}
	}
	c.changeCount, c.syncedRecord, c.training.isStale = c.ChangeCount, c.Record, true
	previous := make(map[*state.Shard]*shardState, len(c.shards))
	for _, shard := range c.shards {
		previous[shard.Shard] = shard
	}
	c.shards = nil
	for _, current := range c.Shards {
		shard := previous[current]
		if shard == nil {
			shard = &shardState{Shard: current, collection: c, failures: map[string]*jobs.Backoff{}}
		}
		if shard.stored.Manifest == nil ||
			shard.stored.Manifest.GetContents().GetFlushSequence() != shard.GetFlushSequence() {
			shard.flush.changeTime, shard.flush.dirtyTime, shard.flush.inheritedTime = now, time.Time{}, time.Time{}
		}
		if shard.stored.Manifest == nil {
			shard.flush.inheritTimes(c.Record, shard.Manifest, now)
		}
		shard.isStale = shard.isStale || shard.stored.Manifest != shard.Manifest || shard.stored.Collection != c.Record
		shard.stored.Collection, shard.stored.Shard, shard.stored.Manifest = c.Record, shard.Description, shard.Manifest
		c.shards = append(c.shards, shard)
	}
}

// hasTasks reports whether a task of the shard is planned, runs or waits for memory.
func (s *shardState) hasTasks() bool {
	return len(s.planned)+len(s.running) > 0 || s.shortage.cause != nil
}

// compareDeadRows invalidates the plan if a new report has other dead rows.
func (s *shardState) compareDeadRows(now time.Time) {
	if s.comparedReplica == s.Replica || now.Sub(s.planTime) < deadRowsInterval {
		return
	}
	s.comparedReplica = s.Replica
	s.isStale = s.isStale || !maps.Equal(s.stored.DeadRowCounts, s.Replica.GetDeadRowCounts())
}

// replanLocked recomputes the plans whose inputs have changed.
func (m *Manager) replanLocked(collection *collectionState, now time.Time) {
	hasChanged := false
	for _, shard := range collection.shards {
		shard.compareDeadRows(now)
		if !now.Before(shard.shortage.retryTime) {
			shard.shortage = memoryShortage{}
		}
		options := planOptions{
			generation: gate.GetWriteGeneration(
				m.cluster.Record.GetGate(),
			),
			paused:           m.cluster.Record.GetConversionPaused() || m.isWaitingLocked(collection.ID),
			conversionTarget: gate.GetConversionTarget(m.cluster.Record.GetGate()),
			loading:          collection.training.loading,
			training:         collection.training.running != nil,
			manual:           shard.manual,
			mergeEarly:       shard == collection.earlyMergeShard,
			maxMemoryBytes:   shard.shortage.maxMemoryBytes,
		}
		if !shard.isStale && options == shard.options && (shard.replanTime.IsZero() || now.Before(shard.replanTime)) {
			continue
		}
		shard.isStale, shard.options, shard.planTime = false, options, now
		shard.stored.DeadRowCounts = shard.Replica.GetDeadRowCounts()
		input := compaction.Input{
			Shard:            shard.stored,
			Generation:       options.generation,
			SegmentBytes:     m.config.SegmentBytes,
			Running:          shard.running,
			Failures:         shard.refreshFailures(now),
			Manual:           options.manual,
			Loading:          options.loading,
			IsLarge:          m.isLarge(shard),
			Training:         options.training,
			ConversionPaused: options.paused,
			MergeEarly:       options.mergeEarly,
			MaxMemoryBytes:   options.maxMemoryBytes,
		}
		shard.planned, shard.debt, hasChanged = compaction.Plan(input), compaction.MeasureDebt(input), true
		if shard.manual && !shard.hasTasks() {
			shard.manual = false
		}
		shard.summary = compaction.Summarize(shard.stored, options.conversionTarget)
		if rowCount := shard.summary.ReassignmentRowCount; rowCount > 0 {
			shard.unindexedRevision, shard.unindexedRowCount = shard.Manifest.GetHeader().GetRevision(), rowCount
		}
		shard.liveRowCount, _ = shard.stored.EstimateLiveSize()
		shard.needsSplit = compaction.NeedsSplit(shard.stored, m.config.SplitBytes, m.config.SplitRows)
		collection.training.isStale = true
	}
	collection.HasOldFiles = slices.ContainsFunc(collection.shards, func(shard *shardState) bool {
		return shard.summary.OldBytes > 0
	})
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
		if !slices.ContainsFunc(
			contents.GetSegments(),
			func(segment *seguepb.Segment) bool { return segment.GetId() == inputID },
		) &&
			!slices.ContainsFunc(
				contents.GetTombstoneFiles(),
				func(file *seguepb.TombstoneFile) bool { return file.GetFile().GetKey() == inputID },
			) {
			delete(s.failures, inputID)
			continue
		}
		failures[inputID] = compaction.Failure{Count: failure.FailureCount, BackedOff: failure.IsWaiting(now)}
		if failure.IsWaiting(now) && (s.replanTime.IsZero() || failure.RetryTime.Before(s.replanTime)) {
			s.replanTime = failure.RetryTime
		}
	}
	return failures
}
