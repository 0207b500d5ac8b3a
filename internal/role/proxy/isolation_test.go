package proxy

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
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
		}, func() bool { return true })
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
			func() bool { return true },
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

func TestUnverifiedProxyIsOutdatedOnceItLacksARoute(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var validity routeValidity
		var unverifiedIncarnation atomic.Uint64
		var lacksRoute atomic.Bool
		go validity.pollListing(t.Context(), 7, func(context.Context, string) ([]byte, error) {
			data := node.EncodeIncarnations(1, []uint64{1})
			return node.AppendUnverifiedIncarnations(data, []uint64{unverifiedIncarnation.Load()}), nil
		}, lacksRoute.Load)
		for index, step := range []struct {
			incarnation            uint64
			lacksRoute, isOutdated bool
		}{{7, false, false}, {77, true, false}, {7, true, true}, {7, false, true}, {77, true, false}} {
			unverifiedIncarnation.Store(step.incarnation)
			lacksRoute.Store(step.lacksRoute)
			time.Sleep(2*listingPollInterval + time.Millisecond)
			require.Equal(t, step.isOutdated, validity.isOutdated(), "step %d", index)
		}
	})
}

func TestRouterLacksARouteForANewCollectionOrAnUnservedShard(t *testing.T) {
	nodes := startNodes(t, 1)
	collection := makeCollection(nodes)
	r := newTestReader(t, Config{RetryTimeout: time.Hour, ReadTimeout: time.Hour}, collection)
	requireExactCount(t, r, collection)
	require.False(t, r.router.lacksRoute())

	nodes[0].setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
		return &seguepb.ReadResponse{
			RequestId: response.GetRequestId(), Error: seguepb.ReadError_READ_ERROR_UNAVAILABLE,
			ErrorMessage: "node query-1: does not serve shard 100",
		}
	})
	ctx, cancel := context.WithCancel(t.Context())
	var reads sync.WaitGroup
	reads.Go(func() { _, _ = r.Count(ctx, collection, milvusapi.ReadOptions{}) })
	require.Eventually(t, r.router.lacksRoute, testTimeout, time.Millisecond)
	cancel()
	reads.Wait()
	require.False(t, r.router.lacksRoute())

	table := *r.router.table.Load()
	table.names = &seguepb.Directory{Collections: map[string]uint64{"products": 1, "new": 2}}
	r.router.table.Store(&table)
	require.True(t, r.router.lacksRoute())
}

func TestKnownBugProxyWithoutEtcdIgnoresItsUnservedShard(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var validity routeValidity
		getValue := func(context.Context, string) ([]byte, error) { return nil, context.DeadlineExceeded }
		go validity.pollListing(t.Context(), 7, getValue, func() bool { return true })
		time.Sleep(time.Minute)
		var violation error
		if !validity.isOutdated() {
			violation = errors.New("a proxy without a leader, etcd and a route to a shard is not outdated")
		}
		knownbug.ExpectFailure(t, "BUG-3012", violation)
	})
}
