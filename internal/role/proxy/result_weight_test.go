package proxy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

func TestReadOfLongStringsIsWeighedByItsAnswer(t *testing.T) {
	const textFieldID = 102
	nodes := startNodes(t, 1)
	nodes[0].setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
		var texts column.Column
		for range testRowCount {
			texts.Append(make([]byte, bytesPerReadWeight/4))
		}
		data := &seguepb.ColumnData{FieldId: textFieldID, Data: texts.Data, Offsets: texts.Offsets}
		response.Columns = append(response.Columns, data)
		return response
	})
	collection := makeCollection(nodes)
	fields := &collection.Collection.Schema.Fields
	*fields = append(*fields, &seguepb.Field{Id: textFieldID, Name: "text", Type: schema.TypeString})
	r := newTestReader(t, Config{MaxConcurrentReads: testRowCount / 4}, collection)
	options := milvusapi.ReadOptions{OutputFieldIDs: []uint32{textFieldID}, Limit: testRowCount}

	require.True(t, r.inFlight.tryAcquire(1))
	_, err := r.Query(t.Context(), collection, options)
	require.ErrorIs(t, err, errReadOverload)

	r.inFlight.release(1)
	rows, err := r.Query(t.Context(), collection, options)
	require.NoError(t, err)
	require.Equal(t, testRowCount, rows.Len())
	require.Zero(t, r.inFlight.used.Load())
}
