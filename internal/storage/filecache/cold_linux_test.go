package filecache

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const coldValueBytes = 3072

type coldFixture struct {
	cache    *Cache
	group    *Group
	file     *File
	data     []byte
	verifier BlockVerifier
	batch    ColdBatch
}

// newColdFixture opens a file of sizeBytes, lowers the memory limit to limitPercent of it, and evicts its pages.
func newColdFixture(t testing.TB, sizeBytes, limitPercent int) *coldFixture {
	f, store := &coldFixture{data: make([]byte, sizeBytes)}, objstore.NewMemory()
	_, _ = rand.NewChaCha8([32]byte{}).Read(f.data)
	require.NoError(t, objstore.Create(t.Context(), store, "file", f.data, nil))
	var err error
	f.cache, err = New(t.TempDir(), store, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	var fileSystem unix.Statfs_t
	if require.NoError(t, unix.Statfs(f.cache.directory, &fileSystem)); fileSystem.Type == unix.TMPFS_MAGIC {
		t.Skip("tmpfs cannot evict pages")
	}
	f.group = NewGroup(f.cache, nil)
	f.file, err = f.group.Open(t.Context(), catalog.NewFileReference("file", format.KindSegment, 2, f.data), nil)
	require.NoError(t, err)
	t.Cleanup(f.file.Close)
	f.file.DisableReadahead()
	f.verifier = f.group.NewBlockVerifier(f.file)
	limitMemory(f.cache, uint64(sizeBytes*limitPercent/100))
	f.cache.updateReadMode()
	f.evictPages()
	return f
}

func (f *coldFixture) evictPages() { evictPages(f.verifier.mappings[0].source.file, f.file.Data) }

func (f *coldFixture) getValue(offset int) []byte { return f.file.Data[offset:][:coldValueBytes] }

func (f *coldFixture) readValues(t testing.TB, priority Priority, offsets ...int) [][]byte {
	f.batch.Reset()
	for _, offset := range offsets {
		f.batch.AddValue(&f.verifier, f.getValue(offset), priority)
	}
	return f.batch.ReadValues(t.Context())
}

func TestDirectReadsReturnTheirValuesAndLoadNoPage(t *testing.T) {
	const sizeBytes = 2*partBytes + 123
	f := newColdFixture(t, sizeBytes, 40)
	require.True(t, f.group.HasColdValues())
	offsets := []int{0, sizeBytes - coldValueBytes}
	for index := 1; len(offsets) < MaxColdValues; index++ {
		offsets = append(offsets, index*200_003)
	}
	for index, value := range f.readValues(t, ResultPriority, offsets...) {
		require.Equal(t, f.data[offsets[index]:][:coldValueBytes], value)
		require.False(t, isInPageCache(f.getValue(offsets[index])))
	}
	require.NoError(t, f.group.GetDamage())
}

func TestValueThatIsLikelyToBeReadAgainEntersThePageCache(t *testing.T) {
	for name, test := range map[string]struct {
		limitPercent, earlierReadCount int
		priority                       Priority
	}{
		"most values fit into memory": {90, 0, ResultPriority},
		"a frequent value":            {40, 1, ResultPriority},
		"a narrow column":             {40, 0, IndexPriority},
	} {
		f := newColdFixture(t, partBytes, test.limitPercent)
		for range test.earlierReadCount {
			require.NotNil(t, f.readValues(t, test.priority, 100_000)[0], name)
		}
		require.Nil(t, f.readValues(t, test.priority, 100_000)[0], name)
		require.True(t, isInPageCache(f.getValue(100_000)), name)
	}
}

func TestDirectReadWithAnotherChecksumFailsItsGroup(t *testing.T) {
	f := newColdFixture(t, partBytes, 40)
	// A write to the file would wait for its lease.
	f.verifier.mappings[0].prefixes[(coldValueBytes+BlockBytes)/BlockBytes]++
	f.readValues(t, ResultPriority, 1)
	require.ErrorIs(t, f.group.GetDamage(), ErrDamaged)
}

func TestLowerMemoryLimitDropsResultPagesAndKeepsResidentOnes(t *testing.T) {
	f := newColdFixture(t, 4*chunkBytes, 200)
	require.False(t, f.group.HasColdValues())
	residency := f.cache.GetResidency()
	residency.Enable(func() memory.EvictableLimits {
		return memory.EvictableLimits{MaxBytes: chunkBytes, GrowthBytes: chunkBytes}
	})
	FindRanges([]*File{f.file}, ResultPriority, f.file.Data)
	keys := FindRanges([]*File{f.file}, IndexPriority, f.file.Data[:1])[0]
	keys.MarkUsed(f.cache.created)
	residency.Update(t.Context())
	require.True(t, slices.Equal(f.data, f.file.Data))

	limitMemory(f.cache, chunkBytes)
	residency.Update(t.Context())
	require.True(t, keys.IsResident())
	require.False(t, isMostlyResident(t, f.file.Data[chunkBytes:]))
	require.True(t, slices.Equal(f.data, f.file.Data))
}

// BenchmarkColdValues reads and verifies the 11 finalists of a search from the disk.
func BenchmarkColdValues(b *testing.B) {
	const sizeBytes, valueCount, iterationsPerEviction = 512 << 20, 11, 200
	for _, method := range []struct {
		name         string
		limitPercent int
	}{{"faults", 200}, {"buffered", 90}, {"direct", 40}} {
		b.Run(method.name, func(b *testing.B) {
			f, random := newColdFixture(b, sizeBytes, method.limitPercent), rand.New(rand.NewPCG(1, 2))
			offsets := make([]int, valueCount)
			for iteration := 1; b.Loop(); iteration++ {
				for index := range offsets {
					offsets[index] = random.IntN(sizeBytes/coldValueBytes) * coldValueBytes
				}
				copies := make([][]byte, valueCount)
				if f.group.HasColdValues() {
					copies = f.readValues(b, ResultPriority, offsets...)
				}
				for index, offset := range offsets {
					if copies[index] == nil {
						require.NoError(b, f.verifier.VerifyBytes(f.getValue(offset)))
					}
				}
				if iteration%iterationsPerEviction == 0 {
					b.StopTimer()
					f.evictPages()
					b.StartTimer()
				}
			}
		})
	}
}

func TestDroppingResultPagesLeavesNarrowColumnsInThePageCache(t *testing.T) {
	f := newColdFixture(t, 4*chunkBytes, 40)
	residency := f.cache.GetResidency()
	residency.Enable(func() memory.EvictableLimits { return memory.EvictableLimits{} })
	const keyBytes = 100_000
	FindRanges([]*File{f.file}, IndexPriority, f.file.Data[:keyBytes])
	FindRanges([]*File{f.file}, ResultPriority, f.file.Data[keyBytes:])
	residency.Update(t.Context())
	require.True(t, isInPageCache(f.getValue(0)))
	require.True(t, isInPageCache(f.getValue(keyBytes-coldValueBytes)))
	require.False(t, isMostlyResident(t, f.file.Data[chunkBytes:]))
}

func TestResultPagesAreDroppedAgainOnlyAboveALimitThatTheKernelDoesNotEnforce(t *testing.T) {
	f := newColdFixture(t, 4*chunkBytes, 40)
	residency := f.cache.GetResidency()
	residency.Enable(func() memory.EvictableLimits { return memory.EvictableLimits{} })
	FindRanges([]*File{f.file}, ResultPriority, f.file.Data)
	residency.Update(t.Context())
	require.True(t, slices.Equal(f.data, f.file.Data))
	residency.Update(t.Context())
	require.True(t, isMostlyResident(t, f.file.Data))

	f.cache.GetMemoryUsage = func() memory.Usage { return memory.Usage{LimitBytes: chunkBytes, ExcessBytes: 1} }
	residency.Update(t.Context())
	require.False(t, isMostlyResident(t, f.file.Data))
}

func TestAnIndexDisplacesTheChunkOfANarrowColumnIfTheFilesExceedTheMemory(t *testing.T) {
	f := newColdFixture(t, 4*chunkBytes, 40)
	residency := f.cache.GetResidency()
	residency.Enable(func() memory.EvictableLimits {
		return memory.EvictableLimits{MaxBytes: chunkBytes, GrowthBytes: chunkBytes}
	})
	var ranges []*Range
	for _, data := range [][]byte{f.file.Data[:100_000], f.file.Data[chunkBytes : 2*chunkBytes]} {
		added := FindRanges([]*File{f.file}, IndexPriority, data)[0]
		added.MarkUsed(f.cache.created)
		residency.Update(t.Context())
		require.True(t, added.IsResident())
		ranges = append(ranges, added)
	}
	require.False(t, ranges[0].IsResident())
	require.True(t, isInPageCache(f.getValue(0)))
}
