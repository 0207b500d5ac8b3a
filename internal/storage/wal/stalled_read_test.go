package wal

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestKnownBugReadsOfAStalledChunkBlockOtherRangeReads(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		const chunkCount = readConcurrency
		store, hashRange := objstore.NewMemory(), &seguepb.HashRange{End: schema.HashSpace}
		for sequence := uint64(1); sequence <= chunkCount; sequence++ {
			object, _ := chunk.EncodeData(chunk.Identity{Sequence: sequence}, nil, []*seguepb.LogRecord{
				{CollectionId: 1, Range: hashRange, RowCount: 1, Version: 1, Data: []byte("row")},
			})
			require.NoError(t, objstore.Create(t.Context(), store, catalog.FormatChunkKey(0, sequence), object, nil))
		}
		resume := make(chan struct{})
		store.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if request.Key == catalog.FormatChunkKey(0, 1) {
				<-resume
			}
			return apply()
		})
		client := NewClient(ClientConfig{Store: store, Catalog: catalog.New(store)})
		defer client.Close()
		var readers errgroup.Group
		var finishedCount atomic.Int64
		startRead := func(from uint64) {
			readers.Go(func() error {
				defer finishedCount.Add(1)
				selector := Selector{CollectionID: 1, Range: hashRange}
				return client.ReadRange(t.Context(), selector, from, chunkCount+1, func(Batch) error { return nil })
			})
		}
		for range maxWindowRequests / readConcurrency {
			startRead(1)
		}
		time.Sleep(time.Second)
		startRead(2)
		time.Sleep(time.Second)
		if finishedCount.Load() == 0 {
			violation = errors.New("a read from chunk 2 waits for the stalled reads of chunk 1")
		}
		close(resume)
		require.NoError(t, readers.Wait())
	})
	knownbug.ExpectFailure(t, "BUG-671", violation)
}
