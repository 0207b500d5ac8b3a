package shard_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/query/shard"
)

func TestAddedFieldsTakeNoMemoryForEarlierRows(t *testing.T) {
	const rowCount = 1000
	c := newTestCluster(t, seguepb.DataType_DATA_TYPE_INT64)
	c.version = 2
	for chunk := range 3 {
		c.writeChunk(testWrite{record.Insert, makeKeyRange(chunk*rowCount, (chunk+1)*rowCount)})
	}
	c.flushLog(2)
	running, originalCount := c.loadLatest(wholeRange), len(c.schema.GetFields())
	for index, field := range []*seguepb.Field{
		{Type: schema.TypeString, MaxLength: 256, DefaultValue: bytes.Repeat([]byte{'a'}, 256)},
		{Type: schema.TypeInt64, DefaultValue: schema.EncodeInt64(7)},
		{Type: schema.TypeInt64},
		{Type: schema.TypeJSON},
	} {
		field.Name = fmt.Sprint("added", index)
		require.NoError(t, running.ApplyDefinition(c.applyChange(makeAddition(field)).collection))
	}
	requireOneStoredRow := func(replica *shard.Replica) {
		view := acquireView(t, replica)
		require.Equal(t, 3*rowCount, view.CountLiveRows())
		for _, part := range view.Parts {
			for index, field := range c.schema.GetFields()[originalCount:] {
				values := &part.Table.Columns[originalCount+index]
				require.Equal(t, part.RowCount, values.Len())
				require.LessOrEqual(t, cap(values.Data)+4*cap(values.Offsets)+cap(values.Nulls), 1024)
				lastRow := part.RowCount - 1
				require.True(t, schema.IsPaddingValue(field, values.Bytes(lastRow), values.IsNull(lastRow)))
			}
		}
	}
	requireOneStoredRow(running)
	// A new replica pads the log records, and a flush of some of them copies the others.
	requireOneStoredRow(c.loadLatest(wholeRange))
	added := c.schema
	c.schema = c.history[0].collection.GetSchema()
	flushed := c.flushLog(3)
	c.schema = added
	c.loadRecords(running, flushed)
	requireOneStoredRow(running)
}
