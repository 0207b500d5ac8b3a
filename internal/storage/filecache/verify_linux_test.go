package filecache

import (
	"context"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/format"
)

type openedFile struct {
	*File
	cache   *Cache
	group   *Group
	damages chan error
	// reopen requires the original bytes from a new Open, and returns the downloaded byte count.
	reopen func() int
}

func openInGroup(t *testing.T) *openedFile {
	cache, reference, data := newCache(t)
	f := &openedFile{cache: cache, damages: make(chan error, 1)}
	f.group = NewGroup(cache, func(err error) { f.damages <- err })
	f.reopen = func() int { return requireContents(t, cache, reference, data) }
	var err error
	f.File, err = f.group.Open(t.Context(), reference, nil)
	require.NoError(t, err)
	t.Cleanup(f.Close)
	return f
}

// openWithoutLease returns a descriptor whose writes the cache is not told of, as with a failing disk.
func (f *openedFile) openWithoutLease(t *testing.T) *os.File {
	mapped := f.entry.mappings[0]
	_, _ = unix.FcntlInt(mapped.file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	mapped.hasLease = false
	writer, err := os.OpenFile(f.entry.path, os.O_WRONLY, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = writer.Close() })
	return writer
}

func zeroBytes(t *testing.T, file *os.File, offset int) {
	_, err := file.WriteAt(make([]byte, 8), int64(offset))
	require.NoError(t, err)
}

func (f *openedFile) evictPages() { evictPages(f.entry.mappings[0].file, f.Data) }

func emitOnes(sizeBytes int) func(func([]byte)) {
	return func(emit func([]byte)) { emit(slices.Repeat([]byte{1}, sizeBytes)) }
}

func TestBackgroundVerificationFindsDamageAtItsRate(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, *openedFile, *os.File){
		"resident page": func(t *testing.T, f *openedFile, writer *os.File) { zeroBytes(t, writer, len(f.Data)-8) },
		"evicted page": func(t *testing.T, f *openedFile, writer *os.File) {
			zeroBytes(t, writer, len(f.Data)-8)
			f.evictPages()
		},
		"truncated page": func(t *testing.T, f *openedFile, writer *os.File) {
			require.NoError(t, writer.Truncate(int64(len(f.Data)-8)))
		},
		"truncated file": func(t *testing.T, _ *openedFile, writer *os.File) {
			require.NoError(t, writer.Truncate(2*partBytes))
		},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.RunTest(t, func(t *testing.T) {
				f := openInGroup(t)
				writer := f.openWithoutLease(t)
				go f.cache.verifyContinuously(t.Context())
				passDuration := passPause + time.Duration(len(f.Data))*time.Second/verifiedBytesPerSecond
				start := time.Now()
				time.Sleep(passDuration + time.Second)
				require.NoError(t, f.group.GetDamage())
				damage(t, f, writer)
				require.NoError(t, writer.Close())
				require.ErrorIs(t, <-f.damages, ErrDamaged)
				require.InDelta(t, 2*passDuration, time.Since(start), float64(time.Millisecond))
				require.ErrorIs(t, RunGuarded(func() error { return nil }, f.group), ErrDamaged)

				require.Equal(t, len(f.Data), f.reopen())
				f.Close()
				require.Zero(t, f.reopen(), "closing the damaged file keeps its replacement")
			})
		})
	}
}

func TestVerificationLoadsNoEvictedPage(t *testing.T) {
	f := openInGroup(t)
	f.evictPages()
	if isMostlyResident(t, f.Data) {
		t.Skip("the file system cannot evict pages")
	}
	require.NoError(t, unix.Madvise(f.Data, unix.MADV_RANDOM))
	require.NotZero(t, format.Checksum(f.Data[5000:9000]))
	require.NoError(t, f.group.VerifyFiles(t.Context()))
	require.False(t, isMostlyResident(t, f.Data))
}

func TestRemovedFileKeepsItsBytes(t *testing.T) {
	f := openInGroup(t)
	require.NoError(t, os.RemoveAll(f.cache.directory))
	f.evictPages()
	require.NoError(t, f.group.VerifyFiles(t.Context()))
	require.Zero(t, f.reopen())
}

