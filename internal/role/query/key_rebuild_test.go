package query

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/format/record/recordv1"
	"github.com/segue-db/segue/internal/format/segment/segmentv1"
	"github.com/segue-db/segue/internal/search/keyindex"
)

// blockKeyIndexRebuild assigns a manifest of rowCount rows, and leaves the heap freeBytes while it has a key index.
func (f *fixture) blockKeyIndexRebuild(m *testMemory, rowCount int, freeBytes int64) {
	const storedRowCount = 100
	m.limitBytes.Store(10_000)
	f.loadStoredRows()
	// More than a quarter of new rows exceed the capacity of the key index.
	for range rowCount - storedRowCount {
		f.appendChunk(recordv1.Codec{})
	}
	f.requireRowCount(true, rowCount)
	held := f.getReplica()
	usedBytes := f.component.budget.GetHeapLimitBytes(memory.Essential) - freeBytes
	m.heapBytes.Store(usedBytes)
	m.countReleasedBytes.Store(new(func() int64 {
		if held.shard.LacksKeyIndex() {
			return storedRowCount * keyindex.SetRowBytes
		}
		return 0
	}))
	f.assignManifest(f.commitManifest(segmentv1.Codec{}))
	require.Contains(f.t, held.buildReport().GetError(), memory.ErrExhausted.Error())
	require.False(f.t, held.buildReport().GetIsAtRowLimit())
}

func TestLoadBelowTheRowLimitGetsTheMemoryOfTheKeyIndex(t *testing.T) {
	const rowCount = 130
	// The heap lacks one byte for a second key index, or has none for the deletes of the new segment either.
	for _, freeBytes := range []int64{rowCount*keyindex.SetRowBytes - 1, rowCount * 2} {
		runWithMemory(t, func(f *fixture, m *testMemory) {
			f.blockKeyIndexRebuild(m, rowCount, freeBytes)
			time.Sleep(time.Minute)
			report := f.getReplica().buildReport()
			require.Empty(f.t, report.GetError())
			require.False(f.t, report.GetLagging())
			require.Equal(f.t, report.GetPinnedRevision(), report.GetServingRevision())
			require.False(f.t, f.getReplica().shard.LacksKeyIndex())
			f.requireRowCount(true, rowCount)
		})
	}
}

func TestReplicaThatKeepsLackingMemoryForItsKeyIndexRefusesWritesOnlyAtFirst(t *testing.T) {
	runWithMemory(t, func(f *fixture, m *testMemory) {
		const rowCount = 130
		f.blockKeyIndexRebuild(m, rowCount, 0)
		time.Sleep(keyIndexReleaseTimeout)
		require.True(f.t, f.getReplica().shard.LacksKeyIndex())
		require.True(f.t, f.getReplica().buildReport().GetLagging())
		time.Sleep(time.Minute)
		report := f.getReplica().buildReport()
		require.Equal(f.t, report.GetPinnedRevision(), report.GetServingRevision())
		require.Equal(f.t, errKeyIndexMissing.Error(), report.GetError())
		require.False(f.t, report.GetLagging())
		f.requireRowCount(true, rowCount)

		m.heapBytes.Store(0)
		time.Sleep(2 * retryDelay)
		require.Empty(f.t, f.getReplica().buildReport().GetError())
		require.False(f.t, f.getReplica().buildReport().GetLagging())
	})
}

func TestKeyIndexIsRestoredIfItsReleaseDoesNotUnblockTheLoad(t *testing.T) {
	runWithMemory(t, func(f *fixture, m *testMemory) {
		// The deletes of these rows need more than the key index of the first 100.
		const rowCount = 250
		f.blockKeyIndexRebuild(m, rowCount, 0)
		held, releasedSeconds := f.getReplica(), 0
		for range keyIndexRetentionTime / time.Second {
			if time.Sleep(time.Second); held.shard.LacksKeyIndex() {
				require.True(f.t, held.buildReport().GetLagging())
				releasedSeconds++
			}
		}
		require.InDelta(f.t, keyIndexReleaseTimeout.Seconds(), releasedSeconds, 1)
		require.False(f.t, held.shard.LacksKeyIndex())
		require.Contains(f.t, held.buildReport().GetError(), memory.ErrExhausted.Error())
		f.requireRowCount(true, rowCount)
	})
}
