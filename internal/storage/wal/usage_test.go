package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/chunk"
)

func TestReportOfAShardStartsAfterItsPrunedSections(t *testing.T) {
	for name, isListed := range map[string]bool{"flush sequence decreases": true, "directory lacks it": false} {
		t.Run(name, func(t *testing.T) {
			var usage usageTable
			addSection := func(sequence uint64) {
				section := chunk.Section{CollectionID: testCollection, Range: lowerRange, Length: 10, RowCount: 1}
				usage.addChunk(
					&chunk.Index{Identity: chunk.Identity{Sequence: sequence}, Sections: []chunk.Section{section}},
				)
			}
			addSection(5)
			var shards []*seguepb.ShardLogState
			if isListed {
				shards = append(shards, makeShard(testCollection, 7))
			}
			usage.pruneFlushed(shards, func(uint64) bool { return isListed })
			require.Zero(t, usage.totalBytes)
			require.EqualValues(t, 6, usage.measureShard(makeShard(testCollection, 2)).GetFlushSequence())

			addSection(8)
			usage.pruneFlushed(nil, func(uint64) bool { return true })
			measured := usage.measureShard(makeShard(testCollection, 2))
			require.EqualValues(t, 6, measured.GetFlushSequence())
			require.EqualValues(t, 1, measured.GetUnflushedRows())
			require.EqualValues(t, 7, usage.measureShard(makeShard(testCollection, 7)).GetFlushSequence())
			require.EqualValues(t, 2, usage.measureShard(makeShard(testCollection+1, 2)).GetFlushSequence())
		})
	}
}
