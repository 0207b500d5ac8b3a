package coordinator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/control/placement"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// maxShardBlockers bounds the shards that a refusal names. It names every node.
const maxShardBlockers = 10

// findTargetGenerationLocked returns the generation that a finalization without a target leads to, or 0 if there is none.
func (s *scheduler) findTargetGenerationLocked() format.Generation {
	current := s.cluster.GetGate()
	if gate.IsPending(current) {
		return current.GetTargetGeneration()
	}
	target := gate.GetMinReaderGeneration(current)
	for _, node := range s.listMembersLocked() {
		target = max(target, min(node.registration.GetGeneration(), gate.MaxDefaultTarget))
	}
	if target > gate.GetMinReaderGeneration(current) {
		return target
	}
	// A finalization that is repeated after its commit must succeed.
	if target < gate.MaxDefaultTarget && current.GetState() != gate.Committed {
		return target + 1
	}
	return 0
}

// listFinalizeBlockersLocked returns what blocks the next finalization, by the latest listing of etcd.
func (s *scheduler) listFinalizeBlockersLocked() []string {
	target := s.findTargetGenerationLocked()
	if target == 0 {
		return nil
	}
	return s.listBlockersLocked(s.registrationList, target)
}

// listBlockersLocked checks target against every registration, with or without its gate check.
func (s *scheduler) listBlockersLocked(registrations []*seguepb.NodeRegistration, target format.Generation) []string {
	registrations = slices.Clone(registrations)
	for _, node := range s.nodes {
		// etcd may have been wiped, so a live node counts even if it is not registered.
		if node.live {
			registrations = append(registrations, node.registration)
		}
	}
	nodeBlockers := map[string]bool{}
	for _, registration := range registrations {
		if registration.GetGeneration() < target || !gate.CanReadGeneration(registration, target) {
			nodeBlockers[fmt.Sprintf("node %s (%s, generation %d) cannot read generation %d",
				registration.GetId(), registration.GetRole(), registration.GetGeneration(), target)] = true
		}
	}
	blockers := slices.Sorted(maps.Keys(nodeBlockers))
	shardCount := 0
	leader := s.nodes[s.leaderID]
	isStandalone := leader != nil && leader.hasCapability(placement.CapabilityQuery) && !s.hasLostQueryNode
	s.visitRoutedShardsLocked(func(key placement.ShardKey, servingCount, assignedCount int) {
		// Placement forgets a dead node, so the assignment does not show that a replica is lost.
		expectedCount := s.getReplicaCount(s.collections[key.CollectionID])
		if isStandalone {
			expectedCount = assignedCount
		}
		if servingCount >= expectedCount {
			return
		}
		if shardCount++; shardCount <= maxShardBlockers {
			blocker := fmt.Sprintf(
				"shard %d of collection %q has %d of %d serving replicas (assigned to: %s)",
				key.ShardID,
				s.collections[key.CollectionID].name,
				servingCount,
				expectedCount,
				strings.Join(s.replicas[key], ", "),
			)
			if assignedCount < expectedCount {
				blocker += ": start a query node, or lower the replica count"
			}
			blockers = append(blockers, blocker)
		}
	})
	if shardCount > maxShardBlockers {
		blockers = append(blockers, fmt.Sprintf("%d more shards lack serving replicas", shardCount-maxShardBlockers))
	}
	return blockers
}

// upgrader runs the gate's procedures for an operator.
type upgrader struct {
	keeper    *gate.Keeper
	scheduler *scheduler
	// listRegistrations is a linearizable read of etcd.
	listRegistrations func(context.Context) ([]*seguepb.NodeRegistration, error)
}

// applyTransition stores a gate transition, and passes the result to the scheduler.
func (u *upgrader) applyTransition(ctx context.Context, transition func(*seguepb.Gate) bool) (*seguepb.Gate, error) {
	stored, err := u.keeper.Apply(ctx, transition)
	if err != nil {
		return nil, status.Errorf(codes.Unavailable, "update the gate: %v", err)
	}
	u.scheduler.setCluster(u.keeper.GetCluster())
	return stored, nil
}

// checkNodes lists the registered nodes and returns FAILED_PRECONDITION if anything blocks target.
func (u *upgrader) checkNodes(ctx context.Context, target format.Generation) error {
	registered, err := u.listRegistrations(ctx)
	if err != nil {
		return status.Errorf(codes.Unavailable, "list the registered nodes: %v", err)
	}
	u.scheduler.mutex.Lock()
	blockers := u.scheduler.listBlockersLocked(registered, target)
	u.scheduler.mutex.Unlock()
	if len(blockers) > 0 {
		return status.Errorf(
			codes.FailedPrecondition,
			"cannot finalize generation %d: %s",
			target,
			strings.Join(blockers, "; "),
		)
	}
	return nil
}

