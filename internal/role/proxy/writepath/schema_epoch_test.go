package writepath

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/dev/writetest"
	"github.com/segue-db/segue/internal/format/chunk"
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

func TestWriteOfAnEarlierSchemaEpochIsLoggedWhollyOrRefused(t *testing.T) {
	for name, test := range map[string]struct {
		epochs              [2]uint64
		request             milvusapi.WriteRequest
		expectedError       error
		expectedRecordCount int
	}{
		"after both barriers":  {[2]uint64{1, 1}, milvusapi.WriteRequest{}, milvusapi.ErrStaleName, 0},
		"between the barriers": {[2]uint64{0, 1}, milvusapi.WriteRequest{PartitionName: "de"}, nil, 2},
		// The logged part can be that of an earlier attempt, and the partition can have been dropped and created since.
		"a resend into a partition": {
			[2]uint64{0, 1},
			milvusapi.WriteRequest{PartitionName: "de", ResendID: chunk.RequestID{1}},
			milvusapi.ErrOutcomeUnknown, 1,
		},
	} {
		bubble.RunTest(t, func(t *testing.T) {
			logs := &epochLogs{epochs: test.epochs}
			test.request.Collection, test.request.Mutation = writetest.MakeCollection(2), makeMutation()
			_, err := newTestWriter(logs, 2).Write(t.Context(), &test.request)
			require.ErrorIs(t, err, test.expectedError, name)
			require.Equal(t, test.expectedRecordCount, len(logs.records[0])+len(logs.records[1]), name)
		})
	}
}

func TestPartlyLoggedPartialUpsertReadsItsOtherRowsWithTheNewSchema(t *testing.T) {
	logs, collection := &epochLogs{}, writetest.MakeCollection(2)
	logs.appendErrors[1] = []error{wal.ErrConflict, nil}
	changed := proto.CloneOf(collection)
	changed.Collection.Schema.Epoch = 1
	readCount := 0
	_, err := newTestWriter(logs, 2).Write(t.Context(), &milvusapi.WriteRequest{
		Collection: collection, Mutation: makeMutation(),
		ReloadCollection: func(context.Context) *milvusapi.Collection { return changed },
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
