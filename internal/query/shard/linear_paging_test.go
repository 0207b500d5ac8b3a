package shard_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/query/executor"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
)

// yieldCounter measures the work that the checkpoints of reads report.
type yieldCounter int

func (c *yieldCounter) Yield(context.Context) error {
	*c++
	return nil
}

const pagedSegmentRows = 4000

// loadInterleavedSegments returns a view of segments that each span all keys. The serials follow the segments.
func loadInterleavedSegments(t *testing.T, segmentCount int) (*testCluster, *shard.View) {
	c := newTestCluster(t, seguepb.DataType_DATA_TYPE_INT64)
	for segment := range segmentCount {
		keys := make([]int, pagedSegmentRows)
		for index := range keys {
			keys[index] = index*segmentCount + segment
		}
		c.writeChunk(testWrite{record.Insert, keys})
		c.flushLog(c.getEndSequence())
	}
	replica := c.loadLatest(wholeRange)
	view, _ := replica.AcquireView()
	c.executeRead([]*shard.View{view}, "serial > 0", &seguepb.ReadRequest{Limit: 1})
	view.Release()
	c.updateIndex(replica)
	view, _ = replica.AcquireView()
	t.Cleanup(view.Release)
	return c, view
}

// measurePaging returns the work of reading the rows that match text in pages, and checks their keys.
func (c *testCluster) measurePaging(view *shard.View, text string) (work yieldCounter) {
	response := c.executeRead([]*shard.View{view}, text, &seguepb.ReadRequest{})
	expectedKeys := column.Cast[int64](response.GetColumns()[0].GetData())
	ctx, keys := context.WithValue(c.t.Context(), preempt.YielderKey{}, &work), []int64{-1}
	for previousCount := 0; len(keys) > previousCount; {
		previousCount = len(keys)
		expression, err := filter.Parse(c.schema, fmt.Sprintf("%s and id > %d", text, keys[len(keys)-1]), nil)
		require.NoError(c.t, err)
		page := executor.Execute(ctx, []*shard.View{view}, &seguepb.ReadRequest{Filter: expression, Limit: 500})
		require.Empty(c.t, page.GetErrorMessage())
		keys = append(keys, column.Cast[int64](page.GetColumns()[0].GetData())...)
	}
	require.Equal(c.t, expectedKeys, keys[1:], text)
	return work
}

func TestPagingWithAFilterTakesLinearWork(t *testing.T) {
	const growth = 8
	small, smallView := loadInterleavedSegments(t, 4)
	large, largeView := loadInterleavedSegments(t, 4*growth)
	// The last filter has all its matches in the first segments.
	for _, text := range []string{"serial % 10 == 1", "serial > 0", fmt.Sprintf("serial + 0 < %d", 2*pagedSegmentRows)} {
		smallWork, largeWork := small.measurePaging(smallView, text), large.measurePaging(largeView, text)
		t.Log(text, smallWork, largeWork)
		require.Less(t, largeWork, 2*growth*smallWork, text)
	}
}
