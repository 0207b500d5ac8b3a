package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/history"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/ops/admin"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// runUpgrade takes the cluster through an interrupted upgrade, a rollback, a complete upgrade and the
// conversion, with faults in each stage.
func (r *run) runUpgrade(ctx context.Context, random *rand.Rand) error {
	endTime, unit := r.getTime()+r.config.Duration, r.config.Duration/10
	drawOptions := func() localcluster.UpgradeOptions {
		// Single restarts of a larger cluster cannot finish within stageTimeout.
		const maxSingleRestartCount = 48
		oneAtATime := random.IntN(3) == 0 && len(r.listNodes()) <= maxSingleRestartCount
		return localcluster.UpgradeOptions{
			Until:      localcluster.StageRestarted,
			OneAtATime: oneAtATime,
			WipeCaches: random.IntN(2) == 0,
		}
	}
	firstUpgrade, rollback, secondUpgrade := drawOptions(), drawOptions(), drawOptions()
	interruptAfter := drawElement(random, drawDuration(random, 0, 4*time.Second), stageTimeout)
	for _, stage := range []struct {
		name        string
		minDuration time.Duration
		action      func(context.Context) error
	}{
		{"generation 1", unit, nil},
		{"first upgrade", unit, func(ctx context.Context) error {
			limited, cancel := context.WithTimeout(ctx, interruptAfter)
			defer cancel()
			if err := r.upgradeNodes(limited, firstUpgrade); interruptAfter == stageTimeout {
				return err
			}
			// The rollout may end before it has started the nodes that take over the logs.
			r.launchExitedNodes(ctx)
			return nil
		}},
		{"rollback", unit, func(ctx context.Context) error { return r.rollBackNodes(ctx, rollback) }},
		{"second upgrade", unit, func(ctx context.Context) error { return r.upgradeNodes(ctx, secondUpgrade) }},
	} {
		if err := r.runStage(ctx, stage.name, stage.minDuration, stage.action); err != nil {
			return err
		}
	}
	if err := r.crossBoundary(ctx, random); err != nil {
		return fmt.Errorf("finalize: %w", err)
	}
	if err := r.runStage(ctx, "conversion", unit, r.waitForConversion); err != nil {
		return err
	}
	if err := r.checkOldBinaryRefused(ctx, random); err != nil {
		return err
	}
	return r.runStage(ctx, "generation 2", max(endTime-r.getTime(), unit), nil)
}

// runStage injects faults until action, which may be nil, has returned and minDuration has passed.
func (r *run) runStage(
	ctx context.Context,
	name string,
	minDuration time.Duration,
	action func(context.Context) error,
) error {
	r.addEvent("stage: %s", name)
	r.stageCount++
	r.hasStalledFlushes.Store(false)
	random := rand.New(rand.NewPCG(r.config.Seed, 100+r.stageCount))
	actionContext, cancelAction := context.WithTimeout(ctx, stageTimeout)
	defer cancelAction()
	running, endStage := context.WithCancel(ctx)
	defer endStage()
	actionResult := make(chan error, 1)
	go func() {
		defer endStage()
		endTime := r.getTime() + minDuration
		var err error
		if action != nil {
			err = action(actionContext)
			r.addEvent("%s ended: error %v", name, err)
		}
		if actionResult <- err; err == nil {
			syncutil.Sleep(running, endTime-r.getTime())
		}
	}()
	var err error
	for pause := drawDuration(random, 0, time.Second); err == nil && syncutil.Sleep(running, pause); {
		start := r.getTime()
		r.injectFaults(ctx, random)
		// Sometimes the next faults hit a cluster that is still recovering.
		if pause = 0; random.IntN(4) > 0 {
			err = r.waitForRecovery(ctx)
			pause = min((r.getTime()-start)/2, 4*time.Second)
		}
	}
	cancelAction()
	if err = errors.Join(err, <-actionResult); err == nil {
		r.launchExitedNodes(ctx)
		err = r.waitForRecovery(ctx)
	}
	if err != nil {
		return fmt.Errorf("stage %s: %w", name, err)
	}
	return nil
}

// upgradeNodes repeats the procedure, as an operator would, when a fault interrupts it.
func (r *run) upgradeNodes(ctx context.Context, options localcluster.UpgradeOptions) error {
	return r.repeatRollout(ctx, r.cluster.Upgrade, options)
}

func (r *run) rollBackNodes(ctx context.Context, options localcluster.UpgradeOptions) error {
	err := r.repeatRollout(ctx, r.cluster.Rollback, options)
	if errors.Is(err, admin.ErrRefused) && !r.finalizeRequested.Load() {
		r.addViolation(history.RuleRollback, "before any finalize request: %v", err)
	}
	return err
}

func (r *run) repeatRollout(
	ctx context.Context,
	rollout func(context.Context, localcluster.UpgradeOptions) error,
	options localcluster.UpgradeOptions,
) error {
	for {
		err := rollout(ctx, options)
		if err == nil || errors.Is(err, admin.ErrRefused) || !syncutil.Sleep(ctx, time.Second) {
			return err
		}
		r.addEvent("repeating the rollout after: %v", err)
	}
}

// waitForConversion pauses the restores, which create old files, once the other collections have converted.
func (r *run) waitForConversion(ctx context.Context) error {
	store, err := r.connectStore()
	if err != nil {
		return err
	}
	pauseTime := r.getTime() + r.config.Duration/10
	defer r.restoresPaused.Store(false)
	return retryUntilSuccess(ctx, stageTimeout, func(ctx context.Context) error {
		if r.getTime() > pauseTime && !r.restoresPaused.Load() {
			if err := r.checkCollectionsConverted(ctx, catalog.New(store)); err != nil {
				return err
			}
			r.addEvent("pausing the restores")
			r.restoresPaused.Store(true)
		}
		status, err := r.getStatus(ctx)
		if err == nil && (status.GetGate() != gateCommitted || !status.GetStorage().GetConverted()) {
			return fmt.Errorf("the gate is %s and the storage status is {%v}", status.GetGate(), status.GetStorage())
		}
		return err
	})
}

// runOutages takes the coordinators, etcd and the bucket down, one at a time. Every read must succeed,
// and in the first two cases every write.
func (r *run) runOutages(ctx context.Context, random *rand.Rand) error {
	for _, role := range []string{localcluster.RoleCoordinator, localcluster.ServiceEtcd, localcluster.ServiceStore} {
		// The outage of one component is covered only if the others have recovered from the previous one.
		syncutil.Sleep(ctx, 10*time.Second)
		ids := []string{role}
		if role == localcluster.RoleCoordinator {
			ids = getIDs(r.listNodes(role))
		}
		stopProcesses := drawElement(random, r.killNodes, r.pauseNodes)
		start := r.getTime()
		r.faultCount.Add(1)
		stopProcesses(ctx, ids, r.config.OutageDuration)
		end := r.getTime()
		if err := r.waitForRecovery(ctx); err != nil {
			return err
		}
		syncutil.Sleep(ctx, requestTimeout)
		classes := history.CountClasses(r.getOperations(), start, end)
		for _, class := range history.Classes {
			counts := classes[class]
			r.addEvent("%s outage: %d of %d %s succeeded", role, counts.SucceededCount, counts.GetTotal(), class)
			if (class != history.ClassWrite || role != localcluster.ServiceStore) &&
				(counts.FirstFailure != nil || counts.GetTotal() == 0) {
				r.addViolation(history.RuleLiveness, "%d of %d %s succeeded during the %s outage; first failure: %v",
					counts.SucceededCount, counts.GetTotal(), class, role, counts.FirstFailure)
			}
		}
	}
	return nil
}
