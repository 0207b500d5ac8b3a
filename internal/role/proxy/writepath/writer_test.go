package writepath

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/dev/writetest"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/format/record/recordv1"
	"github.com/segue-db/segue/internal/format/record/recordv2"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/wal"
)

const testTimeout = 20 * time.Second

// memoryLogs is two logs with scripted results.
type memoryLogs struct {
	checkErrors [2]error
	// appendErrors are the results of each log's next appends. The last one repeats.
	appendErrors [2][]error

	mutex      sync.Mutex
	records    [2][]wal.Record
	events     []string
	requestIDs []chunk.RequestID
}

func (l *memoryLogs) CheckAppend(_ context.Context, log uint32) error { return l.checkErrors[log] }

func (*memoryLogs) IsAwaitingOwner(uint32) bool { return false }

func (l *memoryLogs) addEvent(event string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.events = append(l.events, event)
}

func (l *memoryLogs) AcquireToken(context.Context, *wal.Request) error {
	l.addEvent("token")
	return nil
}

func (l *memoryLogs) AppendIf(_ context.Context, request *wal.Request) (sequence uint64, err error) {
	l.addEvent(fmt.Sprint("append ", len(request.KeyHashes)/16))
	l.mutex.Lock()
	defer l.mutex.Unlock()
	log := request.Log
	if script := l.appendErrors[log]; len(script) > 0 {
		err, l.appendErrors[log] = script[0], script[min(1, len(script)-1):]
	}
	if err == nil {
		l.records[log] = append(l.records[log], request.Records...)
	}
	l.requestIDs = append(l.requestIDs, request.ID)
	request.MayBeLogged = request.MayBeLogged || errors.Is(err, wal.ErrOutcomeUnknown)
	return 1, err
}

func newTestWriter(logs LogAppender, generation format.Generation) *Writer {
	newCounter := func() prometheus.Counter { return prometheus.NewCounter(prometheus.CounterOpts{Name: "test"}) }
	return NewWriter(Config{
		Logs:              logs,
		AcquireGeneration: func(context.Context) (format.Generation, error) { return generation, nil },
		Codecs:            format.Codecs[record.Codec]{recordv1.Codec{}, recordv2.Codec{}},
		Metrics: Metrics{
			RecordResult: func(context.Context, time.Duration, error) {},
			Overloads:    newCounter(), Conflicts: newCounter(), WrittenRows: newCounter(),
		},
		MaxWriteBytes: 256 << 20,
		RetryTimeout:  10 * time.Second,
	})
}

// makeMutation returns 100 rows in which row i has key i%60 and the vector [i].
func makeMutation() record.Mutation {
	rows := schema.NewBatch(writetest.MakeSchema())
	for row := range 100 {
		rows[0].AppendInt64(int64(row % 60))
		rows[1].Append(column.Cast[byte]([]float32{float32(row)}))
	}
	return record.Mutation{Operation: record.Upsert, Rows: rows}
}

func writeMutation(t *testing.T, w *Writer, collection *milvusapi.Collection) error {
	_, err := w.Write(t.Context(), &milvusapi.WriteRequest{Collection: collection, Mutation: makeMutation()})
	return err
}

func TestWriteIsSplitByHashRangeInTheGateVersionAndTheLastDuplicateWins(t *testing.T) {
	for generation := range format.Generations {
		logs, collection := &memoryLogs{}, writetest.MakeCollection(4)
		w := newTestWriter(logs, generation)
		require.NoError(t, writeMutation(t, w, collection))
		writtenCount := 0
		for log, records := range logs.records {
			for _, logged := range records {
				assert.Equal(t, format.GetVersion(generation, format.KindRecord), logged.Version)
				mutation, err := record.Decode(w.config.Codecs, writetest.MakeSchema(), logged.Data)
				require.NoError(t, err)
				require.Equal(t, logged.RowCount, mutation.Rows.Len())
				for row, value := range column.Cast[float32](mutation.Rows[1].Data) {
					key := mutation.Rows.Keys().Bytes(row)
					assert.True(t, schema.ContainsHash(logged.Range, schema.HashKey(key)))
					assert.EqualValues(
						t,
						log,
						collection.Collection.Shards[schema.FindShardIndex(collection.Collection.Shards, key)].Log,
					)
					assert.EqualValues(t, int(value)%60, mutation.Rows.Keys().Int64(row))
					assert.GreaterOrEqual(t, value, float32(40))
					writtenCount++
				}
			}
		}
		assert.Equal(t, 60, writtenCount)
	}
}

