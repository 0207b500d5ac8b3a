package objstore

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
)

// interruptedStore times out after maxByteCount bytes of each range.
type interruptedStore struct {
	Store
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

func TestReadRangeContinuesAfterTheBytesOfAFailedAttempt(t *testing.T) {
	for length, expected := range map[int]string{2: "12", 6: "123456", 7: "1234567", 9: "123456789", 20: "123456789"} {
		bubble.RunTest(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			store, buffer := interruptedStore{NewMemory(), 3, &atomic.Int64{}}, make([]byte, length)
			require.NoError(t, Create(ctx, store, "key", []byte("0123456789"), nil))
			byteCount, err := ReadRange(ctx, store, "key", 1, buffer)
			require.NoError(t, err)
			require.Equal(t, expected, string(buffer[:byteCount]))
			require.EqualValues(t, len(expected), store.sentBytes.Load())
		})
	}
}
