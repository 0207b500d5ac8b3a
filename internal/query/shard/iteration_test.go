package shard_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
)

// readIterationPage returns every row that matches text, and the fingerprint of these rows.
func (c *testCluster) readIterationPage(
	iterationID uint64, text string, replicas ...*shard.Replica,
) (serials []int64, fingerprint uint32) {
	var views []*shard.View
	for _, replica := range replicas {
		view, _ := replica.AcquireView()
		defer view.Release()
		views = append(views, view)
	}
	expression, err := filter.Parse(c.schema, text, nil)
	require.NoError(c.t, err)
	response := c.executeRead(views, text, &seguepb.ReadRequest{
		Limit: 2000, Iteration: &seguepb.Iteration{Id: iterationID, Filter: expression},
		Search: &seguepb.Search{
			FieldId: vectorFieldID, Metric: seguepb.Metric_METRIC_L2, Vectors: column.Cast[byte](makeVector(0)), Exact: true,
		},
	})
	require.NotNil(c.t, response.Fingerprint)
	return column.Cast[int64](response.GetColumns()[1].GetData()), response.GetFingerprint()
}

func TestIterationKeepsItsRowsThroughWritesAndConversion(t *testing.T) {
	c, replica := newFlushedCluster(t)
	c.writeChunk(testWrite{record.Upsert, makeKeyRange(990, 1010)})
	c.applyLog(replica, c.getEndSequence())
	firstSerials, firstFingerprint := c.readIterationPage(1, "", replica)
	require.Len(t, firstSerials, 1010)

	c.writeChunk(testWrite{record.Upsert, makeKeyRange(900, 1005)}, testWrite{record.Delete, []int{3}})
	c.flushLog(c.getEndSequence())
	c.version = 2
	c.loadRecords(replica, c.compactSegments(c.getEndSequence(), selectAll))
	serials, fingerprint := c.readIterationPage(1, "", replica)
	require.Equal(t, firstSerials, serials)
	require.Equal(t, firstFingerprint, fingerprint)

	serials, fingerprint = c.readIterationPage(2, "", replica)
	require.Len(t, serials, 1009)
	require.NotEqual(t, firstFingerprint, fingerprint)
}

func TestFingerprintDependsOnlyOnTheMatchingKeysAndVectors(t *testing.T) {
	c, replica := newFlushedCluster(t)
	text := schema.FindPrimaryKey(c.schema).GetName() + " < 500"
	_, expected := c.readIterationPage(1, text, replica)

	c.writeChunk(testWrite{record.Upsert, makeKeyRange(500, 600)})
	c.flushLog(c.getEndSequence())
	c.version = 2
	c.compactSegments(c.getEndSequence(), selectAll)
	lower := c.loadLatest(&seguepb.HashRange{End: schema.HashSpace / 2})
	upper := c.loadLatest(&seguepb.HashRange{Start: schema.HashSpace / 2, End: schema.HashSpace})
	_, fingerprint := c.readIterationPage(1, text, lower, upper)
	require.Equal(t, expected, fingerprint, "after a conversion and a split")

	c.writeChunk(testWrite{record.Upsert, []int{499}})
	_, fingerprint = c.readIterationPage(1, text, c.loadLatest(wholeRange))
	require.NotEqual(t, expected, fingerprint)
}

func TestIterationReleasesItsViewWhenIdleOrClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, replica := newFlushedCluster(t)
		view := replica.PeekView()
		c.readIterationPage(1, "", replica)
		c.readIterationPage(2, "", replica)
		time.Sleep(shard.IterationIdleTimeout / 2)
		c.readIterationPage(1, "", replica)
		require.EqualValues(t, 3, view.CountReferences())
		time.Sleep(shard.IterationIdleTimeout/2 + 2*shard.IterationSweepPeriod)
		require.EqualValues(t, 2, view.CountReferences())
		replica.Close()
		time.Sleep(2 * shard.IterationSweepPeriod)
		require.Zero(t, view.CountReferences())
	})
}
