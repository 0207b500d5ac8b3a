package node

import (
	"crypto/sha256"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// newReplicaFixture returns a node whose etcd and bucket know its bucket's name and endpoint. Log 0 ends with chunk 4,
// log 1 is trimmed up to its end of 9, and the directory has revision 1.
func newReplicaFixture(t *testing.T) *fixture {
	f := newFixture(t)
	require.NoError(t, recordBucketName(t, f.config.S3, false))
	_, err := f.bucket.UpdateCluster(t.Context(), func(cluster *seguepb.ClusterRecord) error {
		cluster.ClusterId, cluster.Gate, cluster.LogCount, cluster.ConvertedGeneration = "test", gate.New(1), 3, 1
		return nil
	})
	require.NoError(t, err)
	_, err = catalog.LoadMirror(t.Context(), f.bucket, 1)
	require.NoError(t, err)
	store := connectStore(t, f.config.S3)
	require.NoError(t, objstore.Create(t.Context(), store, catalog.FormatChunkKey(0, 4), []byte("chunk"), nil))
	_, err = f.bucket.RaiseTrimPoint(t.Context(), 1, 9)
	require.NoError(t, err)
	require.NoError(t, f.registry.PutValue(t.Context(), bucketNameValue, []byte(f.config.S3.Bucket)))
	return f
}

func (f *fixture) storeBucketProgress(progress *seguepb.BucketProgress) {
	data, err := proto.Marshal(progress)
	require.NoError(f.t, err)
	require.NoError(f.t, f.registry.PutValue(f.t.Context(), BucketProgressValue, data))
}

func TestReplicaOfTheBucketIsRefusedUnlessItHasEveryRecordedChange(t *testing.T) {
	f := newReplicaFixture(t)
	for missingChange, progress := range map[string]*seguepb.BucketProgress{
		"chunk 5 of log 0":                 {LogEndSequences: []uint64{6, 9}},
		"chunk 9 of log 1":                 {LogEndSequences: []uint64{5, 10}},
		"chunk 1 of log 2":                 {LogEndSequences: []uint64{3, 4, 2}},
		"revision 2 of the directory":      {DirectoryRevision: 2},
		"revision 7 of the cluster record": {ClusterRevision: 7},
	} {
		// A leader of d58eb88 lists the endpoints of its nodes.
		digest := sha256.Sum256([]byte(f.config.S3.Endpoint))
		progress.EndpointHashes = []uint64{binary.BigEndian.Uint64(digest[:])}
		f.storeBucketProgress(progress)
		f.addNode(f.config.ID).requireRefusal(ErrBucketCopy, "it lacks "+missingChange)
	}

	f.storeBucketProgress(
		&seguepb.BucketProgress{ClusterRevision: 1, DirectoryRevision: 1, LogEndSequences: []uint64{5, 9, 0}},
	)
	f.startNode()
	f.waitForStart()
}

func TestReplicaWithAnOutdatedCollectionRecordIsRefused(t *testing.T) {
	f := newReplicaFixture(t)
	mirror, err := catalog.LoadMirror(t.Context(), f.bucket, 2)
	require.NoError(t, err)
	changeRecord := func() {
		_, err := mirror.UpdateCollection(t.Context(), 1, func(*seguepb.CollectionRecord) error { return nil })
		require.NoError(t, err)
	}
	changeRecord()
	f.storeBucketProgress(&seguepb.BucketProgress{DirectoryRevision: 1})
	// Collection 2 has been purged since.
	data, err := proto.Marshal(&seguepb.BucketProgress{CollectionRevisions: map[uint64]uint64{1: 2, 2: 5}})
	require.NoError(t, err)
	require.NoError(t, f.registry.PutValue(t.Context(), CollectionProgressValue, data))
	f.addNode(f.config.ID).requireRefusal(ErrBucketCopy, "it lacks revision 2 of the record of collection 1")

	changeRecord()
	f.startNode()
	f.waitForStart()
}

func TestBucketThatIsRestoredInPlaceIsAcceptedOnlyOnAnEmptyEtcd(t *testing.T) {
	f := newReplicaFixture(t)
	f.storeBucketProgress(&seguepb.BucketProgress{LogEndSequences: []uint64{50}})
	f.addNode(f.config.ID).requireRefusal(ErrBucketCopy, "start an empty etcd")
	f.etcd.RestartEmpty(t)
	f.startNode()
	f.waitForStart()
}

func TestDamageThatTheBucketRevealsDoesNotRefuseAStart(t *testing.T) {
	f := newReplicaFixture(t)
	ctx, store := t.Context(), connectStore(t, f.config.S3)
	require.NoError(t, f.bucket.NewLogEndWriter(0).RaiseEnd(ctx, 7))
	earlierDirectory, _, err := store.Get(ctx, catalog.DirectoryKey)
	require.NoError(t, err)
	_, err = catalog.LoadMirror(ctx, f.bucket, 2)
	require.NoError(t, err)
	directory, _, err := store.Get(ctx, catalog.DirectoryKey)
	require.NoError(t, err)
	for key, data := range map[string][]byte{
		catalog.DirectoryKey: earlierDirectory, catalog.ShadowsPrefix + catalog.DirectoryKey: directory,
	} {
		require.NoError(t, store.Delete(ctx, key))
		require.NoError(t, objstore.Create(ctx, store, key, data, nil))
	}
	f.storeBucketProgress(&seguepb.BucketProgress{DirectoryRevision: 2, LogEndSequences: []uint64{7}})
	f.startNode()
	f.waitForStart()
}

// The original bucket has chunk 5 of log 0, and the cluster has stopped before its leader recorded that.
func TestReplicaAtAnotherEndpointIsRefusedUntilAnOperatorAcceptsIt(t *testing.T) {
	f := newReplicaFixture(t)
	f.storeBucketProgress(&seguepb.BucketProgress{LogEndSequences: []uint64{5, 9}})
	f.config.S3 = renameEndpoint(f.config.S3)
	f.addNode(f.config.ID).requireRefusal(ErrBucketCopy, "no node has used this --s3-endpoint")
	for _, key := range listBucketMarkers(t, f.config.S3) {
		require.NoError(t, connectStore(t, f.config.S3).Delete(t.Context(), key))
	}
	f.requireRefusal(ErrBucketCopy, catalog.AcceptedMarkerKey)
	require.NoError(t, objstore.Create(t.Context(), connectStore(t, f.config.S3), catalog.AcceptedMarkerKey, nil, nil))
	f.startNode()
	f.waitForStart()
}
