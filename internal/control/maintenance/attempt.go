package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const (
	// flushTimeout and taskTimeout end a task that hangs on a node which still reports.
	flushTimeout = 5 * time.Minute
	taskTimeout  = 12 * time.Hour
)

// errCancelled marks a task that was ended for a reason other than its inputs or its worker.
var errCancelled = errors.New("task cancelled")

// attempt is one execution of a task. While its collection lists it, garbage collection keeps its
// inputs and outputs.
type attempt struct {
	task   *seguepb.Task
	worker *seguepb.NodeRegistration
	// shard is nil for a task of the whole collection.
	shard  *shardState
	cancel context.CancelCauseFunc
}

// startAttemptLocked runs task on worker, then commit, then finish with the mutex held.
func (m *Manager) startAttemptLocked(
	collection *collectionState, shard *shardState, worker *seguepb.NodeRegistration, task *seguepb.Task,
	commit func(context.Context, *seguepb.TaskResult) error, finish func(error),
) {
	task.AttemptId, task.Collection, task.WriteGeneration = catalog.NewAttemptID(m.mirror.Epoch()), collection.record, m.pool.generation
	if shard != nil {
		task.Shard = shard.Shard.Shard
	}
	ctx, cancel := context.WithCancelCause(m.ctx)
	collection.attempts[task.AttemptId] = &attempt{task: task, worker: worker, shard: shard, cancel: cancel}
	slot := slotKey{worker.GetId(), task.GetFlush() != nil}
	m.pool.usedSlots[slot]++
	m.startJob(func() error {
		defer cancel(nil)
		result, err := m.runTask(ctx, slot, worker, task)
		if err == nil {
			err = commit(ctx, result)
		}
		if err != nil && ctx.Err() != nil {
			return fmt.Errorf("%w: %w", errCancelled, err)
		}
		return err
	}, func(err error) {
		delete(collection.attempts, task.AttemptId)
		if err != nil {
			collection.garbage.requestListing(time.Now().Add(orphanListingDelay))
			if shard != nil && !errors.Is(err, errCancelled) {
				shard.failedNodeID = worker.GetId()
			}
			if !isTransient(err) {
				m.logger.Warn("task failed", "collection", collection.id, "attempt", task.AttemptId, "node", worker.GetId(), "error", err)
			}
		} else if shard != nil && shard.failedNodeID == worker.GetId() {
			shard.failedNodeID = ""
		}
		finish(err)
	})
}

// runTask calls the worker, and releases its slot.
func (m *Manager) runTask(ctx context.Context, slot slotKey, worker *seguepb.NodeRegistration, task *seguepb.Task) (result *seguepb.TaskResult, err error) {
	defer func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.pool.releaseSlot(slot)
		if isRefusal(err) {
			m.pool.refusedAt[worker.GetId()] = time.Now()
		}
		syncutil.Notify(m.wake)
	}()
	timeout := taskTimeout
	if slot.isFlush {
		timeout = flushTimeout
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	generation, err := m.env.Gate.AcquireWriteGeneration(ctx)
	if err != nil {
		return nil, err
	}
	if generation != task.GetWriteGeneration() {
		return nil, fmt.Errorf("%w: the write generation is %d, expected %d", errCancelled, generation, task.GetWriteGeneration())
	}
	err = m.callNode(ctx, worker, func(ctx context.Context, connection grpc.ClientConnInterface) (err error) {
		result, err = seguepb.NewWorkerClient(connection).RunTask(ctx, task)
		return err
	})
	return result, err
}

// callNode runs an RPC, and ends it with errNodeLost when target dies or pauses.
func (m *Manager) callNode(ctx context.Context, target *seguepb.NodeRegistration, invoke func(context.Context, grpc.ClientConnInterface) error) error {
	connection, err := m.connect(target.GetAddress())
	if err != nil {
		return status.Errorf(codes.Unavailable, "connect to node %s: %v", target.GetId(), err)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	running := &call{target, cancel}
	m.mutex.Lock()
	m.pool.calls[running] = true
	m.mutex.Unlock()
	err = invoke(ctx, connection)
	m.mutex.Lock()
	delete(m.pool.calls, running)
	m.mutex.Unlock()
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

// isTransient reports whether err says nothing about the task's inputs.
func isTransient(err error) bool {
	return isRefusal(err) || errors.Is(err, errCancelled) || errors.Is(err, errNodeLost) ||
		errors.Is(err, compaction.ErrInputsChanged) || errors.Is(err, catalog.ErrFenced) || errors.Is(err, catalog.ErrOutcomeUnknown)
}

// recordOutcome backs off after a failure that is not transient.
func (b *backoff) recordOutcome(err error) {
	if !isTransient(err) {
		b.record(err)
	}
}

// commitResult applies a task's result to a manifest by one swap, if every reader can decode it.
func (m *Manager) commitResult(ctx context.Context, task *seguepb.Task, result *seguepb.TaskResult, apply func(*seguepb.Manifest) error) error {
	if err := checkReaders(m.host.ListNodes(), task.GetWriteGeneration()); err != nil {
		return fmt.Errorf("%w: %w", errCancelled, err)
	}
	for _, segment := range result.GetSegments() {
		segment.CreatedUnixMs = time.Now().UnixMilli()
	}
	return m.updateManifest(ctx, task.GetCollection().GetId(), task.GetShard().GetId(), apply)
}

// updateManifest changes a manifest that exists.
func (m *Manager) updateManifest(ctx context.Context, collectionID uint64, shardID uint32, mutate func(*seguepb.Manifest) error) error {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	_, err := m.mirror.UpdateManifest(ctx, collectionID, shardID, func(manifest *seguepb.Manifest) error {
		if manifest.GetHeader() == nil {
			return fmt.Errorf("%w: shard %d of collection %d has no manifest", compaction.ErrInputsChanged, shardID, collectionID)
		}
		return mutate(manifest)
	})
	return err
}

// prefetchResult loads a task's outputs into the caches of the shard's replicas under the budget, so
// that loading the next manifest downloads nothing. A replica that fails or is lost loads them later.
func (m *Manager) prefetchResult(ctx context.Context, task *seguepb.Task, result *seguepb.TaskResult) {
	request := &seguepb.PrefetchRequest{
		Files:      catalog.ListFiles(&seguepb.ShardContents{Segments: result.GetSegments(), TombstoneFiles: result.GetTombstoneFiles()}),
		Conversion: task.GetConversion(),
	}
	replicas := m.host.ListReplicas(task.GetCollection().GetId(), task.GetShard().GetId())
	m.mutex.Lock()
	var targets []Node
	for _, replica := range replicas {
		targets = append(targets, m.pool.nodes[replica.NodeID])
	}
	targets = slices.DeleteFunc(targets, func(target Node) bool { return len(request.Files) == 0 || !m.pool.isResponsive(target) })
	m.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, taskTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, target := range targets {
		group.Go(func() {
			err := m.callNode(ctx, target.Registration, func(ctx context.Context, connection grpc.ClientConnInterface) error {
				_, err := seguepb.NewQueryClient(connection).Prefetch(ctx, request)
				return err
			})
			if err != nil {
				m.logger.Debug("prefetch failed", "node", target.Registration.GetId(), "attempt", task.GetAttemptId(), "error", err)
			}
		})
	}
	group.Wait()
}
