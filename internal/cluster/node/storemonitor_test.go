package node

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/dev/emulatortest"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// pooledStore accepts as many further creations of existing keys as faultCount has.
type pooledStore struct {
	objstore.Store
	faultCount atomic.Int64
}

func (s *pooledStore) Put(ctx context.Context, key string, data []byte, options objstore.PutOptions) (string, error) {
	etag, err := s.Store.Put(ctx, key, data, options)
	if err != nil && s.faultCount.Add(-1) >= 0 {
		return etag, nil
	}
	return etag, err
}

func TestRunningNodeStopsWhenTheStoreBecomesUnsafe(t *testing.T) {
	for _, test := range []struct {
		faultCount, outageCount int64
		// maxDelay is 0 if the node must continue.
		maxDelay time.Duration
	}{{1000, 1, 10 * time.Second}, {1000, 0, 6 * time.Minute}, {1, 1, 0}} {
		bubble.RunTest(t, func(t *testing.T) {
			store, outageCount := &pooledStore{Store: objstore.NewMemory()}, atomic.Int64{}
			monitor := storeMonitor{store, catalog.FormatUnsafeMarkerKey("")}
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			changeTime := time.Now().Add(time.Minute + time.Millisecond)
			time.AfterFunc(time.Until(changeTime), func() {
				store.faultCount.Store(test.faultCount)
				outageCount.Store(test.outageCount)
			})
			err := monitor.monitorStore(ctx, func() uint64 { return uint64(outageCount.Load()) })
			if test.maxDelay == 0 {
				require.NoError(t, err)
				require.NoError(t, monitor.checkMarker(t.Context()))
				return
			}
			require.ErrorIs(t, err, objstore.ErrConditionIgnored)
			require.Less(t, time.Since(changeTime), test.maxDelay)
			store.faultCount.Store(0)
			require.ErrorIs(t, monitor.testRunningStore(t.Context()), objstore.ErrUnsafeStore, "another node stops too")
		})
	}
}

func TestStoreThatHasFailedATestStaysRefusedUntilTheProofIsDeleted(t *testing.T) {
	config := emulatortest.StartStore(t)
	p := &process{config: Config{S3: config}, store: connectStore(t, config)}
	monitor := p.newStoreMonitor()
	for _, transient := range []error{objstore.ErrStaleRead, objstore.ErrConditionIgnored} {
		_, err := monitor.confirmFailure(t.Context(), transient)
		require.ErrorIs(t, err, transient)
		require.NoError(t, p.checkStore(t.Context()))
	}
	faulty := &pooledStore{Store: p.store}
	faulty.faultCount.Store(1000)
	isConfirmed, _ := storeMonitor{faulty, monitor.markerKey}.confirmFailure(t.Context(), objstore.ErrConditionIgnored)
	require.True(t, isConfirmed)
	err := p.checkStore(t.Context())
	require.ErrorIs(t, err, objstore.ErrUnsafeStore)
	require.ErrorContains(t, err, monitor.markerKey)
	other := &process{config: Config{S3: renameEndpoint(config)}, store: p.store}
	require.NoError(t, other.checkStore(t.Context()))
	require.NoError(t, p.store.Delete(t.Context(), monitor.markerKey))
	require.NoError(t, p.checkStore(t.Context()))
}

func TestBucketWithoutItsNamesNeedsOneAcceptanceForEachStart(t *testing.T) {
	config := emulatortest.StartStore(t)
	store := connectStore(t, config)
	require.NoError(t, recordBucketName(t, config, false))
	for range 2 {
		for _, key := range listBucketMarkers(t, config) {
			require.NoError(t, store.Delete(t.Context(), key))
		}
		require.ErrorIs(t, recordBucketName(t, config, false), ErrBucketCopy)
		require.NoError(t, objstore.Create(t.Context(), store, catalog.AcceptedMarkerKey, nil, nil))
		require.NoError(t, recordBucketName(t, config, false))
		require.NoError(t, recordBucketName(t, config, false))
	}
}
