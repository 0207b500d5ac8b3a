package inspect

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
)

func TestCheckBucketComparesTheClusterRecordWithItsShadow(t *testing.T) {
	store, _ := newTestBucket(t)
	ctx, records := t.Context(), catalog.New(store)
	earlier, _, err := store.Get(ctx, catalog.ClusterKey)
	require.NoError(t, err)
	cluster, err := records.UpdateCluster(ctx, func(*seguepb.ClusterRecord) error { return nil })
	require.NoError(t, err)
	_, err = records.AuditCluster(ctx, cluster)
	require.NoError(t, err)
	replaceObject(t, store, catalog.ClusterKey, earlier)
	result, err := CheckBucket(ctx, store)
	require.NoError(t, err)
	require.Equal(t, []string{catalog.ClusterKey}, listKeys(result.Problems))
}

func TestCheckBucketComparesTheGateWithTheLog(t *testing.T) {
	store, _ := newTestBucket(t)
	_, err := catalog.New(store).UpdateCluster(t.Context(), func(cluster *seguepb.ClusterRecord) error {
		cluster.Gate = &seguepb.Gate{Generation: 1}
		return nil
	})
	require.NoError(t, err)
	data, _ := chunk.EncodeData(chunk.Identity{Sequence: 4}, nil, []*seguepb.LogRecord{
		{CollectionId: 1, Range: &seguepb.HashRange{End: 1}, RowCount: 1, Version: 2},
	})
	replaceObject(t, store, catalog.FormatChunkKey(0, 4), data)
	result, err := CheckBucket(t.Context(), store)
	require.NoError(t, err)
	require.Equal(t, []string{catalog.ClusterKey}, listKeys(result.Problems))
}

func TestCheckBucketWarnsOfACorruptShadow(t *testing.T) {
	store, _ := newTestBucket(t)
	var keys []string
	for _, key := range []string{catalog.ClusterKey, catalog.DirectoryKey, catalog.FormatManifestKey(1, 0)} {
		keys = append(keys, catalog.ShadowsPrefix+key)
		replaceObject(t, store, catalog.ShadowsPrefix+key, []byte("corrupt"))
	}
	result, err := CheckBucket(t.Context(), store)
	require.NoError(t, err)
	require.Subset(t, listKeys(result.Warnings), keys)
}

func TestCheckBucketWarnsOfACorruptSpanCounterOrDeletionIntent(t *testing.T) {
	store, mirror := newTestBucket(t)
	updateTestManifest(t, mirror, func(manifest *seguepb.Manifest) { manifest.Snapshots = nil })
	bucket := catalog.New(store)
	intentKey, err := bucket.CreateDeletionIntent(t.Context(), 9, []string{"file"})
	require.NoError(t, err)
	writer := bucket.NewLogEndWriter(9)
	require.NoError(t, writer.RaiseEnd(t.Context(), 1))
	require.NoError(t, writer.RaiseEnd(t.Context(), 2))
	result, err := CheckBucket(t.Context(), store)
	require.NoError(t, err)
	require.Empty(t, result.Warnings)

	keys := []string{intentKey, "trim/ends/9/0000000000001024"}
	for _, key := range keys {
		replaceObject(t, store, key, []byte("corrupt"))
	}
	result, err = CheckBucket(t.Context(), store)
	require.NoError(t, err)
	require.Equal(t, keys, listKeys(result.Warnings))
	require.Empty(t, result.Problems)
}
