package shard_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/query/shard"
)

// measurePagingAfterFilters returns the work of paging through all rows after filters on pathCount JSON paths.
func measurePagingAfterFilters(t *testing.T, pathCount int) yieldCounter {
	c := newTestCluster(t, seguepb.DataType_DATA_TYPE_INT64)
	details := &seguepb.Field{Id: 200, Name: "details", Type: schema.TypeJSON, Nullable: true}
	c.schema.Fields = append(c.schema.Fields, details)
	c.writeChunk(testWrite{record.Insert, makeKeyRange(0, 20_000)})
	c.flushLog(c.getEndSequence())
	replica := c.loadLatest(wholeRange)
	view, _ := replica.AcquireView()
	for index := range pathCount {
		c.executeRead([]*shard.View{view}, fmt.Sprintf(`details["%d"] == 1`, index), &seguepb.ReadRequest{})
	}
	c.executeRead([]*shard.View{view}, "", &seguepb.ReadRequest{Limit: 1})
	view.Release()
	c.updateIndex(replica)
	view, _ = replica.AcquireView()
	defer view.Release()
	return c.measurePaging(view, "id >= 0")
}

func TestPagingTakesNoMoreWorkAtTheLimitOfScalarIndexes(t *testing.T) {
	require.Less(t, measurePagingAfterFilters(t, 20), 2*measurePagingAfterFilters(t, 0))
}
