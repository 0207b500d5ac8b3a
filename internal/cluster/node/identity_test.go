package node

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/membership"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/filecache"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// addNode returns the fixture of another node with the same etcd and bucket.
func (f *fixture) addNode(id string) *fixture {
	added := *f
	added.started, added.result = make(chan struct{}), make(chan error, 1)
	added.config.ID, added.config.CacheDirectory = id, f.t.TempDir()
	added.config.NewComponents = func(*Env) ([]Component, error) {
		close(added.started)
		return nil, nil
	}
	return &added
}

func (f *fixture) requireRefusal(expected error, message string) {
	f.startNode()
	err := f.waitForExit()
	require.ErrorIs(f.t, err, expected)
	require.ErrorContains(f.t, err, message)
	f.requireNotStarted()
	requireNoProbe(f.t, f.config.S3)
}

func (f *fixture) requireNotStarted() {
	select {
	case <-f.started:
		require.Fail(f.t, "a refused node created its components")
	default:
	}
}

// registerPeer keeps a registration in etcd whose address accepts connections, and answers nothing unless
// the caller serves the returned listener.
func (f *fixture) registerPeer(id string, features feature.Set) net.Listener {
	return f.registerPeerUntil(f.t.Context(), id, features)
}

// registerPeerUntil is registerPeer with a registration that ends with ctx.
func (f *fixture) registerPeerUntil(ctx context.Context, id string, features feature.Set) net.Listener {
	return f.keepPeerRegistered(ctx, id, features, false)
}

// keepPeerRegistered is registerPeerUntil. If isStarting is set, the peer's checks never finish.
func (f *fixture) keepPeerRegistered(
	ctx context.Context, id string, features feature.Set, isStarting bool,
) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = listener.Close() })
	client, err := membership.New(f.config.Etcd, slog.New(slog.DiscardHandler))
	require.NoError(f.t, err)
	registration := &seguepb.NodeRegistration{
		Id: id, Incarnation: rand.Uint64(), Address: listener.Addr().String(), Features: uint64(features),
	}
	checked := make(chan struct{})
	notifyRegistered := sync.OnceFunc(func() { close(checked) })
	var running sync.WaitGroup
	f.t.Cleanup(running.Wait)
	running.Go(func() {
		defer client.Close()
		_ = client.KeepRegistered(ctx, registration, membership.RegistrationHooks{
			Check: func(ctx context.Context) error {
				if !isStarting {
					return nil
				}
				notifyRegistered()
				<-ctx.Done()
				return ctx.Err()
			},
			OnChecked: notifyRegistered,
			SetLeader: func(string) {},
		})
	})
	<-checked
	return listener
}

// servePeer serves the Peer service on store. If store is nil, it serves none, like fe14de3.
func servePeer(t *testing.T, listener net.Listener, store objstore.Store) {
	server := NewServer()
	if store != nil {
		seguepb.RegisterPeerServer(server, peerService{env: &Env{Store: store}})
	}
	t.Cleanup(server.Stop)
	go func() { _ = server.Serve(listener) }()
}

func TestNodesThatStartTogetherConfirmEachOtherAndRefuseADuplicateIDOrCacheDirectory(t *testing.T) {
	first := newFixture(t)
	nodes := []*fixture{first, first.addNode("query-2"), first.addNode("query-3"), first.addNode("query-4")}
	for _, node := range nodes {
		node.startNode()
	}
	for _, node := range nodes {
		node.waitForStart()
	}
	requireNoProbe(t, first.config.S3)

	sharing := first.addNode("query-5")
	sharing.config.CacheDirectory = first.config.CacheDirectory
	sharing.requireRefusal(filecache.ErrDirectoryInUse, first.config.CacheDirectory+` is locked by "node query-1,`)
	first.addNode("query-2").requireRefusal(ErrDuplicateID, `has the ID "query-2"`)
	for _, node := range nodes {
		require.Empty(t, node.result)
	}
}

