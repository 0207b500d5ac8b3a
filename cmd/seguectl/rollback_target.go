package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/ops/admin"
)

const remedyStatusTimeout = 3 * time.Second

// release is what --to and --build select.
type release struct {
	generation uint32
	build      string
}

// listReleases returns the distinct releases of the nodes for which isSelected is true.
func listReleases(cluster *seguepb.ClusterStatus, isSelected func(release) bool) (releases []release) {
	for _, node := range cluster.GetNodes() {
		running := release{node.GetRegistration().GetGeneration(), admin.GetBuild(node.GetRegistration())}
		if isSelected(running) && !slices.Contains(releases, running) {
			releases = append(releases, running)
		}
	}
	return releases
}

// findRollbackGeneration returns the default of --to. It refuses unless the status determines the previous release.
func findRollbackGeneration(cluster *seguepb.ClusterStatus, build string) (uint32, error) {
	writeGeneration := cluster.GetWriteGeneration()
	if build == "" {
		return writeGeneration, checkDefaultRollbackTarget(cluster)
	}
	candidates := listReleases(cluster, func(running release) bool { return running.build == build })
	if len(candidates) == 0 {
		candidates = listReleases(cluster, func(release) bool { return true })
		if writeGeneration == gate.DowngradeTarget {
			candidates = append(candidates, release{generation: writeGeneration})
		}
	}
	var generations []uint32
	for _, candidate := range candidates {
		generations = append(generations, candidate.generation)
	}
	slices.Sort(generations)
	if generations = slices.Compact(generations); len(generations) != 1 {
		return 0, fmt.Errorf("the rollback is %w: build %s may have run as any of the generations %v; pass --to",
			admin.ErrRefused, build, generations)
	}
	return generations[0], nil
}

// checkDefaultRollbackTarget refuses a rollback without --to and --build unless the write generation is known to be
// that of the previous release. From generation 2 on, the nodes of that release may have had a later one.
func checkDefaultRollbackTarget(cluster *seguepb.ClusterStatus) error {
	generation := cluster.GetWriteGeneration()
	if cluster.GetRollbackAllowed() && generation <= gate.DowngradeTarget {
		return nil
	}
	remedy := fmt.Sprintf("pass --to %d or --build to restart the nodes on binaries that the gate admits", generation)
	switch generation {
	case gate.DowngradeTarget:
		remedy = "wait for the end of `seguectl downgrade`"
	case gate.DowngradeTarget + 1:
		remedy = fmt.Sprintf("generation %d needs `seguectl downgrade` first; or %s", gate.DowngradeTarget, remedy)
	}
	return fmt.Errorf("the rollback is %w: the gate is %s at generation %d; %s",
		admin.ErrRefused, cluster.GetGate(), generation, remedy)
}

// formatRemedy returns the clause with the commands that undo a failed `upgrade run`. before is the status at its start.
func (f *rolloutFlags) formatRemedy(before *seguepb.ClusterStatus, writeGeneration uint32) string {
	previous := listReleases(before, func(running release) bool {
		hasOtherBuild := f.kubernetes.Release == "" && f.command.Build != "" && running.build != f.command.Build
		return running.generation != f.targetGeneration || hasOtherBuild
	})
	if slices.ContainsFunc(previous, func(running release) bool { return running.generation < writeGeneration }) {
		return fmt.Sprintf(
			". The gate is committed to generation %d, so the previous release cannot start",
			writeGeneration,
		)
	}
	if name := f.kubernetes.Release; name != "" {
		var helmFlags, ownFlags string
		if namespace := f.kubernetes.Namespace; namespace != "" {
			helmFlags, ownFlags = " --namespace "+namespace, " --namespace "+namespace
		}
		if context := f.kubernetes.Context; context != "" {
			helmFlags, ownFlags = helmFlags+" --kube-context "+context, ownFlags+" --context "+context
		}
		return fmt.Sprintf(", or run `helm rollback %s%s` and then `seguectl upgrade rollback --kubernetes %[1]s%[3]s`",
			name, helmFlags, ownFlags)
	}
	const sameFlags = "the same --restart-command and --inventory"
	if len(previous) != 1 {
		return ", or run `seguectl upgrade rollback` with --to and --build of the previous release, and " + sameFlags
	}
	return fmt.Sprintf(", or run `seguectl upgrade rollback --to %d --build %s` with %s",
		previous[0].generation, previous[0].build, sameFlags)
}
