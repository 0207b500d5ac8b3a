package maintenance

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/control/jobs"
	"github.com/segue-db/segue/internal/control/state"
)

const (
	// minDriftInterval is the shortest time between a training and one that drift triggers.
	minDriftInterval = 10 * time.Minute
	// A plan reads every manifest of the collection, so the time between two grows with the shard count.
	trainingPlanIntervalPerShard = time.Millisecond
	// A training that has run for trainingHedgeDelay starts again on an idle worker, and the first result is used. It
	// is one task that the compaction of the whole collection waits for.
	trainingHedgeDelay = 30 * time.Second
)

// runningTraining is a training with one attempt, or two on different workers.
type runningTraining struct {
	planned    *compaction.Training
	wasLoading bool
	startTime  time.Time
	// attempts has the unfinished attempts.
	attempts []*jobs.Attempt
	// hasResult is set by the attempt that may commit.
	hasResult atomic.Bool
}

type trainingState struct {
	isStale bool
	// running is nil between trainings.
	running *runningTraining
	backoff jobs.Backoff
	// planTime is the earliest time of the next plan.
	planTime time.Time
	// planned is the training that is due. pendingRowCount is set also if loading defers it.
	planned         *compaction.Training
	pendingRowCount uint64
	// replacedIDs are the codebooks that were active at an operator's last request.
	replacedIDs []uint64
	// needsFlush is set while the rows for the first codebook are still in the log.
	needsFlush bool

	loadDetector
	provisional  bool
	trainingTime time.Time
}

// countRows returns the collection's flushed live rows, and an estimate that includes the log.
func (c *collectionState) countRows() (flushedRowCount, totalRowCount uint64) {
	for _, shard := range c.shards {
		flushedRowCount += shard.liveRowCount
		if shard.Replica != nil {
			totalRowCount += shard.Replica.GetLiveRowCount()
		} else {
			totalRowCount += shard.liveRowCount + shard.LogState.GetUnflushedRows()
		}
	}
	return flushedRowCount, totalRowCount
}

func (m *Manager) scheduleTrainingLocked(collection *collectionState, now time.Time) {
	training := &collection.training
	flushedRowCount, totalRowCount := collection.countRows()
	training.isStale = training.sampleGrowth(totalRowCount, now) || training.isStale
	training.needsFlush = flushedRowCount < m.config.MinTrainingRows && totalRowCount >= m.config.MinTrainingRows &&
		compaction.LacksCodebook(collection.Record)
	if training.isStale && !now.Before(training.planTime) {
		training.planTime = now.Add(time.Duration(len(collection.shards)) * trainingPlanIntervalPerShard)
		input := compaction.TrainingInput{
			MinRowCount: m.config.MinTrainingRows, Provisional: training.provisional,
			Recent:     !training.trainingTime.IsZero() && now.Sub(training.trainingTime) < minDriftInterval,
			Converting: collection.HasOldFiles, ReplacedIDs: training.replacedIDs,
		}
		for _, shard := range collection.shards {
			input.Shards = append(input.Shards, shard.stored)
		}
		training.isStale, training.planned, training.pendingRowCount = false, compaction.PlanTraining(input), 0
		if training.planned != nil {
			training.pendingRowCount = training.planned.RowCount
			input.Loading = training.loading
			training.planned = compaction.PlanTraining(input)
		}
	}
	switch running := training.running; {
	case !collection.IsIntact || training.backoff.IsWaiting(now):
	case running == nil && training.planned != nil && !training.isStale:
		m.startTrainingLocked(
			collection, &runningTraining{planned: training.planned, wasLoading: training.loading, startTime: now},
		)
	case running != nil && len(running.attempts) == 1 && !running.hasResult.Load() &&
		now.Sub(running.startTime) >= trainingHedgeDelay:
		m.startTrainingLocked(collection, running)
	}
}

// startTrainingLocked adds an attempt to running, if a worker can take it. The inputs of a second attempt still exist,
// because garbage collection keeps those of the first.
func (m *Manager) startTrainingLocked(collection *collectionState, running *runningTraining) {
	training, planned := &collection.training, running.planned
	inputs := &seguepb.ShardContents{Segments: planned.Segments}
	request := jobs.WorkerRequest{Capability: node.CapabilityIndex, Inputs: inputs}
	attempt, isHedge := &jobs.Attempt{Collection: collection.Collection}, len(running.attempts) > 0
	demand := planned.EstimateWorkerDemand(collection.Record)
	if attempt.Worker = m.headroom.reserveWorker(
		&m.runner.Pool,
		request,
		attempt,
		demand,
		isHedge,
	); attempt.Worker == nil {
		return
	}
	training.running, running.attempts = running, append(running.attempts, attempt)
	// The ID is random, because the record forgets retired codebooks.
	train := &seguepb.TrainTask{
		FieldId:            planned.FieldID,
		CodebookId:         rand.Uint64N(1<<63) + 1,
		CollectionRowCount: planned.TargetRowCount,
	}
	attempt.Task = &seguepb.Task{Inputs: inputs, Operation: &seguepb.Task_Train{Train: train}}
	isFirstResult := false
	m.runner.StartAttemptLocked(attempt, func(ctx context.Context, result *seguepb.TaskResult) error {
		codebook := result.GetCodebook()
		if codebook.GetId() != train.GetCodebookId() || codebook.GetFieldId() != train.GetFieldId() ||
			codebook.GetFile() == nil {
			return fmt.Errorf(
				"%w: codebook %d of field %d, expected codebook %d of field %d with a file",
				compaction.ErrInvalidResult,
				codebook.GetId(),
				codebook.GetFieldId(),
				train.GetCodebookId(),
				train.GetFieldId(),
			)
		}
		if isFirstResult = !running.hasResult.Swap(true); !isFirstResult {
			return fmt.Errorf("%w: another attempt has trained the codebook", compaction.ErrInputsChanged)
		}
		codebook.TrainedRowCount, codebook.FlushedRowCount = planned.TargetRowCount, planned.FlushedRowCount
		ctx, cancel := context.WithTimeout(ctx, state.RecordTimeout)
		defer cancel()
		_, err := m.cluster.Mirror.UpdateCollection(
			ctx,
			collection.ID,
			func(record *seguepb.CollectionRecord) error { return compaction.CommitCodebook(record, codebook) },
		)
		return err
	}, func(err error) {
		running.attempts = slices.DeleteFunc(
			running.attempts,
			func(other *jobs.Attempt) bool { return other == attempt },
		)
		if len(running.attempts) == 0 {
			training.running, training.isStale = nil, true
		} else if isFirstResult {
			running.attempts[0].Cancel()
		}
		m.headroom.releaseTask(attempt)
		training.backoff.RecordUnlessTransient(err)
		if err == nil {
			training.provisional, training.trainingTime = running.wasLoading || training.loading, time.Now()
			m.cluster.Logger.Info(
				"codebook trained",
				"collection",
				collection.ID,
				"field",
				planned.FieldID,
				"reason",
				planned.Reason,
				"row_count",
				planned.RowCount,
				"target_row_count",
				planned.TargetRowCount,
			)
		}
	})
}