// The registrations never expire, so a node that waited for one would not start.
func TestARestartedNodeDoesNotWaitForTheRegistrationsOfDeadProcesses(t *testing.T) {
	f := newFixture(t)
	closed := f.registerPeer(f.config.ID, feature.Baseline)
	require.NoError(t, closed.Close())
	servePeer(t, f.registerPeer(f.config.ID, feature.Baseline), objstore.NewMemory())
	f.config.AdvertiseAddress = f.registerPeer("previous-user-of-the-address", feature.Baseline).Addr().String()
	f.startNode()
	f.waitForStart()
}

func TestAVerifyingPeerOnAnotherBucketRefusesTheNodeWhileTheOthersArePaused(t *testing.T) {
	f := newFixture(t)
	f.registerPeer("paused-1", feature.Baseline)
	f.registerPeer("paused-2", feature.Baseline)
	servePeer(t, f.registerPeer("peer", feature.Baseline), objstore.NewMemory())
	f.requireRefusal(ErrBucketCopy, "node peer does not find")
	storedName, err := f.registry.GetValue(t.Context(), bucketNameValue)
	require.NoError(t, err)
	require.Nil(t, storedName)
}

func TestTheOnlyNodeNeedsTheBucketNameThatEtcdHas(t *testing.T) {
	f := newFixture(t)
	require.NoError(t, f.registry.PutValue(t.Context(), bucketNameValue, []byte("original")))
	f.requireRefusal(ErrBucketCopy, `--s3-bucket is "segue", and this etcd's nodes have used "original"`)
}

func TestANodeDoesNotFollowItsBucketAndEtcdToAnotherCluster(t *testing.T) {
	bucket, etcd := newBucket(t, "first"), &memoryEtcd{}
	running := newRunningNode(t, bucket, etcd)
	etcd.values.Clear()
	replaced, err := bucket.UpdateCluster(t.Context(), func(cluster *seguepb.ClusterRecord) error {
		cluster.ClusterId, cluster.EtcdId = "second", ""
		return nil
	})
	require.NoError(t, err)
	for _, err := range []error{running.keeper.Check(t.Context()), running.bind(t.Context())} {
		require.ErrorIs(t, err, gate.ErrClusterReplaced)
		require.True(t, isPermanent(err))
	}
	require.Equal(t, "first", running.keeper.GetCluster().GetClusterId())
	stored, err := bucket.UpdateCluster(t.Context(), func(*seguepb.ClusterRecord) error { return catalog.ErrUnchanged })
	require.NoError(t, err)
	require.Equal(t, replaced.GetHeader().GetRevision(), stored.GetHeader().GetRevision())
}

func TestACopyOfTheBucketIsRefusedOnAnEmptyEtcdUntilItsNameIsDeleted(t *testing.T) {
	f := newFixture(t)
	store, err := objstore.NewS3(f.config.S3)
	require.NoError(t, err)
	require.NoError(t, objstore.Create(t.Context(), store, "bucket-names/original", []byte("original"), nil))
	f.requireRefusal(ErrBucketCopy, `it has the object "bucket-names/original"`)
	storedName, err := f.registry.GetValue(t.Context(), bucketNameValue)
	require.NoError(t, err)
	require.Nil(t, storedName, "the etcd stays usable with the original bucket")

	require.NoError(t, store.Delete(t.Context(), "bucket-names/original"))
	f.startNode()
	f.waitForStart()
	_, _, err = store.Get(t.Context(), "bucket-names/segue")
	require.NoError(t, err)
}

func TestStartingVerifyingPeerDoesNotAdmitACopyOfTheBucket(t *testing.T) {
	f := newFixture(t)
	store, err := objstore.NewS3(f.config.S3)
	require.NoError(t, err)
	require.NoError(t, objstore.Create(t.Context(), store, "bucket-names/original", []byte("original"), nil))
	// The verifying peer uses the same copy, and exits at its own check.
	peerContext, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	servePeer(t, f.keepPeerRegistered(peerContext, "peer", feature.Baseline, true), store)
	f.requireRefusal(ErrBucketCopy, `it has the object "bucket-names/original"`)
}
