package node

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/membership"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

var errEtcdDown = errors.New("etcd is down")

type memoryEtcd struct {
	values sync.Map
	isDown bool
}

func (e *memoryEtcd) GetUnboundValue(_ context.Context, name string) ([]byte, error) {
	if e.isDown {
		return nil, errEtcdDown
	}
	stored, _ := e.values.Load(name)
	value, _ := stored.([]byte)
	return value, nil
}

func (e *memoryEtcd) PutValueIfAbsent(_ context.Context, name string, value []byte) ([]byte, error) {
	if e.isDown {
		return nil, errEtcdDown
	}
	stored, _ := e.values.LoadOrStore(name, value)
	return stored.([]byte), nil
}

func newBucket(t *testing.T, clusterID string) *catalog.Catalog {
	bucket := catalog.New(objstore.NewMemory())
	_, err := bucket.UpdateCluster(t.Context(), func(cluster *seguepb.ClusterRecord) error {
		cluster.ClusterId, cluster.Gate = clusterID, gate.New(1)
		return nil
	})
	require.NoError(t, err)
	return bucket
}

func newBinding(nodeID string, bucket *catalog.Catalog, etcd valueStore) *binding {
	keeper, self := gate.NewKeeper(bucket, 1), &seguepb.LogOwner{NodeId: nodeID, LockIds: []uint64{rand.Uint64()}}
	return &binding{
		nodeID: nodeID, keeper: keeper, etcd: etcd, logger: slog.New(slog.DiscardHandler),
		owners: &LogOwnerRegistry{catalog: bucket, keeper: keeper, self: self},
	}
}

func newRunningNode(t *testing.T, bucket *catalog.Catalog, etcd valueStore) *binding {
	running := newBinding("running", bucket, etcd)
	require.NoError(t, running.bind(t.Context()))
	return running
}

// pollOnce does what pollCluster does at each interval.
func pollOnce(t *testing.T, running *binding) error {
	require.NoError(t, running.keeper.Check(t.Context()))
	return running.reviewClaim(t.Context())
}

// startBind returns when the node has stored its claim and waits.
func startBind(t *testing.T, starting *binding) <-chan error {
	result := make(chan error, 1)
	go func() { result <- starting.bind(t.Context()) }()
	synctest.Wait()
	return result
}

func TestASecondBucketIsRefusedAndLeftUnchanged(t *testing.T) {
	etcd, otherBucket := &memoryEtcd{}, newBucket(t, "second")
	newRunningNode(t, newBucket(t, "first"), etcd)
	err := newBinding("starting", otherBucket, etcd).bind(t.Context())
	require.ErrorIs(t, err, ErrClusterMismatch)
	require.ErrorContains(t, err, "etcd has cluster first, and the bucket has cluster second")
	cluster, err := otherBucket.ReadCluster(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 1, cluster.GetHeader().GetRevision())
}

func TestASecondEtcdIsRefusedEvenWhileTheFirstIsDown(t *testing.T) {
	for _, isDown := range []bool{false, true} {
		bubble.RunTest(t, func(t *testing.T) {
			bucket, etcd, otherEtcd := newBucket(t, "first"), &memoryEtcd{}, &memoryEtcd{}
			running := newRunningNode(t, bucket, etcd)
			etcd.isDown = isDown
			result := startBind(t, newBinding("starting", bucket, otherEtcd))
			require.False(t, isPermanent(pollOnce(t, running)))
			err := <-result
			require.ErrorIs(t, err, ErrClusterMismatch)
			require.ErrorContains(t, err, "node running uses this bucket")

			etcd.isDown = false
			require.NoError(t, running.bind(t.Context()))
			newRunningNode(t, newBucket(t, "second"), otherEtcd)
		})
	}
}

