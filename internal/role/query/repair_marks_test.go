package query

import (
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/format/record/recordv1"
	"github.com/segue-db/segue/internal/format/segment/segmentv1"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/storage/wal"
)

func TestReplicaThatReachesOnlyTheBucketDiscardsAChunkThatARepairHasLost(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		manifest := f.commitManifest(segmentv1.Codec{})
		f.appendChunk(recordv1.Codec{})
		f.appendChunk(recordv1.Codec{})
		f.assignManifest(manifest)
		f.requireRowCount(true, 2)

		ctx, key := f.t.Context(), catalog.FormatChunkKey(0, 1)
		require.NoError(f.t, f.store.Delete(ctx, key))
		time.Sleep(wal.MaxStaleness)
		require.NoError(f.t, f.mirror.MarkLogRepair(ctx, 0, func(uint64) bool { return true }))
		_, err := f.mirror.UpdateDirectory(ctx, func(*seguepb.Directory) error { return nil })
		require.NoError(f.t, err)
		require.NoError(f.t, objstore.Create(ctx, f.store, key, chunk.EncodeFence(chunk.Identity{Sequence: 1}), nil))
		time.Sleep(2 * repairMarkInterval)
		f.requireRowCount(true, 1)
		reloaded := *f.component.replicas.Load()
		time.Sleep(time.Minute)
		require.True(f.t, maps.Equal(reloaded, *f.component.replicas.Load()), "the replica was reloaded again")
	})
}
