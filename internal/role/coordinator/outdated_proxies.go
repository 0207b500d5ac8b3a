package coordinator

import (
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/placement"
)

// A proxy without the leader cannot tell its own partition from an outage of the coordinators, in which it must serve.
// So the leader tells it through etcd. See journal/bugs/bug-3012-proxy-without-leader-fails-reads.md.

const outdatedProxyInterval = time.Second

// proxyRoutings has the last routing that each registered proxy is known to have applied, by incarnation. It is nil
// for a proxy that an earlier leader has found outdated.
type proxyRoutings map[uint64]*seguepb.Routing

// publishOutdatedProxies keeps node.OutdatedProxiesValue current until the term ends.
func (t *term) publishOutdatedProxies() {
	var routings proxyRoutings
	var stored []uint64
	for isStoredKnown := false; syncutil.Sleep(t.ctx, outdatedProxyInterval); {
		if routings == nil {
			data, err := t.registry.GetValue(t.ctx, node.OutdatedProxiesValue)
			if err != nil {
				continue
			}
			_, stored = node.DecodeIncarnations(data)
			// An inherited list is stored again with this epoch.
			routings, isStoredKnown = proxyRoutings{}, len(stored) == 0
			for _, incarnation := range stored {
				routings[incarnation] = nil
			}
		}
		var outdated []uint64
		if routings, outdated = t.scheduler.listOutdatedProxies(
			routings,
		); !isStoredKnown ||
			!slices.Equal(outdated, stored) {
			err := t.registry.PutValue(
				t.ctx,
				node.OutdatedProxiesValue,
				node.EncodeIncarnations(t.mirror.Epoch(), outdated),
			)
			stored, isStoredKnown = outdated, err == nil
		}
	}
}

// listOutdatedProxies returns the successor of previous, and the proxies that should take no calls. It lists none
// unless at least as many others are ready.
func (s *scheduler) listOutdatedProxies(previous proxyRoutings) (routings proxyRoutings, incarnations []uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.routing == nil {
		return previous, nil
	}
	routings, readyCount := proxyRoutings{}, 0
	for _, member := range s.listMembersLocked() {
		if !member.hasCapability(placement.CapabilityProxy) {
			continue
		}
		incarnation := member.registration.GetIncarnation()
		routing, isKnown := previous[incarnation]
		if !isKnown || member.live && member.hasApplied(s.revision) {
			routing = s.routing
		}
		routings[incarnation] = routing
		switch {
		case member.live && member.report.GetReady() && !member.report.GetDrainRequested():
			readyCount++
		case !member.live && (routing == nil || lacksReplicas(routing, s.routing)):
			incarnations = append(incarnations, incarnation)
		}
	}
	if readyCount < len(incarnations) {
		return routings, nil
	}
	return routings, incarnations
}

// lacksReplicas reports whether a shard that current can read has none of the replicas that earlier lists for it.
func lacksReplicas(earlier, current *seguepb.Routing) bool {
	knownAddresses := map[placement.ShardKey][]string{}
	visitShardRoutes(earlier, func(key placement.ShardKey, addresses []string) { knownAddresses[key] = addresses })
	isLacking := false
	visitShardRoutes(current, func(key placement.ShardKey, addresses []string) {
		isKnown := func(address string) bool { return slices.Contains(knownAddresses[key], address) }
		isLacking = isLacking || len(addresses) > 0 && !slices.ContainsFunc(addresses, isKnown)
	})
	return isLacking
}

func visitShardRoutes(routing *seguepb.Routing, visit func(key placement.ShardKey, addresses []string)) {
	for _, route := range routing.GetCollections() {
		for index, shard := range route.GetCollection().GetShards() {
			shardRoute := route.GetShards()[index]
			visit(placement.ShardKey{CollectionID: route.GetCollection().GetId(), ShardID: shard.GetId()},
				slices.Concat(shardRoute.GetAddresses(), shardRoute.GetFallbackAddresses()))
		}
	}
}
