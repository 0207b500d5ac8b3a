package shard_test

import (
	"fmt"
	"strings"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/query/executor"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/storage/filecache"
)

// The labels and the vectors of spilledRowCount rows each exceed the size from which a column has a file.
const spilledRowCount = 9000

func newSpilledReplica(t *testing.T) (*testCluster, *shard.Replica) {
	c := newTestCluster(t, seguepb.DataType_DATA_TYPE_INT64)
	c.labelSuffix = strings.Repeat("-", 40)
	c.writeChunk(testWrite{record.Insert, makeKeyRange(0, spilledRowCount/2)})
	replica := c.loadLatest(wholeRange)
	require.NoError(t, replica.SpillUnflushedRows())
	c.writeChunk(testWrite{record.Insert, makeKeyRange(spilledRowCount/2, spilledRowCount)})
	c.applyLog(replica, c.getEndSequence())
	return c, replica
}

func (c *testCluster) countUnnamedFiles() (fileCount int) {
	for _, mapped := range c.listCacheMappings() {
		if strings.Contains(mapped.Pathname, ".derived") {
			fileCount++
		}
	}
	return fileCount
}

func TestSpilledRowsAreReadUntilTheirLastViewIsReleased(t *testing.T) {
	c, replica := newSpilledReplica(t)
	c.updateIndex(replica)
	var views []*shard.View
	for first := range 3 {
		view, _ := replica.AcquireView()
		for _, columnIndex := range []int{labelColumnIndex, vectorColumnIndex} {
			require.True(t, c.isInCacheFile(unsafe.Pointer(&view.GetUnflushedPart().GetValue(columnIndex, 0)[0])))
		}
		views = append(views, view)
		c.writeChunk(testWrite{record.Upsert, makeKeyRange(first, 100)}, testWrite{record.Delete, []int{200 + first}})
		c.applyLog(replica, c.getEndSequence())
	}
	c.checkReplica(replica)
	c.loadRecords(replica, c.flushLog(2))
	require.False(t, replica.IsSpilled())
	c.checkReplica(replica)
	require.Equal(t, 2, c.countUnnamedFiles())
	for _, view := range views {
		c.checkAllRows(view)
		view.Release()
	}
	require.Eventually(t, func() bool { return c.countUnnamedFiles() == 0 }, time.Minute, time.Millisecond)
}

func TestReadOrLoadFailsIfASpilledValueHasChangedSilently(t *testing.T) {
	search := &seguepb.Search{
		FieldId: vectorFieldID,
		Metric:  seguepb.Metric_METRIC_L2,
		Vectors: column.Cast[byte](makeVector(0)),
		Exact:   true,
	}
	for _, use := range []struct {
		columnIndex int
		filterText  string
		request     *seguepb.ReadRequest
	}{
		{vectorColumnIndex, "", &seguepb.ReadRequest{Search: search, Limit: 1}},
		{labelColumnIndex, "", &seguepb.ReadRequest{OutputFieldIds: []uint32{labelFieldID}, Limit: spilledRowCount}},
		{labelColumnIndex, "label like '%7%'", &seguepb.ReadRequest{Count: true}},
		{labelColumnIndex, "", nil},
	} {
		// The last row is in an incomplete block.
		for _, row := range []int{spilledRowCount/2 + 1, spilledRowCount - 1} {
			t.Run(fmt.Sprint(use.columnIndex, use.filterText, row), func(t *testing.T) {
				c, replica := newSpilledReplica(t)
				view := acquireView(t, replica)
				// The mapping is writable.
				view.GetUnflushedPart().GetValue(use.columnIndex, row)[0] ^= 1
				if use.request == nil {
					flushed := c.flushLog(2)
					err := replica.LoadManifest(t.Context(), flushed.collection, flushed.manifest)
					require.ErrorIs(t, err, filecache.ErrDamaged)
					return
				}
				if use.filterText != "" {
					use.request.Filter, _ = filter.Parse(c.schema, use.filterText, nil)
				}
				response := executor.Execute(t.Context(), []*shard.View{view}, use.request)
				require.Contains(t, response.GetErrorMessage(), filecache.ErrDamaged.Error())
			})
		}
	}
}
