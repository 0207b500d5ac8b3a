package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/format"
)

// Step is one stage of an upgrade.
type Step struct {
	// Name is restart, finalize or convert.
	Name string `json:"name"`
	// Action tells the operator what to do.
	Action string `json:"action"`
	Done   bool   `json:"done"`
	// Blockers lists what prevents the step from finishing.
	Blockers []string `json:"blockers"`
}

// FindNewestGeneration returns the target of the upgrade that is in progress, or else the newest generation that this
// binary or any node knows.
func FindNewestGeneration(cluster *seguepb.ClusterStatus) format.Generation {
	target := cluster.GetWriteGeneration()
	for _, node := range cluster.GetNodes() {
		target = max(target, node.GetRegistration().GetGeneration())
	}
	isConverting := cluster.GetGate() == "committed" && !cluster.GetStorage().GetConverted()
	if target > cluster.GetWriteGeneration() || isConverting {
		return target
	}
	return max(target, slices.Max(slices.Collect(maps.Keys(format.Generations))))
}

// PlanUpgrade returns the steps, in order, that lead to the binaries of FindNewestGeneration, and to a finalization
// without a target.
func PlanUpgrade(cluster *seguepb.ClusterStatus) []Step {
	target := FindNewestGeneration(cluster)
	finalized := cluster.GetWriteGeneration() >= min(target, gate.MaxDefaultTarget) || cluster.GetGate() == "armed"
	finalize := Step{Name: "finalize", Done: finalized, Blockers: []string{},
		Action: "run `seguectl upgrade finalize`; rollback is impossible after the next write"}
	if !finalized {
		finalize.Blockers = append(finalize.Blockers, cluster.GetFinalizeBlockers()...)
	}
	if cluster.GetGate() == gate.DowngradingState {
		finalize.Blockers = append(finalize.Blockers, "a downgrade is in progress")
	}
	return []Step{planRestart(cluster, target), finalize, planConversion(cluster, finalized)}
}

func planRestart(cluster *seguepb.ClusterStatus, target format.Generation) Step {
	step := Step{Name: "restart", Blockers: []string{}}
	var oldNodeIDs, newNodeIDs []string
	for _, node := range cluster.GetNodes() {
		if registration := node.GetRegistration(); registration.GetGeneration() < target {
			oldNodeIDs = append(oldNodeIDs, registration.GetId())
			if blocker := node.GetDrainBlocker(); blocker != "" {
				step.Blockers = append(step.Blockers, registration.GetId()+": "+blocker)
			}
		} else {
			newNodeIDs = append(newNodeIDs, registration.GetId())
		}
	}
	step.Done = len(oldNodeIDs) == 0
	step.Action = fmt.Sprintf(
		"run `seguectl upgrade run`, or start the nodes of each new role (docs/operations/upgrade.md), "+
			"then send SIGTERM to each old node and, "+
			"unless its role is retired, start it on generation %d when it exits",
		target,
	)
	if !step.Done {
		step.Action += ": " + strings.Join(oldNodeIDs, " ")
	}
	// A cluster of both generations does not show in which direction the operator restarts it.
	if !step.Done && len(newNodeIDs) > 0 && cluster.GetRollbackAllowed() {
		step.Action += "; for a rollback (docs/operations/upgrade.md), replace these instead: " + strings.Join(
			newNodeIDs,
			" ",
		)
	}
	return step
}

func planConversion(cluster *seguepb.ClusterStatus, isFinalized bool) Step {
	const pausedBlocker, pausedRemedy = "conversion is paused", "; run `seguectl conversion resume`"
	storage := cluster.GetStorage()
	step := Step{
		Name:     "convert",
		Blockers: []string{},
		Action:   "wait for compaction to rewrite and delete the old files",
	}
	switch {
	case !isFinalized:
		step.Blockers = append(
			step.Blockers,
			fmt.Sprintf("the gate is %s at generation %d", cluster.GetGate(), cluster.GetWriteGeneration()),
		)
	case storage.GetConverted():
		step.Done = true
	default:
		step.Action += fmt.Sprintf(" (%.1f MiB left)", float64(storage.GetConversionRemainingBytes())/(1<<20))
		if cluster.GetConversionPaused() {
			step.Blockers = append(step.Blockers, pausedBlocker+pausedRemedy)
		}
		for _, blocker := range storage.GetBlockers() {
			if blocker != pausedBlocker {
				step.Blockers = append(step.Blockers, blocker)
			}
		}
	}
	return step
}
