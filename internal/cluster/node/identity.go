package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/membership"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// A starting node proves that it has the bucket of the running nodes, and an ID of its own. Each check lists
// the registrations after the node's own, so the later of two concurrent nodes sees the earlier. See
// journal/control/node-identity.md.

// predecessorTimeout bounds one call to a process with this node's ID. A starting node repeats the call until that
// process answers or its registration expires. After connectTimeout, gRPC reports a silent port like a closed one.
const predecessorTimeout = connectTimeout / 2

// ErrDuplicateID reports a running process with this node's ID.
var ErrDuplicateID = errors.New("duplicate node ID")

var errSilentPredecessor = errors.New("a registered process with this node's ID does not answer")

// peerService implements seguepb.PeerServer.
type peerService struct {
	seguepb.UnimplementedPeerServer
	env *Env
}

func (s peerService) GetIncarnation(
	context.Context, *seguepb.GetIncarnationRequest,
) (*seguepb.GetIncarnationResponse, error) {
	return &seguepb.GetIncarnationResponse{Incarnation: s.env.Registration.GetIncarnation()}, nil
}

func (s peerService) FindProbe(
	ctx context.Context, request *seguepb.FindProbeRequest,
) (*seguepb.FindProbeResponse, error) {
	key := request.GetKey()
	if !strings.HasPrefix(key, objstore.ProbePrefix) {
		return nil, status.Errorf(codes.InvalidArgument, "key is %q, expected the prefix %q", key, objstore.ProbePrefix)
	}
	_, _, err := objstore.Read(ctx, s.env.Store, key)
	if err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return nil, status.Error(codes.Unavailable, err.Error())
	}
	return &seguepb.FindProbeResponse{Found: err == nil}, nil
}

func (p *process) connectPeer(peer *seguepb.NodeRegistration) seguepb.PeerClient {
	return seguepb.NewPeerClient(p.env.Peers.GetTransientConnection(peer.GetAddress()))
}

// checkIdentity runs after each registration. Once the node serves, its bucket needs no further proof.
func (p *process) checkIdentity(ctx context.Context) error {
	isServing := p.isServing()
	return p.retryWithWarning(ctx, "cannot confirm this node's ID and bucket; retrying", func() error {
		if isServing {
			return p.restoreBucketName(ctx)
		}
		for {
			earlier, others, err := p.listRelevantNodes(ctx)
			if err != nil {
				return err
			}
			if err := p.checkReleases(ctx, others); err != nil {
				return err
			}
			if err := p.checkPredecessors(ctx, earlier); err != nil {
				return err
			}
			if err := p.checkBucket(ctx, membership.RemoveUnsupported(others)); !errors.Is(err, errPeersExited) {
				return err
			}
		}
	})
}

// listRelevantNodes returns the earlier processes that may still run. others also has the later ones that have passed
// their checks.
func (p *process) listRelevantNodes(ctx context.Context) (earlier, others []*seguepb.NodeRegistration, err error) {
	earlier, later, err := p.listOtherNodes(ctx)
	// A predecessor at this process's address has exited, and so has one at that of a later process.
	earlier = removeReplaced(earlier, append(later, p.env.Registration))
	// After a loss of etcd's data, running nodes can register later than a starting one.
	later = slices.DeleteFunc(later, func(node *seguepb.NodeRegistration) bool { return !node.GetGateChecked() })
	return earlier, slices.Concat(earlier, later), err
}

// listOtherNodes returns the processes that registered before this one, and after it.
func (p *process) listOtherNodes(ctx context.Context) (earlier, later []*seguepb.NodeRegistration, err error) {
	nodes, err := p.env.Membership.ListNodesInRegistrationOrder(ctx)
	if err != nil {
		return nil, nil, err
	}
	index := slices.IndexFunc(nodes, func(node *seguepb.NodeRegistration) bool {
		return node.GetIncarnation() == p.env.Registration.GetIncarnation()
	})
	if index < 0 {
		return nil, nil, errors.New("this node's registration has expired")
	}
	return nodes[:index], nodes[index+1:], nil
}

// removeReplaced returns the nodes whose address appears neither again in nodes nor in successors.
func removeReplaced(nodes, successors []*seguepb.NodeRegistration) (remaining []*seguepb.NodeRegistration) {
	lastByAddress := map[string]*seguepb.NodeRegistration{}
	for _, node := range slices.Concat(nodes, successors) {
		lastByAddress[node.GetAddress()] = node
	}
	for _, node := range nodes {
		if lastByAddress[node.GetAddress()] == node {
			remaining = append(remaining, node)
		}
	}
	return remaining
}

// checkPredecessors returns ErrDuplicateID if a process of earlier has this node's ID, and answers. It returns
// errSilentPredecessor if the call times out, because that process may be paused.
func (p *process) checkPredecessors(ctx context.Context, earlier []*seguepb.NodeRegistration) (err error) {
	for _, node := range earlier {
		if node.GetId() == p.config.ID {
			err = errors.Join(err, p.checkPredecessor(ctx, node))
		}
	}
	return err
}

func (p *process) checkPredecessor(ctx context.Context, node *seguepb.NodeRegistration) error {
	ctx, cancel := context.WithTimeout(ctx, predecessorTimeout)
	defer cancel()
	// A shared connection would reach connectTimeout during a later call.
	connection, err := p.env.Peers.createConnection(node.GetAddress())
	if err != nil {
		return err
	}
	defer connection.Close()
	response, err := seguepb.NewPeerClient(connection).GetIncarnation(ctx, &seguepb.GetIncarnationRequest{})
	switch {
	case err == nil && response.GetIncarnation() == node.GetIncarnation():
		return fmt.Errorf("%w: the running node at %s has the ID %q; give each node its own --id",
			ErrDuplicateID, node.GetAddress(), node.GetId())
	case status.Code(err) == codes.DeadlineExceeded:
		return fmt.Errorf("%w at %s", errSilentPredecessor, node.GetAddress())
	}
	return nil
}

// resolveDuplicate runs when the coordinator has replaced this node's stream with one of the same ID. It ends
// the process that registered later.
func (p *process) resolveDuplicate(ctx context.Context) {
	if earlier, _, err := p.listOtherNodes(ctx); err == nil {
		if err := p.checkPredecessors(ctx, earlier); errors.Is(err, ErrDuplicateID) {
			p.fail(err)
		}
	}
}
