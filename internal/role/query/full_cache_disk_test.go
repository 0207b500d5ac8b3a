package query

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/storage/filecache"
)

// createSpillCache returns a function after which the cache can create no file.
func (f *fixture) createSpillCache() (disableFileCreation func()) {
	directory := filepath.Join(f.t.TempDir(), "cache")
	var err error
	f.component.spillCache, err = filecache.New(directory, f.nodeStore, f.component.env.Logger)
	require.NoError(f.t, err)
	return func() { require.NoError(f.t, errors.Join(os.Remove(directory), os.WriteFile(directory, nil, 0o600))) }
}

func TestSpilledReplicaWithAFullDiskUsesMemoryThatBecomesFree(t *testing.T) {
	runWithMemory(t, func(f *fixture, m *testMemory) {
		f.createSpillCache()()
		f.assignVectorCollection()
		m.heapBytes.Store(f.component.budget.GetHeapLimitBytes(memory.Required))
		require.NoError(f.t, f.getReplica().shard.SpillUnflushedRows())
		f.appendVectorChunks(3)
		time.Sleep(time.Minute)
		require.True(f.t, f.getReplica().shard.IsSpilled())
		require.Equal(f.t, f.logEnd-3, f.getReplica().shard.GetEndSequence())

		m.heapBytes.Store(0)
		time.Sleep(2 * spillRetryDelay)
		f.requireRowCount(true, 3*vectorChunkRowCount)
		require.False(f.t, f.getReplica().shard.IsSpilled())
	})
}

func TestLoadOfSpilledRowsWithAFullDiskUsesMemoryThatBecomesFree(t *testing.T) {
	runWithMemory(t, func(f *fixture, m *testMemory) {
		disableFileCreation := f.createSpillCache()
		f.assignVectorCollection()
		require.NoError(f.t, f.getReplica().shard.SpillUnflushedRows())
		f.appendVectorChunks(5)
		disableFileCreation()
		m.heapBytes.Store(f.component.budget.GetHeapLimitBytes(memory.Essential) - vectorChunkBytes)
		// The manifest has no segments, so the count shows the rows that the load has copied.
		f.assignEmptyFlush(2)
		require.Contains(f.t, f.getReplica().buildReport().GetError(), memory.ErrExhausted.Error())
		require.Contains(f.t, f.getReplica().buildReport().GetError(), shard.ErrSpillFailed.Error())
		f.requireRowCount(true, 5*vectorChunkRowCount)

		m.heapBytes.Store(0)
		time.Sleep(2 * retryDelay)
		require.Empty(f.t, f.getReplica().buildReport().GetError())
		f.requireRowCount(true, 4*vectorChunkRowCount)
	})
}
