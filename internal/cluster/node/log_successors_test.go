package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func TestNextLogOwnerIsListedBesideItsPredecessorUntilAnOwnerReplacesBoth(t *testing.T) {
	bucket, etcd := newBucket(t, "first"), &memoryEtcd{}
	requireListed := func(expected ...string) {
		t.Helper()
		nodeIDs, err := bucket.RemoveLogOwners(t.Context(), func(*seguepb.LogOwner) bool { return false })
		require.NoError(t, err)
		require.Equal(t, expected, nodeIDs)
	}
	newLogOwner(t, bucket, etcd, 0)
	second, third := newBinding("second", bucket, etcd), newBinding("third", bucket, etcd)
	require.NoError(t, second.bind(t.Context()))
	require.NoError(t, third.bind(t.Context()))

	isRecorded, err := second.owners.RecordSuccessor(t.Context(), 0, confirmOwnership)
	require.NoError(t, err)
	require.True(t, isRecorded())
	_, err = third.owners.RecordSuccessor(t.Context(), 0, confirmOwnership)
	require.ErrorIs(t, err, errOtherSuccessor)
	requireListed("running", "second")

	_, err = second.owners.withdraw(t.Context())
	require.NoError(t, err)
	require.False(t, isRecorded())
	_, err = second.owners.RecordSuccessor(t.Context(), 0, confirmOwnership)
	require.NoError(t, err)
	_, err = third.owners.RecordOwner(t.Context(), 0, confirmOwnership)
	require.NoError(t, err)
	requireListed("third")
}
