package maintenance

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/compaction"
)

const (
	// A collection is loading if, over growthSampleCount samples, it has gained both minLoadingRows
	// and minLoadingFraction of its rows.
	growthSampleInterval = time.Second
	growthSampleCount    = 5
	minLoadingRows       = 20_000
	minLoadingFraction   = 0.008
	// minDriftInterval is the shortest time between a training and one that drift triggers.
	minDriftInterval = 10 * time.Minute
	// A plan reads every manifest of the collection, so the time between two grows with the shard count.
	trainingPlanIntervalPerShard = time.Millisecond
)

type trainingState struct {
	isStale, running bool
	backoff          backoff
	// planTime is the earliest time of the next plan.
	planTime time.Time
	// planned is the training that is due. pendingRowCount is set also if loading defers it.
	planned         *compaction.Training
	pendingRowCount uint64
	// needsFlush is set while the rows for the first codebook are still in the log.
	needsFlush bool

	loading, provisional bool
	rowCounts            []uint64
	sampleTime           time.Time
	trainingTime         time.Time
}

// countRows returns the collection's flushed live rows, and an estimate that includes the log.
func (c *collectionState) countRows() (flushedRowCount, totalRowCount uint64) {
	for _, shard := range c.shards {
		flushedRowCount += shard.liveRowCount
		if shard.replica != nil {
			totalRowCount += shard.replica.GetLiveRowCount()
		} else {
			totalRowCount += shard.liveRowCount + shard.logState.GetUnflushedRows()
		}
	}
	return flushedRowCount, totalRowCount
}

func (t *trainingState) sampleGrowth(rowCount uint64, now time.Time) {
	if now.Sub(t.sampleTime) < growthSampleInterval {
		return
	}
	t.sampleTime, t.rowCounts = now, append(t.rowCounts[max(len(t.rowCounts)+1-growthSampleCount, 0):], rowCount)
	loading := float64(rowCount)-float64(t.rowCounts[0]) >= max(minLoadingRows, minLoadingFraction*float64(rowCount))
	t.isStale, t.loading = t.isStale || loading != t.loading, loading
}

func (m *Manager) scheduleTrainingLocked(collection *collectionState, now time.Time) {
	state := &collection.training
	flushedRowCount, totalRowCount := collection.countRows()
	state.sampleGrowth(totalRowCount, now)
	state.needsFlush = flushedRowCount < m.config.MinTrainingRows && totalRowCount >= m.config.MinTrainingRows && compaction.LacksCodebook(collection.record)
	if state.isStale && !now.Before(state.planTime) {
		state.planTime = now.Add(time.Duration(len(collection.shards)) * trainingPlanIntervalPerShard)
		input := compaction.TrainingInput{
			MinRowCount: m.config.MinTrainingRows, Provisional: state.provisional,
			Recent:     !state.trainingTime.IsZero() && now.Sub(state.trainingTime) < minDriftInterval,
			Converting: slices.ContainsFunc(collection.shards, func(shard *shardState) bool { return shard.summary.OldBytes > 0 }),
		}
		for _, shard := range collection.shards {
			input.Shards = append(input.Shards, shard.Shard)
		}
		state.isStale, state.planned, state.pendingRowCount = false, compaction.PlanTraining(input), 0
		if state.planned != nil {
			state.pendingRowCount = state.planned.RowCount
			input.Loading = state.loading
			state.planned = compaction.PlanTraining(input)
		}
	}
	if state.planned == nil || state.isStale || state.running || state.backoff.isWaiting(now) {
		return
	}
	inputs := &seguepb.ShardContents{Segments: state.planned.Segments}
	if worker := m.pool.selectWorker(workerRequest{capability: node.CapabilityIndex, inputs: inputs}); worker != nil {
		m.startTrainingLocked(collection, worker, inputs)
	}
}

func (m *Manager) startTrainingLocked(collection *collectionState, worker *seguepb.NodeRegistration, inputs *seguepb.ShardContents) {
	state := &collection.training
	planned, wasLoading := state.planned, state.loading
	state.running = true
	// The ID is random, because the record forgets retired codebooks.
	train := &seguepb.TrainTask{FieldId: planned.FieldID, CodebookId: rand.Uint64N(1<<63) + 1, CollectionRowCount: planned.RowCount}
	task := &seguepb.Task{Inputs: inputs, Operation: &seguepb.Task_Train{Train: train}}
	m.startAttemptLocked(collection, nil, worker, task, func(ctx context.Context, result *seguepb.TaskResult) error {
		codebook := result.GetCodebook()
		if codebook.GetId() != train.GetCodebookId() || codebook.GetFieldId() != train.GetFieldId() || codebook.GetFile() == nil {
			return fmt.Errorf("%w: codebook %d of field %d, expected codebook %d of field %d with a file",
				compaction.ErrInvalidResult, codebook.GetId(), codebook.GetFieldId(), train.GetCodebookId(), train.GetFieldId())
		}
		codebook.TrainedRowCount, codebook.FlushedRowCount = planned.RowCount, planned.FlushedRowCount
		ctx, cancel := context.WithTimeout(ctx, recordTimeout)
		defer cancel()
		_, err := m.mirror.UpdateCollection(ctx, collection.id, func(record *seguepb.CollectionRecord) error { return compaction.CommitCodebook(record, codebook) })
		return err
	}, func(err error) {
		state.running, state.isStale = false, true
		state.backoff.recordOutcome(err)
		if err == nil {
			state.provisional, state.trainingTime = wasLoading || state.loading, time.Now()
			m.logger.Info("codebook trained", "collection", collection.id, "field", planned.FieldID, "reason", planned.Reason, "row_count", planned.RowCount)
		}
	})
}
