package coordinator

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// directoryRepairer restores a damaged directory from its copy.
type directoryRepairer struct {
	maintainer
	mirror *catalog.Mirror
}

func (r directoryRepairer) RepairCatalog(ctx context.Context, apply, _ bool) (*seguepb.RepairResult, error) {
	found, reported := r.mirror.ListDamages(0), []*seguepb.Damage{{Key: catalog.DirectoryKey}}
	switch {
	case len(found) == 0:
		return &seguepb.RepairResult{}, nil
	case apply:
		return &seguepb.RepairResult{Repaired: reported}, r.mirror.RestoreRecord(ctx, found[0], found[0].Copy)
	}
	return &seguepb.RepairResult{Remaining: reported}, nil
}

func TestRepairReplacesNoChunkThatItsPlanCouldNotExamine(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		items := c.createCollection("items", 1)
		running, isReplaced := c.getTerm(), false
		leader := &coordinator{}
		leader.store = c.store
		leader.repairLog = func(_ context.Context, log uint32, plan []*seguepb.Damage) ([]*seguepb.Damage, error) {
			if log != 0 {
				return nil, nil
			}
			isReplaced = isReplaced || len(plan) > 0
			return []*seguepb.Damage{{Key: catalog.FormatChunkKey(0, 2), LosesData: true}}, nil
		}
		leader.term = &term{
			coordinator: leader, ctx: running.ctx, mirror: running.mirror, scheduler: running.scheduler,
			maintainer: directoryRepairer{mirror: running.mirror},
		}
		require.NoError(c, c.store.Delete(c.ctx, catalog.DirectoryKey))
		require.ErrorIs(c, running.mirror.ClaimDirectory(c.ctx), catalog.ErrDamaged)

		result, err := leader.Repair(c.ctx, &seguepb.RepairRequest{Apply: true})
		require.NoError(c, err)
		require.Len(c, result.GetRepaired(), 1)
		require.Len(c, result.GetRemaining(), 1)
		require.False(c, isReplaced)

		result, err = leader.Repair(c.ctx, &seguepb.RepairRequest{Apply: true})
		require.NoError(c, err)
		require.Empty(c, result.GetRemaining())
		require.True(c, isReplaced)
		require.NotEmpty(c, catalog.GetLogRepairMark(running.mirror.GetCollection(items), 0))
		require.NotEmpty(c, catalog.GetLossMark(running.mirror.GetCollection(items)))
	})
}
