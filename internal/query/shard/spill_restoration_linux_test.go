package shard_test

import (
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/storage/filecache"
)

func TestSpilledRowsMoveBetweenTheHeapAndTheSameFiles(t *testing.T) {
	c, replica := newSpilledReplica(t)
	fullContext := newBudgetContext(t, func() memory.Priority { return memory.Required })
	require.ErrorIs(t, replica.RestoreSpilledRows(fullContext, 0), memory.ErrExhausted)
	require.True(t, replica.IsSpilled())
	var views []*shard.View
	for step := range 5 {
		isSpilled := step%2 == 1
		if isSpilled {
			require.NoError(t, replica.SpillUnflushedRows())
		} else {
			require.NoError(t, replica.RestoreSpilledRows(t.Context(), 0))
		}
		c.writeChunk(testWrite{record.Upsert, makeKeyRange(step, 700)}, testWrite{record.Delete, []int{800 + step}})
		c.applyLog(replica, c.getEndSequence())
		require.Equal(t, isSpilled, replica.IsSpilled())
		require.Equal(t, 2, c.countUnnamedFiles())
		view, _ := replica.AcquireView()
		for _, columnIndex := range []int{labelColumnIndex, vectorColumnIndex} {
			address := unsafe.Pointer(&view.GetUnflushedPart().GetValue(columnIndex, 0)[0])
			require.Equal(t, isSpilled, c.isInCacheFile(address))
		}
		views = append(views, view)
	}
	c.updateIndex(replica)
	c.checkReplica(replica)
	c.loadRecords(replica, c.flushLog(2))
	for _, view := range views {
		c.checkAllRows(view)
		view.Release()
	}
	require.Eventually(t, func() bool { return c.countUnnamedFiles() == 0 }, time.Minute, time.Millisecond)
}

func TestRestorationFailsIfASpilledValueHasChangedSilently(t *testing.T) {
	for _, columnIndex := range []int{labelColumnIndex, vectorColumnIndex} {
		_, replica := newSpilledReplica(t)
		acquireView(t, replica).GetUnflushedPart().GetValue(columnIndex, spilledRowCount-1)[0] ^= 1
		require.ErrorIs(t, replica.RestoreSpilledRows(t.Context(), 0), filecache.ErrDamaged)
	}
}
