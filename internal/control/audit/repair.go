package audit

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const repairConcurrency = 8

// Repair audits the catalog and every collection, and applies the remedies if apply is set. verifyFiles adds the
// checksum of every file.
func (a *Auditor) Repair(ctx context.Context, apply, verifyFiles bool) (*seguepb.RepairResult, error) {
	if err := ignoreDamage(a.sweepBucket(ctx)); err != nil {
		return nil, err
	}
	result := &seguepb.RepairResult{}
	if apply {
		var err error
		if result.Repaired, err = a.applyRemedies(ctx, a.planGlobalRemedies()); err != nil {
			return nil, err
		}
		if err := a.sweepBucket(ctx); err != nil {
			return nil, err
		}
	}
	collections := a.listCollections()
	repaired := make([][]*seguepb.Damage, len(collections))
	var group errgroup.Group
	group.SetLimit(repairConcurrency)
	for index, collection := range collections {
		group.Go(func() (err error) {
			repaired[index], err = a.repairCollection(ctx, collection, apply, verifyFiles)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	result.Repaired, result.Remaining = append(result.Repaired, slices.Concat(repaired...)...), a.ListDamages()
	return result, nil
}

func (a *Auditor) repairCollection(
	ctx context.Context, collection *collectionState, apply, verifyFiles bool,
) (repaired []*seguepb.Damage, _ error) {
	release, err := collection.AcquireOperation(ctx)
	if err != nil {
		return nil, err
	}
	defer release()
	err = a.auditAndHeal(ctx, collection.ID, func(string) bool { return verifyFiles })
	if err == nil && apply {
		repaired, err = a.applyRemediesByKind(ctx, collection.ID)
	}
	a.cluster.Mutex.Lock()
	defer a.cluster.Mutex.Unlock()
	a.finishAuditLocked(collection, err)
	return repaired, err
}

// applyRemediesByKind audits again after each kind of damage, because the restoration of a record ends the findings
// that followed from its damage. It stops at damage without a remedy.
func (a *Auditor) applyRemediesByKind(ctx context.Context, collectionID uint64) (repaired []*seguepb.Damage, _ error) {
	for kind := catalog.DamageRecord; kind <= catalog.DamageUnlistedSnapshot; kind++ {
		remedies := slices.DeleteFunc(a.planRemedies(collectionID), func(r remedy) bool { return r.kind != kind })
		if len(remedies) == 0 {
			continue
		}
		if slices.ContainsFunc(remedies, func(r remedy) bool { return r.apply == nil }) {
			break
		}
		slices.SortStableFunc(remedies, func(left, right remedy) int { return cmp.Compare(left.order, right.order) })
		applied, err := a.applyRemedies(ctx, remedies)
		if err == nil {
			err = a.auditCollection(ctx, collectionID, depth{})
		}
		if err != nil {
			return nil, err
		}
		repaired = append(repaired, applied...)
	}
	return repaired, nil
}

func (a *Auditor) applyRemedies(ctx context.Context, remedies []remedy) (repaired []*seguepb.Damage, _ error) {
	for _, r := range remedies {
		if err := r.apply(ctx); err != nil {
			return nil, fmt.Errorf("repair %s: %w", r.Key, err)
		}
		a.cluster.Logger.Warn("repaired", "key", r.Key, "problem", r.Problem, "remedy", r.Remedy)
		repaired = append(repaired, r.Damage)
	}
	return repaired, nil
}
