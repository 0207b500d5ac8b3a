package filecache

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/dev/bubble"
)

// residentFile has four full chunks and a partial one.
type residentFile struct {
	*openedFile
	residency  *Residency
	limitBytes atomic.Int64
	expected   []byte
}

func openResidentFile(t *testing.T) *residentFile {
	f := &residentFile{openedFile: openInGroup(t)}
	f.residency, f.expected = f.cache.GetResidency(), slices.Clone(f.Data)
	f.limitBytes.Store(math.MaxInt64)
	f.residency.Enable(func() memory.EvictableLimits {
		return memory.EvictableLimits{MaxBytes: f.limitBytes.Load(), GrowthBytes: f.limitBytes.Load()}
	})
	return f
}

func (f *residentFile) useRange(priority Priority, data []byte) *Range {
	found := FindRanges([]*File{f.File}, priority, data)[0]
	found.MarkUsed(time.Now())
	return found
}

func (f *residentFile) getChunks(first, end int) []byte {
	return f.Data[first*chunkBytes : end*chunkBytes]
}

func (f *residentFile) verifyBytes(data []byte) error {
	return RunGuarded(func() error { return f.group.NewBlockVerifier(f.File).VerifyBytes(data) }, f.group)
}

func TestDamageOfAFileReachesOnlyWhatIsNotResident(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, *residentFile){
		"overwrite": func(t *testing.T, f *residentFile) {
			_, err := f.openWithoutLease(t).WriteAt(make([]byte, len(f.Data)), 0)
			require.NoError(t, err)
		},
		"truncation": func(t *testing.T, f *residentFile) { require.NoError(t, f.openWithoutLease(t).Truncate(0)) },
	} {
		t.Run(name+" of a resident range", func(t *testing.T) {
			f := openResidentFile(t)
			const offset = chunkBytes + 100
			require.True(t, f.useRange(IndexPriority, f.Data[offset:]).MakeResident(t.Context()))
			damage(t, f)
			require.True(t, bytes.Equal(f.expected[offset:], f.Data[offset:]))
			require.NoError(t, f.verifyBytes(f.Data[offset:]))
			require.ErrorIs(t, f.verifyBytes(f.Data[chunkBytes-1:offset]), ErrDamaged)
		})
		t.Run(name+" before the copy", func(t *testing.T) {
			f := openResidentFile(t)
			damage(t, f)
			require.False(t, f.useRange(IndexPriority, f.Data).MakeResident(t.Context()))
			require.ErrorIs(t, <-f.damages, ErrDamaged)
			require.Zero(t, f.residency.GetResidentBytes())
		})
		t.Run(name+" before the eviction", func(t *testing.T) {
			f := openResidentFile(t)
			whole := f.useRange(IndexPriority, f.Data)
			require.True(t, whole.MakeResident(t.Context()))
			damage(t, f)
			require.NoError(t, f.group.VerifyFiles(t.Context()))
			initialCount := GetEvictionCount()
			f.residency.EvictDownTo(0)
			require.False(t, whole.IsResident())
			require.Greater(t, GetEvictionCount(), initialCount)
			require.ErrorIs(t, f.verifyBytes(f.Data[len(f.Data)-8:]), ErrDamaged)
		})
	}
}

func TestFileVerificationFindsDamageOnEitherSideOfAResidentRange(t *testing.T) {
	for _, offset := range []int{chunkBytes - 8, 2 * chunkBytes} {
		f := openResidentFile(t)
		require.True(t, f.useRange(IndexPriority, f.getChunks(1, 2)).MakeResident(t.Context()))
		require.NoError(t, f.group.VerifyFiles(t.Context()))
		zeroBytes(t, f.openWithoutLease(t), offset)
		require.ErrorIs(t, f.group.VerifyFiles(t.Context()), ErrDamaged)
	}
}

func TestEvictedPagesAndDerivedBytesBecomeResident(t *testing.T) {
	f := openResidentFile(t)
	f.evictPages()
	derived := f.Derive(1, chunkBytes+5, emitOnes(chunkBytes+5))
	for _, data := range [][]byte{f.Data, derived} {
		require.True(t, f.useRange(IndexPriority, data).MakeResident(t.Context()))
	}
	zeroBytes(t, f.entry.mappings[1].file, 0)
	require.True(t, bytes.Equal(f.expected, f.Data))
	require.True(t, bytes.Equal(slices.Repeat([]byte{1}, len(derived)), derived))
	f.Close()
	require.Zero(t, f.residency.GetResidentBytes())
	require.Empty(t, f.residency.ranges)
}

