package wal

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestRangeReadsOfManyShardsShareALimitOfBucketRequests(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const shardCount, chunkCount = 1000, 3
		store, hashRange := objstore.NewMemory(), &seguepb.HashRange{End: schema.HashSpace}
		for sequence := uint64(1); sequence <= chunkCount; sequence++ {
			object, _ := chunk.EncodeData(chunk.Identity{Sequence: sequence}, nil, []*seguepb.LogRecord{
				{CollectionId: 1, Range: hashRange, RowCount: 1, Version: 1, Data: []byte("row")},
			})
			require.NoError(t, objstore.Create(t.Context(), store, catalog.FormatChunkKey(0, sequence), object, nil))
		}
		var requestCount, entryCount atomic.Int64
		resume := make(chan struct{})
		store.SetInterceptor(func(_ context.Context, _ objstore.Request, apply func() error) error {
			requestCount.Add(1)
			<-resume
			return apply()
		})
		client := NewClient(ClientConfig{Store: store, Catalog: catalog.New(store)})
		defer client.Close()
		var readers errgroup.Group
		for range shardCount {
			readers.Go(func() error {
				selector := Selector{CollectionID: 1, Range: hashRange}
				return client.ReadRange(t.Context(), selector, 1, chunkCount+1, func(batch Batch) error {
					entryCount.Add(int64(len(batch.Entries)))
					return nil
				})
			})
		}
		synctest.Wait()
		concurrentCount := requestCount.Load()
		close(resume)
		require.NoError(t, readers.Wait())
		require.EqualValues(t, maxWindowRequests, concurrentCount)
		require.EqualValues(t, shardCount*chunkCount, entryCount.Load())
	})
}