func TestARejectedClaimDoesNotSucceedThroughALaterClaim(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		bucket, otherEtcd := newBucket(t, "first"), &memoryEtcd{}
		running := newRunningNode(t, bucket, &memoryEtcd{})
		first := startBind(t, newBinding("first", bucket, otherEtcd))
		require.NoError(t, pollOnce(t, running))
		time.Sleep(claimTimeout - time.Millisecond)
		second := startBind(t, newBinding("second", bucket, otherEtcd))
		require.ErrorIs(t, <-first, ErrClusterMismatch)
		require.NoError(t, pollOnce(t, running))
		require.ErrorIs(t, <-second, ErrClusterMismatch)
	})
}

func TestRunningNodesAdoptAnEmptyEtcdAfterOneClaim(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		bucket, etcd, start := newBucket(t, "first"), &memoryEtcd{}, time.Now()
		nodes := []*binding{newRunningNode(t, bucket, etcd), newRunningNode(t, bucket, etcd)}
		for range 2 {
			etcd.values.Clear()
			result := startBind(t, nodes[0])
			require.NoError(t, pollOnce(t, nodes[1]))
			require.NoError(t, <-result)
			require.NoError(t, nodes[1].bind(t.Context()))
		}
		require.Equal(t, 2*claimTimeout, time.Since(start))
	})
}

func TestANodeThatReachesTheNewEtcdBeforeTheRunningNodesJoins(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		bucket, etcd := newBucket(t, "first"), &memoryEtcd{}
		running := newRunningNode(t, bucket, etcd)
		etcd.values.Clear()
		result := startBind(t, newBinding("starting", bucket, etcd))
		require.NoError(t, pollOnce(t, running))
		require.NoError(t, <-result)
	})
}

func TestRestartedNodesTakeOverAndAPausedNodeStopsUsingTheOldEtcd(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		bucket, newEtcd, start := newBucket(t, "first"), &memoryEtcd{}, time.Now()
		paused := newRunningNode(t, bucket, &memoryEtcd{})
		first := startBind(t, newBinding("first", bucket, newEtcd))
		time.Sleep(time.Second)
		second := startBind(t, newBinding("second", bucket, newEtcd))
		require.NoError(t, <-first)
		require.NoError(t, <-second)
		require.InDelta(t, claimTimeout, time.Since(start), float64(claimPollInterval))
		require.NoError(t, pollOnce(t, paused))
		err := paused.bind(t.Context())
		require.ErrorIs(t, err, membership.ErrOtherEtcd)
		require.False(t, isPermanent(err))
		paused.etcd = newEtcd
		require.NoError(t, paused.bind(t.Context()))
	})
}

func TestOnlyOneOfTwoNewEtcdsGetsAnUnusedBucket(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		bucket := newBucket(t, "first")
		newRunningNode(t, bucket, &memoryEtcd{})
		first := startBind(t, newBinding("first", bucket, &memoryEtcd{}))
		time.Sleep(time.Second)
		second := startBind(t, newBinding("second", bucket, &memoryEtcd{}))
		require.ErrorIs(t, <-first, ErrClusterMismatch)
		require.NoError(t, <-second)
	})
}

func TestARunningNodeReplacesEtcdOnlyIfNoOtherNodeReachesIt(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		bucket, etcd := newBucket(t, "first"), &memoryEtcd{}
		moved, remaining := newRunningNode(t, bucket, etcd), newRunningNode(t, bucket, etcd)
		moved.etcd = &memoryEtcd{}
		result := startBind(t, moved)
		require.NoError(t, pollOnce(t, remaining))
		require.ErrorIs(t, <-result, membership.ErrOtherEtcd)
		require.NoError(t, remaining.bind(t.Context()))

		etcd.isDown = true
		result = startBind(t, moved)
		require.NoError(t, pollOnce(t, remaining))
		require.NoError(t, <-result)
	})
}

func TestEveryRoleReviewsAClaimBeforeItsTimeout(t *testing.T) {
	// syncutil.GetTickDelay returns up to 1.25 periods. The remaining second is for the requests to the bucket.
	require.Less(t, gatePollInterval*5/4+claimReviewTimeout+time.Second, claimTimeout)
}
