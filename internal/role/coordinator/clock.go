package coordinator

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/state"
	"github.com/segue-db/segue/internal/model/clustertime"
)

const (
	clusterTimeValueName = "cluster-time"
	clockUpdateInterval  = 500 * time.Millisecond
	clockStoreInterval   = 2 * time.Second
	// A running node sends a reading within readingTimeout. For that long, a term keeps an inherited time.
	readingTimeout = 3 * node.ClockExchangeInterval
)

// leaderClock is the source of the cluster time during one term.
type leaderClock struct {
	source    *clustertime.Source
	startTime time.Time
	// isInherited is set if the term has started with the time of an earlier one, and not with its own wall clock.
	isInherited bool
}

// startClock continues the cluster time that this process has followed as a standby, or else the one in etcd.
func (t *term) startClock(ctx context.Context) {
	t.leaderClock.startTime = time.Now()
	if estimate := t.clock.GetEstimate(); estimate != nil {
		t.leaderClock.source, t.leaderClock.isInherited = clustertime.NewSource(*estimate), true
		return
	}
	t.leaderClock.source = clustertime.NewSourceAfterOutage(t.readLastClusterTime(ctx), t.readWallOriginMs())
	t.clock.SetEstimate(t.leaderClock.source.GetEstimate())
}

// readLastClusterTime also uses the expiry clocks, because etcd may be new, and a leader up to 0.6.0 stores no time.
func (t *term) readLastClusterTime(ctx context.Context) *seguepb.ClusterTime {
	last := &seguepb.ClusterTime{}
	data, err := t.registry.GetValue(ctx, clusterTimeValueName)
	if err == nil {
		err = proto.Unmarshal(data, last)
	}
	if err != nil {
		t.logger.Warn("cannot read the cluster time from etcd; continuing from the collections' records", "error", err)
	}
	for _, collectionID := range t.mirror.GetDirectory().GetCollections() {
		if record := t.mirror.GetCollection(collectionID); record.GetSchema().GetTtlSeconds() > 0 {
			last.UnixMs = max(last.UnixMs, record.GetRowRemoval().GetClockUnixMs())
		}
	}
	return last
}

func (c *leaderClock) isProvisional() bool { return time.Since(c.startTime) < readingTimeout }

// updateClock keeps the cluster time at the median of the wall clocks until the term ends.
func (t *term) updateClock() {
	for syncutil.Sleep(t.ctx, clockUpdateInterval) {
		t.applyReadings()
	}
}

func (t *term) applyReadings() {
	if !t.leaderClock.isInherited || !t.leaderClock.isProvisional() {
		t.leaderClock.source.UpdateEstimate(t.registration.GetId(), t.readWallOriginMs())
		t.clock.SetEstimate(t.leaderClock.source.GetEstimate())
	}
}

// storeClusterTime bounds the gap after a restart of every coordinator, until the term ends.
func (t *term) storeClusterTime() {
	for {
		data, err := proto.Marshal(t.clock.ReadTime())
		if err == nil {
			err = t.registry.PutValue(t.ctx, clusterTimeValueName, data)
		}
		if err != nil {
			t.logger.Debug("cannot store the cluster time in etcd", "error", err)
		}
		if !syncutil.Sleep(t.ctx, clockStoreInterval) {
			return
		}
	}
}

// hasUnsynchronizedProxy reports whether a proxy may stamp rows by another clock, as those up to 0.6.0 do.
func (t *term) hasUnsynchronizedProxy() bool {
	return slices.ContainsFunc(t.scheduler.ListNodes(), func(member state.Node) bool {
		return member.HasCapability(node.CapabilityProxy) &&
			!t.leaderClock.source.HasReading(member.Registration.GetId(), readingTimeout)
	})
}

// ExchangeClock implements seguepb.CoordinatorServer.
func (c *coordinator) ExchangeClock(
	ctx context.Context, request *seguepb.ClockRequest,
) (*seguepb.ClockResponse, error) {
	t, err := c.getTerm(ctx)
	if err != nil {
		return nil, err
	}
	if request.GetEpoch() == t.mirror.Epoch() {
		t.leaderClock.source.RecordReading(request.GetNodeId(), request.GetOriginUnixMs())
		if t.leaderClock.isProvisional() {
			// A starting proxy serves with this answer.
			t.applyReadings()
		}
	}
	estimate, monotonicMs := t.leaderClock.source.GetEstimate(), clustertime.ReadMonotonicMs()
	return &seguepb.ClockResponse{
		Epoch: t.mirror.Epoch(), MonotonicMs: monotonicMs, IsProvisional: t.leaderClock.isProvisional(),
		Time: &seguepb.ClusterTime{UnixMs: estimate.OriginUnixMs + monotonicMs, Gaps: estimate.Gaps},
	}, nil
}
