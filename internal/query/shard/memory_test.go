package shard_test

import (
	"bytes"
	"fmt"
	"math"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const (
	memoryTestRowCount = 50_000
	// toleratedBytes is below one byte per row, the least that a decoded column takes.
	toleratedBytes = memoryTestRowCount * 3 / 4
)

// measureLoad returns the heap bytes that a load of the latest manifest allocates, which bound both its peak and
// what it retains. It takes the least of several loads, because background work of other tests only adds bytes.
func (c *testCluster) measureLoad(check func(*shard.View)) uint64 {
	leastBytes := uint64(math.MaxUint64)
	for range 3 {
		c.cache = newTestCache(c.t, c.store)
		for _, file := range catalog.ListFiles(c.getLatest().manifest.GetContents()) {
			require.NoError(c.t, c.cache.Fetch(c.t.Context(), file, nil, 0))
		}
		replica := c.newReplica(wholeRange)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		c.loadRecords(replica, c.getLatest())
		runtime.ReadMemStats(&after)
		leastBytes = min(leastBytes, after.TotalAlloc-before.TotalAlloc)
		view, _ := replica.AcquireView()
		check(view)
		view.Release()
	}
	return leastBytes
}

func requireNoGrowth(t *testing.T, measure func(version format.Version) uint64) {
	oldBytes, newBytes := measure(1), measure(2)
	t.Logf("version 1 allocates %d bytes, and version 2 %d", oldBytes, newBytes)
	require.LessOrEqual(t, newBytes, oldBytes+toleratedBytes)
}

func appendTestValue(values *column.Column, field *seguepb.Field, row int) {
	switch {
	case field.GetNullable() && row%3 == 0:
		values.AppendNull()
	case values.Width == 1:
		values.AppendBool(row%5 == 0)
	case values.Width == 8:
		values.AppendInt64(int64(row % 100))
	case field.GetType() == seguepb.DataType_DATA_TYPE_STRING:
		values.Append(bytes.Repeat([]byte{'a'}, row%100))
	default:
		values.Append(fmt.Appendf(nil, "[%d]", row))
	}
}

// commitScalarSegment commits one segment of the key and field, and returns the field's values.
func (c *testCluster) commitScalarSegment(field *seguepb.Field) *column.Column {
	c.schema.Fields = []*seguepb.Field{schema.FindPrimaryKey(c.schema), field}
	rows := segment.NewBatch(c.schema)
	for row := range memoryTestRowCount {
		rows[0].Append(c.encodeKey(row))
		appendTestValue(&rows[1], field, row)
		rows[2].AppendInt64(int64(row))
	}
	files, err := testCodecs.Segments[c.version-1].Encode(c.schema, rows)
	require.NoError(c.t, err)
	stored := &seguepb.Segment{Id: "segment", RowCount: memoryTestRowCount, Range: wholeRange}
	for _, file := range files {
		stored.Files = append(stored.Files, c.storeFile(format.KindSegment, c.version, file.Data))
	}
	c.commit(func(_ *seguepb.CollectionRecord, contents *seguepb.ShardContents) {
		contents.Segments = append(contents.Segments, stored)
	})
	return &rows[1]
}

func TestVersion2ColumnsLoadWithNoMoreHeapThanVersion1(t *testing.T) {
	for fieldType := seguepb.DataType_DATA_TYPE_BOOL; fieldType <= seguepb.DataType_DATA_TYPE_ARRAY; fieldType++ {
		for _, isNullable := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/nullable=%t", fieldType, isNullable), func(t *testing.T) {
				field := &seguepb.Field{
					Id:        labelFieldID,
					Name:      "value",
					Type:      fieldType,
					Nullable:  isNullable,
					MaxLength: 100,
				}
				requireNoGrowth(t, func(version format.Version) uint64 {
					c := newTestCluster(t, seguepb.DataType_DATA_TYPE_INT64)
					c.version = version
					expected := c.commitScalarSegment(field)
					return c.measureLoad(func(view *shard.View) {
						loaded, actual := &view.Parts[0].Table.Columns[1], schema.NewColumn(field)
						for row := range loaded.Len() {
							actual.AppendRow(loaded, row)
						}
						require.Equal(t, *expected, actual)
						require.Equal(t, len(expected.Data), loaded.CountValueBytes())
					})
				})
			})
		}
	}
}

func TestVersion2KeysTombstonesAndIndexesLoadWithNoMoreHeapThanVersion1(t *testing.T) {
	for _, keyType := range []seguepb.DataType{seguepb.DataType_DATA_TYPE_INT64, seguepb.DataType_DATA_TYPE_STRING} {
		t.Run(keyType.String(), func(t *testing.T) {
			requireNoGrowth(t, func(version format.Version) uint64 {
				c := newTestCluster(t, keyType)
				c.version = version
				c.trainCodebook(2000)
				for first := range 2 {
					c.writeChunk(
						testWrite{record.Upsert, makeKeyRange(first*10_000, first*10_000+memoryTestRowCount/2)},
					)
					c.flushLog(c.getEndSequence())
				}
				require.NotEmpty(t, c.getLatest().manifest.GetContents().GetTombstoneFiles())
				return c.measureLoad(
					func(view *shard.View) { require.Equal(t, 10_000+memoryTestRowCount/2, view.CountLiveRows()) },
				)
			})
		})
	}
}
