package wal

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestReadsOfAStalledChunkBlockNoOtherRangeRead(t *testing.T) {
	for _, stalledCount := range []int{maxWindowRequests / readConcurrency, 2 * maxWindowRequests} {
		t.Run(fmt.Sprint(stalledCount), func(t *testing.T) { checkReadBesideStalledReads(t, stalledCount) })
	}
}

func checkReadBesideStalledReads(t *testing.T, stalledCount int) {
	bubble.RunTest(t, func(t *testing.T) {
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
		for range stalledCount {
			startRead(1)
		}
		time.Sleep(time.Second)
		startRead(2)
		time.Sleep(time.Second)
		assert.EqualValues(t, 1, finishedCount.Load(), "the read from chunk 2 does not need the stalled chunk 1")
		close(resume)
		require.NoError(t, readers.Wait())
		assert.Empty(t, client.windowLimiter.objects)
	})
}
