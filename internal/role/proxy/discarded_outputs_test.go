package proxy

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// Beyond a node's memory, each output value is a read of its disk.
func TestKnownBugEachShardReadsOutputValuesThatTheMergeDiscards(t *testing.T) {
	const textFieldID, limit = 102, 10
	nodes := startNodes(t, 3)
	var valueCount atomic.Int64
	for _, node := range nodes {
		node.setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
			if len(node.lastRequest.Load().GetOutputFieldIds()) == 0 {
				return response
			}
			var texts column.Column
			keys := column.FromProto(response.GetColumns()[0])
			for range keys.Len() {
				texts.Append([]byte("text"))
				valueCount.Add(1)
			}
			data := &seguepb.ColumnData{FieldId: textFieldID, Data: texts.Data, Offsets: texts.Offsets}
			response.Columns = append(response.Columns, data)
			return response
		})
	}
	collection := makeCollection(nodes[:1], nodes[1:2], nodes[2:])
	fields := &collection.Collection.Schema.Fields
	*fields = append(*fields, &seguepb.Field{Id: textFieldID, Name: "text", Type: schema.TypeString})
	request := makeSearch(0, limit, 1)
	request.OutputFieldIDs = []uint32{textFieldID}
	_, err := newTestReader(t, Config{}, collection).Search(t.Context(), collection, request)
	require.NoError(t, err)
	require.GreaterOrEqual(t, valueCount.Load(), int64(limit))
	if valueCount.Load() > limit {
		err = fmt.Errorf("the nodes have read %d output values for %d hits", valueCount.Load(), limit)
	}
	knownbug.ExpectFailure(t, "BUG-2822", err)
}
