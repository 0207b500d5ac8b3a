package filecache

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// runWithFailingWrites fails the writes of job beyond maxFileBytes with EFBIG. The limit applies to the whole
// process, so no test of this package may be parallel.
func runWithFailingWrites(t *testing.T, maxFileBytes int, job func()) {
	var original unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_FSIZE, &original))
	require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: uint64(maxFileBytes), Max: original.Max}))
	defer func() { require.NoError(t, unix.Setrlimit(unix.RLIMIT_FSIZE, &original)) }()
	job()
}

func TestFileIsKeptInMemoryIfItsWriteFails(t *testing.T) {
	cache, reference, data := newCache(t)
	runWithFailingWrites(t, len(data)/2, func() {
		file, err := cache.Open(t.Context(), reference, nil)
		require.NoError(t, err)
		defer file.Close()
		require.True(t, slices.Equal(data, file.Data))
		require.EqualValues(t, len(data), cache.anonymousBytes.Load())
	})
	require.DirExists(t, cache.directory)
	require.NoFileExists(t, cache.getPath(reference)+partialSuffix)
}

func TestDerivedBytesAreKeptInMemoryIfTheirWriteFails(t *testing.T) {
	const sizeBytes = 4 << 20
	f := openInGroup(t)
	runWithFailingWrites(t, sizeBytes/2, func() {
		require.True(t, slices.Equal(slices.Repeat([]byte{1}, sizeBytes), f.Derive(1, sizeBytes, emitOnes(sizeBytes))))
	})
	require.Empty(t, f.entry.derived)
}