// finalizeUpgrade arms the gate. It stores proposed first and lists the nodes second, while a node
// registers first and reads the gate second. So an old node is in the listing, or it sees the proposal
// and cancels it, and then Arm fails because the proposal number no longer matches.
func (u *upgrader) finalizeUpgrade(ctx context.Context, request *seguepb.FinalizeUpgradeRequest) error {
	dryRun := request.GetDryRun()
	// The write changes the ETag, so that the delayed swap of an earlier call cannot undo this one.
	current, err := u.applyTransition(ctx, func(*seguepb.Gate) bool { return !dryRun })
	if err != nil {
		return err
	}
	target, err := u.selectTarget(current, request.GetTargetGeneration())
	if err != nil {
		return err
	}
	if request.GetTargetGeneration() == 0 {
		// The gate may have been left by an interrupted call that has named its target.
		if pending := max(target, current.GetTargetGeneration()); pending > gate.MaxDefaultTarget {
			return status.Errorf(codes.FailedPrecondition, "cannot finalize without a target: the gate is %s for "+
				"generation %d, which has no downgrade; pass `--to %[2]d`, or run `seguectl upgrade cancel` first",
				gate.FormatState(current), pending)
		}
	}
	if target == 0 || current.GetState() == gate.Armed {
		return nil
	}
	// This check only avoids a proposal that is certain to be refused. Safety rests on the second one.
	if err := u.checkNodes(ctx, target); err != nil || dryRun {
		return err
	}
	proposed, err := u.applyTransition(ctx, func(g *seguepb.Gate) bool { return gate.Propose(g, target) })
	if err == nil {
		// A concurrent call may have proposed another target.
		_, err = checkRequestedTarget(proposed, target)
	}
	if gate.IsDowngrading(proposed) {
		return errDowngrading
	}
	if err != nil || proposed.GetState() != gate.Proposed {
		return err
	}
	number := proposed.GetProposalNumber()
	if refusal := u.checkNodes(ctx, proposed.GetTargetGeneration()); refusal != nil {
		// If this swap fails, the gate stays proposed, which permits nothing.
		_, _ = u.applyTransition(ctx, func(g *seguepb.Gate) bool {
			return g.GetState() == gate.Proposed && g.GetProposalNumber() == number && gate.Cancel(g)
		})
		return refusal
	}
	stored, err := u.applyTransition(ctx, func(g *seguepb.Gate) bool { return gate.Arm(g, number) })
	if err == nil && stored.GetState() != gate.Armed && gate.GetMinReaderGeneration(stored) < target {
		return status.Errorf(
			codes.FailedPrecondition,
			"cannot finalize generation %d: an old binary started, or an operator cancelled the upgrade; the gate is %s",
			target,
			gate.FormatState(stored),
		)
	}
	return err
}

// selectTarget returns the generation that a finalization leads to, or 0 if there is none. requested may be 0.
func (u *upgrader) selectTarget(current *seguepb.Gate, requested format.Generation) (format.Generation, error) {
	if gate.IsDowngrading(current) {
		return 0, errDowngrading
	}
	if requested != 0 {
		return checkRequestedTarget(current, requested)
	}
	u.scheduler.mutex.Lock()
	defer u.scheduler.mutex.Unlock()
	return u.scheduler.findTargetGenerationLocked(), nil
}

// checkRequestedTarget returns requested, or 0 if the cluster writes that generation already.
func checkRequestedTarget(current *seguepb.Gate, requested format.Generation) (format.Generation, error) {
	var problem string
	switch _, isKnown := format.Generations[requested]; {
	case gate.IsPending(current) && current.GetTargetGeneration() != requested:
		problem = fmt.Sprintf("the gate is %s for generation %d; run `seguectl upgrade cancel` first",
			gate.FormatState(current), current.GetTargetGeneration())
	case requested == gate.GetMinReaderGeneration(current):
		return 0, nil
	case requested < gate.GetMinReaderGeneration(current):
		problem = fmt.Sprintf("the cluster writes generation %d", gate.GetMinReaderGeneration(current))
	case !isKnown:
		problem = "the leading coordinator does not know it"
	default:
		return requested, nil
	}
	return 0, status.Errorf(codes.FailedPrecondition, "cannot finalize generation %d: %s", requested, problem)
}

// cancelUpgrade reopens a proposed or armed gate.
func (u *upgrader) cancelUpgrade(ctx context.Context) error {
	stored, err := u.applyTransition(ctx, func(g *seguepb.Gate) bool {
		// An open gate is written too, so that the delayed swap of an earlier finalization fails.
		return gate.Cancel(g) || g.GetState() == gate.Open
	})
	if gate.IsDowngrading(stored) {
		return errDowngrading
	}
	if err == nil && stored.GetState() == gate.Committed {
		return status.Errorf(codes.FailedPrecondition, "cannot cancel: the cluster has committed to generation %d",
			gate.GetMinReaderGeneration(stored))
	}
	return err
}

// refreshArmedGate reads the gate if it is armed. Any node can then commit it, and a status must not
// offer a rollback after a write of the new generation has been acknowledged, so it fails without the bucket.
func (u *upgrader) refreshArmedGate(ctx context.Context) error {
	if u.keeper.GetCluster().GetGate().GetState() == gate.Armed {
		ctx, cancel := context.WithTimeout(ctx, 2*clusterPollInterval)
		defer cancel()
		// The status must still show a damaged cluster record, which no node can commit.
		if err := u.keeper.Check(ctx); err != nil && !catalog.IsUnreadable(err) {
			return status.Errorf(codes.Unavailable, "cannot read whether the armed gate has been committed: %v", err)
		}
	}
	u.scheduler.setCluster(u.keeper.GetCluster())
	return nil
}
