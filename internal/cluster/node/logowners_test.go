package node

import (
	"context"
	"errors"
	"net"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/storage/catalog"
)

func confirmOwnership(context.Context) error { return nil }

// newLogOwner returns a running node that is listed as the owner of log.
func newLogOwner(
	t *testing.T, bucket *catalog.Catalog, etcd valueStore, log uint32,
) (owner *binding, isRecorded func() bool) {
	owner = newRunningNode(t, bucket, etcd)
	isRecorded, err := owner.owners.RecordOwner(t.Context(), log, confirmOwnership)
	require.NoError(t, err)
	require.True(t, isRecorded())
	return owner, isRecorded
}

func requirePendingClaim(t *testing.T, result <-chan error) {
	time.Sleep(time.Minute)
	require.Empty(t, result, "the claim has ended")
}

func TestNewEtcdWaitsUntilEveryLogOwnerHasWithdrawn(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		bucket, etcd := newBucket(t, "first"), &memoryEtcd{}
		moved, isMovedRecorded := newLogOwner(t, bucket, etcd, 0)
		isolated, isIsolatedRecorded := newLogOwner(t, bucket, etcd, 1)
		moved.etcd = &memoryEtcd{}
		result := startBind(t, moved)
		requirePendingClaim(t, result)
		require.False(t, isMovedRecorded())
		require.True(t, isIsolatedRecorded())

		// The other owner reaches the bucket again, but no etcd.
		etcd.isDown = true
		require.NoError(t, pollOnce(t, isolated))
		require.False(t, isIsolatedRecorded())
		require.NoError(t, <-result)
	})
}

func TestNodeWithAWrongEtcdDoesNotTakeOverAStoppedCluster(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		bucket, etcd := newBucket(t, "first"), &memoryEtcd{}
		newLogOwner(t, bucket, etcd, 0)
		result := startBind(t, newBinding("misconfigured", bucket, &memoryEtcd{}))
		requirePendingClaim(t, result)
		restarted := newRunningNode(t, bucket, etcd)
		require.NoError(t, pollOnce(t, restarted))
		require.ErrorIs(t, <-result, ErrClusterMismatch)
		_, err := restarted.owners.RecordOwner(t.Context(), 0, confirmOwnership)
		require.NoError(t, err)
	})
}

func TestProcessWithALockOfALogOwnerWithdrawsForIt(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		bucket, newEtcd := newBucket(t, "first"), &memoryEtcd{}
		crashed, _ := newLogOwner(t, bucket, &memoryEtcd{}, 0)
		result := startBind(t, newBinding(crashed.nodeID, bucket, newEtcd))
		requirePendingClaim(t, result)
		restarted := newBinding(crashed.nodeID, bucket, newEtcd)
		restarted.owners.self.LockIds = append(restarted.owners.self.LockIds, crashed.owners.self.GetLockIds()...)
		require.NoError(t, restarted.bind(t.Context()))
		require.NoError(t, <-result)
	})
}

func TestOwnerThatRecordsItselfAfterAClaimDoesNotUseEtcd(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		bucket := newBucket(t, "first")
		owner := newRunningNode(t, bucket, &memoryEtcd{})
		result := startBind(t, newBinding("starting", bucket, &memoryEtcd{}))
		_, err := owner.owners.RecordOwner(t.Context(), 0, confirmOwnership)
		require.ErrorIs(t, err, errEtcdClaimed)
		require.NoError(t, pollOnce(t, owner))
		require.ErrorIs(t, <-result, ErrClusterMismatch)
	})
}

func TestDeposedOwnerDoesNotReplaceItsSuccessor(t *testing.T) {
	bucket, etcd, errDeposed := newBucket(t, "first"), &memoryEtcd{}, errors.New("deposed")
	deposed := newBinding("deposed", bucket, etcd)
	require.NoError(t, deposed.bind(t.Context()))
	var checkError error
	_, err := deposed.owners.RecordOwner(t.Context(), 0, func(context.Context) error {
		if checkError != nil {
			return checkError
		}
		// The successor takes over between the probe and the swap.
		newLogOwner(t, bucket, etcd, 0)
		checkError = errDeposed
		return nil
	})
	require.ErrorIs(t, err, errDeposed)
	nodeIDs, err := bucket.RemoveLogOwners(t.Context(), func(*seguepb.LogOwner) bool { return false })
	require.NoError(t, err)
	require.Equal(t, []string{"running"}, nodeIDs)
}

func TestLockIDsMatchOnlyOnTheSameDirectoryOrPort(t *testing.T) {
	config := Config{ID: "stream-1", CacheDirectory: t.TempDir()}
	original := listLockIDs(config, &net.TCPAddr{Port: 1})
	isSuccessor := func(nodeID, directory string, port int) bool {
		lockIDs := listLockIDs(Config{ID: nodeID, CacheDirectory: directory}, &net.TCPAddr{Port: port})
		return slices.ContainsFunc(lockIDs, func(lockID uint64) bool { return slices.Contains(original, lockID) })
	}
	copiedDirectory := t.TempDir()
	require.NoError(t, os.CopyFS(copiedDirectory, os.DirFS(config.CacheDirectory)))
	require.True(t, isSuccessor(config.ID, config.CacheDirectory, 2))
	require.Equal(t, runtime.GOOS == "linux", isSuccessor(config.ID, t.TempDir(), 1))
	require.False(t, isSuccessor(config.ID, t.TempDir(), 2))
	require.False(t, isSuccessor(config.ID, copiedDirectory, 2))
	require.False(t, isSuccessor("stream-2", config.CacheDirectory, 1))
}

func TestOnlyADrainedProcessWithdrawsAtItsExit(t *testing.T) {
	for _, isPermitted := range []bool{false, true} {
		bucket := newBucket(t, "first")
		owner, _ := newLogOwner(t, bucket, &memoryEtcd{}, 0)
		env := &Env{
			Registration: &seguepb.NodeRegistration{Capabilities: []string{CapabilityLog}},
			LogOwners:    owner.owners,
		}
		env.directive.Store(&seguepb.NodeDirective{DrainPermitted: isPermitted})
		(&process{env: env}).withdrawAfterDrain(t.Context())
		ownerIDs, err := bucket.RemoveLogOwners(t.Context(), func(*seguepb.LogOwner) bool { return false })
		require.NoError(t, err)
		require.Equal(t, isPermitted, len(ownerIDs) == 0)
	}
}
