package node

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// newBucketWithOwners returns a bucket whose two logs have listed owners, and their etcd.
func newBucketWithOwners(t *testing.T) (*objstore.Memory, *catalog.Catalog, *memoryEtcd) {
	store, etcd := objstore.NewMemory(), &memoryEtcd{}
	bucket := catalog.New(store)
	_, err := bucket.UpdateCluster(t.Context(), func(cluster *seguepb.ClusterRecord) error {
		cluster.ClusterId, cluster.Gate, cluster.LogCount = "first", gate.New(1), 2
		return nil
	})
	require.NoError(t, err)
	newLogOwner(t, bucket, etcd, 0)
	newLogOwner(t, bucket, etcd, 1)
	return store, bucket, etcd
}

func TestNewEtcdWaitsForTheOwnersOfALostList(t *testing.T) {
	for _, fault := range []string{"missing", "corrupt", "missing before a takeover of one log"} {
		t.Run(fault, func(t *testing.T) {
			bubble.RunTest(t, func(t *testing.T) {
				store, bucket, etcd := newBucketWithOwners(t)
				require.NoError(t, store.Delete(t.Context(), catalog.LogOwnersKey))
				claimant := newBinding("starting", bucket, &memoryEtcd{})
				switch fault {
				case "corrupt":
					require.NoError(
						t,
						objstore.Create(t.Context(), store, catalog.LogOwnersKey, []byte("corrupt"), nil),
					)
				case "missing before a takeover of one log":
					claimant, _ = newLogOwner(t, bucket, etcd, 0)
					claimant.etcd = &memoryEtcd{}
				}
				result := startBind(t, claimant)
				requirePendingClaim(t, result)
				remainingIDs, err := bucket.RemoveLogOwners(t.Context(), func(owner *seguepb.LogOwner) bool {
					return owner.GetNodeId() == catalog.UnknownLogOwnerID
				})
				require.NoError(t, err)
				require.Empty(t, remainingIDs)
				require.NoError(t, <-result)
			})
		})
	}
}

func TestNewEtcdWaitsForNoOwnerOfAMovedBucket(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		store, bucket, _ := newBucketWithOwners(t)
		objects, err := objstore.List(t.Context(), store, catalog.BucketNamesPrefix, "", 0)
		require.NoError(t, err)
		for _, object := range objects {
			require.NoError(t, store.Delete(t.Context(), object.Key))
		}
		require.NoError(t, newBinding("starting", bucket, &memoryEtcd{}).bind(t.Context()))
	})
}

func TestKnownBugRestoredEtcdWaitsForNoLogOwner(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		bucket, etcd, restoredEtcd := newBucket(t, "first"), &memoryEtcd{}, &memoryEtcd{}
		_, isRecorded := newLogOwner(t, bucket, etcd, 0)
		for name, value := range etcd.values.Range {
			restoredEtcd.values.Store(name, value)
		}
		_, isSuccessorRecorded := newLogOwner(t, bucket, restoredEtcd, 0)
		var violation error
		if isRecorded() && isSuccessorRecorded() {
			violation = errors.New("two owners of log 0 renew their leases, each through its own copy of etcd")
		}
		knownbug.ExpectFailure(t, "BUG-2816", violation)
	})
}

func TestKnownBugOutdatedCopyOfTheBucketStartsOnAnEmptyEtcd(t *testing.T) {
	f := newReplicaFixture(t)
	f.storeBucketProgress(&seguepb.BucketProgress{LogEndSequences: []uint64{5}})
	// A copy from before chunk 4 has the bucket's name and endpoint.
	require.NoError(t, connectStore(t, f.config.S3).Delete(t.Context(), catalog.FormatChunkKey(0, 4)))
	f.addNode(f.config.ID).requireRefusal(ErrBucketCopy, "it lacks chunk 4 of log 0")
	f.etcd.RestartEmpty(t)
	f.startNode()
	var violation error
	select {
	case <-f.started:
		violation = errors.New("a node has started on a copy that lacks chunk 4 of log 0")
	case err := <-f.result:
		require.ErrorIs(t, err, ErrBucketCopy)
	}
	knownbug.ExpectFailure(t, "BUG-2806", violation)
}
