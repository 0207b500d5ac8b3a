package wal

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestLargeChunkIsCreatedOverASlowLink(t *testing.T) {
	const chunkBytes, stepsPerSecond = 32 << 20, 10
	for _, bytesPerSecond := range []int{1 << 20, 200 << 10} {
		runCluster(t, func(c *testCluster) {
			process := c.addProcess()
			var uploadCount atomic.Int64
			// Concurrent uploads share the link equally.
			process.setInterceptor(func(ctx context.Context, _ objstore.Request, apply func() error) error {
				uploadCount.Add(1)
				defer uploadCount.Add(-1)
				for sentBytes := 0; sentBytes < chunkBytes; {
					if !syncutil.Sleep(ctx, time.Second/stepsPerSecond) {
						return ctx.Err()
					}
					sentBytes += bytesPerSecond / stepsPerSecond / int(uploadCount.Load())
				}
				return apply()
			})
			ctx, cancel := context.WithTimeout(c.ctx, 5*getTransferDuration(chunkBytes, bytesPerSecond))
			defer cancel()
			bucket := bucketLog{process.store, c.catalog, testLog}
			require.NoError(c, bucket.createChunk(ctx, firstSequence, make([]byte, chunkBytes)))
		})
	}
}
