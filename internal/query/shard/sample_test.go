package shard_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/query/shard"
)

func TestSampleHasDistinctLiveRowsOfEveryPart(t *testing.T) {
	c, replica := newFlushedCluster(t)
	c.writeChunk(testWrite{record.Delete, makeKeyRange(0, 500)}, testWrite{record.Upsert, makeKeyRange(500, 750)})
	c.applyLog(replica, c.getEndSequence())
	views, unsampled := []*shard.View{acquireView(t, replica)}, map[string]bool{}
	for _, row := range c.getExpectedRows(views...) {
		unsampled[string(c.encodeKey(row.key))] = true
	}
	isLive := maps.Clone(unsampled)
	// Each of these counts returns about 3% of the rows, so one of them stays unsampled with a probability of 1e-25.
	for range 2000 {
		response := c.executeRead(views, "", &seguepb.ReadRequest{Count: true, SampleSize: 16})
		require.EqualValues(t, 500, response.GetCount())
		keys, isSampled := column.FromProto(response.GetColumns()[0]), map[string]bool{}
		require.LessOrEqual(t, keys.Len(), 16)
		for row := range keys.Len() {
			key := string(keys.Bytes(row))
			require.True(t, isLive[key] && !isSampled[key])
			isSampled[key] = true
			delete(unsampled, key)
		}
	}
	require.Empty(t, unsampled)
}
