package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/query/nodeindex"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/storage/filecache"
)

func hasCompactRows(replica *shard.Replica) bool {
	return listMerged(replica, 0)[0].Source.Index.HasCompactRows()
}

func recordCandidates(replica *shard.Replica, count int) {
	nodeindex.GetBinding(replica.PeekView()).RecordCandidates(count)
}

func TestMergedIndexGetsCompactRowsOnlyAfterLongSearches(t *testing.T) {
	c := newSegmentedCluster(t)
	replica := c.loadWithoutUpdates()
	for range 1000 {
		recordCandidates(replica, 100)
	}
	c.updateIndex(replica)
	require.False(t, hasCompactRows(replica))

	// The index now has rows of segments that have left.
	c.writeChunk(testWrite{record.Delete, makeKeyRange(300, 400)}, testWrite{record.Upsert, makeKeyRange(1000, 1050)})
	c.flushLog(c.getEndSequence())
	c.loadRecords(replica, c.compactSegments(c.getEndSequence(), selectAll))
	recordCandidates(replica, 100_000)
	c.updateIndex(replica)
	require.True(t, hasCompactRows(replica))
	c.checkReads(replica)

	c.loadRecords(replica, c.compactSegments(c.getEndSequence(), selectAll))
	require.True(t, hasCompactRows(replica), "a compaction keeps them")
	c.checkReads(replica)

	// A restarted replica has them before its first search.
	index := nodeindex.New(c.schema)
	index.SetExternalUses(nil, &seguepb.FilterUses{Uses: c.indexes[replica].ListUnsharedUses()})
	require.True(t, hasCompactRows(c.loadInto(index, wholeRange, 0)))
}

func TestCompactRowsAreNotBuiltFromDamagedBytes(t *testing.T) {
	for _, version := range []format.Version{1, 2} {
		c := newTestCluster(t, seguepb.DataType_DATA_TYPE_INT64)
		c.trainCodebook(2000)
		// Only a sorted segment has refined rows that a merged index can address.
		c.sortsByList = true
		f := loadDamageFixture(t, c, version)
		if refined := f.view.Parts[0].Vectors[vectorColumnIndex].GetRefinedRows(); version == 2 {
			flipMappedBit(t, &refined[len(refined)/2])
		} else {
			f.damageValue(t, vectorColumnIndex)
		}
		recordCandidates(f.replica, 100_000)
		require.ErrorIs(t, c.indexes[f.replica].Update(t.Context(), f.replica), filecache.ErrDamaged)
		require.False(t, hasCompactRows(f.replica))
	}
}
