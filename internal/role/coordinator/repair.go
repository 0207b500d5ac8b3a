package coordinator

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/audit"
	"github.com/segue-db/segue/internal/control/placement"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/wal"
)

// repairServingTimeout bounds the wait for the replicas after a repair, which is stored by then.
const repairServingTimeout = 30 * time.Second

// logRepairFunc is wal.Client.RepairLog.
type logRepairFunc func(ctx context.Context, log uint32, plan []*seguepb.Damage) ([]*seguepb.Damage, error)

// Repair implements seguepb.AdminServer.
func (c *coordinator) Repair(ctx context.Context, request *seguepb.RepairRequest) (*seguepb.RepairResult, error) {
	return callLeader(ctx, c, func(ctx context.Context, t *term) (*seguepb.RepairResult, error) {
		if err := t.scheduler.waitUntilSettled(ctx); err != nil {
			return nil, err
		}
		plan, err := t.planRepair(ctx)
		if err != nil {
			return nil, err
		}
		if plan.AcceptsApproval = true; !request.GetApply() || len(plan.Remaining) == 0 {
			return plan, nil
		}
		approvedPlan := audit.Plan(plan.Remaining).RestrictTo(request.GetApproval())
		lossMarkSwapCount := t.mirror.GetLossMarkSwapCount()
		result, err := t.maintainer.RepairCatalog(ctx, true, false, request.GetApproval())
		if err != nil {
			return nil, err
		}
		t.visitLogs(
			result,
			func(log uint32) *seguepb.RepairResult { return t.applyLogRemedies(ctx, log, approvedPlan) },
		)
		if t.mirror.GetLossMarkSwapCount() != lossMarkSwapCount {
			t.editor.finishLossMarks(ctx, result)
		}
		if len(result.Remaining) > 0 && ctx.Err() != nil {
			// The entries include the cancelled audits of intact objects.
			return nil, ctx.Err()
		}
		if len(result.Repaired) > 0 && len(result.Remaining) == 0 {
			// No error may hide the applied remedies.
			_ = waitAtMost(ctx, repairServingTimeout, t.scheduler.waitForRecovery)
		}
		return result, nil
	})
}

// planRepair returns the result of a call without apply.
func (t *term) planRepair(ctx context.Context) (*seguepb.RepairResult, error) {
	plan, err := t.maintainer.RepairCatalog(ctx, false, false, nil)
	if err != nil {
		return nil, err
	}
	t.visitLogs(plan, func(log uint32) *seguepb.RepairResult { return t.planLogRemedies(ctx, log) })
	if len(plan.Remaining) > 0 {
		return plan, ctx.Err()
	}
	// This reads the whole bucket, so it must not delay the repair of damage that is known.
	return t.maintainer.RepairCatalog(ctx, false, true, nil)
}

// visitLogs adds the result of visit for each log, unless the directory is damaged: their owners need it.
func (t *term) visitLogs(result *seguepb.RepairResult, visit func(log uint32) *seguepb.RepairResult) {
	if t.mirror.CheckIntact(0) != nil {
		return
	}
	results := make([]*seguepb.RepairResult, len(t.scheduler.logs))
	var group sync.WaitGroup
	for log := range results {
		group.Go(func() { results[log] = visit(uint32(log)) })
	}
	group.Wait()
	audit.MergeResults(result, results)
}

func (t *term) planLogRemedies(ctx context.Context, log uint32) *seguepb.RepairResult {
	damages, err := t.repairLog(ctx, log, nil)
	return describeLogPlan(log, damages, err)
}

func describeLogPlan(log uint32, damages []*seguepb.Damage, auditError error) *seguepb.RepairResult {
	if auditError != nil {
		damages = append(damages, audit.DescribeFailedAudit(catalog.FormatLogPrefix(log), auditError))
	}
	return &seguepb.RepairResult{Remaining: damages}
}

// applyLogRemedies repairs a log if plan permits each of its remedies.
func (t *term) applyLogRemedies(ctx context.Context, log uint32, plan audit.Plan) *seguepb.RepairResult {
	damages, err := t.repairLog(ctx, log, nil)
	isUnplanned := func(damage *seguepb.Damage) bool { return !plan.PermitsRemedy(damage) }
	if len(damages) == 0 || slices.ContainsFunc(damages, isUnplanned) {
		return describeLogPlan(log, damages, err)
	}
	result := &seguepb.RepairResult{}
	if slices.ContainsFunc(damages, (*seguepb.Damage).GetLosesData) {
		// The mark comes first, so that a failure of the leader cannot omit it. No replica loads past a lost chunk.
		err = t.markLogRepair(ctx, log, damages)
	}
	if err == nil {
		result.Repaired, err = t.repairLog(ctx, log, damages)
	}
	if err != nil {
		for _, damage := range damages {
			result.Remaining = append(result.Remaining, audit.DescribeFailedRemedy(damage, err))
		}
	}
	return result
}

func (t *term) markLogRepair(ctx context.Context, log uint32, damages []*seguepb.Damage) error {
	isAffected, err := wal.FindLostCollections(ctx, t.store, log, damages)
	if err != nil {
		return err
	}
	if err := t.mirror.MarkLogRepair(ctx, log, isAffected); err != nil {
		return err
	}
	// The damaged log cannot run a barrier yet, but its owner reads the directory when it becomes active.
	_, err = t.editor.publishLossMarks(ctx)
	return err
}

// waitForRecovery returns when every log is active, every shard serves, and the proxies know it.
func (s *scheduler) waitForRecovery(ctx context.Context) error {
	err := s.waitUntil(ctx, func() bool {
		isServing := s.areLogsActiveLocked()
		s.visitRoutedShardsLocked(func(key placement.ShardKey, _, _ int) {
			isServing = isServing && (s.hasServingReplicaLocked(key) || s.mirror.CheckIntact(key.CollectionID) != nil)
		})
		return isServing
	})
	if err != nil {
		return err
	}
	return s.waitForProxies(ctx)
}