func TestUsedRangesAreResidentByRankWithinTheLimit(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		f := openResidentFile(t)
		results, reranked := f.useRange(
			ResultPriority,
			f.getChunks(2, 4),
		), f.useRange(
			RerankPriority,
			f.getChunks(0, 2),
		)
		// The index shares its chunk.
		index := f.useRange(IndexPriority, f.getChunks(1, 2))
		unused := FindRanges([]*File{f.File}, IndexPriority, f.Data[4*chunkBytes:])[0]
		requireResident := func(limitChunks, expectedChunks int64, expected ...*Range) {
			t.Helper()
			f.limitBytes.Store(limitChunks * chunkBytes)
			f.residency.Update(t.Context())
			for position, r := range []*Range{results, reranked, index, unused} {
				require.Equal(t, slices.Contains(expected, r), r.IsResident(), "range %d", position)
			}
			require.Equal(t, expectedChunks*chunkBytes, f.residency.GetResidentBytes())
			require.True(t, bytes.Equal(f.expected, f.Data))
		}
		requireResident(3, 2, index, reranked)
		requireResident(9, 4, index, reranked, results)
		requireResident(1, 1, index)
		requireResident(-1, 0)
		requireResident(3, 2, index, reranked)

		time.Sleep(maxActiveIdleTime + time.Second)
		results.MarkUsed(time.Now())
		requireResident(3, 3, index, results)
		time.Sleep(maxIdleTime - time.Second)
		requireResident(9, 2, results)

		for _, r := range []*Range{index, reranked, results} {
			r.MarkUsed(time.Now())
		}
		f.cache.GetMemoryUsage = func() memory.Usage { return memory.Usage{LimitBytes: uint64(len(f.Data) - 1)} }
		requireResident(9, 1, index)
	})
}

type yielderFunc func()

func (yield yielderFunc) Yield(ctx context.Context) error {
	yield()
	return ctx.Err()
}

func TestEvictionDuringACopyLeavesNoPartOfItsRangeUnverified(t *testing.T) {
	f := openResidentFile(t)
	require.True(t, f.useRange(IndexPriority, f.getChunks(0, 1)).MakeResident(t.Context()))
	whole := f.useRange(IndexPriority, f.Data)
	ctx := context.WithValue(t.Context(), preempt.YielderKey{}, yielderFunc(func() {
		if isCopying := len(f.residency.limiter.Load().copySlot) > 0; isCopying {
			f.residency.EvictDownTo(0)
		}
	}))
	require.False(t, whole.MakeResident(ctx))
	require.Zero(t, f.residency.GetResidentBytes())
	require.True(t, whole.MakeResident(t.Context()))
}

func TestReadersSeeTheSameBytesWhileRangesAreCopiedAndEvicted(t *testing.T) {
	f := openResidentFile(t)
	whole := f.useRange(IndexPriority, f.Data)
	var readers sync.WaitGroup
	var isDone atomic.Bool
	defer readers.Wait()
	defer isDone.Store(true)
	for range 2 {
		readers.Go(func() {
			for offset := 0; !isDone.Load(); offset = (offset + 4099) % len(f.Data) {
				if f.Data[offset] != f.expected[offset] {
					assert.Fail(t, "a byte has changed", "offset %d", offset)
				}
			}
		})
	}
	for range 20 {
		require.True(t, whole.MakeResident(t.Context()))
		f.residency.EvictDownTo(0)
	}
}

func TestPausedCopyOfASmallRangeDelaysNoOther(t *testing.T) {
	f := openResidentFile(t)
	paused, other := f.useRange(IndexPriority, f.getChunks(0, 1)), f.useRange(IndexPriority, f.getChunks(2, 3))
	ctx := context.WithValue(t.Context(), preempt.YielderKey{}, yielderFunc(func() {
		require.Empty(t, f.residency.limiter.Load().copySlot)
		require.True(t, other.MakeResident(t.Context()))
	}))
	require.True(t, paused.MakeResident(ctx))
	require.True(t, other.IsResident())
}
