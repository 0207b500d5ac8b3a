package filecache

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func newCache(t *testing.T) (*Cache, *seguepb.FileReference, []byte) {
	data := make([]byte, 2*partBytes+123)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	store := objstore.NewMemory()
	require.NoError(t, objstore.Create(t.Context(), store, "file", data, nil))
	cache, err := New(t.TempDir(), store, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return cache, catalog.NewFileReference("file", format.KindSegment, 1, data), data
}

// requireContents returns the bytes that opening the file downloads.
func requireContents(t *testing.T, cache *Cache, reference *seguepb.FileReference, expected []byte) int {
	var downloadedBytes atomic.Int64
	file, err := cache.Open(t.Context(), reference, func(_ context.Context, byteCount int) error {
		downloadedBytes.Add(int64(byteCount))
		return nil
	})
	require.NoError(t, err)
	defer file.Close()
	require.True(t, slices.Equal(expected, file.Data))
	return int(downloadedBytes.Load())
}

func TestRestartDownloadsNothing(t *testing.T) {
	cache, reference, data := newCache(t)
	require.Equal(t, len(data), requireContents(t, cache, reference, data))
	restarted, err := New(cache.directory, cache.store, cache.logger)
	require.NoError(t, err)
	require.Zero(t, requireContents(t, restarted, reference, data))
}

func TestFetchedFileStaysMappedForItsRetention(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		cache, reference, data := newCache(t)
		require.NoError(t, cache.Fetch(t.Context(), reference, nil, time.Minute))
		require.EqualValues(t, len(data), cache.openBytes.Load())
		time.Sleep(time.Minute + time.Second)
		require.Zero(t, cache.openBytes.Load())
	})
}

func TestCanceledVerificationKeepsTheFile(t *testing.T) {
	cache, reference, data := newCache(t)
	require.NoError(t, cache.Fetch(t.Context(), reference, nil, 0))
	canceled, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := cache.load(canceled, cache.getPath(reference), reference, nil)
	require.ErrorIs(t, err, context.Canceled)
	require.Zero(t, requireContents(t, cache, reference, data))
}

// slowStore takes one second for each ranged read.
type slowStore struct{ objstore.Store }

func (s slowStore) GetRange(ctx context.Context, key string, offset int64, buffer []byte) (int, error) {
	time.Sleep(time.Second)
	return s.Store.GetRange(ctx, key, offset, buffer)
}

func TestDownloadLimitCountsBytesOfAllFiles(t *testing.T) {
	for _, test := range []struct {
		partCount, fileBytes int
		expected             time.Duration
	}{
		{0, partBytes, 4 * time.Second},
		{2, partBytes, 2 * time.Second},
		{2, 2 * partBytes, 4 * time.Second},
		{1, partBytes / 4, time.Second},
	} {
		bubble.RunTest(t, func(t *testing.T) {
			store, data := objstore.NewMemory(), make([]byte, test.fileBytes)
			cache, err := New(t.TempDir(), slowStore{store}, slog.New(slog.DiscardHandler))
			require.NoError(t, err)
			cache.LimitDownloads(test.partCount)
			start := time.Now()
			var downloads errgroup.Group
			for _, key := range []string{"a", "b", "c", "d"} {
				require.NoError(t, objstore.Create(t.Context(), store, key, data, nil))
				downloads.Go(func() error {
					return cache.Fetch(t.Context(), catalog.NewFileReference(key, format.KindSegment, 1, data), nil, 0)
				})
			}
			require.NoError(t, downloads.Wait())
			require.Equal(t, test.expected, time.Since(start), "%+v", test)
		})
	}
}

func TestDamagedCopyIsDownloadedAgain(t *testing.T) {
	cache, reference, data := newCache(t)
	for _, damaged := range [][]byte{data[:100], make([]byte, len(data)), nil} {
		require.NoError(t, os.WriteFile(cache.getPath(reference), damaged, 0o600))
		require.Equal(t, len(data), requireContents(t, cache, reference, data))
	}
}

// replaceDirectoryWithFile makes every write of cache fail.
func replaceDirectoryWithFile(t *testing.T, cache *Cache) {
	require.NoError(t, os.RemoveAll(cache.directory))
	require.NoError(t, os.WriteFile(cache.directory, nil, 0o600))
}

func TestUnwritableDiskStillServes(t *testing.T) {
	cache, reference, data := newCache(t)
	replaceDirectoryWithFile(t, cache)
	requireContents(t, cache, reference, data)
}

func TestDamagedOrAbsentObjectIsATypedError(t *testing.T) {
	cache, reference, _ := newCache(t)
	reference.Checksum++
	require.ErrorIs(t, cache.Fetch(t.Context(), reference, nil, 0), format.ErrCorrupt)
	reference.Key = "absent"
	require.ErrorIs(t, cache.Fetch(t.Context(), reference, nil, 0), objstore.ErrNotFound)
	files, err := os.ReadDir(cache.directory)
	require.NoError(t, err)
	require.Empty(t, files)
}

func TestOpenFileOutlivesRemoval(t *testing.T) {
	cache, reference, data := newCache(t)
	file, err := cache.Open(t.Context(), reference, nil)
	require.NoError(t, err)
	cache.Remove(reference)
	require.NoError(t, cache.RemoveUnused(0))
	require.FileExists(t, cache.getPath(reference))
	require.True(t, slices.Equal(data, file.Data))
	file.Close()
	require.NoFileExists(t, cache.getPath(reference))
}

func TestDownloadBuffersAreReusedAndThenUnmapped(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		cache, reference, data := newCache(t)
		countFreeBuffers := func() int {
			cache.buffers.mutex.Lock()
			defer cache.buffers.mutex.Unlock()
			return len(cache.buffers.free)
		}
		for range 3 {
			requireContents(t, cache, reference, data)
			cache.Remove(reference)
			require.Positive(t, countFreeBuffers())
			require.LessOrEqual(t, countFreeBuffers(), downloadConcurrency)
		}
		time.Sleep(bufferRetention)
		synctest.Wait()
		require.Zero(t, countFreeBuffers())
	})
}

// failingStore fails every ranged read of one key with an error that is retried.
type failingStore struct {
	objstore.Store
	failingKey string
}

func (s failingStore) GetRange(ctx context.Context, key string, offset int64, buffer []byte) (int, error) {
	if key == s.failingKey {
		return 0, errors.New("status 500")
	}
	return s.Store.GetRange(ctx, key, offset, buffer)
}

func TestFailingObjectDoesNotBlockOtherDownloads(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		cache, reference, data := newCache(t)
		cache.store = failingStore{cache.store, "failing"}
		cache.LimitDownloads(1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		var failing errgroup.Group
		failing.Go(func() error {
			return cache.Fetch(ctx, catalog.NewFileReference("failing", format.KindSegment, 1, data), nil, 0)
		})
		synctest.Wait()
		require.NoError(t, cache.Fetch(ctx, reference, nil, 0))
		require.ErrorIs(t, failing.Wait(), context.DeadlineExceeded)
	})
}
