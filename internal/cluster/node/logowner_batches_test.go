package node

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const ownerStoreLatency = 100 * time.Millisecond

// newSlowRegistry returns a registry whose list is in a separate store, and the count of that store's PUTs.
func newSlowRegistry(t *testing.T) (*LogOwnerRegistry, *atomic.Int64) {
	registry := newRunningNode(t, newBucket(t, "first"), &memoryEtcd{}).owners
	store, putCount := objstore.NewMemory(), &atomic.Int64{}
	registry.catalog = catalog.New(store)
	_, err := registry.RecordOwner(t.Context(), 100, confirmOwnership)
	require.NoError(t, err)
	store.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
		if request.Method == "PUT" && request.Key == catalog.LogOwnersKey {
			putCount.Add(1)
		}
		time.Sleep(ownerStoreLatency)
		return apply()
	})
	return registry, putCount
}

func TestLogsThatMoveTogetherShareTheirSwaps(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		registry, putCount := newSlowRegistry(t)
		var terms sync.WaitGroup
		for log := range uint32(16) {
			terms.Go(func() {
				_, err := registry.RecordSuccessor(t.Context(), log, func(context.Context) error {
					time.Sleep(ownerStoreLatency + time.Duration(log+1)*time.Millisecond)
					return nil
				})
				assert.NoError(t, err)
			})
		}
		terms.Wait()
		require.EqualValues(t, 2, putCount.Load(), "one swap for the first fence, and one for the others")
	})
}

func TestBatchOmitsTheLogsWithoutAFenceOrAnOwnership(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		registry, _ := newSlowRegistry(t)
		errDeposed, errStop := errors.New("deposed"), errors.New("no change")
		ctx, cancel := context.WithCancel(t.Context())
		var terms sync.WaitGroup
		terms.Go(func() {
			_, err := registry.RecordSuccessor(
				ctx,
				0,
				func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() },
			)
			assert.ErrorIs(t, err, context.Canceled)
		})
		terms.Go(func() {
			_, err := registry.RecordOwner(t.Context(), 1, func(context.Context) error { return errDeposed })
			assert.ErrorIs(t, err, errDeposed)
		})
		_, err := registry.RecordOwner(t.Context(), 2, confirmOwnership)
		require.NoError(t, err)
		cancel()
		terms.Wait()
		_, err = registry.catalog.UpdateLogOwners(t.Context(), func(owners map[uint32]*seguepb.LogOwner) error {
			assert.Equal(t, []uint32{2, 100}, slices.Sorted(maps.Keys(owners)))
			return errStop
		})
		require.ErrorIs(t, err, errStop)
	})
}
