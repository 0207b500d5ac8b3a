package shard_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/query/nodeindex"
	"github.com/segue-db/segue/internal/query/shard"
)

func TestFirstLoadDefersOrderedCodesAndCompactRowsUntilUpdate(t *testing.T) {
	c := newSegmentedCluster(t)
	peer := c.loadWithoutUpdates()
	c.searchWithFilter(peer, "serial > 5")
	recordCandidates(peer, 100_000)
	index := nodeindex.New(c.schema)
	index.SetExternalUses(nil, &seguepb.FilterUses{Uses: c.indexes[peer].ListUnsharedUses()})
	replica, err := index.NewReplica(t.Context(), shard.Config{
		Schema: c.schema, Shard: &seguepb.Shard{Id: 2, Range: wholeRange}, Codecs: testCodecs, Files: c,
		Codebooks: c.codebooks, DefersOptionalWork: true,
	})
	require.NoError(t, err)
	defer replica.Close()
	c.indexes[replica] = index
	require.NoError(t, c.loadLatestUnder(t.Context(), replica))
	require.Nil(t, c.findOrderedCodes(replica))
	require.False(t, hasCompactRows(replica))
	c.checkReads(replica)

	require.NoError(t, replica.PrepareSegments(t.Context()))
	c.updateIndex(replica)
	require.NotNil(t, c.findOrderedCodes(replica))
	require.True(t, hasCompactRows(replica))
	c.checkReads(replica)
}
