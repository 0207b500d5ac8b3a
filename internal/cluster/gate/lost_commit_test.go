package gate

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// saveClusterRecord returns a function that rolls the record back to its current version.
func saveClusterRecord(t *testing.T, store objstore.Store) (rollBack func()) {
	data, _, err := objstore.Read(t.Context(), store, catalog.ClusterKey)
	require.NoError(t, err)
	return func() {
		require.NoError(t, objstore.Delete(t.Context(), store, catalog.ClusterKey))
		require.NoError(t, objstore.Create(t.Context(), store, catalog.ClusterKey, data, nil))
	}
}

func TestCommitIsRestoredAfterAnEarlierReleaseHasReopenedTheGate(t *testing.T) {
	for swapCount := range 4 {
		for _, isRestarted := range []bool{false, true} {
			store, _, keeper := newKeepers(t)
			applyTransition(t, keeper, armSecond)
			rollBack := saveClusterRecord(t, store)
			requireWriteGeneration(t, keeper, 2)
			rollBack()
			for range swapCount {
				// A binary up to 0.6.0 admits itself without a comparison, and may then lead.
				reopened, err := catalog.New(store).
					UpdateCluster(t.Context(), func(cluster *seguepb.ClusterRecord) error {
						_, err := Admit(cluster.GetGate(), 1)
						cluster.Header.Epoch++
						return err
					})
				require.NoError(t, err)
				keeper.Observe(reopened)
			}
			require.EqualValues(t, 2, keeper.GetWriteGeneration())
			if isRestarted {
				keeper = NewKeeper(catalog.New(store), 2)
			}
			require.NoError(t, keeper.Check(t.Context()))
			stored, err := catalog.New(store).ReadCluster(t.Context())
			require.NoError(t, err)
			require.Equal(t, "committed", FormatState(stored.GetGate()))
			require.EqualValues(t, swapCount, stored.GetHeader().GetEpoch())
		}
	}
}

func TestEndOfADowngradeIsNoLostCommit(t *testing.T) {
	store, _, keeper := newKeepers(t)
	applyTransition(t, keeper, armSecond)
	requireWriteGeneration(t, keeper, 2)
	other := NewKeeper(catalog.New(store), 2)
	_, err := other.Update(t.Context(), func(cluster *seguepb.ClusterRecord) error {
		require.True(t, BeginDowngrade(cluster))
		return nil
	})
	require.NoError(t, err)
	applyTransition(t, other, FinishDowngrade)
	for _, reader := range []*Keeper{keeper, other, NewKeeper(catalog.New(store), 1)} {
		require.NoError(t, reader.Check(t.Context()))
		require.Equal(t, "open", FormatState(reader.GetCluster().GetGate()))
	}
}

func TestRolledBackRecordRepeatsNoProposalNumber(t *testing.T) {
	store, _, keeper := newKeepers(t)
	rollBack := saveClusterRecord(t, store)
	propose := func(gate *seguepb.Gate) bool { return Propose(gate, 2) }
	lostNumber := applyTransition(t, keeper, propose).GetProposalNumber()
	rollBack()
	require.Greater(t, applyTransition(t, keeper, propose).GetProposalNumber(), lostNumber)
}

func TestKnownBugEarlierReleaseErasesALostCommitWhileNoCurrentNodeRuns(t *testing.T) {
	store, _, keeper := newKeepers(t)
	applyTransition(t, keeper, armSecond)
	rollBack := saveClusterRecord(t, store)
	requireWriteGeneration(t, keeper, 2)
	rollBack()
	// These are the steps of a coordinator up to 0.6.0, from its start to its first audit.
	records := catalog.New(store)
	_, err := records.UpdateCluster(t.Context(), func(cluster *seguepb.ClusterRecord) error {
		_, err := Admit(cluster.GetGate(), 1)
		return err
	})
	require.NoError(t, err)
	cluster, err := records.AcquireEpoch(t.Context())
	require.NoError(t, err)
	require.NoError(t, records.StoreClusterShadow(t.Context(), cluster))

	restarted := NewKeeper(records, 2)
	require.NoError(t, restarted.Check(t.Context()))
	var violation error
	if restarted.GetWriteGeneration() != 2 {
		violation = errors.New("the gate is open, although generation 2 was committed")
	}
	knownbug.ExpectFailure(t, "BUG-3120", violation)
}
