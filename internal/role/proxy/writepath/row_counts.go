package writepath

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/wal"
)

// The row count of a call is a request ID without records in the collection's first log: its hash, and then the count.

func makeRowCountRequest(collection *milvusapi.Collection, callHash uint64, rowCount int) *wal.Request {
	request := &wal.Request{Log: listLogs(collection)[0], CollectionID: collection.GetCollection().GetId()}
	binary.LittleEndian.PutUint64(request.ID[:], callHash)
	binary.LittleEndian.PutUint64(request.ID[wal.RequestIDPrefixBytes:], uint64(rowCount))
	return request
}

// RecordRowCount implements milvusapi.ResendBackend.
func (w *Writer) RecordRowCount(ctx context.Context, collection *milvusapi.Collection, callHash uint64, rowCount int) {
	// A call whose connection has broken is the one that is repeated.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), w.config.RetryTimeout)
	defer cancel()
	// After a failure, a repetition reports an unknown outcome.
	codec, err := w.acquireCodec(ctx)
	if err != nil {
		return
	}
	request := makeRowCountRequest(collection, callHash, rowCount)
	request.PaddingVersion, request.StartTime = codec.Version(), time.Now()
	for range maxTokenCount {
		if w.logs.AcquireToken(ctx, request) != nil {
			return
		}
		if _, err := w.logs.AppendIf(ctx, request); !errors.Is(err, wal.ErrConflict) {
			return
		}
	}
}

// FindRowCount implements milvusapi.ResendBackend.
func (w *Writer) FindRowCount(
	ctx context.Context, collection *milvusapi.Collection, callHash uint64,
) (rowCount int, isFound bool, err error) {
	lookup := makeRowCountRequest(collection, callHash, 0)
	lookup.MatchesIDPrefix = true
	isFound, err = w.logs.FindRequest(ctx, lookup)
	if err != nil {
		return 0, false, milvusapi.NewError(milvusapi.ErrUnavailable, "this attempt wrote no row: %v", err)
	}
	return int(binary.LittleEndian.Uint64(lookup.ID[wal.RequestIDPrefixBytes:])), isFound, nil
}
