package maintenance

import (
	"context"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/control/state"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// isLarge returns compaction.Input.IsLarge.
func (m *Manager) isLarge(shard *shardState) bool {
	const divisor = 8
	return compaction.NeedsSplit(shard.stored, m.config.SplitBytes/divisor, m.config.SplitRows/divisor)
}

// isSplitDue is false for a child until it serves, so that its readers have replaced the parent's.
func (s *shardState) isSplitDue() bool { return s.needsSplit && s.Replica != nil }

// delaysSplit reports whether a partitioned rewrite runs. A split would cancel it, and both children would read its
// inputs. The outputs of other tasks need a rewrite after the split in any case.
func (s *shardState) delaysSplit() bool {
	return !s.debt.IsOverloaded &&
		slices.ContainsFunc(s.running, func(task *compaction.Task) bool { return task.PartitionDepth > 0 })
}

func (m *Manager) scheduleSplitLocked(collection *collectionState, now time.Time) {
	index := slices.IndexFunc(collection.shards, func(shard *shardState) bool {
		return shard.Manifest.GetSealed() || shard.isSplitDue() && !shard.delaysSplit()
	})
	if index < 0 || !collection.IsIntact || collection.splitting || collection.splitBackoff.IsWaiting(now) {
		return
	}
	collection.splitting = true
	shardID := collection.shards[index].Description.GetId()
	m.runner.StartJob(func() error { return m.splitShard(collection, shardID) }, func(err error) {
		collection.splitting = false
		collection.splitBackoff.Record(err)
	})
}

// splitShard seals a shard, writes the manifests of its children, and lists them by one swap. Each
// step can be repeated. If another shard is sealed already, it finishes that split instead.
func (m *Manager) splitShard(collection *collectionState, shardID uint32) error {
	release, err := collection.AcquireOperation(m.cluster.Context)
	if err != nil {
		return err
	}
	defer release()
	ctx, cancel := context.WithTimeout(m.cluster.Context, state.RecordTimeout)
	defer cancel()
	if err := m.cluster.Mirror.ResolvePendingSwaps(ctx, collection.ID); err != nil {
		return err
	}
	record := m.cluster.Mirror.GetCollection(collection.ID)
	parent := schema.FindShard(record, shardID)
	for _, shard := range record.GetShards() {
		if m.cluster.Mirror.GetManifest(collection.ID, shard.GetId()).GetSealed() {
			parent = shard
		}
	}
	if parent == nil {
		return nil
	}
	err = m.cluster.UpdateManifest(ctx, collection.ID, parent.GetId(), func(manifest *seguepb.Manifest) error {
		manifest.Sealed, manifest.SealedShard = true, parent
		return nil
	})
	if err != nil {
		return err
	}
	sealed, children := m.cluster.Mirror.GetManifest(
		collection.ID,
		parent.GetId(),
	), compaction.PlanChildren(
		record,
		parent,
	)
	for _, child := range children {
		_, err := m.cluster.Mirror.UpdateManifest(
			ctx,
			collection.ID,
			child.GetId(),
			func(manifest *seguepb.Manifest) error {
				compaction.FillChildManifest(manifest, sealed, child.GetRange())
				return nil
			},
		)
		if err != nil {
			return err
		}
	}
	_, err = m.cluster.Mirror.UpdateCollection(ctx, collection.ID, func(record *seguepb.CollectionRecord) error {
		if !compaction.CommitSplit(record, parent.GetId(), children) {
			return catalog.ErrUnchanged
		}
		return nil
	})
	if err == nil {
		m.cluster.Logger.Info(
			"shard split",
			"collection",
			collection.ID,
			"parent",
			parent.GetId(),
			"left",
			children[0].GetId(),
			"right",
			children[1].GetId(),
		)
	}
	return err
}
