package cluster

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bench"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/ops/admin"
)

func startDowngradeTest(t *testing.T) *releaseTest {
	t.Parallel()
	r := &releaseTest{testCluster: startCluster(t, localcluster.Config{
		Generation: localcluster.NewGeneration,
		ServerFlags: map[string][]string{
			localcluster.RoleCoordinator: {"--min-training-rows=1000", "--gc-grace-period=-1s", "--flush-interval=2s"},
		},
	})}
	r.addIndexedCollection("items")
	return r
}

func (r *releaseTest) requestDowngrade(isCancelled bool) (*seguepb.ClusterStatus, error) {
	return r.admin.RequestDowngrade(r.ctx, &seguepb.DowngradeRequest{TargetGeneration: 1, Cancel: isCancelled})
}

// runRoundsDuring writes and checks rows until change has returned.
func (r *releaseTest) runRoundsDuring(change func() error) {
	result := make(chan error, 1)
	go func() { result <- change() }()
	for len(result) == 0 {
		r.runRound()
	}
	require.NoError(r.t, <-result)
}

func (r *releaseTest) finishDowngrade() {
	r.runRoundsDuring(func() error { return r.admin.Downgrade(r.ctx, 1, func(*seguepb.ClusterStatus) {}) })
	newKeys, err := bench.FindOldFiles(r.ctx, r.store, localcluster.OldGeneration)
	require.NoError(r.t, err)
	require.Empty(r.t, newKeys)
}

func TestDowngradeWaitsForASnapshotAndThenAdmitsTheOldBinaries(t *testing.T) {
	r := startDowngradeTest(t)
	require.NoError(t, r.admin.CreateSnapshot(r.ctx, "nightly", "items"))
	_, err := r.requestDowngrade(false)
	require.NoError(t, err)
	r.runRoundsDuring(func() error {
		_, err := r.admin.WaitForStatus(r.ctx, func(status *seguepb.ClusterStatus) bool {
			return status.GetStorage().GetConversionRemainingBytes() == 0 && len(status.GetStorage().GetBlockers()) > 0
		})
		return err
	})
	_, err = r.admin.WaitForStatus(r.ctx, func(*seguepb.ClusterStatus) bool { return len(r.readChunks()[2]) == 0 })
	require.NoError(t, err)

	_, err = r.AddNode(r.ctx, localcluster.RoleQuery, localcluster.NodeOptions{Generation: localcluster.OldGeneration})
	var exit *localcluster.ExitError
	require.ErrorAs(t, err, &exit)
	require.Equal(t, 78, exit.ExitCode)
	require.ErrorIs(t, r.Rollback(r.ctx, localcluster.UpgradeOptions{}), admin.ErrRefused)
	_, err = r.admin.FinalizeUpgrade(r.ctx, false)
	require.ErrorIs(t, err, admin.ErrRefused)
	status, err := r.admin.GetStatus(r.ctx)
	require.NoError(t, err)
	require.Equal(t, "downgrading", status.GetGate())
	require.False(t, status.GetRollbackAllowed())
	require.True(t, slices.ContainsFunc(status.GetStorage().GetBlockers(), func(blocker string) bool {
		return strings.HasPrefix(blocker, "snapshot nightly ")
	}))

	require.NoError(t, r.admin.DropSnapshot(r.ctx, "nightly"))
	r.finishDowngrade()
	r.runRoundsDuring(func() error { return r.Rollback(r.ctx, localcluster.UpgradeOptions{WipeCaches: true}) })
	r.runRound()
	_, err = r.requestDowngrade(true)
	require.ErrorIs(t, err, admin.ErrRefused)
}

func TestDowngradeIsReversedAndThenRepeatedByAnotherLeader(t *testing.T) {
	r := startDowngradeTest(t)
	require.NoError(t, r.admin.CreateSnapshot(r.ctx, "blocker", "items"))
	_, err := r.requestDowngrade(false)
	require.NoError(t, err)
	r.runRound()
	r.collections[0].flush()
	status, err := r.requestDowngrade(true)
	require.NoError(t, err)
	require.Equal(t, "committed", status.GetGate())
	_, err = r.admin.WaitForStatus(
		r.ctx,
		func(status *seguepb.ClusterStatus) bool { return status.GetStorage().GetConverted() },
	)
	require.NoError(t, err)
	oldKeys, err := bench.FindOldFiles(r.ctx, r.store, localcluster.NewGeneration)
	require.NoError(t, err)
	require.Empty(t, oldKeys)

	r.runRound()
	_, err = r.requestDowngrade(false)
	require.NoError(t, err)
	require.NoError(t, r.KillNode(r.ctx, r.findLeader().ID))
	require.NoError(t, r.admin.DropSnapshot(r.ctx, "blocker"))
	r.finishDowngrade()
}

func TestDowngradeIsCancelledByANodeOfAPreviousRelease(t *testing.T) {
	directory := getPreviousDirectory(t)
	if hasDowngrade(directory) {
		t.Skip("the release continues a downgrade")
	}
	r := startDowngradeTest(t)
	require.NoError(t, r.admin.CreateSnapshot(r.ctx, "blocker", "items"))
	_, err := r.requestDowngrade(false)
	require.NoError(t, err)
	r.runRound()
	r.selectRelease(directory)
	id, err := r.AddNode(
		r.ctx,
		localcluster.RoleProxy,
		localcluster.NodeOptions{Generation: localcluster.NewGeneration},
	)
	require.NoError(t, err)
	status, err := r.admin.WaitForStatus(
		r.ctx,
		func(status *seguepb.ClusterStatus) bool { return status.GetGate() != "downgrading" },
	)
	require.NoError(t, err)
	require.EqualValues(t, localcluster.NewGeneration, status.GetWriteGeneration())
	require.False(t, status.GetRollbackAllowed())
	r.runRound()
	_, err = r.requestDowngrade(false)
	require.ErrorContains(t, err, "node "+id+" runs a release that has no downgrade")
}
