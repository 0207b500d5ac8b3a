package maintenance

import (
	"context"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
)

func (m *Manager) scheduleSplitLocked(collection *collectionState, now time.Time) {
	// A child splits only after it serves, so that its readers have replaced the parent's.
	index := slices.IndexFunc(collection.shards, func(shard *shardState) bool {
		return shard.Manifest.GetSealed() || shard.needsSplit && shard.replica != nil
	})
	if index < 0 || collection.splitting || collection.splitBackoff.isWaiting(now) {
		return
	}
	collection.splitting = true
	shardID := collection.shards[index].Shard.Shard.GetId()
	m.startJob(func() error { return m.splitShard(collection, shardID) }, func(err error) {
		collection.splitting = false
		collection.splitBackoff.record(err)
	})
}

// splitShard seals a shard, writes the manifests of its children, and lists them by one swap. Each
// step can be repeated. If another shard is sealed already, it finishes that split instead.
func (m *Manager) splitShard(collection *collectionState, shardID uint32) error {
	release, err := collection.acquireOperation(m.ctx)
	if err != nil {
		return err
	}
	defer release()
	ctx, cancel := context.WithTimeout(m.ctx, recordTimeout)
	defer cancel()
	if err := m.mirror.ResolvePendingSwaps(ctx, collection.id); err != nil {
		return err
	}
	record := m.mirror.GetCollection(collection.id)
	parent := schema.FindShard(record, shardID)
	for _, shard := range record.GetShards() {
		if m.mirror.GetManifest(collection.id, shard.GetId()).GetSealed() {
			parent = shard
		}
	}
	if parent == nil {
		return nil
	}
	collection.garbage.shardIDs[parent.GetId()] = true
	err = m.updateManifest(ctx, collection.id, parent.GetId(), func(manifest *seguepb.Manifest) error {
		manifest.Sealed = true
		return nil
	})
	if err != nil {
		return err
	}
	sealed, children := m.mirror.GetManifest(collection.id, parent.GetId()), compaction.PlanChildren(record, parent)
	for _, child := range children {
		collection.garbage.shardIDs[child.GetId()] = true
		_, err := m.mirror.UpdateManifest(ctx, collection.id, child.GetId(), func(manifest *seguepb.Manifest) error {
			compaction.FillChildManifest(manifest, sealed)
			return nil
		})
		if err != nil {
			return err
		}
	}
	_, err = m.mirror.UpdateCollection(ctx, collection.id, func(record *seguepb.CollectionRecord) error {
		if !compaction.CommitSplit(record, parent.GetId(), children) {
			return catalog.ErrUnchanged
		}
		return nil
	})
	if err == nil {
		m.logger.Info("shard split", "collection", collection.id, "parent", parent.GetId(), "left", children[0].GetId(), "right", children[1].GetId())
	}
	return err
}
