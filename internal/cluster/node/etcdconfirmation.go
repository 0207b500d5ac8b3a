package node

import (
	"context"
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

// etcdConfirmationTimeout is the remaining lease at which a log owner starts a renewal.
const etcdConfirmationTimeout = 500 * time.Millisecond

func (s peerService) GetEtcdID(context.Context, *seguepb.GetEtcdIDRequest) (*seguepb.GetEtcdIDResponse, error) {
	return &seguepb.GetEtcdIDResponse{
		EtcdId: s.env.Gate.GetCluster().GetEtcdId(),
		Epoch:  s.env.GetDirective().GetEpoch(),
	}, nil
}

// ConfirmEtcdWithCoordinators reports whether every coordinator in the last directive still has its etcd ID and epoch.
// A coordinator sees a new ID in the cluster record before it can lead on that etcd. A restored copy keeps the ID.
func (e *Env) ConfirmEtcdWithCoordinators(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, etcdConfirmationTimeout)
	defer cancel()
	directive := e.GetDirective()
	for _, address := range directive.GetCoordinatorAddresses() {
		client := seguepb.NewPeerClient(e.Peers.GetTransientConnection(address))
		response, err := client.GetEtcdID(ctx, &seguepb.GetEtcdIDRequest{})
		if err != nil || response.GetEtcdId() != directive.GetCluster().GetEtcdId() ||
			response.GetEpoch() != directive.GetEpoch() {
			return false
		}
	}
	return len(directive.GetCoordinatorAddresses()) > 0
}
