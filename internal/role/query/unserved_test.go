package query

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/format/segment/segmentv1"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/storage/wal"
	"github.com/segue-db/segue/internal/transport/readcodec"
)

func TestProxyRecognizesTheRefusalsOfAMissingAndAStaleReplica(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		require.True(t, readcodec.IsShardUnserved(f.countRows(false)))
		f.assignManifest(f.commitManifest(segmentv1.Codec{}))
		require.False(t, readcodec.IsShardUnserved(f.countRows(false)))
		f.nodeStore.SetInterceptor(
			func(context.Context, objstore.Request, func() error) error { return errors.New("unreachable") },
		)
		time.Sleep(wal.MaxStaleness)
		require.True(t, readcodec.IsShardUnserved(f.countRows(false)))
	})
}
