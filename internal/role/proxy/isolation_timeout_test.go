package proxy

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/protocol/rest"
)

func TestRESTCallEndsOnlyInALastingIsolation(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var isIsolated, isLasting atomic.Bool
		go watchIsolation(t.Context(), isIsolated.Load, 0, &isLasting, func() {})
		startCall := func() context.Context {
			ctx, finish := withIsolationTimeout(t.Context(), &isLasting)
			t.Cleanup(finish)
			return ctx
		}
		earlyCall := startCall()
		time.Sleep(time.Minute)
		isIsolated.Store(true)
		time.Sleep(2 * isolationCheckInterval)
		require.NoError(t, earlyCall.Err())
		time.Sleep(time.Second + isolationCheckInterval)
		require.ErrorIs(t, context.Cause(earlyCall), rest.ErrIsolated)

		lateCall := startCall()
		time.Sleep(isolatedCallTimeout - time.Second)
		require.NoError(t, lateCall.Err())
		lastCall := startCall()
		time.Sleep(2 * time.Second)
		require.ErrorIs(t, context.Cause(lateCall), rest.ErrIsolated)

		isIsolated.Store(false)
		time.Sleep(time.Minute)
		require.NoError(t, lastCall.Err())
	})
}