func TestDuplicateStringKeysKeepTheirLastRow(t *testing.T) {
	var keys column.Column
	for _, key := range []string{"a", "", "ab", "a", "b", ""} {
		keys.Append([]byte(key))
	}
	assert.Equal(t, [][]uint32{{2, 3, 4, 5}}, splitRows(writetest.MakeCollection(1).Collection.Shards, &keys))
}

func TestWriteIsRetryableOnlyIfNoLogCanHaveAcceptedAnyPart(t *testing.T) {
	for name, test := range map[string]struct {
		logs                *memoryLogs
		expectedError       error
		expectedRecordCount int
	}{
		"one check fails":        {&memoryLogs{checkErrors: [2]error{nil, wal.ErrBackpressure}}, milvusapi.ErrUnavailable, 0},
		"both logs refuse":       {&memoryLogs{appendErrors: [2][]error{{wal.ErrNoOwner}, {wal.ErrBackpressure}}}, milvusapi.ErrUnavailable, 0},
		"one log refuses twice":  {&memoryLogs{appendErrors: [2][]error{nil, {wal.ErrBackpressure, wal.ErrNoOwner, nil}}}, nil, 2},
		"one log always refuses": {&memoryLogs{appendErrors: [2][]error{nil, {wal.ErrBackpressure}}}, milvusapi.ErrOutcomeUnknown, 1},
		"unknown and refused":    {&memoryLogs{appendErrors: [2][]error{{wal.ErrNoOwner}, {wal.ErrOutcomeUnknown}}}, milvusapi.ErrOutcomeUnknown, 0},
		"both names are stale":   {&memoryLogs{appendErrors: [2][]error{{wal.ErrCollectionDropped}, {wal.ErrCollectionDropped}}}, milvusapi.ErrStaleName, 0},
		"one name is stale":      {&memoryLogs{appendErrors: [2][]error{nil, {wal.ErrCollectionDropped}}}, milvusapi.ErrOutcomeUnknown, 1},
		"both always conflict":   {&memoryLogs{appendErrors: [2][]error{{wal.ErrConflict}, {wal.ErrConflict}}}, milvusapi.ErrUnavailable, 0},
		"one always conflicts":   {&memoryLogs{appendErrors: [2][]error{{wal.ErrConflict}, nil}}, milvusapi.ErrOutcomeUnknown, 1},
		"unknown is not resent":  {&memoryLogs{appendErrors: [2][]error{{wal.ErrOutcomeUnknown, nil}, nil}}, milvusapi.ErrOutcomeUnknown, 1},
	} {
		bubble.RunTest(t, func(t *testing.T) {
			err := writeMutation(t, newTestWriter(test.logs, 1), writetest.MakeCollection(2))
			assert.ErrorIs(t, err, test.expectedError, name)
			if errors.Is(err, milvusapi.ErrOutcomeUnknown) {
				assert.NotRegexp(t, "not logged|this attempt wrote no row", err.Error(), name)
			}
			assert.Equal(t, test.expectedRecordCount, len(test.logs.records[0])+len(test.logs.records[1]), name)
		})
	}
}

func TestWriteToADamagedCollectionIsRefusedBeforeItIsLogged(t *testing.T) {
	logs, collection := &memoryLogs{}, writetest.MakeCollection(1)
	collection.Damage = "collections/1/record is damaged"
	err := writeMutation(t, newTestWriter(logs, 1), collection)
	assert.ErrorIs(t, err, milvusapi.ErrUnavailable)
	assert.ErrorContains(t, err, collection.GetDamage())
	assert.Empty(t, logs.records[0])
}

