package coordinator

import (
	"bytes"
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

// proxyRouting is the last routing that a proxy is known to have applied.
type proxyRouting struct {
	// routing is nil for a proxy that an earlier leader has found outdated.
	routing *seguepb.Routing
	// isVerified is false while the proxy has applied no routing of this term. Its own can be older than routing.
	isVerified bool
}

// proxyRoutings has each registered proxy, by incarnation.
type proxyRoutings map[uint64]proxyRouting

// proxyListing is the content of node.OutdatedProxiesValue.
type proxyListing struct {
	outdated, unverified []uint64
	// isNeeded is set if a proxy without a stream may be outdated, even if too few others are ready to list it.
	isNeeded bool
}

// publishOutdatedProxies keeps node.OutdatedProxiesValue current until the term ends.
func (t *term) publishOutdatedProxies() {
	var routings proxyRoutings
	var stored []byte
	for isStoredKnown := true; syncutil.Sleep(t.ctx, outdatedProxyInterval); {
		if routings == nil {
			var err error
			if stored, err = t.registry.GetValue(t.ctx, node.OutdatedProxiesValue); err != nil {
				continue
			}
			_, inherited := node.DecodeIncarnations(stored)
			routings = proxyRoutings{}
			for _, incarnation := range inherited {
				routings[incarnation] = proxyRouting{}
			}
		}
		var listing proxyListing
		routings, listing = t.scheduler.listOutdatedProxies(routings)
		data := node.EncodeIncarnations(t.mirror.Epoch(), listing.outdated)
		data = node.AppendUnverifiedIncarnations(data, listing.unverified)
		// A proxy that a lost etcd has listed stays so while the value is absent.
		if !isStoredKnown || !bytes.Equal(data, stored) && (len(stored) > 0 || listing.isNeeded) {
			stored, isStoredKnown = data, t.registry.PutValue(t.ctx, node.OutdatedProxiesValue, data) == nil
		}
	}
}

// listOutdatedProxies returns the successor of previous, and the proxies that should take no calls. It lists none
// unless at least as many others are ready.
func (s *scheduler) listOutdatedProxies(previous proxyRoutings) (routings proxyRoutings, listing proxyListing) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.routing == nil {
		return previous, listing
	}
	routings, readyCount := proxyRoutings{}, 0
	for _, member := range s.listMembersLocked() {
		if !member.hasCapability(placement.CapabilityProxy) {
			continue
		}
		incarnation := member.registration.GetIncarnation()
		known, isKnown := previous[incarnation]
		if hasApplied := member.live && member.hasApplied(s.revision); !isKnown || hasApplied {
			known = proxyRouting{s.routing, hasApplied}
		}
		routings[incarnation] = known
		switch {
		case member.live && member.report.GetReady() && !member.report.GetDrainRequested():
			readyCount++
		case !member.live && (known.routing == nil || lacksReplicas(known.routing, s.routing)):
			listing.outdated = append(listing.outdated, incarnation)
		case !member.live && !known.isVerified:
			listing.unverified = append(listing.unverified, incarnation)
		}
	}
	listing.isNeeded = len(listing.outdated)+len(listing.unverified) > 0
	if readyCount < len(listing.outdated)+len(listing.unverified) {
		listing.unverified = nil
	}
	if readyCount < len(listing.outdated) {
		listing.outdated = nil
	}
	return routings, listing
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
