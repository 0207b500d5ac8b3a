package writepath

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/dev/writetest"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/wal"
)

// epochLogs refuses the appends below the schema epoch of their log.
type epochLogs struct {
	memoryLogs
	epochs [2]uint64
}

func (l *epochLogs) AppendIf(ctx context.Context, request *wal.Request) (uint64, error) {
	if request.SchemaEpoch < l.epochs[request.Log] {
		return 0, wal.ErrSchemaOutdated
	}
	return l.memoryLogs.AppendIf(ctx, request)
}

// makeEpochReloader returns a ReloadCollection for a change to epoch 1.
func makeEpochReloader(hasSameMeaning bool) func(context.Context) (*milvusapi.Collection, column.Batch) {
	return func(context.Context) (*milvusapi.Collection, column.Batch) {
		if !hasSameMeaning {
			return nil, nil
		}
		changed := writetest.MakeCollection(2)
		changed.Collection.Schema.Epoch = 1
		return changed, nil
	}
}

func TestRefusedPartIsEncodedFromTheReloadedRows(t *testing.T) {
	for _, checksKeys := range []bool{false, true} {
		logs, keys := &epochLogs{epochs: [2]uint64{0, 1}}, column.Cast[int64](makeMutation().Rows.Keys().Data)
		request := &milvusapi.WriteRequest{
			Collection: writetest.MakeCollection(2),
			Mutation:   record.Mutation{Operation: record.Upsert, Rows: writetest.MakeRows(1, keys...)},
			ReloadCollection: func(ctx context.Context) (*milvusapi.Collection, column.Batch) {
				changed, _ := makeEpochReloader(true)(ctx)
				return changed, writetest.MakeRows(2, keys...)
			},
		}
		if checksKeys {
			request.CheckKeys = func(context.Context, *column.Column) error { return nil }
		}
		w := newTestWriter(logs, 2)
		result, err := w.Write(t.Context(), request)
		require.NoError(t, err)
		require.Equal(t, 60, result.RowCount)
		for log, records := range logs.records {
			require.Len(t, records, 1)
			mutation, err := record.Decode(w.config.Codecs, writetest.MakeSchema(), records[0].Data)
			require.NoError(t, err)
			require.EqualValues(t, log+1, column.Cast[float32](mutation.Rows[1].Data)[0])
		}
	}
}

func TestWriteOfAnEarlierSchemaEpochContinuesOnlyWithTheSameMeaning(t *testing.T) {
	for name, test := range map[string]struct {
		epochs              [2]uint64
		hasSameMeaning      bool
		expectedError       error
		expectedRecordCount int
	}{
		"after both barriers":             {[2]uint64{1, 1}, true, milvusapi.ErrStaleName, 0},
		"between the barriers":            {[2]uint64{0, 1}, true, nil, 2},
		"with another meaning":            {[2]uint64{0, 1}, false, milvusapi.ErrOutcomeUnknown, 1},
		"with a change after each reload": {[2]uint64{0, 2}, true, milvusapi.ErrOutcomeUnknown, 1},
	} {
		for _, resendID := range []chunk.RequestID{{}, {1}} {
			bubble.RunTest(t, func(t *testing.T) {
				logs := &epochLogs{epochs: test.epochs}
				_, err := newTestWriter(logs, 2).Write(t.Context(), &milvusapi.WriteRequest{
					Collection: writetest.MakeCollection(2), Mutation: makeMutation(), ResendID: resendID,
					ReloadCollection: makeEpochReloader(test.hasSameMeaning),
				})
				require.ErrorIs(t, err, test.expectedError, name)
				require.Equal(t, test.expectedRecordCount, len(logs.records[0])+len(logs.records[1]), name)
			})
		}
	}
}

func TestPartThatFollowsAReadIsNotLoggedUnderALaterEpochThanThatRead(t *testing.T) {
	for _, isDelete := range []bool{false, true} {
		for _, hasSameMeaning := range []bool{false, true} {
			logs, readCount := &epochLogs{epochs: [2]uint64{0, 1}}, 0
			request := &milvusapi.WriteRequest{
				Collection: writetest.MakeCollection(2), Mutation: makeMutation(),
				ReloadCollection: makeEpochReloader(hasSameMeaning),
			}
			if isDelete {
				request.Mutation = record.Mutation{Operation: record.Delete}
				request.ReadRows = func(context.Context) (column.Batch, error) {
					readCount++
					return makeMutation().Rows[:1], nil
				}
			} else {
				request.MergeRows = func(_ context.Context, keys *column.Column) (column.Batch, error) {
					readCount++
					return writetest.MakeRows(1, column.Cast[int64](keys.Data)...), nil
				}
			}
			_, err := newTestWriter(logs, 2).Write(t.Context(), request)
			if hasSameMeaning {
				require.NoError(t, err)
				require.Equal(t, []int{2, 1}, []int{readCount, len(logs.records[1])})
			} else {
				require.ErrorIs(t, err, milvusapi.ErrOutcomeUnknown)
				require.Empty(t, logs.records[1])
			}
		}
	}
}

func TestDeleteByFilterWithoutALoggedPartContinuesUnderALaterEpoch(t *testing.T) {
	logs := &epochLogs{epochs: [2]uint64{1, 1}}
	result, err := newTestWriter(logs, 2).Write(t.Context(), &milvusapi.WriteRequest{
		Collection: writetest.MakeCollection(2), Mutation: record.Mutation{Operation: record.Delete},
		ReloadCollection: makeEpochReloader(true),
		ReadRows:         func(context.Context) (column.Batch, error) { return makeMutation().Rows[:1], nil },
	})
	require.NoError(t, err)
	require.Equal(t, 60, result.RowCount)
}

func TestPartlyLoggedPartialUpsertReadsItsOtherRowsWithTheNewSchema(t *testing.T) {
	logs, collection := &epochLogs{}, writetest.MakeCollection(2)
	logs.appendErrors[1] = []error{wal.ErrConflict, nil}
	changed := proto.CloneOf(collection)
	changed.Collection.Schema.Epoch = 1
	readCount := 0
	_, err := newTestWriter(logs, 2).Write(t.Context(), &milvusapi.WriteRequest{
		Collection: collection, Mutation: makeMutation(),
		ReloadCollection: func(context.Context) (*milvusapi.Collection, column.Batch) { return changed, nil },
		MergeRows: func(_ context.Context, keys *column.Column) (column.Batch, error) {
			if readCount++; readCount == 2 {
				logs.epochs = [2]uint64{1, 1}
				return nil, milvusapi.ErrStaleName
			}
			return writetest.MakeRows(1, column.Cast[int64](keys.Data)...), nil
		},
	})
	require.NoError(t, err)
	require.Equal(t, 3, readCount)
	require.Len(t, logs.records[1], 1)
}
