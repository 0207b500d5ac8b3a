package proxy

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/protocol/rest"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const (
	isolationCheckInterval = 250 * time.Millisecond
	// minIsolationCheckCount consecutive checks let a process that was paused reach its servers again.
	minIsolationCheckCount = 4
	listingPollInterval    = time.Second
	// isolatedCallTimeout is how long a REST call may run in a lasting isolation. Some reads need no other node than
	// their replicas, and an outage can isolate every proxy.
	isolatedCallTimeout = 5 * time.Second
)

// isIsolated reports whether the proxy reaches neither a log owner nor etcd, or has routes that the leader has
// found outdated.
func (c *component) isIsolated() bool {
	return !c.env.Log.AreNamesFresh() && !c.env.Membership.IsReachable() || c.routeValidity.isOutdated()
}

// routeValidity follows node.OutdatedProxiesValue while the proxy has no stream to the leader.
type routeValidity struct {
	node.Freshness
	isListed atomic.Bool
	// leaderEpoch is that of the last directive.
	leaderEpoch atomic.Uint64
}

func (v *routeValidity) observeLeader(directive *seguepb.NodeDirective) {
	v.leaderEpoch.Store(directive.GetEpoch())
	v.ObserveDirective(directive)
}

func (v *routeValidity) isOutdated() bool { return v.isListed.Load() && !v.IsFresh() }

// pollListing returns when ctx ends. A failed read changes nothing, nor does a new etcd without the value. A list
// from before the last directive's epoch is ignored, since a leader before 0.8.0 does not clear it. An unverified
// proxy counts as listed from the first poll at which lacksRoute is true, because it then gets no further read.
func (v *routeValidity) pollListing(
	ctx context.Context, incarnation uint64, getValue func(ctx context.Context, name string) ([]byte, error),
	lacksRoute func() bool,
) {
	for syncutil.Sleep(ctx, listingPollInterval) {
		if v.IsFresh() {
			v.isListed.Store(false)
		} else if data, err := getValue(ctx, node.OutdatedProxiesValue); err == nil && len(data) > 0 {
			epoch, incarnations := node.DecodeIncarnations(data)
			isListed := slices.Contains(incarnations, incarnation) ||
				node.HasUnverifiedIncarnation(data, incarnation) && (v.isListed.Load() || lacksRoute())
			v.isListed.Store(epoch >= v.leaderEpoch.Load() && isListed)
		}
	}
}

// lacksRoute reports whether a collection has no route, or a read waits for a shard that none of its nodes serves.
func (r *router) lacksRoute() bool {
	table := r.table.Load()
	for name, collectionID := range table.names.GetCollections() {
		if table.byID[collectionID] == nil && !catalog.IsReservedName(name) {
			return true
		}
	}
	for _, target := range table.byID {
		for class := range target.queues {
			if target.queues[class].outages.count.Load() > 0 {
				return true
			}
		}
	}
	return false
}

// watchIsolation calls closeConnections once in each isolation, at least drainDelay after /readyz has begun to fail.
// The calls in progress would otherwise wait for their timeouts, while an SDK repeats an interrupted one through
// another proxy. isLasting is set from then until the isolation ends. It returns when ctx ends.
func watchIsolation(
	ctx context.Context,
	isIsolated func() bool,
	drainDelay time.Duration,
	isLasting *atomic.Bool,
	closeConnections func(),
) {
	defer isLasting.Store(false)
	requiredCount := minIsolationCheckCount + int(drainDelay/isolationCheckInterval)
	for checkCount := 0; syncutil.Sleep(ctx, isolationCheckInterval); {
		if checkCount++; !isIsolated() {
			checkCount = 0
		}
		isLasting.Store(checkCount >= requiredCount)
		if checkCount == requiredCount {
			closeConnections()
		}
	}
}

// withIsolationTimeout returns the context of a REST call, which ends with rest.ErrIsolated once the call has run for
// isolatedCallTimeout and isLasting is set. A closed connection would not tell its client whether it may repeat the call.
func withIsolationTimeout(ctx context.Context, isLasting *atomic.Bool) (_ context.Context, finish func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(isolatedCallTimeout, func() {
		for !isLasting.Load() {
			if !syncutil.Sleep(ctx, isolationCheckInterval) {
				return
			}
		}
		cancel(rest.ErrIsolated)
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}
