package jobs

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const (
	// A prefetch is late when it has taken twice as long as the first successful one of its task, and at least
	// minLateDelay more.
	minLateDelay = time.Second
	// maxBackgroundBytes bounds the outputs that are committed while one node's prefetch of them runs. That node
	// keeps the replaced files and its unflushed rows until it has them.
	maxBackgroundBytes = 256 << 20
	// blockerDelay is the time for which a prefetch is late before the status names its node.
	blockerDelay = 5 * time.Second
)

// prefetch is one replica's download of a task's outputs. The cluster's mutex guards it.
type prefetch struct {
	nodeID    string
	sizeBytes uint64
	cancel    context.CancelFunc
	// lateTime is zero until another replica has verified the outputs.
	lateTime time.Time
	// isInBackground is set once the task does not wait for the prefetch any more.
	isInBackground bool
	isDone         bool
	err            error
}

// PrefetchResult loads a task's outputs into the caches of the shard's replicas under the budget, so
// that loading the next manifest downloads nothing. A replica that fails or is lost loads them later.
// Once one replica has verified them all, a late one continues in the background, within maxBackgroundBytes.
// It returns an error, and the result must not be committed, if a replica finds an output damaged or absent, and
// no other one has verified them all. Otherwise the fault is that replica's own, such as a corrupting disk.
func (r *Runner) PrefetchResult(ctx context.Context, task *seguepb.Task, result *seguepb.TaskResult) error {
	request := &seguepb.PrefetchRequest{
		Files: catalog.ListFiles(
			&seguepb.ShardContents{Segments: result.GetSegments(), TombstoneFiles: result.GetTombstoneFiles()},
		),
		Conversion: task.GetConversion(),
	}
	if len(request.Files) == 0 {
		return nil
	}
	prefetches := r.startPrefetches(task, request)
	var damage error
	err := r.cluster.WaitUntil(ctx, func() (bool, error) {
		if slices.ContainsFunc(prefetches, r.delaysCommitLocked) {
			return false, nil
		}
		isVerified := slices.ContainsFunc(prefetches, func(p *prefetch) bool { return p.isDone && p.err == nil })
		for _, current := range prefetches {
			current.isInBackground = true
			if !isVerified && status.Code(current.err) == codes.DataLoss {
				damage = fmt.Errorf("node %s has found a damaged output: %w", current.nodeID, current.err)
			}
		}
		return true, nil
	})
	if err != nil {
		for _, current := range prefetches {
			current.cancel()
		}
		return err
	}
	return damage
}

// startPrefetches calls each responsive replica. The calls can outlast the attempt.
func (r *Runner) startPrefetches(task *seguepb.Task, request *seguepb.PrefetchRequest) (prefetches []*prefetch) {
	var sizeBytes uint64
	for _, file := range request.GetFiles() {
		sizeBytes += file.GetSizeBytes()
	}
	replicas := r.cluster.Host.ListReplicas(task.GetCollection().GetId(), task.GetShard().GetId())
	r.cluster.Mutex.Lock()
	defer r.cluster.Mutex.Unlock()
	startTime := time.Now()
	for _, replica := range replicas {
		target := r.Pool.Nodes[replica.NodeID]
		if !r.Pool.isResponsive(target) || hasStalledDisk(target) {
			continue
		}
		ctx, cancel := context.WithTimeout(r.cluster.Context, taskTimeout)
		current := &prefetch{nodeID: replica.NodeID, sizeBytes: sizeBytes, cancel: cancel}
		prefetches, r.prefetches[current] = append(prefetches, current), true
		r.StartJob(func() error {
			defer cancel()
			return r.callPrefetch(ctx, target.Registration, request)
		}, func(err error) {
			delete(r.prefetches, current)
			current.isDone, current.err = true, err
			logger := r.cluster.Logger.With("node", current.nodeID, "attempt", task.GetAttemptId(), "error", err)
			switch {
			case err == nil:
				lateTime := time.Now().Add(max(time.Since(startTime), minLateDelay))
				for _, other := range prefetches {
					other.lateTime = cmp.Or(other.lateTime, lateTime)
				}
			case status.Code(err) == codes.DataLoss:
				logger.Warn("a node's copy of an output is damaged or absent")
			default:
				logger.Debug("prefetch failed")
			}
		})
	}
	return prefetches
}

func (r *Runner) callPrefetch(
	ctx context.Context, target *seguepb.NodeRegistration, request *seguepb.PrefetchRequest,
) error {
	return r.callNode(ctx, target, func(ctx context.Context, connection grpc.ClientConnInterface) error {
		_, err := seguepb.NewQueryClient(connection).Prefetch(ctx, request)
		return err
	})
}

func (p *prefetch) isLate(now time.Time) bool { return !p.lateTime.IsZero() && !now.Before(p.lateTime) }

func (r *Runner) delaysCommitLocked(current *prefetch) bool {
	if current.isDone || !current.isLate(time.Now()) {
		return !current.isDone
	}
	backgroundBytes := current.sizeBytes
	for other := range r.prefetches {
		if other.isInBackground && other.nodeID == current.nodeID {
			backgroundBytes += other.sizeBytes
		}
	}
	return backgroundBytes > maxBackgroundBytes
}

// AppendBlockersLocked names each node with a late prefetch. It delays a commit, or the deletion of the inputs.
func (r *Runner) AppendBlockersLocked(blockers []string) []string {
	lateBytes := map[string]uint64{}
	for current := range r.prefetches {
		if current.isLate(time.Now().Add(-blockerDelay)) {
			lateBytes[current.nodeID] += current.sizeBytes
		}
	}
	for nodeID, sizeBytes := range lateBytes {
		blockers = append(blockers, fmt.Sprintf(
			"node %s is slow to download %d MiB of new files, which another replica has", nodeID, sizeBytes>>20+1))
	}
	return blockers
}
