package audit

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const repairConcurrency = 8

// Repair audits the catalog and every collection, which gives the plan. verifyFiles adds the checksum of every file.
// With apply, it then applies the remedies that the plan and approval permit. A failed audit or remedy is a remaining
// damage, so that it neither hides the applied remedies nor blocks those of other collections.
func (a *Auditor) Repair(
	ctx context.Context, apply, verifyFiles bool, approval *seguepb.RepairApproval,
) (*seguepb.RepairResult, error) {
	if err := ignoreDamage(a.sweepBucket(ctx)); err != nil {
		return nil, err
	}
	result := &seguepb.RepairResult{}
	a.repairCollections(ctx, result, verifyFiles, nil)
	plan := Plan(result.Remaining)
	if !apply || len(plan) == 0 {
		return result, ctx.Err()
	}
	if plan = plan.RestrictTo(approval); slices.ContainsFunc(plan, (*seguepb.Damage).GetLosesData) {
		if err := syncutil.SleepOrError(ctx, confirmationDelay); err != nil {
			return nil, err
		}
	}
	if err := ignoreDamage(a.sweepBucket(ctx)); err != nil {
		return nil, err
	}
	result = &seguepb.RepairResult{}
	a.applyRemedies(ctx, result, plan, a.planGlobalRemedies())
	switch err := a.sweepBucket(ctx); {
	case err == nil:
		a.repairCollections(ctx, result, false, plan)
	case ignoreDamage(err) == nil:
		a.addKnownDamages(result)
	default:
		result.Remaining = append(result.Remaining, DescribeFailedAudit(catalog.DirectoryKey, err))
	}
	return result, nil
}

// repairCollections audits every collection, applies the remedies that plan permits unless it is nil, and adds the
// outcome to result.
func (a *Auditor) repairCollections(ctx context.Context, result *seguepb.RepairResult, verifyFiles bool, plan Plan) {
	collections := a.listCollections()
	results := make([]*seguepb.RepairResult, len(collections))
	var group errgroup.Group
	group.SetLimit(repairConcurrency)
	for index, collection := range collections {
		outcome := &seguepb.RepairResult{}
		results[index] = outcome
		group.Go(func() error {
			if err := a.repairCollection(ctx, outcome, collection, verifyFiles, plan); err != nil {
				failure := DescribeFailedAudit(catalog.FormatCollectionPrefix(collection.ID), err)
				outcome.Remaining = append(outcome.Remaining, failure)
			}
			return nil
		})
	}
	_ = group.Wait() // The results have the errors.
	MergeResults(result, results)
	a.addKnownDamages(result)
}

// addKnownDamages adds the damage that result does not list as a failed remedy.
func (a *Auditor) addKnownDamages(result *seguepb.RepairResult) {
	failures := result.Remaining
	for _, damage := range a.ListDamages() {
		if !slices.ContainsFunc(
			failures,
			func(failure *seguepb.Damage) bool { return isSameFinding(failure, damage) },
		) {
			result.Remaining = append(result.Remaining, damage)
		}
	}
}

func (a *Auditor) repairCollection(
	ctx context.Context, result *seguepb.RepairResult, collection *collectionState, verifyFiles bool, plan Plan,
) error {
	release, err := collection.AcquireOperation(ctx)
	if err != nil {
		return err
	}
	defer release()
	err = a.auditAndHeal(ctx, collection.ID, func(string) bool { return verifyFiles })
	if err == nil && plan != nil {
		err = a.applyRemediesByKind(ctx, result, plan, collection.ID)
	}
	a.cluster.Mutex.Lock()
	defer a.cluster.Mutex.Unlock()
	a.finishAuditLocked(collection, err)
	return err
}

// applyRemediesByKind audits again after each kind of damage, because the restoration of a record ends the findings
// that followed from its damage. It stops at a kind of which any damage remains.
func (a *Auditor) applyRemediesByKind(
	ctx context.Context, result *seguepb.RepairResult, plan Plan, collectionID uint64,
) error {
	for kind := catalog.DamageRecord; kind <= catalog.DamageUnlistedSnapshot; kind++ {
		remedies := slices.DeleteFunc(a.planRemedies(collectionID), func(r remedy) bool { return r.kind != kind })
		if len(remedies) == 0 {
			continue
		}
		if slices.ContainsFunc(remedies, func(r remedy) bool { return r.apply == nil && r.Blocking }) {
			break
		}
		slices.SortStableFunc(remedies, func(left, right remedy) int { return cmp.Compare(left.order, right.order) })
		isComplete := a.applyRemedies(ctx, result, plan, remedies)
		if err := a.auditCollection(ctx, collectionID, depth{}); err != nil || !isComplete {
			return err
		}
	}
	return nil
}

// applyRemedies adds the applied and the failed remedies to result, and reports whether all have been applied.
func (a *Auditor) applyRemedies(ctx context.Context, result *seguepb.RepairResult, plan Plan, remedies []remedy) bool {
	appliedCount := 0
	for _, r := range remedies {
		if r.apply == nil || !plan.PermitsRemedy(r.Damage) {
			continue
		}
		if err := r.apply(ctx); err != nil {
			a.cluster.Logger.Warn("a remedy has failed", "key", r.Key, "remedy", r.Remedy, "error", err)
			result.Remaining = append(result.Remaining, DescribeFailedRemedy(r.Damage, err))
			continue
		}
		a.cluster.Logger.Warn("repaired", "key", r.Key, "problem", r.Problem, "remedy", r.Remedy)
		result.Repaired = append(result.Repaired, r.Damage)
		appliedCount++
	}
	return appliedCount == len(remedies)
}