func TestTruncationWaitsUntilTheFileIsClosed(t *testing.T) {
	f := openInGroup(t)
	if !f.entry.mappings[0].hasLease {
		t.Skip("the file system has no leases")
	}
	ctx, cancel := context.WithCancel(t.Context())
	var background sync.WaitGroup
	defer background.Wait()
	defer cancel()
	background.Go(func() { f.cache.WatchFiles(ctx) })
	truncations, checksum := make(chan error), format.Checksum(f.Data)
	go func() { truncations <- os.Truncate(f.entry.path, 100) }()
	require.ErrorIs(t, <-f.damages, ErrDamaged)
	require.Equal(t, len(f.Data), f.reopen(), "a file with a waiting writer is not mapped again")
	require.Equal(t, checksum, format.Checksum(f.Data))
	f.Close()
	require.NoError(t, <-truncations)
	require.Zero(t, f.reopen())
}

func TestGuardTurnsOnlyThePanicsOfDamageIntoErrors(t *testing.T) {
	indexByFile := func(f *openedFile) func() error {
		return func() error { return []error{}[f.Data[0]] }
	}
	intact, truncated, zeroed := openInGroup(t), openInGroup(t), openInGroup(t)
	require.Panics(t, func() { _ = RunGuarded(indexByFile(intact), intact.group) })

	require.NoError(t, truncated.openWithoutLease(t).Truncate(0))
	require.ErrorIs(t, RunGuarded(indexByFile(truncated), intact.group, truncated.group), ErrDamaged)
	require.ErrorIs(t, <-truncated.damages, ErrDamaged)

	zeroBytes(t, zeroed.openWithoutLease(t), 0)
	require.ErrorIs(t, RunGuarded(indexByFile(zeroed), zeroed.group), ErrDamaged)
	require.NoError(t, intact.group.GetDamage())
}

func TestDerivedBytesAreSharedAndVerifiedWithTheirFile(t *testing.T) {
	const sizeBytes = partBytes + 5
	f := openInGroup(t)
	derived := f.Derive(1, sizeBytes, emitOnes(sizeBytes))
	require.True(t, slices.Equal(slices.Repeat([]byte{1}, sizeBytes), derived))
	require.Same(t, &derived[0], &f.Derive(1, sizeBytes, nil)[0])
	names, err := os.ReadDir(f.cache.directory)
	require.NoError(t, err)
	require.Len(t, names, 1)
	require.NoError(t, f.group.VerifyFiles(t.Context()))
	zeroBytes(t, f.entry.mappings[1].file, partBytes-8)
	require.ErrorIs(t, f.group.VerifyFiles(t.Context()), ErrDamaged)
	require.Zero(t, f.reopen())
}

func TestDerivedBytesNeedNoDisk(t *testing.T) {
	f := openInGroup(t)
	replaceDirectoryWithFile(t, f.cache)
	require.Equal(t, slices.Repeat([]byte{1}, 1<<16), f.Derive(1, 1<<16, emitOnes(1<<16)))
}

// startLeaseBreak announces a writer of path without waiting for the lease.
func startLeaseBreak(t *testing.T, path string) {
	descriptor, err := unix.Open(path, unix.O_WRONLY|unix.O_NONBLOCK, 0)
	if err == nil {
		_ = unix.Close(descriptor)
		t.Skip("the file system has no leases")
	}
	require.ErrorIs(t, err, unix.EWOULDBLOCK)
}

func TestWriterDuringTheVerificationOfAnOpenIsNoticed(t *testing.T) {
	cache, reference, data := newCache(t)
	requireContents(t, cache, reference, data)
	ctx := context.WithValue(t.Context(), preempt.YielderKey{}, yielderFunc(func() {
		startLeaseBreak(t, cache.getPath(reference))
		cache.checkLeases()
	}))
	file, err := cache.Open(ctx, reference, nil)
	require.NoError(t, err)
	defer file.Close()
	require.ErrorIs(t, context.Cause(file.entry.intact), ErrDamaged)
}

func TestLeaseBreakIsSignaledAfterTheOpeningThreadHasEnded(t *testing.T) {
	cache, reference, _ := newCache(t)
	files, threadID := make(chan *File), 0
	go func() {
		// The runtime ends a thread that is still locked, unless it is the main one.
		runtime.LockOSThread()
		threadID = unix.Gettid()
		file, _ := cache.Open(t.Context(), reference, nil)
		files <- file
	}()
	file := <-files
	require.NotNil(t, file)
	defer file.Close()
	require.Eventually(t, func() bool {
		return threadID == os.Getpid() || unix.Tgkill(os.Getpid(), threadID, 0) != nil
	}, time.Minute, time.Millisecond)
	leaseBreaks := make(chan os.Signal, 1)
	signal.Notify(leaseBreaks, unix.SIGIO)
	defer signal.Stop(leaseBreaks)
	startLeaseBreak(t, cache.getPath(reference))
	require.Eventually(t, func() bool { return len(leaseBreaks) > 0 }, 20*time.Second, time.Millisecond)
}