func TestOverloadedCollectionRefusesWritesOnlyWhileTheProxyHasALeader(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		logs, overloaded := &memoryLogs{}, writetest.MakeCollection(1)
		overloaded.Overloaded = true
		w := newTestWriter(logs, 1)
		w.ObserveReport(&seguepb.NodeReport{DirectiveRevision: 1})
		err := writeMutation(t, w, overloaded)
		assert.ErrorIs(t, err, milvusapi.ErrBackpressure)
		assert.Empty(t, logs.records[0])
		assert.NoError(t, writeMutation(t, w, writetest.MakeCollection(1)))
		time.Sleep(2 * time.Second)
		assert.NoError(t, writeMutation(t, w, overloaded))
	})
}

func TestWriteAboveTheByteLimitIsRefusedBeforeItIsLogged(t *testing.T) {
	logs := &memoryLogs{}
	w := newTestWriter(logs, 1)
	w.admission.inFlightBytes.Add(int64(w.config.MaxWriteBytes))
	w.admission.smallBytes.Add(int64(w.config.MaxWriteBytes))
	assert.ErrorIs(t, writeMutation(t, w, writetest.MakeCollection(1)), milvusapi.ErrUnavailable)
	assert.Empty(t, logs.records[0])
	w.admission.inFlightBytes.Add(-int64(w.config.MaxWriteBytes))
	w.admission.smallBytes.Add(-int64(w.config.MaxWriteBytes))
	assert.NoError(t, writeMutation(t, w, writetest.MakeCollection(1)))
}

func TestEachTokenPrecedesItsPingAndItsReadAndCoversAllRows(t *testing.T) {
	script := []error{wal.ErrConflict, nil}
	for dependsOnRead, expected := range map[bool][]string{
		false: {"token", "ping", "append 60", "token", "ping", "append 60"},
		true:  {"token", "ping", "read", "append 60", "token", "ping", "read", "append 60"},
	} {
		logs := &memoryLogs{appendErrors: [2][]error{script}}
		w := newTestWriter(logs, 2)
		w.confirmCaller = func(context.Context) error { logs.addEvent("ping"); return nil }
		request := &milvusapi.WriteRequest{Collection: writetest.MakeCollection(1), Mutation: makeMutation()}
		if dependsOnRead {
			request.ReadRows = func(context.Context) (column.Batch, error) { logs.addEvent("read"); return makeMutation().Rows, nil }
		}
		result, err := w.Write(t.Context(), request)
		require.NoError(t, err)
		assert.Equal(t, expected, logs.events)
		assert.Equal(t, 60, result.RowCount)
		assert.Len(t, slices.Compact(logs.requestIDs), 1)
	}
}

func TestRereadDoesNotWriteALoggedPartAgain(t *testing.T) {
	logs := &memoryLogs{appendErrors: [2][]error{nil, {wal.ErrConflict, nil}}}
	result, err := newTestWriter(logs, 2).Write(t.Context(), &milvusapi.WriteRequest{
		Collection: writetest.MakeCollection(2), Mutation: record.Mutation{Operation: record.Upsert},
		ReadRows: func(context.Context) (column.Batch, error) { return makeMutation().Rows, nil },
	})
	require.NoError(t, err)
	assert.Equal(t, 60, result.RowCount)
	assert.Len(t, logs.records[0], 1)
	assert.Len(t, logs.records[1], 1)
}

func (*memoryLogs) AppendInBatches(context.Context, []*wal.Request) bool { return false }

func (*memoryLogs) ReserveKeys(context.Context, *wal.Request) error { return nil }

func (*memoryLogs) ReleaseKeys(*wal.Request) {}

func (*memoryLogs) HasRequestPrefix(context.Context, *wal.Request) (bool, error) { return false, nil }

func (*memoryLogs) RuleOutRequests(_ context.Context, lookups []*wal.Request, _ bool) []bool {
	return make([]bool, len(lookups))
}

func (*memoryLogs) ForgetRequestPrefix(*wal.Request) {}

func (*memoryLogs) FindRequest(context.Context, *wal.Request) (bool, error) { return false, nil }

func (*memoryLogs) AnnouncePendingResponse(*wal.Request, func() bool) {}

func (*memoryLogs) AppendChain(context.Context, *wal.Request, []*wal.Request) int { return 0 }

func (*memoryLogs) SendNotice(context.Context, *wal.Request) error { return nil }

func (*memoryLogs) FindOldestRequest(context.Context, *wal.Request) (bool, error) { return false, nil }
