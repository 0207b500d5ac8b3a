package filecache

import (
	"context"
	"log/slog"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// bufferCountingStore sums the capacities of the buffers of its ranged reads.
type bufferCountingStore struct {
	slowStore
	bufferBytes atomic.Int64
}

func (s *bufferCountingStore) GetRange(ctx context.Context, key string, offset int64, buffer []byte) (int, error) {
	s.bufferBytes.Add(int64(cap(buffer)))
	return s.slowStore.GetRange(ctx, key, offset, buffer)
}

func TestBuffersOfSmallFilesStayWithinTheDownloadLimit(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const fileCount = 16
		store, data := &bufferCountingStore{
			slowStore: slowStore{objstore.NewMemory()},
		}, make(
			[]byte,
			partBytes/fileCount,
		)
		cache, err := New(t.TempDir(), store, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		cache.LimitDownloads(1)
		var downloads errgroup.Group
		for index := range fileCount {
			reference := catalog.NewFileReference(strconv.Itoa(index), format.KindSegment, 1, data)
			require.NoError(t, objstore.Create(t.Context(), store, reference.GetKey(), data, nil))
			downloads.Go(func() error { return cache.Fetch(t.Context(), reference, nil, 0) })
		}
		require.NoError(t, downloads.Wait())
		require.EqualValues(t, partBytes, store.bufferBytes.Load())
	})
}
