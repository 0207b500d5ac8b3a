package node

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/model/feature"
)

// A node does not run beside one that lacks feature.Baseline. See journal/control/supported-releases.md.

// checkReleases returns gate.ErrRefused if a running node of others lacks feature.Baseline and may have received
// work. While such a node does not answer, the error is not permanent: after a full stop its registration expires.
func (p *process) checkReleases(ctx context.Context, others []*seguepb.NodeRegistration) (err error) {
	if areUnsupportedNodesExcluded(others) {
		return nil
	}
	for _, node := range others {
		if feature.HasBaseline(node) {
			continue
		}
		probeContext, cancel := context.WithTimeout(ctx, predecessorTimeout)
		response, callError := p.connectPeer(node).GetIncarnation(probeContext, &seguepb.GetIncarnationRequest{})
		cancel()
		// A node without feature.PeerService answers UNIMPLEMENTED.
		if status.Code(callError) == codes.Unimplemented ||
			callError == nil && response.GetIncarnation() == node.GetIncarnation() {
			return fmt.Errorf(
				"%w: node %s at %s %s",
				gate.ErrRefused,
				node.GetId(),
				node.GetAddress(),
				gate.ExclusionReason,
			)
		}
		err = fmt.Errorf("node %s is registered, does not answer, and %s", node.GetId(), gate.ExclusionReason)
	}
	return err
}

// areUnsupportedNodesExcluded reports whether each node without feature.Baseline has started after a node that passed
// checkReleases, and no supported coordinator would admit it. A stray old node then blocks no restart.
func areUnsupportedNodesExcluded(nodes []*seguepb.NodeRegistration) (hasCheckedNode bool) {
	for _, node := range nodes {
		if feature.Set(node.GetFeatures()).Contains(feature.BaselineCheck) {
			hasCheckedNode = hasCheckedNode || node.GetGateChecked()
		} else if feature.HasBaseline(node) && slices.Contains(node.GetCapabilities(), CapabilityCoordinate) {
			return false
		}
	}
	return hasCheckedNode
}

var errUnsupportedLeader = status.Error(codes.Unavailable, "the elected coordinator "+gate.ExclusionReason)

// checkLeaderRelease returns errUnsupportedLeader for a coordinator that lacks feature.Baseline. It needs no etcd,
// because the release with that baseline has added Peer.GetLeader.
func checkLeaderRelease(ctx context.Context, connection grpc.ClientConnInterface, options ...grpc.CallOption) error {
	_, err := seguepb.NewPeerClient(connection).GetLeader(ctx, &seguepb.GetLeaderRequest{}, options...)
	if status.Code(err) == codes.Unimplemented {
		return errUnsupportedLeader
	}
	return err
}
