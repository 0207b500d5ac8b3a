package rollout

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/ops/admin"
)

func (r *rollout) reopenGate(ctx context.Context, nodes []Node, status *seguepb.ClusterStatus) (string, error) {
	if blocker, err := r.checkTargetIsAdmitted(ctx, nodes, status); blocker != "" || err != nil {
		return blocker, err
	}
	if status.GetGate() != "proposed" && status.GetGate() != "armed" {
		return "", nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	// The next status shows whether a write has committed the gate first.
	_, _ = r.client.CancelUpgrade(ctx)
	return "the gate is " + status.GetGate(), nil
}

// getWriteGeneration returns the generation that the cluster writes after the finalization.
func (r *rollout) getWriteGeneration() uint32 {
	return min(r.options.Generation, max(r.options.FinalGeneration, gate.MaxDefaultTarget))
}

func (r *rollout) finalizeGate(ctx context.Context, _ []Node, status *seguepb.ClusterStatus) (string, error) {
	if status.GetWriteGeneration() >= r.getWriteGeneration() {
		return "", nil
	}
	// Only an operator or a write ends these two refusals.
	if status.GetGate() == gate.DowngradingState {
		return "", fmt.Errorf("the finalization is %w: a downgrade is in progress", admin.ErrRefused)
	}
	if pending := status.GetPendingGeneration(); pending != 0 && pending != r.getWriteGeneration() {
		return "", fmt.Errorf("the finalization of generation %d is %w: the gate is %s for generation %d; "+
			"run `seguectl upgrade cancel` first", r.getWriteGeneration(), admin.ErrRefused, status.GetGate(), pending)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	// A leader of d58eb88 refuses any target.
	var target uint32
	if r.getWriteGeneration() > gate.MaxDefaultTarget {
		target = r.getWriteGeneration()
	}
	// Any other refusal ends when the registration of a killed node expires, or its replicas are loaded again.
	if _, err := r.client.FinalizeUpgradeTo(ctx, target, false); err != nil {
		return "finalize: " + err.Error(), nil
	}
	return "", nil
}

func (r *rollout) checkConverted(_ context.Context, _ []Node, status *seguepb.ClusterStatus) (string, error) {
	storage := status.GetStorage()
	switch {
	case status == nil:
		return noCoordinator, nil
	case storage.GetConverted() && (status.GetWriteGeneration() >= r.getWriteGeneration() || status.GetGate() == "armed"):
		return "", nil
	case status.GetGate() == "open":
		return "", errors.New("the gate is open again: an old node started, or the upgrade was cancelled")
	case status.GetConversionPaused():
		return "conversion is paused until `seguectl conversion resume`", nil
	}
	progress := fmt.Sprintf("conversion: %d MiB left at %d MiB/s",
		storage.GetConversionRemainingBytes()>>20, storage.GetConversionBytesPerSecond()>>20)
	if storage.GetConversionRemainingBytes() == 0 {
		progress = "log trimming and garbage collection of the old files"
	}
	return strings.Join(append([]string{progress}, storage.GetBlockers()...), "; "), nil
}

// pauseConversionAfterHalt returns cause, with the outcome of the pause if cause is ErrHalted.
func (r *rollout) pauseConversionAfterHalt(ctx context.Context, cause error) error {
	if !errors.Is(cause, ErrHalted) {
		return cause
	}
	ctx, cancel := context.WithTimeout(ctx, cleanupTimeout)
	defer cancel()
	if _, err := r.client.SetConversionPaused(ctx, true); err != nil {
		return errors.Join(cause, fmt.Errorf("pause conversion: %w", err))
	}
	return fmt.Errorf("%w; conversion is paused until `seguectl conversion resume`", cause)
}
