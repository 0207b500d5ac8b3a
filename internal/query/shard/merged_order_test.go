package shard_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/query/nodeindex"
)

func TestMergedIndexDoesNotDependOnTheOrderOfShardsOrSegments(t *testing.T) {
	c := newSegmentedCluster(t)
	loadCodes := func(first, second *seguepb.HashRange) []byte {
		index := nodeindex.New(c.schema)
		c.loadInto(index, first, 1)
		return listMerged(c.loadInto(index, second, 1), 0)[0].Source.Index.GetLayout().Codes
	}
	expected := loadCodes(halfRanges[0], halfRanges[1])
	require.True(t, slices.Equal(expected, loadCodes(halfRanges[1], halfRanges[0])))
	c.commit(func(_ *seguepb.CollectionRecord, contents *seguepb.ShardContents) { slices.Reverse(contents.Segments) })
	require.True(t, slices.Equal(expected, loadCodes(halfRanges[0], halfRanges[1])))
}
