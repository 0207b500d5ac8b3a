package filecache

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestFirstLoadDownloadsFollowTheirPoolAndDelayNoOtherFile(t *testing.T) {
	for _, test := range []struct {
		goroutineCount, maxPartCount int
		expected                     time.Duration
	}{{1, 8, 2 * time.Second}, {2, 8, time.Second}, {2, 1, 4 * time.Second}} {
		bubble.RunTest(t, func(t *testing.T) {
			store, data := objstore.NewMemory(), make([]byte, 4*partBytes)
			cache, err := New(t.TempDir(), slowStore{store}, slog.New(slog.DiscardHandler))
			require.NoError(t, err)
			cache.LimitDownloads(1)
			cache.LimitLoadDownloads(test.maxPartCount)
			require.NoError(t, objstore.Create(t.Context(), store, "load", data, nil))
			require.NoError(t, objstore.Create(t.Context(), store, "flush", data[:partBytes], nil))
			start := time.Now()
			var load errgroup.Group
			load.Go(func() error {
				ctx := preempt.WithConcurrency(t.Context(), test.goroutineCount)
				return cache.Fetch(ctx, catalog.NewFileReference("load", format.KindSegment, 1, data), nil, 0)
			})
			time.Sleep(time.Millisecond)
			flushed := catalog.NewFileReference("flush", format.KindSegment, 1, data[:partBytes])
			require.NoError(t, cache.Fetch(t.Context(), flushed, nil, 0))
			require.Equal(t, time.Second+time.Millisecond, time.Since(start), "%+v", test)
			require.NoError(t, load.Wait())
			require.InDelta(t, test.expected, time.Since(start), float64(time.Millisecond), "%+v", test)
		})
	}
}
