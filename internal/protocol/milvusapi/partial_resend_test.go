package milvusapi

import (
	"context"
	"maps"
	"slices"
	"sync"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// twoLogBackend has one shard in each of two logs, and delivers no response.
type twoLogBackend struct {
	*rowBackend
	// stateMutex is held by Write, and by the test between its calls.
	stateMutex sync.Mutex
	logsByHash map[uint64]map[uint32]bool
	// isSecondLogDown makes a write reach only log 0.
	isSecondLogDown bool
}

var twoLogShards = []*seguepb.Shard{
	{Id: 1, Log: 0, Range: &seguepb.HashRange{End: schema.HashSpace / 2}},
	{Id: 2, Log: 1, Range: &seguepb.HashRange{Start: schema.HashSpace / 2, End: schema.HashSpace}},
}

func findTestLog(key []byte) uint32 { return uint32(schema.FindShardIndex(twoLogShards, key)) }

func (b *twoLogBackend) Write(ctx context.Context, request *WriteRequest) (WriteResult, error) {
	b.stateMutex.Lock()
	defer b.stateMutex.Unlock()
	request.Collection.Collection.Shards = twoLogShards
	for _, hash := range request.ExcludedContentHashes {
		if logs := b.logsByHash[hash]; logs != nil {
			return WriteResult{}, &EqualWriteError{Logs: slices.Collect(maps.Keys(logs))}
		}
	}
	var rows []uint32
	logs := map[uint32]bool{}
	for row := range request.Rows.Len() {
		if log := findTestLog(request.Rows.Keys().Bytes(row)); log == 0 || !b.isSecondLogDown {
			rows, logs[log] = append(rows, uint32(row)), true
		}
	}
	part := *request
	part.Rows, part.ExcludedContentHashes = request.Rows.Select(rows), nil
	result, err := b.rowBackend.Write(ctx, &part)
	if err == nil {
		maps.Copy(logs, b.logsByHash[request.ContentHash])
		b.logsByHash[request.ContentHash] = logs
	}
	return result, err
}

func TestResendCompletesAWriteThatOnlySomeLogsHave(t *testing.T) {
	var keys [2]int64
	for key := range int64(20) {
		keys[findTestLog(column.Cast[byte]([]int64{key}))] = key
	}
	for _, isLoggedRowReplaced := range []bool{false, true} {
		_, rows := newRowServer(t, false)
		backend := &twoLogBackend{rowBackend: rows, logsByHash: map[uint64]map[uint32]bool{}, isSecondLogDown: true}
		server := NewServer(backend)
		backend.stateMutex.Lock()
		sendUpsert := func() error {
			backend.stateMutex.Unlock()
			defer backend.stateMutex.Lock()
			client := reconnectSDK(t, server, "grpc-python")
			ids := &schemapb.ScalarField{
				Data: &schemapb.ScalarField_LongData{LongData: &schemapb.LongArray{Data: keys[:]}},
			}
			fields := []*schemapb.FieldData{makeScalars("id", ids), makeVectors(2, 1, 1, 1, 1)}
			request := &milvuspb.UpsertRequest{CollectionName: testCollectionName, NumRows: 2, FieldsData: fields}
			return getMutationError(client.Upsert(client.ctx, request))
		}
		replaceRow := func(key int64) { backend.vectors[key] = column.Cast[byte]([]float32{2, 1}) }
		require.NoError(t, sendUpsert())
		require.Equal(t, 1, backend.countRows(1))
		backend.isSecondLogDown = false

		if isLoggedRowReplaced {
			replaceRow(keys[0])
			require.Equal(t, codes.DeadlineExceeded, status.Code(sendUpsert()))
			require.Zero(t, backend.countRows(1))
			continue
		}
		require.NoError(t, sendUpsert())
		require.Equal(t, 2, backend.countRows(1))
		replaceRow(keys[1])
		require.Equal(t, codes.DeadlineExceeded, status.Code(sendUpsert()), "the completed part applies once")
		require.Equal(t, 1, backend.countRows(2))
	}
}
