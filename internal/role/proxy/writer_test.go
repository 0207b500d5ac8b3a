package proxy

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/format/record/recordv1"
	"github.com/segue-db/segue/internal/format/record/recordv2"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/wal"
)

// memoryLogs is two logs with scripted results.
type memoryLogs struct {
	checkErrors [2]error
	// appendErrors are the results of each log's next appends. The last one repeats.
	appendErrors [2][]error

	mutex   sync.Mutex
	records [2][]wal.Record
}

func (l *memoryLogs) CheckAppend(_ context.Context, log uint32) error { return l.checkErrors[log] }

func (l *memoryLogs) Append(_ context.Context, log uint32, records []wal.Record) (sequence uint64, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if script := l.appendErrors[log]; len(script) > 0 {
		err, l.appendErrors[log] = script[0], script[min(1, len(script)-1):]
	}
	if err == nil {
		l.records[log] = append(l.records[log], records...)
	}
	return 1, err
}

func newTestWriter(t *testing.T, logs *memoryLogs, generation format.Generation) *writer {
	config, err := Config{}.applyDefaults()
	require.NoError(t, err)
	acquireGeneration := func(context.Context) (format.Generation, error) { return generation, nil }
	return newWriter(logs, acquireGeneration, format.Codecs[record.Codec]{recordv1.Codec{}, recordv2.Codec{}}, newMetrics(nil), config)
}

// makeMutation returns 100 rows in which row i has key i%60 and the vector [i].
func makeMutation() record.Mutation {
	rows := schema.NewBatch(makeSchema())
	for row := range 100 {
		rows[0].AppendInt64(int64(row % 60))
		rows[1].Append(column.Cast[byte]([]float32{float32(row)}))
	}
	return record.Mutation{Operation: record.Upsert, Rows: rows}
}

func TestWriteIsSplitByHashRangeInTheGateVersionAndTheLastDuplicateWins(t *testing.T) {
	for generation := range format.Generations {
		logs, collection := &memoryLogs{}, makeCollection(nil, nil, nil, nil)
		w := newTestWriter(t, logs, generation)
		require.NoError(t, w.Write(t.Context(), collection, makeMutation()))
		writtenCount := 0
		for log, records := range logs.records {
			for _, logged := range records {
				assert.Equal(t, format.GetVersion(generation, format.KindRecord), logged.Version)
				mutation, err := record.Decode(w.codecs, makeSchema(), logged.Data)
				require.NoError(t, err)
				require.Equal(t, logged.RowCount, mutation.Rows.Len())
				for row, value := range column.Cast[float32](mutation.Rows[1].Data) {
					key := mutation.Rows.Keys().Bytes(row)
					assert.True(t, schema.ContainsHash(logged.Range, schema.HashKey(key)))
					assert.EqualValues(t, log, collection.Collection.Shards[findShardIndex(collection.Collection.Shards, key)].Log)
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
	assert.Equal(t, [][]uint32{{2, 3, 4, 5}}, splitRows(makeCollection(nil).Collection.Shards, &keys))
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
		"unknown is not resent":  {&memoryLogs{appendErrors: [2][]error{{wal.ErrOutcomeUnknown, nil}, nil}}, milvusapi.ErrOutcomeUnknown, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			err := newTestWriter(t, test.logs, 1).Write(t.Context(), makeCollection(nil, nil), makeMutation())
			assert.ErrorIs(t, err, test.expectedError, name)
			assert.Equal(t, test.expectedRecordCount, len(test.logs.records[0])+len(test.logs.records[1]), name)
		})
	}
}

func TestWriteAboveTheByteLimitIsRefusedBeforeItIsLogged(t *testing.T) {
	logs := &memoryLogs{}
	w := newTestWriter(t, logs, 1)
	require.True(t, w.inFlight.tryAcquire(w.config.MaxWriteBytes))
	assert.ErrorIs(t, w.Write(t.Context(), makeCollection(nil), makeMutation()), milvusapi.ErrUnavailable)
	assert.Empty(t, logs.records[0])
	w.inFlight.release(w.config.MaxWriteBytes)
	assert.NoError(t, w.Write(t.Context(), makeCollection(nil), makeMutation()))
}
