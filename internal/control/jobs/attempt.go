package jobs

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/control/state"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const (
	// flushTimeout and taskTimeout end a task that hangs on a node which still reports.
	flushTimeout = 5 * time.Minute
	taskTimeout  = 12 * time.Hour
	// OrphanListingDelay lets the uploads of a failed task end before the listing that looks for them.
	OrphanListingDelay = 2 * time.Second
)

// errCancelled marks a task that was ended for a reason other than its inputs or its worker.
var errCancelled = errors.New("task cancelled")

// Attempt is one execution of a task. While the runner lists it, garbage collection keeps its inputs and outputs.
type Attempt struct {
	Task       *seguepb.Task
	Worker     *seguepb.NodeRegistration
	Collection *state.Collection
	// Shard is nil for a task of the whole collection.
	Shard *state.Shard
	// ReplacesOldFiles counts the attempt's slot in Pool.CountConversionSlots.
	ReplacesOldFiles bool
	cancel           context.CancelCauseFunc
}

// Cancel ends an attempt that has started, without counting as its failure.
func (a *Attempt) Cancel() { a.cancel(errCancelled) }

func (a *Attempt) isObsolete() bool {
	isReplaced := a.Shard != nil &&
		(a.Collection.FindShard(a.Shard.Description.GetId()) == nil || a.Shard.Manifest.GetSealed())
	return a.Collection.Dropped || !a.Collection.IsIntact || isReplaced
}

// StartAttemptLocked runs the attempt's task on its worker, then commit, then finish with the mutex held.
func (r *Runner) StartAttemptLocked(
	attempt *Attempt, commit func(context.Context, *seguepb.TaskResult) error, finish func(error),
) {
	task, worker, collection, shard := attempt.Task, attempt.Worker, attempt.Collection, attempt.Shard
	task.AttemptId, task.Collection = catalog.NewAttemptID(r.cluster.Mirror.Epoch()), collection.Record
	task.WriteGeneration = r.Pool.Generation
	if shard != nil {
		task.Shard = shard.Description
	}
	ctx, cancel := context.WithCancelCause(r.cluster.Context)
	attempt.cancel = cancel
	if r.attempts[collection.ID] == nil {
		r.attempts[collection.ID] = map[string]*Attempt{}
	}
	r.attempts[collection.ID][task.AttemptId] = attempt
	slot := r.Pool.acquireSlot(worker, task, attempt.ReplacesOldFiles)
	hasBegunCommit := false
	r.StartJob(func() error {
		defer cancel(nil)
		result, err := r.callWorker(ctx, slot, worker, task)
		if err == nil {
			hasBegunCommit = true
			err = commit(ctx, result)
		}
		if err != nil && ctx.Err() != nil {
			return fmt.Errorf("%w: %w", errCancelled, err)
		}
		return err
	}, func(err error) {
		delete(r.attempts[collection.ID], task.AttemptId)
		if len(r.attempts[collection.ID]) == 0 {
			delete(r.attempts, collection.ID)
		}
		if !hasBegunCommit {
			collection.AbandonedAttempts[task.AttemptId] = time.Now()
		}
		if err != nil {
			collection.RequestListingLocked(time.Now().Add(OrphanListingDelay))
			if shard != nil && !errors.Is(err, errCancelled) {
				shard.FailedNodeID = worker.GetId()
			}
			if !IsTransient(err) {
				collection.ReportErrorLocked(err.Error())
				r.cluster.Logger.Warn(
					"task failed",
					"collection",
					collection.ID,
					"attempt",
					task.AttemptId,
					"node",
					worker.GetId(),
					"error",
					err,
				)
			}
		} else if shard != nil && shard.FailedNodeID == worker.GetId() {
			shard.FailedNodeID = ""
		}
		finish(err)
	})
}

