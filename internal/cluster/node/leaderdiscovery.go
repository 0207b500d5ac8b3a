package node

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
)

const (
	// A node without etcd asks discoveryPeerCount nodes at discoveryInterval, which is also the timeout of a call.
	discoveryPeerCount = 3
	discoveryInterval  = time.Second
)

func (s peerService) GetLeader(context.Context, *seguepb.GetLeaderRequest) (*seguepb.GetLeaderResponse, error) {
	if sender := s.env.directiveSender.Load(); sender != nil {
		return sender, nil
	}
	return &seguepb.GetLeaderResponse{}, nil
}

// followPeersWithoutEtcd replaces the watch of the leader's key while the node is not registered.
func (p *process) followPeersWithoutEtcd(ctx context.Context) {
	for syncutil.Sleep(ctx, syncutil.GetTickDelay(discoveryInterval)) {
		if !p.env.Membership.IsRegistered() || !p.env.Membership.IsReachable() {
			p.discoverLeader(ctx)
		}
	}
}

// discoverLeader follows the leader of a node in the last directive, if that leader has a later epoch.
func (p *process) discoverLeader(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, discoveryInterval)
	defer cancel()
	addresses := listOtherAddresses(p.env.GetDirective(), p.env.Registration.GetAddress())
	previous := p.env.leader.Load()
	var running sync.WaitGroup
	for _, index := range rand.Perm(len(addresses))[:min(len(addresses), discoveryPeerCount)] {
		running.Go(func() {
			peer := seguepb.NewPeerClient(p.env.Peers.GetTransientConnection(addresses[index]))
			sender, err := peer.GetLeader(ctx, &seguepb.GetLeaderRequest{})
			known := p.env.directiveSender.Load()
			isLater := err == nil && sender.GetClusterId() == known.GetClusterId() &&
				sender.GetEpoch() > known.GetEpoch()
			// etcd or another peer may have named a newer leader during the call.
			if isLater && p.env.leader.Load() == previous {
				p.setLeader(sender.GetAddress())
			}
		})
	}
	running.Wait()
}

// listOtherAddresses returns the distinct log nodes and serving replicas of directive, except ownAddress.
func listOtherAddresses(directive *seguepb.NodeDirective, ownAddress string) []string {
	addresses := slices.Clone(directive.GetLogNodeAddresses())
	for _, log := range directive.GetLogs() {
		addresses = append(addresses, log.GetOwnerAddress())
	}
	for _, collection := range directive.GetRouting().GetCollections() {
		for _, shard := range collection.GetShards() {
			addresses = append(addresses, shard.GetAddresses()...)
		}
	}
	slices.Sort(addresses)
	isOmitted := func(address string) bool { return address == "" || address == ownAddress }
	return slices.DeleteFunc(slices.Compact(addresses), isOmitted)
}
