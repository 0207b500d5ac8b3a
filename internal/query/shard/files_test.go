package shard

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/storage/filecache"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// blockedOpener reports each call, and blocks it until its context ends.
type blockedOpener struct {
	calls chan struct{}
}

func (o blockedOpener) Open(ctx context.Context, _ *seguepb.FileReference, _ objstore.Pacer) (*filecache.File, error) {
	o.calls <- struct{}{}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestMoreSmallFilesThanLargeOnesOpenConcurrently(t *testing.T) {
	for sizeBytes, expectedCount := range map[uint64]int{1000: 2 * smallFilesPerSlot, 64 << 20: 2} {
		bubble.RunTest(t, func(t *testing.T) {
			var references []*seguepb.FileReference
			for index := range 100 {
				references = append(references, &seguepb.FileReference{Key: strconv.Itoa(index), SizeBytes: sizeBytes})
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			opener := blockedOpener{calls: make(chan struct{}, len(references))}
			_, err := openFileSet(ctx, opener, references, nil, 2)
			require.ErrorIs(t, err, context.DeadlineExceeded)
			require.Len(t, opener.calls, expectedCount)
		})
	}
}
