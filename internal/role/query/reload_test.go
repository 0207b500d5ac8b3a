package query

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/format/record/recordv1"
	"github.com/segue-db/segue/internal/format/segment/segmentv1"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestReplicaReplaysTheLogAfterItsFlushSequenceDecreases(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		f.appendChunk(recordv1.Codec{})
		f.appendChunk(recordv1.Codec{})
		f.assignManifest(f.commitManifest(segmentv1.Codec{}))
		f.requireRowCount(true, 2)
		f.assignManifest(f.updateManifest(func(manifest *seguepb.Manifest) {
			manifest.Contents = &seguepb.ShardContents{FlushSequence: 1}
		}))
		f.requireRowCount(true, 2)
	})
}

func TestReplicaThatMissedTheRefusalDiscardsAChunkThatARepairHasLost(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		manifest := f.commitManifest(segmentv1.Codec{})
		f.appendChunk(recordv1.Codec{})
		f.appendChunk(recordv1.Codec{})
		f.assignManifest(manifest)
		f.requireRowCount(true, 2)

		ctx, key := f.t.Context(), catalog.FormatChunkKey(0, 1)
		require.NoError(f.t, f.store.Delete(ctx, key))
		require.NoError(f.t, f.mirror.MarkLogRepair(ctx, 0, func(uint64) bool { return false }))
		f.collection = f.mirror.GetCollection(collectionID)
		f.assignManifest(manifest)
		require.NoError(f.t, objstore.Create(ctx, f.store, key, chunk.EncodeFence(chunk.Identity{Sequence: 1}), nil))
		f.assignManifest(manifest)
		f.requireRowCount(true, 1)
	})
}