// RunTask waits for a worker with the flush or compact capability, and runs task on it. Garbage collection does not
// know the task, so the caller must keep it away from the outputs.
func (r *Runner) RunTask(ctx context.Context, task *seguepb.Task) (*seguepb.TaskResult, error) {
	var worker *seguepb.NodeRegistration
	var slot taskSlot
	capability := node.CapabilityCompact
	if task.GetFlush() != nil {
		capability = node.CapabilityFlush
	}
	err := r.cluster.WaitUntil(ctx, func() (bool, error) {
		request, err := r.Pool.buildRequest(capability, task)
		if err != nil {
			return false, err
		}
		worker = r.Pool.SelectWorker(request)
		if worker != nil {
			slot = r.Pool.acquireSlot(worker, task, false)
			task.AttemptId, task.WriteGeneration = catalog.NewAttemptID(r.cluster.Mirror.Epoch()), r.Pool.Generation
		}
		return worker != nil, nil
	})
	if err != nil {
		return nil, err
	}
	result, err := r.callWorker(ctx, slot, worker, task)
	if err != nil && !IsTransient(err) {
		r.cluster.Mutex.Lock()
		defer r.cluster.Mutex.Unlock()
		// The inputs of a copy belong to another collection than the task.
		for _, collection := range r.cluster.Collections {
			collection.ReportErrorLocked(err.Error())
		}
	}
	return result, err
}

// callWorker calls the worker, and releases its slot.
func (r *Runner) callWorker(
	ctx context.Context,
	slot taskSlot,
	worker *seguepb.NodeRegistration,
	task *seguepb.Task,
) (result *seguepb.TaskResult, err error) {
	defer func() {
		r.cluster.Mutex.Lock()
		defer r.cluster.Mutex.Unlock()
		r.Pool.releaseSlot(slot)
		if isRefusal(err) {
			r.Pool.refusedAt[worker.GetId()] = time.Now()
		}
		r.cluster.RequestStep()
	}()
	timeout := taskTimeout
	if slot.class == flushSlots {
		timeout = flushTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if generation := r.cluster.Env.Gate.GetWriteGeneration(); generation != task.GetWriteGeneration() {
		return nil, fmt.Errorf(
			"%w: the write generation is %d, expected %d",
			errCancelled,
			generation,
			task.GetWriteGeneration(),
		)
	}
	err = r.callNode(ctx, worker, func(ctx context.Context, connection grpc.ClientConnInterface) (err error) {
		result, err = seguepb.NewWorkerClient(connection).RunTask(ctx, task)
		return err
	})
	return result, err
}

// callNode runs an RPC, and ends it with errNodeLost when target dies or pauses.
func (r *Runner) callNode(
	ctx context.Context,
	target *seguepb.NodeRegistration,
	invoke func(context.Context, grpc.ClientConnInterface) error,
) error {
	connection, err := r.connect(target.GetAddress())
	if err != nil {
		return status.Errorf(codes.Unavailable, "connect to node %s: %v", target.GetId(), err)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	running := &call{target, cancel}
	r.cluster.Mutex.Lock()
	r.Pool.calls[running] = true
	r.cluster.Mutex.Unlock()
	err = invoke(ctx, connection)
	r.cluster.Mutex.Lock()
	delete(r.Pool.calls, running)
	r.cluster.Mutex.Unlock()
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// isRefusal reports whether a node was busy, stopping or unreachable.
func isRefusal(err error) bool {
	code := status.Code(err)
	return code == codes.Unavailable || code == codes.ResourceExhausted || code == codes.Canceled
}

// IsTransient reports whether err says nothing about the task's inputs.
func IsTransient(err error) bool {
	return isRefusal(err) || errors.Is(err, errCancelled) || errors.Is(err, errNodeLost) ||
		errors.Is(
			err,
			compaction.ErrInputsChanged,
		) || errors.Is(err, catalog.ErrFenced) || errors.Is(err, catalog.ErrOutcomeUnknown) ||
		errors.Is(err, catalog.ErrDamaged)
}

// CommitResult applies a task's result to a manifest by one swap, if every reader can decode it.
func (r *Runner) CommitResult(
	ctx context.Context,
	task *seguepb.Task,
	result *seguepb.TaskResult,
	apply func(*seguepb.Manifest) error,
) error {
	if err := checkReaders(r.cluster.Host.ListNodes(), task.GetWriteGeneration()); err != nil {
		return fmt.Errorf("%w: %w", errCancelled, err)
	}
	for _, segment := range result.GetSegments() {
		segment.CreatedUnixMs = time.Now().UnixMilli()
	}
	return r.cluster.UpdateManifest(ctx, task.GetCollection().GetId(), task.GetShard().GetId(), apply)
}
