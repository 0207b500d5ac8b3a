package wal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFenceIsFoundAmongTheChunksBeforeASkip(t *testing.T) {
	for fenceSequence, isReplaced := range map[uint64]bool{4: false, 5: true, 9: true, 10: false, 19: false, 30: false} {
		var check fenceCheck
		check.moveTo(5)
		check.recordBatch(Batch{EndSequence: 10})
		check.moveTo(20)
		check.moveTo(30)
		require.Equal(t, isReplaced, check.checkFence(0, fenceSequence) != nil, "fence at sequence %d", fenceSequence)
	}
}

func TestTailKeepsAnOldChunkForTheRetentionAfterItsFlush(t *testing.T) {
	chunks := tail{start: 1, knownStart: 1, evictedEnds: map[uint64]uint64{}}
	chunks.addChunk(nil, 1<<20)
	chunks.addChunk(nil, 1<<20)
	for _, step := range []struct {
		now                           time.Duration
		firstUnflushed, expectedStart uint64
	}{
		{time.Hour, 2, 1},
		{time.Hour + flushedRetention, 3, 1},
		{time.Hour + flushedRetention + 1, 3, 2},
		{time.Hour + 2*flushedRetention + 1, 3, 3},
	} {
		chunks.evictFlushed(step.firstUnflushed, step.now)
		require.Equal(t, step.expectedStart, chunks.start, "at %s", step.now)
	}
}
