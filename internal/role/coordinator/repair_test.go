package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// directoryRepairer restores a damaged directory from its copy.
type directoryRepairer struct {
	maintainer
	mirror *catalog.Mirror
}

func (r directoryRepairer) RepairCatalog(
	ctx context.Context, apply, _ bool, _ *seguepb.RepairApproval,
) (*seguepb.RepairResult, error) {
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
			maintainer: directoryRepairer{mirror: running.mirror}, editor: running.editor,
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

func TestDirectorySwapAndBarrierFollowEachLossMark(t *testing.T) {
	for name, storeMark := range map[string]func(*testCluster, uint64){
		"before a remedy of a collection": func(c *testCluster, collectionID uint64) {
			require.NoError(c, c.getTerm().mirror.MarkLoss(c.ctx, collectionID))
		},
		"before the repair of a log returns": func(c *testCluster, _ uint64) {
			result, err := c.newLeaderWithLostChunk(c.ctx, func() {}).Repair(c.ctx, &seguepb.RepairRequest{Apply: true})
			require.NoError(c, err)
			require.Empty(c, result.GetRemaining())
		},
		"after an interrupted repair": func(c *testCluster, collectionID uint64) {
			mirror := c.getTerm().mirror
			require.NoError(c, mirror.MarkLogRepair(c.ctx, 0, func(id uint64) bool { return id == collectionID }))
			time.Sleep(3 * barrierCheckInterval)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, Config{}, func(c *testCluster) {
				c.startNodes(1, 2)
				items, mirror := c.createCollection("items", 1), c.getTerm().mirror
				c.takeBarrierLogs()
				revision := mirror.GetDirectory().GetHeader().GetRevision()
				storeMark(c, items)
				require.Greater(c, mirror.GetDirectory().GetHeader().GetRevision(), revision)
				require.Equal(c, allLogs, c.takeBarrierLogs())
			})
		})
	}
}

func TestRepairThatOutlivesItsTermFailsInsteadOfReportingDamage(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.createCollection("items", 1)
		termContext, endTerm := context.WithCancel(c.ctx)
		defer endTerm()
		leader := c.newLeaderWithLostChunk(termContext, func() {
			endTerm()
			time.Sleep(time.Millisecond)
		})
		_, err := leader.Repair(c.ctx, &seguepb.RepairRequest{Apply: true})
		require.ErrorIs(c, err, errNotLeader)
	})
}

// newLeaderWithLostChunk returns a copy of the leader whose log 0 has lost a chunk. Its remedy calls onRemedy.
func (c *testCluster) newLeaderWithLostChunk(termContext context.Context, onRemedy func()) *coordinator {
	running, leader := c.getTerm(), &coordinator{store: c.store}
	leader.repairLog = func(ctx context.Context, log uint32, plan []*seguepb.Damage) ([]*seguepb.Damage, error) {
		if log != 0 {
			return nil, ctx.Err()
		}
		if len(plan) > 0 {
			onRemedy()
		}
		return []*seguepb.Damage{{Key: catalog.FormatChunkKey(0, 2), LosesData: true}}, ctx.Err()
	}
	leader.term = &term{
		coordinator: leader, ctx: termContext, mirror: running.mirror, scheduler: running.scheduler,
		maintainer: directoryRepairer{mirror: running.mirror}, editor: running.editor,
	}
	return leader
}
