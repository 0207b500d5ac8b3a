package gate

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// newKeepers returns a keeper of each generation for a cluster that generation 1 created.
func newKeepers(t *testing.T) (store *objstore.Memory, first, second *Keeper) {
	store = objstore.NewMemory()
	records := catalog.New(store)
	_, err := records.UpdateCluster(t.Context(), func(cluster *seguepb.ClusterRecord) error {
		cluster.Gate = New(1)
		return nil
	})
	require.NoError(t, err)
	first, second = NewKeeper(records, 1), NewKeeper(records, 2)
	require.NoError(t, first.Check(t.Context()))
	require.NoError(t, second.Check(t.Context()))
	return store, first, second
}

func applyTransition(t *testing.T, keeper *Keeper, transition func(*seguepb.Gate) bool) *seguepb.Gate {
	gate, err := keeper.Apply(t.Context(), transition)
	require.NoError(t, err)
	return gate
}

func proposeSecond(gate *seguepb.Gate) bool { return Propose(gate, 2) }

func armSecond(gate *seguepb.Gate) bool {
	return Propose(gate, 2) && Arm(gate, gate.GetProposalNumber())
}

func requireWriteGeneration(t *testing.T, keeper *Keeper, expected uint32) {
	generation, err := keeper.AcquireWriteGeneration(t.Context())
	require.NoError(t, err)
	require.Equal(t, expected, generation)
}

func TestClusterOfALaterGenerationStartsCommitted(t *testing.T) {
	require.Equal(t, "open", FormatState(New(1)))
	require.Equal(t, "committed", FormatState(New(2)))
}

func TestNewBinaryWritesOldFormatsUntilArmed(t *testing.T) {
	_, _, second := newKeepers(t)
	requireWriteGeneration(t, second, 1)
	applyTransition(t, second, proposeSecond)
	requireWriteGeneration(t, second, 1)
	require.ErrorIs(t, second.CheckWriteGeneration(t.Context(), 2), ErrRefused)
}

func TestFirstNewWriteCommitsAndOldBinaryIsRefusedWithoutAChange(t *testing.T) {
	store, first, second := newKeepers(t)
	applyTransition(t, second, armSecond)
	requireWriteGeneration(t, second, 2)
	_, etag, err := store.Get(t.Context(), catalog.ClusterKey)
	require.NoError(t, err)

	err = first.Check(t.Context())
	require.ErrorIs(t, err, ErrRefused)
	require.ErrorContains(t, err, "generation 1")
	require.ErrorContains(t, err, "generation 2")
	require.Equal(t, Committed, applyTransition(t, second, Cancel).GetState())
	_, laterETag, err := store.Get(t.Context(), catalog.ClusterKey)
	require.NoError(t, err)
	require.Equal(t, etag, laterETag)
}

func TestNoNewWriteIfTheCommitIsNotStored(t *testing.T) {
	store, _, second := newKeepers(t)
	applyTransition(t, second, armSecond)
	ctx, cancel := context.WithCancel(t.Context())
	store.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
		if request.Method == "PUT" {
			cancel()
			return errors.New("unavailable")
		}
		return apply()
	})
	_, err := second.AcquireWriteGeneration(ctx)
	require.Error(t, err)
	require.EqualValues(t, 1, second.GetCluster().GetGate().GetGeneration())
}

func TestOldBinaryReopensAPendingGate(t *testing.T) {
	for _, transition := range []func(*seguepb.Gate) bool{proposeSecond, armSecond} {
		_, first, second := newKeepers(t)
		applyTransition(t, second, transition)
		require.NoError(t, first.Check(t.Context()))
		require.Equal(t, Open, first.GetCluster().GetGate().GetState())
		requireWriteGeneration(t, second, 1)
	}
}

func TestListingOfACancelledProposalDoesNotArmALaterOne(t *testing.T) {
	_, first, second := newKeepers(t)
	cancelled := applyTransition(t, second, proposeSecond).GetProposalNumber()
	require.NoError(t, first.Check(t.Context()))
	applyTransition(t, second, proposeSecond)
	gate := applyTransition(t, second, func(gate *seguepb.Gate) bool { return Arm(gate, cancelled) })
	require.Equal(t, Proposed, gate.GetState())
}

func TestRollbackOfTheRecordDoesNotLetAnyoneCancelACommittedGate(t *testing.T) {
	store, first, second := newKeepers(t)
	applyTransition(t, second, armSecond)
	armedRecord, _, err := objstore.Read(t.Context(), store, catalog.ClusterKey)
	require.NoError(t, err)
	requireWriteGeneration(t, second, 2)
	require.NoError(t, objstore.Delete(t.Context(), store, catalog.ClusterKey))
	require.NoError(t, objstore.Create(t.Context(), store, catalog.ClusterKey, armedRecord, nil))

	require.ErrorIs(t, first.Check(t.Context()), ErrRefused)
	require.Equal(t, "committed", FormatState(applyTransition(t, NewKeeper(catalog.New(store), 2), Cancel)))
	stored, err := catalog.New(store).ReadCluster(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 2, stored.GetGate().GetGeneration())
}
