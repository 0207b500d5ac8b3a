package writepath

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/dev/writetest"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

func TestCollectionAtTheRowLimitAcceptsOnlyDeletes(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		logs, collection := &memoryLogs{}, writetest.MakeCollection(1)
		collection.IsAtRowLimit = true
		w := newTestWriter(logs, 1)
		w.ObserveReport(&seguepb.NodeReport{DirectiveRevision: 1})
		require.ErrorIs(t, writeMutation(t, w, collection), milvusapi.ErrBackpressure)
		require.Empty(t, logs.records[0])

		deletion := record.Mutation{Operation: record.Delete, Rows: makeMutation().Rows[:1]}
		_, err := w.Write(t.Context(), &milvusapi.WriteRequest{Collection: collection, Mutation: deletion})
		require.NoError(t, err)
		require.Len(t, logs.records[0], 1)
	})
}

func TestCollectionUnderBackpressureAcceptsAPartlyLoggedWrite(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		logs, collection := &memoryLogs{}, writetest.MakeCollection(1)
		collection.IsAtRowLimit, collection.Overloaded = true, true
		w := newTestWriter(logs, 1)
		w.ObserveReport(&seguepb.NodeReport{DirectiveRevision: 1})
		request := &milvusapi.WriteRequest{Collection: collection, Mutation: makeMutation(), IsPartlyLogged: true}
		_, err := w.Write(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, logs.records[0], 1)
	})
}
