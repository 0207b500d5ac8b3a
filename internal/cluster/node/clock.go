package node

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/model/clustertime"
)

const (
	// ClockExchangeInterval is the time between two exchanges of a node with the leader.
	ClockExchangeInterval = 2 * time.Second
	// clockExchangeTimeout also bounds the error of a reading.
	clockExchangeTimeout = time.Second
)

// clockExchange has the reading of the wall clock that the last exchange has measured, and the next one sends.
type clockExchange struct {
	mutex        sync.Mutex
	epoch        uint64
	originUnixMs int64
	// isProvisional is set while the clock has had only provisional times.
	isProvisional bool
}

// followClusterTime keeps Clock current until ctx ends.
func (e *Env) followClusterTime(ctx context.Context) {
	for {
		e.SynchronizeClock(ctx)
		if !syncutil.Sleep(ctx, ClockExchangeInterval) {
			return
		}
	}
}

// SynchronizeClock sets Clock by the leader's. Without an answer, Clock keeps following the monotonic clock.
func (e *Env) SynchronizeClock(ctx context.Context) {
	connection, err := e.GetLeaderConnection()
	if err != nil {
		return
	}
	e.clockExchange.synchronizeClock(ctx, seguepb.NewCoordinatorClient(connection), e.Registration.GetId(), &e.Clock)
}

func (x *clockExchange) synchronizeClock(
	ctx context.Context, client seguepb.CoordinatorClient, nodeID string, clock *clustertime.Clock,
) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	previousEpoch := x.epoch
	err := x.exchangeReadings(ctx, client, nodeID, clock)
	if err == nil && x.epoch != previousEpoch {
		// A new leader gets the reading at once. The next interval makes up for a failure.
		_ = x.exchangeReadings(ctx, client, nodeID, clock)
	}
	if status.Code(err) == codes.Unimplemented {
		// A leader up to 0.6.0 removes rows by the wall clock.
		clock.SetEstimate(nil)
	}
}

func (x *clockExchange) exchangeReadings(
	ctx context.Context, client seguepb.CoordinatorClient, nodeID string, clock *clustertime.Clock,
) error {
	ctx, cancel := context.WithTimeout(ctx, clockExchangeTimeout)
	defer cancel()
	startMs := clustertime.ReadMonotonicMs()
	response, err := client.ExchangeClock(
		ctx,
		&seguepb.ClockRequest{NodeId: nodeID, Epoch: x.epoch, OriginUnixMs: x.originUnixMs},
	)
	endMs, wallOriginMs := clustertime.ReadMonotonicMs(), clustertime.ReadWallOriginMs()
	if err != nil {
		return err
	}
	if endMs-startMs > clockExchangeTimeout.Milliseconds() {
		// The process was paused.
		return context.DeadlineExceeded
	}
	x.epoch, x.originUnixMs = response.GetEpoch(), wallOriginMs+(startMs+endMs)/2-response.GetMonotonicMs()
	originUnixMs := wallOriginMs
	if previous := clock.GetEstimate(); previous != nil {
		if response.GetIsProvisional() && !x.isProvisional {
			return nil
		}
		originUnixMs = previous.OriginUnixMs
	}
	x.isProvisional = response.GetIsProvisional()
	// The leader has read its time between startMs and endMs. An estimate that agrees with that stays.
	leaderUnixMs := response.GetTime().GetUnixMs()
	clock.SetEstimate(&clustertime.Estimate{
		OriginUnixMs: min(max(originUnixMs, leaderUnixMs-endMs), leaderUnixMs-startMs),
		Gaps:         response.GetTime().GetGaps(),
	})
	return nil
}
