package node

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/model/clustertime"
)

// clockLeader has a cluster time that differs from the wall clock by offset.
type clockLeader struct {
	seguepb.CoordinatorClient
	offset, responseDelay time.Duration
	isProvisional         bool
	err                   error
	lastRequest           *seguepb.ClockRequest
}

func (l *clockLeader) ExchangeClock(
	_ context.Context, request *seguepb.ClockRequest, _ ...grpc.CallOption,
) (*seguepb.ClockResponse, error) {
	defer time.Sleep(l.responseDelay)
	l.lastRequest = request
	return &seguepb.ClockResponse{
		Epoch: 7, MonotonicMs: clustertime.ReadMonotonicMs() + 5000, IsProvisional: l.isProvisional,
		Time: &seguepb.ClusterTime{UnixMs: time.Now().Add(l.offset).UnixMilli()},
	}, l.err
}

func TestNodeFollowsTheClusterTimeInsteadOfItsWallClock(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var exchange clockExchange
		var clock clustertime.Clock
		requireOffset := func(expected time.Duration, leader *clockLeader) {
			t.Helper()
			exchange.synchronizeClock(t.Context(), leader, "proxy", &clock)
			time.Sleep(time.Minute)
			require.InDelta(t, time.Now().Add(expected).UnixMilli(), clock.ReadTime().GetUnixMs(), 2)
		}
		first := &clockLeader{offset: -time.Hour, isProvisional: true}
		requireOffset(-time.Hour, first)
		require.EqualValues(t, 7, first.lastRequest.GetEpoch())
		require.Equal(t, clustertime.ReadWallOriginMs()-5000, first.lastRequest.GetOriginUnixMs())

		requireOffset(time.Minute, &clockLeader{offset: time.Minute, isProvisional: true})
		requireOffset(-time.Hour, &clockLeader{offset: -time.Hour})
		requireOffset(-time.Hour, &clockLeader{offset: time.Hour, isProvisional: true})
		requireOffset(-time.Hour, &clockLeader{offset: -time.Hour, responseDelay: 900 * time.Millisecond})
		requireOffset(-time.Hour, &clockLeader{offset: time.Hour, responseDelay: time.Minute})
		requireOffset(-time.Hour, &clockLeader{err: status.Error(codes.Unavailable, "no leader")})
		requireOffset(time.Hour, &clockLeader{offset: time.Hour})
		requireOffset(0, &clockLeader{err: status.Error(codes.Unimplemented, "unknown method")})
	})
}
