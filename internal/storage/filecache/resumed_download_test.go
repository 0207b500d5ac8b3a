package filecache

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// interruptedStore times out after maxByteCount bytes of each range.
type interruptedStore struct {
	objstore.Store
	maxByteCount int
	sentBytes    *atomic.Int64
}

func (s interruptedStore) GetRange(ctx context.Context, key string, offset int64, buffer []byte) (int, error) {
	byteCount, err := s.Store.GetRange(ctx, key, offset, buffer[:min(len(buffer), s.maxByteCount)])
	s.sentBytes.Add(int64(byteCount))
	if err == nil && byteCount == s.maxByteCount && byteCount < len(buffer) {
		err = context.DeadlineExceeded
	}
	return byteCount, err
}

func TestDownloadFinishesIfNoAttemptTransfersAWholePart(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		cache, reference, data := newCache(t)
		var sentBytes atomic.Int64
		cache.store = interruptedStore{cache.store, partBytes / 3, &sentBytes}
		file, err := cache.Open(ctx, reference, nil)
		require.NoError(t, err)
		defer file.Close()
		require.True(t, slices.Equal(data, file.Data))
		require.EqualValues(t, len(data), sentBytes.Load())
	})
}
