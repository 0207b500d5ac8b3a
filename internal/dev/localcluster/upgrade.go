package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/ops/admin"
)

// Stage is a point that an upgrade or a rollback has reached.
type Stage string

// The stages, in order. A rollback ends at StageRestarted.
const (
	// StageStarted precedes the first change.
	StageStarted Stage = "started"
	// StageDraining follows the start of the nodes of the new role, and precedes the first drain request.
	StageDraining Stage = "draining"
	// StageRestarted: every node runs the target generation, and every shard has its replicas.
	StageRestarted Stage = "restarted"
	// StageFinalized: the gate is armed or committed.
	StageFinalized Stage = "finalized"
	// StageConverted: the last old-format file is deleted. The gate of a cluster without data is still armed.
	StageConverted Stage = "converted"
)

// UpgradeOptions adjusts Upgrade and Rollback. The callbacks run on the caller's goroutine, and may block.
type UpgradeOptions struct {
	// Until is StageRestarted, StageFinalized or, by default, StageConverted. Rollback ignores it.
	Until Stage
	// Generation is the newer of the two generations. The default is NewGeneration.
	Generation uint32
	// OneAtATime drains the next node only when the previous one is ready.
	OneAtATime bool
	// WipeCaches empties each node's cache during its restart.
	WipeCaches bool
	OnStage    func(Stage)
	// OnProgress receives a line of text when a node restarts, and what the procedure waits for.
	OnProgress func(message string)
}

// Upgrade moves the cluster to options.Generation with the operator's calls and signals alone. It continues
// an interrupted run. Like a process supervisor, it restarts the nodes that exit meanwhile.
func (c *Cluster) Upgrade(ctx context.Context, options UpgradeOptions) error {
	options.Until = cmp.Or(options.Until, StageConverted)
	if stages := []Stage{StageRestarted, StageFinalized, StageConverted}; !slices.Contains(stages, options.Until) {
		return fmt.Errorf("the final stage is %q, expected one of %v", options.Until, stages)
	}
	newer := cmp.Or(options.Generation, NewGeneration)
	run, err := c.newRollout(newer-1, newer, options)
	if err != nil {
		return err
	}
	defer run.client.Close()
	if err := run.restartAll(ctx); err != nil || options.Until == StageRestarted {
		return err
	}
	if err := run.repeatStep(ctx, run.finalizeGate); err != nil {
		return err
	}
	if run.reportStage(StageFinalized); options.Until == StageFinalized {
		return nil
	}
	if err := run.repeatStep(ctx, run.checkConverted); err != nil {
		return err
	}
	run.reportStage(StageConverted)
	return nil
}

// Rollback moves the cluster to the generation before options.Generation in the same way. Once the gate is committed, it changes
// nothing and returns admin.ErrRefused.
func (c *Cluster) Rollback(ctx context.Context, options UpgradeOptions) error {
	newer := cmp.Or(options.Generation, NewGeneration)
	run, err := c.newRollout(newer, newer-1, options)
	if err != nil {
		return err
	}
	defer run.client.Close()
	if err := run.repeatStep(ctx, run.reopenGate); err != nil {
		return err
	}
	return run.restartAll(ctx)
}

func (r *rollout) reopenGate(ctx context.Context, _ *State, status *seguepb.ClusterStatus) (blocker string, err error) {
	switch {
	case status == nil:
		return noCoordinator, nil
	case !status.GetRollbackAllowed():
		return "", fmt.Errorf(
			"rollback is %w: the gate is %s at generation %d",
			admin.ErrRefused,
			status.GetGate(),
			status.GetWriteGeneration(),
		)
	case status.GetGate() == "open" || status.GetGate() == "committed":
		// A gate that is committed and allows a rollback is that of the previous upgrade.
		return "", nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, _ = r.client.CancelUpgrade(ctx)
	return "the gate is " + status.GetGate(), nil
}

func (r *rollout) finalizeGate(ctx context.Context, _ *State, _ *seguepb.ClusterStatus) (blocker string, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	// A refusal ends when the registration of a killed node expires, or its replicas are loaded again.
	if _, err := r.client.FinalizeUpgrade(ctx, false); err != nil {
		return "finalize: " + err.Error(), nil
	}
	return "", nil
}

func (r *rollout) checkConverted(
	_ context.Context,
	_ *State,
	status *seguepb.ClusterStatus,
) (blocker string, err error) {
	storage := status.GetStorage()
	switch {
	case status == nil:
		return noCoordinator, nil
	case storage.GetConverted() && (status.GetWriteGeneration() >= r.generation || status.GetGate() == "armed"):
		return "", nil
	case status.GetGate() == "open":
		return "", errors.New("the gate is open again: an old node started, or the upgrade was cancelled")
	case status.GetConversionPaused():
		return "conversion is paused", nil
	}
	progress := fmt.Sprintf(
		"conversion: %d MiB left at %d MiB/s",
		storage.GetConversionRemainingBytes()>>20,
		storage.GetConversionBytesPerSecond()>>20,
	)
	if storage.GetConversionRemainingBytes() == 0 {
		progress = "log trimming and garbage collection of the old files"
	}
	return strings.Join(append([]string{progress}, storage.GetBlockers()...), "; "), nil
}
