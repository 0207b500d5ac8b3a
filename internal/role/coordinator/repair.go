package coordinator

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/placement"
)

// repairServingTimeout bounds the wait for the replicas after a repair, which is stored by then.
const repairServingTimeout = 30 * time.Second

// logRepairFunc is wal.Client.RepairLog.
type logRepairFunc func(ctx context.Context, log uint32, apply bool) ([]*seguepb.Damage, error)

// Repair implements seguepb.AdminServer.
func (c *coordinator) Repair(ctx context.Context, request *seguepb.RepairRequest) (*seguepb.RepairResult, error) {
	return callLeader(ctx, c, func(ctx context.Context, t *term) (*seguepb.RepairResult, error) {
		if err := t.scheduler.waitUntilSettled(ctx); err != nil {
			return nil, err
		}
		result, err := t.repairObjects(ctx, request.GetApply())
		if err == nil && len(result.Repaired)+len(result.Remaining) == 0 {
			// This reads the whole bucket, so it must not delay the repair of damage that is known.
			result, err = t.maintainer.RepairCatalog(ctx, request.GetApply(), true)
		}
		if err != nil || len(result.Repaired) == 0 {
			return result, err
		}
		return result, waitAtMost(ctx, repairServingTimeout, t.scheduler.waitForRecovery)
	})
}

// repairObjects repairs the logs last, because their owners need the directory and the trim points.
func (t *term) repairObjects(ctx context.Context, apply bool) (*seguepb.RepairResult, error) {
	result, err := t.maintainer.RepairCatalog(ctx, apply, false)
	if err != nil || t.mirror.CheckIntact(0) != nil {
		return result, err
	}
	damagesByLog := make([][]*seguepb.Damage, len(t.scheduler.logs))
	var group errgroup.Group
	for log := range damagesByLog {
		group.Go(func() (err error) {
			damagesByLog[log], err = t.repairLog(ctx, uint32(log), apply)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	if apply {
		result.Repaired = append(result.Repaired, slices.Concat(damagesByLog...)...)
	} else {
		result.Remaining = append(result.Remaining, slices.Concat(damagesByLog...)...)
	}
	return result, nil
}

// waitForRecovery returns when every log is active, every shard serves, and the proxies know it.
func (s *scheduler) waitForRecovery(ctx context.Context) error {
	err := s.waitUntil(ctx, func() bool {
		isServing := s.areLogsActiveLocked()
		s.visitRoutedShardsLocked(func(key placement.ShardKey, servingCount, _ int) {
			isServing = isServing && (servingCount > 0 || s.mirror.CheckIntact(key.CollectionID) != nil)
		})
		return isServing
	})
	if err != nil {
		return err
	}
	return s.waitForProxies(ctx)
}
