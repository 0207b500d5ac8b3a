package filecache

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// BenchmarkFile measures the steps by which a file of a segment's size becomes resident.
func BenchmarkFile(b *testing.B) {
	data, store := make([]byte, 64<<20), objstore.NewMemory()
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	require.NoError(b, objstore.Create(b.Context(), store, "file", data, nil))
	reference := catalog.NewFileReference("file", format.KindSegment, 1, data)
	cache, err := New(b.TempDir(), store, slog.New(slog.DiscardHandler))
	require.NoError(b, err)
	cache.GetResidency().Enable(func() memory.EvictableLimits {
		return memory.EvictableLimits{MaxBytes: math.MaxInt64, GrowthBytes: math.MaxInt64}
	})
	openFile := func(b *testing.B) *File {
		file, err := cache.Open(b.Context(), reference, nil)
		require.NoError(b, err)
		b.SetBytes(int64(len(data)))
		return file
	}
	b.Run("download", func(b *testing.B) {
		for b.Loop() {
			cache.Remove(reference)
			openFile(b).Close()
		}
	})
	b.Run("reopen", func(b *testing.B) {
		for b.Loop() {
			openFile(b).Close()
		}
	})
	b.Run("copy", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			file := openFile(b)
			whole := FindRanges([]*File{file}, IndexPriority, file.Data)[0]
			whole.MarkUsed(time.Now())
			b.StartTimer()
			require.True(b, whole.MakeResident(b.Context()))
			file.Close()
		}
	})
}
