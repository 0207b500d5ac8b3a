package inspect

import (
	"bytes"
	"context"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/fuzztest"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/format/codec"
	"github.com/segue-db/segue/internal/format/index"
	"github.com/segue-db/segue/internal/format/index/indexv1"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/format/record/recordv1"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/format/segment/segmentv1"
	"github.com/segue-db/segue/internal/format/tombstone"
	"github.com/segue-db/segue/internal/format/tombstone/tombstonev1"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

var testCodecs = codec.Set{
	Segments: format.Codecs[segment.Codec]{segmentv1.Codec{}},
	Records:  format.Codecs[record.Codec]{recordv1.Codec{}},
	Indexes: format.Codecs[index.Codec]{
		indexv1.Codec{},
	},
	Tombstones: format.Codecs[tombstone.Codec]{tombstonev1.Codec{}},
}

var (
	liveKey     = catalog.FormatDataKey(1, "1-a", "live")
	snapshotKey = catalog.FormatDataKey(1, "1-a", "snapshot")
	retiredKey  = catalog.FormatDataKey(1, "1-a", "retired")
)

func replaceObject(t testing.TB, store objstore.Store, key string, data []byte) {
	require.NoError(t, store.Delete(t.Context(), key))
	require.NoError(t, objstore.Create(t.Context(), store, key, data, nil))
}

// newTestBucket holds one collection with a live, a snapshot and a retired file, and a log of three chunks.
func newTestBucket(t *testing.T) (*objstore.Memory, *catalog.Mirror) {
	ctx, store := t.Context(), objstore.NewMemory()
	_, err := catalog.New(store).
		UpdateCluster(ctx, func(cluster *seguepb.ClusterRecord) error { cluster.LogCount = 1; return nil })
	require.NoError(t, err)
	_, err = catalog.New(store).AcquireEpoch(ctx)
	require.NoError(t, err)
	mirror, err := catalog.LoadMirror(ctx, catalog.New(store), 1)
	require.NoError(t, err)
	newContents := func(key string, sizeBytes int) *seguepb.ShardContents {
		data := bytes.Repeat([]byte{7}, sizeBytes)
		replaceObject(t, store, key, data)
		return &seguepb.ShardContents{
			Segments: []*seguepb.Segment{
				{Files: []*seguepb.FileReference{catalog.NewFileReference(key, format.KindSegment, 1, data)}},
			},
		}
	}
	_, err = mirror.UpdateManifest(ctx, 1, 0, func(manifest *seguepb.Manifest) error {
		manifest.Contents = newContents(liveKey, 100)
		manifest.Snapshots = map[string]*seguepb.ShardContents{
			"snapshot": newContents(snapshotKey, 2*catalog.VerifyBufferBytes),
		}
		manifest.RetiredFiles = []*seguepb.RetiredFile{{Key: retiredKey}}
		return nil
	})
	require.NoError(t, err)
	replaceObject(t, store, retiredKey, []byte("retired"))
	_, err = mirror.UpdateCollection(ctx, 1, func(collection *seguepb.CollectionRecord) error {
		collection.Id, collection.Shards = 1, []*seguepb.Shard{{}}
		return nil
	})
	require.NoError(t, err)
	_, err = mirror.UpdateDirectory(ctx, func(directory *seguepb.Directory) error {
		directory.Collections = map[string]uint64{"items": 1}
		return nil
	})
	require.NoError(t, err)
	for _, sequence := range []uint64{1, 2, 3} {
		replaceObject(
			t,
			store,
			catalog.FormatChunkKey(0, sequence),
			chunk.EncodeFence(chunk.Identity{Sequence: sequence}),
		)
	}
	return store, mirror
}

func TestCheckBucketFindsEachKindOfDamage(t *testing.T) {
	for name, test := range map[string]struct {
		key string
		// data replaces the object; nil deletes it.
		data []byte
	}{
		"missing file":           {liveKey, nil},
		"missing snapshot file":  {snapshotKey, nil},
		"changed byte":           {liveKey, append(bytes.Repeat([]byte{7}, 99), 8)},
		"truncated file":         {liveKey, bytes.Repeat([]byte{7}, 99)},
		"extended file":          {snapshotKey, bytes.Repeat([]byte{7}, 2*catalog.VerifyBufferBytes+1)},
		"missing manifest":       {catalog.FormatManifestKey(1, 0), nil},
		"corrupt record":         {catalog.FormatCollectionKey(1), []byte("corrupt")},
		"missing cluster record": {catalog.ClusterKey, nil},
		"corrupt cluster record": {catalog.ClusterKey, []byte("corrupt")},
		"missing directory":      {catalog.DirectoryKey, nil},
		"corrupt directory":      {catalog.DirectoryKey, []byte("corrupt")},
		"corrupt trim point":     {catalog.FormatTrimKey(0), []byte("corrupt")},
		"corrupt ID counter":     {catalog.AutoIDKey, []byte("corrupt")},
		"gap in the log":         {catalog.FormatChunkKey(0, 2), nil},
		"chunk at a wrong key":   {catalog.FormatChunkKey(0, 2), chunk.EncodeFence(chunk.Identity{Sequence: 3})},
	} {
		t.Run(name, func(t *testing.T) {
			store, _ := newTestBucket(t)
			require.NoError(t, store.Delete(t.Context(), test.key))
			if test.data != nil {
				replaceObject(t, store, test.key, test.data)
			}
			result, err := CheckBucket(t.Context(), store)
			require.NoError(t, err)
			require.Len(t, result.Problems, 1)
			require.Equal(t, test.key, result.Problems[0].Key)
			require.Equal(t, test.data == nil, result.Problems[0].Missing)
		})
	}
}

func updateTestManifest(t *testing.T, mirror *catalog.Mirror, change func(*seguepb.Manifest)) {
	_, err := mirror.UpdateManifest(t.Context(), 1, 0, func(manifest *seguepb.Manifest) error {
		change(manifest)
		return nil
	})
	require.NoError(t, err)
}

func listKeys(problems []Problem) (keys []string) {
	for _, problem := range problems {
		keys = append(keys, problem.Key)
	}
	return keys
}

func TestCheckBucketFindsObjectsThatContradictEachOther(t *testing.T) {
	setFlushSequence := func(t *testing.T, mirror *catalog.Mirror, sequence uint64) {
		updateTestManifest(t, mirror, func(manifest *seguepb.Manifest) { manifest.Contents.FlushSequence = sequence })
	}
	for name, test := range map[string]struct {
		inject      func(t *testing.T, store *objstore.Memory, mirror *catalog.Mirror)
		problemKey  string
		warningKeys []string
	}{
		"flush sequence below the trim point": {inject: func(t *testing.T, store *objstore.Memory, _ *catalog.Mirror) {
			_, err := catalog.New(store).RaiseTrimPoint(t.Context(), 0, 3)
			require.NoError(t, err)
		}, problemKey: catalog.FormatManifestKey(1, 0)},
		"trim point below a deleted chunk": {inject: func(t *testing.T, store *objstore.Memory, mirror *catalog.Mirror) {
			setFlushSequence(t, mirror, 1_000_000_000)
		}, problemKey: catalog.FormatTrimKey(0)},
		"last chunk below a flush sequence": {inject: func(t *testing.T, _ *objstore.Memory, mirror *catalog.Mirror) {
			_, err := mirror.UpdateManifest(t.Context(), 1, 1, func(manifest *seguepb.Manifest) error {
				manifest.Contents = &seguepb.ShardContents{FlushSequence: 5}
				return nil
			})
			require.NoError(t, err)
			_, err = mirror.UpdateCollection(t.Context(), 1, func(collection *seguepb.CollectionRecord) error {
				collection.Shards = append(collection.Shards, &seguepb.Shard{Id: 1})
				return nil
			})
			require.NoError(t, err)
		}, problemKey: catalog.FormatChunkKey(0, 4)},
		"chunk with another nonce": {inject: func(t *testing.T, store *objstore.Memory, _ *catalog.Mirror) {
			data := chunk.EncodeRelease(chunk.Identity{Sequence: 4, OwnerNonce: 1})
			replaceObject(t, store, catalog.FormatChunkKey(0, 4), data)
		}, problemKey: catalog.FormatChunkKey(0, 3)},
		"flushed chunk is corrupt": {inject: func(t *testing.T, store *objstore.Memory, mirror *catalog.Mirror) {
			setFlushSequence(t, mirror, 3)
			replaceObject(t, store, catalog.FormatChunkKey(0, 2), []byte("corrupt"))
		}, warningKeys: []string{catalog.FormatChunkKey(0, 2)}},
		"codebook entry is absent": {inject: func(t *testing.T, _ *objstore.Memory, mirror *catalog.Mirror) {
			updateTestManifest(t, mirror, func(manifest *seguepb.Manifest) {
				stored := manifest.Contents.Segments[0]
				stored.Indexes = []*seguepb.IndexReference{{CodebookId: 7, File: stored.GetFiles()[0]}}
			})
		}, problemKey: catalog.FormatCollectionKey(1)},
		"epoch below the directory's": {inject: func(t *testing.T, store *objstore.Memory, _ *catalog.Mirror) {
			_, err := catalog.LoadMirror(t.Context(), catalog.New(store), 2)
			require.NoError(t, err)
		}, problemKey: catalog.ClusterKey},
		"gate below a file's version": {inject: func(t *testing.T, store *objstore.Memory, mirror *catalog.Mirror) {
			_, err := catalog.New(store).UpdateCluster(t.Context(), func(cluster *seguepb.ClusterRecord) error {
				cluster.Gate = &seguepb.Gate{Generation: 1}
				return nil
			})
			require.NoError(t, err)
			updateTestManifest(t, mirror, func(manifest *seguepb.Manifest) {
				manifest.Contents.Segments[0].Files[0].Version = 2
			})
		}, problemKey: catalog.ClusterKey},
	} {
		t.Run(name, func(t *testing.T) {
			store, mirror := newTestBucket(t)
			test.inject(t, store, mirror)
			result, err := CheckBucket(t.Context(), store)
			require.NoError(t, err)
			require.Equal(t, test.problemKey, strings.Join(listKeys(result.Problems), " "))
			// The directory has no entry for the snapshot of newTestBucket.
			require.Equal(t, append([]string{catalog.DirectoryKey}, test.warningKeys...), listKeys(result.Warnings))
		})
	}
}

func TestCheckBucketComparesSnapshotEntriesWithManifests(t *testing.T) {
	for _, test := range []struct {
		snapshotID                 string
		isComplete                 bool
		problemCount, warningCount int
	}{{"snapshot", true, 0, 0}, {"snapshot", false, 0, 1}, {"other", true, 1, 1}} {
		store, mirror := newTestBucket(t)
		_, err := mirror.UpdateDirectory(t.Context(), func(directory *seguepb.Directory) error {
			snapshot := &seguepb.Snapshot{Id: test.snapshotID, Collection: &seguepb.CollectionRecord{Id: 1}}
			if test.isComplete {
				snapshot.Collection, snapshot.Complete = mirror.GetCollection(1), true
			}
			directory.Snapshots = map[string]*seguepb.Snapshot{"daily": snapshot}
			return nil
		})
		require.NoError(t, err)
		result, err := CheckBucket(t.Context(), store)
		require.NoError(t, err)
		require.Len(t, result.Problems, test.problemCount, "%+v", test)
		require.Len(t, result.Warnings, test.warningCount, "%+v", test)
	}
}

func TestCheckBucketListsUnreferencedFiles(t *testing.T) {
	store, _ := newTestBucket(t)
	orphans := []string{catalog.FormatDataKey(1, "1-b", "orphan"), catalog.FormatCollectionKey(12)}
	for _, key := range orphans {
		replaceObject(t, store, key, []byte("orphan"))
	}
	result, err := CheckBucket(t.Context(), store)
	require.NoError(t, err)
	require.Empty(t, result.Problems)
	require.Equal(t, orphans, result.UnreferencedKeys)
	require.Equal(t, 5, result.VerifiedObjectCount)
}

func TestCheckBucketAcceptsAFileThatIsCollectedDuringTheCheck(t *testing.T) {
	store, mirror := newTestBucket(t)
	reader := store.NewClient()
	reader.SetInterceptor(func(ctx context.Context, request objstore.Request, apply func() error) error {
		if request.Key == liveKey {
			if _, err := mirror.UpdateManifest(
				ctx,
				1,
				0,
				func(manifest *seguepb.Manifest) error { manifest.Contents = nil; return nil },
			); err != nil {
				return err
			}
			if err := store.Delete(ctx, liveKey); err != nil {
				return err
			}
		}
		return apply()
	})
	result, err := CheckBucket(t.Context(), reader)
	require.NoError(t, err)
	require.Empty(t, result.Problems)
	require.Equal(t, 4, result.VerifiedObjectCount)
}

func encodeTestTombstones() []byte {
	return tombstonev1.Codec{}.Encode(
		tombstone.Set{
			Keys:      column.Column{Width: 8, Data: make([]byte, 8)},
			Positions: []schema.Position{schema.MakePosition(5, 0)},
		},
	)
}

func TestDescribeKey(t *testing.T) {
	store, _ := newTestBucket(t)
	replaceObject(t, store, "tombstones", encodeTestTombstones())
	for key, expected := range map[string]string{
		catalog.DirectoryKey:            `"items":"1"`,
		catalog.FormatManifestKey(1, 0): retiredKey,
		catalog.FormatChunkKey(0, 2):    `"sequence":2,"type":"fence"`,
		"tombstones":                    `"last_sequence":5,"tombstone_count":1`,
	} {
		description, err := DescribeKey(t.Context(), testCodecs, store, key)
		require.NoError(t, err)
		encoded, err := json.Marshal(description)
		require.NoError(t, err)
		require.Contains(t, string(encoded), expected)
	}
	_, err := DescribeKey(t.Context(), testCodecs, store, liveKey)
	require.ErrorIs(t, err, format.ErrCorrupt)
	_, err = DescribeObject(testCodecs, format.Seal(format.KindSegment, 9, format.NewObject(0)))
	require.ErrorIs(t, err, format.ErrUnsupportedVersion)
}

func FuzzDescribeObject(f *testing.F) {
	f.Add(encodeTestTombstones()[format.HeaderSize:], uint16(format.KindTombstone))
	f.Add(chunk.EncodeFence(chunk.Identity{Sequence: 1})[format.HeaderSize:], uint16(format.KindChunk))
	f.Add([]byte("PAR1\x00\x01\x00\x00\x00PAR1"), uint16(99))
	f.Add([]byte("PAR1\x00\xff\xff\xff\x7fPAR1"), uint16(format.KindManifest))
	f.Fuzz(func(t *testing.T, payload []byte, kind uint16) {
		fuzztest.LimitAllocation(t, len(payload))
		for _, object := range [][]byte{payload, format.Seal(format.Kind(kind), 1, append(format.NewObject(0), payload...))} {
			if _, err := DescribeObject(testCodecs, object); err != nil {
				require.True(t, isDamaged(err), "untyped error: %v", err)
			}
		}
	})
}
