package coordinator

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/storage/catalog"
)

var errDowngrading = status.Error(codes.FailedPrecondition,
	"a downgrade is in progress; wait for its end, or run `seguectl downgrade --cancel`")

// Downgrade implements seguepb.AdminServer. The maintenance loop converts the files and finishes it.
func (c *coordinator) Downgrade(
	ctx context.Context,
	request *seguepb.DowngradeRequest,
) (*seguepb.ClusterStatus, error) {
	return c.changeCluster(ctx, func(ctx context.Context, t *term) error {
		if request.GetCancel() {
			return t.upgrader.cancelDowngrade(ctx)
		}
		// A later generation has no downgrade to any target, which beginDowngrade explains.
		if target := request.GetTargetGeneration(); target != gate.DowngradeTarget &&
			t.upgrader.keeper.GetWriteGeneration() <= gate.DowngradeTarget+1 {
			return status.Errorf(codes.InvalidArgument,
				"the target generation of the downgrade is %d, expected %d", target, gate.DowngradeTarget)
		}
		return t.upgrader.beginDowngrade(ctx, request.GetDryRun())
	})
}

func (u *upgrader) beginDowngrade(ctx context.Context, isDryRun bool) error {
	registrations, err := u.listRegistrations(ctx)
	if err != nil {
		return status.Errorf(codes.Unavailable, "list the registered nodes: %v", err)
	}
	var blockers []string
	_, err = u.keeper.Update(ctx, func(cluster *seguepb.ClusterRecord) error {
		if blockers = listDowngradeBlockers(cluster.GetGate(), registrations); len(blockers) > 0 || isDryRun {
			return catalog.ErrUnchanged
		}
		// The swap is also stored without a change, so that the delayed swap of a cancellation fails.
		gate.BeginDowngrade(cluster)
		return nil
	})
	if err != nil {
		return status.Errorf(codes.Unavailable, "update the gate: %v", err)
	}
	u.scheduler.setCluster(u.keeper.GetCluster())
	if len(blockers) > 0 {
		return status.Errorf(codes.FailedPrecondition, "cannot downgrade: %s", strings.Join(blockers, "; "))
	}
	return nil
}

// listDowngradeBlockers only avoids a downgrade that is certain to fail. A node that it misses cancels the downgrade
// when it reads the gate, as every log owner does in the barrier, or exits if it cannot write the target.
func listDowngradeBlockers(current *seguepb.Gate, registrations []*seguepb.NodeRegistration) (blockers []string) {
	switch generation := gate.GetWriteGeneration(current); {
	case gate.IsPending(current):
		return []string{"an upgrade is " + gate.FormatState(current) + "; run `seguectl upgrade cancel`"}
	case generation == gate.DowngradeTarget:
		return nil
	case generation != gate.DowngradeTarget+1:
		return []string{
			fmt.Sprintf("the cluster has committed to generation %d, and only generation %d has a downgrade; "+
				"restore a backup of an earlier generation, or export the collections and import them into a new cluster",
				generation, gate.DowngradeTarget+1),
		}
	}
	for _, node := range registrations {
		if !feature.Set(node.GetFeatures()).Contains(feature.Downgrade) ||
			!gate.CanWriteGeneration(node, gate.DowngradeTarget) {
			blockers = append(blockers, fmt.Sprintf("node %s runs a release that has no downgrade", node.GetId()))
		}
	}
	slices.Sort(blockers)
	return blockers
}

func (u *upgrader) cancelDowngrade(ctx context.Context) error {
	stored, err := u.applyTransition(ctx, func(g *seguepb.Gate) bool {
		// The gate is also written without a change, so that the delayed swap of an earlier downgrade fails.
		gate.CancelDowngrade(g)
		return true
	})
	if err == nil && gate.GetWriteGeneration(stored) == gate.DowngradeTarget {
		return status.Errorf(codes.FailedPrecondition,
			"cannot cancel: the cluster is on generation %d; run `seguectl upgrade finalize`", gate.DowngradeTarget)
	}
	return err
}
