package proxy

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/dev/bubble"
)

func TestConnectionsAreClosedOnceInEachLastingIsolation(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const drainDelay = 2 * time.Second
		var isIsolated atomic.Bool
		var closeCount atomic.Int64
		go watchIsolation(t.Context(), isIsolated.Load, drainDelay, new(atomic.Bool), func() { closeCount.Add(1) })
		for _, step := range []struct {
			duration      time.Duration
			expectedCount int64
		}{{drainDelay, 0}, {drainDelay, 0}, {time.Minute, 1}, {2 * drainDelay, 2}} {
			isIsolated.Store(true)
			time.Sleep(step.duration)
			isIsolated.Store(false)
			time.Sleep(time.Second)
			require.Equal(t, step.expectedCount, closeCount.Load())
		}
	})
}

func TestProxyWithoutALeaderIsOutdatedOnlyWhileEtcdListsIt(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var validity routeValidity
		var listedIncarnation atomic.Uint64
		go validity.pollListing(t.Context(), 7, func(context.Context, string) ([]byte, error) {
			return node.EncodeIncarnations(1, []uint64{1, listedIncarnation.Load()}), nil
		})
		for _, incarnation := range []uint64{8, 7, 8, 7} {
			listedIncarnation.Store(incarnation)
			time.Sleep(2 * listingPollInterval)
			require.Equal(t, incarnation == 7, validity.isOutdated())
		}
		validity.ObserveDirective(&seguepb.NodeDirective{})
		require.False(t, validity.isOutdated())
	})
}

func TestListingSurvivesAnEmptyEtcdAndEndsWithALaterLeader(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var validity routeValidity
		var stored atomic.Pointer[[]byte]
		stored.Store(new([]byte))
		go validity.pollListing(
			t.Context(),
			7,
			func(context.Context, string) ([]byte, error) { return *stored.Load(), nil },
		)
		isOutdatedWith := func(data []byte) bool {
			stored.Store(&data)
			time.Sleep(time.Minute)
			return validity.isOutdated()
		}
		require.True(t, isOutdatedWith(node.EncodeIncarnations(1, []uint64{7})))
		require.True(t, isOutdatedWith(nil))
		validity.observeLeader(&seguepb.NodeDirective{Epoch: 2})
		require.False(t, isOutdatedWith(node.EncodeIncarnations(1, []uint64{7})))
		require.True(t, isOutdatedWith(node.EncodeIncarnations(2, []uint64{7})))
		require.False(t, isOutdatedWith(node.EncodeIncarnations(2, nil)))
	})
}
