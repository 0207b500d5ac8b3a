package filecache

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func storeSmallFile(t *testing.T, cache *Cache, number int) *seguepb.FileReference {
	key := fmt.Sprint("small", number)
	require.NoError(t, objstore.Create(t.Context(), cache.store, key, []byte(key), nil))
	return catalog.NewFileReference(key, format.KindSegment, 1, []byte(key))
}

func countCacheDescriptors(t *testing.T, cache *Cache) (descriptorCount int) {
	descriptors, err := os.ReadDir("/proc/self/fd")
	require.NoError(t, err)
	for _, descriptor := range descriptors {
		if target, _ := os.Readlink("/proc/self/fd/" + descriptor.Name()); strings.Contains(target, cache.directory) {
			descriptorCount++
		}
	}
	return descriptorCount
}

func TestFilesBeyondTheDescriptorLimitStayMappedAndVerified(t *testing.T) {
	const descriptorLimit, derivedBytes = 20, 1 << 16
	cache, _, _ := newCache(t)
	cache.resources.setLimits(descriptorLimit, readMappingLimit)
	group := NewGroup(cache, nil)
	var files []*File
	for number := range descriptorLimit {
		reference := storeSmallFile(t, cache, number)
		file, err := group.Open(t.Context(), reference, nil)
		require.NoError(t, err)
		require.Equal(t, reference.GetKey(), string(file.Data))
		require.Equal(t, bytes.Repeat([]byte{1}, derivedBytes), file.Derive(1, derivedBytes, emitOnes(derivedBytes)))
		require.Len(t, file.entry.listMappings(), 2)
		files = append(files, file)
	}
	require.Equal(t, descriptorLimit*fileDescriptorPercent/100, countCacheDescriptors(t, cache))
	require.Zero(t, cache.anonymousBytes.Load())
	require.NoError(t, group.VerifyFiles(t.Context()))

	// The last file has no lease, which would block this write.
	last := files[len(files)-1]
	require.NoError(t, os.WriteFile(last.entry.path, make([]byte, len(last.Data)), 0o600))
	require.ErrorIs(t, group.NewBlockVerifier(last).VerifyBytes(last.Data), ErrDamaged)
	for _, file := range files {
		file.Close()
	}
	require.Zero(t, cache.resources.descriptorCount.Load())
	require.Zero(t, cache.resources.mappingCount.Load())
}

func TestWaitingDownloadsHoldNoDescriptors(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const descriptorLimit = 40
		cache, _, _ := newCache(t)
		cache.resources.setLimits(descriptorLimit, readMappingLimit)
		resume := make(chan struct{})
		var downloads sync.WaitGroup
		for number := range descriptorLimit {
			reference := storeSmallFile(t, cache, number)
			downloads.Go(func() {
				assert.NoError(t, cache.Fetch(t.Context(), reference, func(context.Context, int) error {
					<-resume
					return nil
				}, 0))
			})
		}
		synctest.Wait()
		assert.Equal(t, descriptorLimit*loadDescriptorPercent/100, countCacheDescriptors(t, cache))
		close(resume)
		downloads.Wait()
	})
}

func TestOpenIsRefusedAtTheMappingLimitAfterResidentRangesAreEvicted(t *testing.T) {
	f := openResidentFile(t)
	var mappingLimit atomic.Int64
	mappingLimit.Store(50)
	f.cache.resources.setLimits(1000, func() (int64, error) { return mappingLimit.Load(), nil })
	resident := f.useRange(IndexPriority, f.Data)
	require.True(t, resident.MakeResident(t.Context()))
	for number := 0; ; number++ {
		require.Less(t, number, 50)
		reference := storeSmallFile(t, f.cache, number)
		file, err := f.cache.Open(t.Context(), reference, nil)
		if err == nil {
			t.Cleanup(file.Close)
			continue
		}
		require.ErrorContains(t, err, "vm.max_map_count")
		require.False(t, resident.IsResident())
		require.False(t, resident.MakeResident(t.Context()))
		mappingLimit.Store(100)
		require.NoError(t, f.cache.Fetch(t.Context(), reference, nil, 0))
		return
	}
}
