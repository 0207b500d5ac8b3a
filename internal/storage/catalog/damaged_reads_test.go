package catalog

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// damagingStore changes another byte in each of the next responses for one key.
type damagingStore struct {
	objstore.Store
	key         string
	damageCount atomic.Int32
}

func (s *damagingStore) Get(ctx context.Context, key string) ([]byte, string, error) {
	data, etag, err := s.Store.Get(ctx, key)
	if key == s.key && err == nil {
		if remainingCount := s.damageCount.Add(-1); remainingCount >= 0 {
			data = slices.Clone(data)
			data[len(data)-1-int(remainingCount)] ^= 1
		}
	}
	return data, etag, err
}

func (s *damagingStore) GetRange(ctx context.Context, key string, offset int64, buffer []byte) (int, error) {
	data, _, err := s.Get(ctx, key)
	return copy(buffer, data[min(offset, int64(len(data))):]), err
}

func TestDamagedResponseIsNotTakenForACorruptFile(t *testing.T) {
	store, data := &damagingStore{Store: objstore.NewMemory(), key: "file"}, []byte("contents")
	require.NoError(t, objstore.Create(t.Context(), store, store.key, data, nil))
	file := &seguepb.FileReference{Key: store.key, SizeBytes: uint64(len(data)), Checksum: format.Checksum(data)}
	store.damageCount.Store(1)
	require.NoError(t, VerifyFile(t.Context(), store, file))
	file.Checksum++
	require.ErrorIs(t, VerifyFile(t.Context(), store, file), format.ErrCorrupt)
}

func TestDamagedResponsesAreNotTakenForAnEmptyRecord(t *testing.T) {
	for damageCount := int32(1); damageCount <= maxCorruptReadCount; damageCount++ {
		ctx, store := t.Context(), &damagingStore{Store: objstore.NewMemory(), key: LogOwnersKey}
		records := New(store)
		_, err := records.UpdateLogOwners(ctx, func(owners map[uint32]*seguepb.LogOwner) error {
			owners[0] = &seguepb.LogOwner{NodeId: "log-1"}
			return nil
		})
		require.NoError(t, err)
		store.damageCount.Store(damageCount)
		nodeIDs, err := records.RemoveLogOwners(ctx, func(*seguepb.LogOwner) bool { return false })
		if damageCount == maxCorruptReadCount {
			require.ErrorContains(t, err, "different invalid bytes")
			require.False(t, IsUnreadable(err))
		} else {
			require.NoError(t, err)
			require.Equal(t, []string{"log-1"}, nodeIDs)
		}
	}
}

func TestDamagedResponseDoesNotLowerATrimPoint(t *testing.T) {
	ctx, store := t.Context(), &damagingStore{Store: objstore.NewMemory(), key: FormatTrimKey(0)}
	_, err := New(store).RaiseTrimPoint(ctx, 0, 500)
	require.NoError(t, err)
	mirror := newMirror(t, store)
	store.damageCount.Store(1)
	trimPoint, err := mirror.RaiseTrimPoint(ctx, 0, 1)
	require.NoError(t, err)
	require.EqualValues(t, 500, trimPoint)
}

func TestLostCounterOfAutomaticKeysContinuesFromItsShadow(t *testing.T) {
	ctx, store := t.Context(), objstore.NewMemory()
	// The counter is then years ahead of the clock, as it is for a proxy whose clock is behind.
	const count = 1 << 55
	var end int64
	for range 3 {
		first, err := New(store).AllocateIDs(ctx, count)
		require.NoError(t, err)
		require.GreaterOrEqual(t, first, end)
		end = first + count
		require.NoError(t, objstore.Delete(ctx, store, AutoIDKey))
	}
}
