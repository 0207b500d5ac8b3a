package shard_test

import (
	"runtime"
	"testing"
	"weak"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/query/nodeindex"
	"github.com/segue-db/segue/internal/query/shard"
)

func TestCompactionReleasesTheEarlierMergedIndexAndItsSegments(t *testing.T) {
	c := newSegmentedCluster(t)
	replica := c.loadWithoutUpdates()
	var indexes []weak.Pointer[nodeindex.Merged]
	var segments []weak.Pointer[shard.RowSet]
	for range 3 {
		indexes = append(indexes, weak.Make(listMerged(replica, 0)[0].Merged))
		segments = append(segments, weak.Make(replica.PeekView().Parts[0].GetOrigin()))
		c.loadRecords(replica, c.compactSegments(c.getEndSequence(), selectAll))
	}
	// The contents of a sync.Pool survive one collection.
	runtime.GC()
	runtime.GC()
	for index := range indexes {
		require.True(t, indexes[index].Value() == nil, "merged index %d is retained", index)
		require.True(t, segments[index].Value() == nil, "a segment of manifest %d is retained", index)
	}
	c.checkReads(replica)
}

func TestRebuildEstimateIncludesCopiedColumnsAndCompactRows(t *testing.T) {
	c := newSegmentedCluster(t)
	replica := c.loadWithoutUpdates()
	merged := listMerged(replica, 0)[0].Source.Index
	codeBytes := c.indexes[replica].EstimateRebuildBytes()
	const keyIndexAndDeleteBytes = 10 * 6 * segmentKeyCount
	require.Greater(t, codeBytes, len(merged.GetLayout().Codes)+keyIndexAndDeleteBytes)

	recordCandidates(replica, 100_000)
	c.updateIndex(replica)
	compactBytes := c.indexes[replica].EstimateRebuildBytes()
	require.Equal(t, codeBytes+merged.GetCompactBytes(), compactBytes)

	c.checkReads(replica)
	c.updateIndex(replica)
	require.Greater(t, c.indexes[replica].EstimateRebuildBytes(), compactBytes)
}
