package audit

import (
	"cmp"
	"context"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// Repair audits the catalog and every collection, and applies the remedies if apply is set. verifyFiles adds the
// checksum of every file.
func (a *Auditor) Repair(ctx context.Context, apply, verifyFiles bool) (*seguepb.RepairResult, error) {
	if err := ignoreDamage(a.sweepBucket(ctx)); err != nil {
		return nil, err
	}
	result := &seguepb.RepairResult{}
	if apply {
		if err := a.applyRemedies(ctx, a.planGlobalRemedies(), result); err != nil {
			return nil, err
		}
		if err := a.sweepBucket(ctx); err != nil {
			return nil, err
		}
	}
	err := a.repairCollections(ctx, apply, func(string) bool { return verifyFiles }, result)
	result.Remaining = a.ListDamages()
	return result, err
}

func (a *Auditor) repairCollections(
	ctx context.Context, apply bool, isSuspect func(key string) bool, result *seguepb.RepairResult,
) error {
	for _, collection := range a.listCollections() {
		release, err := collection.AcquireOperation(ctx)
		if err != nil {
			return err
		}
		damages, err := a.auditAndHeal(ctx, collection.ID, isSuspect)
		if err == nil && apply {
			damages, err = a.repairCollection(ctx, collection.ID, damages, result)
		}
		release()
		if err != nil {
			return err
		}
		a.cluster.Mutex.Lock()
		a.finishAuditLocked(collection, damages, nil)
		a.cluster.Mutex.Unlock()
	}
	return nil
}

// repairCollection applies the remedies of one kind of damage at a time, with an audit after each: the restoration
// of a record ends the findings that followed from its damage. It returns the damage that remains.
func (a *Auditor) repairCollection(
	ctx context.Context, collectionID uint64, damages []catalog.Damage, result *seguepb.RepairResult,
) (_ []catalog.Damage, err error) {
	for kind := catalog.DamageRecord; kind <= catalog.DamageUnlistedSnapshot; kind++ {
		remedies := slices.DeleteFunc(a.planRemedies(collectionID), func(remedy remedy) bool { return remedy.kind != kind })
		if len(remedies) == 0 {
			continue
		}
		if slices.ContainsFunc(remedies, func(remedy remedy) bool { return remedy.apply == nil }) {
			break
		}
		// The reconstruction of a tombstone file reads the segments, so the lost ones are removed first.
		slices.SortStableFunc(remedies, func(left, right remedy) int { return cmp.Compare(left.order, right.order) })
		if err := a.applyRemedies(ctx, remedies, result); err != nil {
			return nil, err
		}
		if damages, err = a.auditCollection(ctx, collectionID, depth{}); err != nil {
			return nil, err
		}
	}
	return damages, nil
}

func (a *Auditor) applyRemedies(ctx context.Context, remedies []remedy, result *seguepb.RepairResult) error {
	for _, remedy := range remedies {
		if err := remedy.apply(ctx); err != nil {
			return err
		}
		a.cluster.Logger.Warn("repaired", "key", remedy.Key, "problem", remedy.Problem, "remedy", remedy.Remedy)
		result.Repaired = append(result.Repaired, remedy.Damage)
	}
	return nil
}
