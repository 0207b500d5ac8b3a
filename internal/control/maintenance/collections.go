package maintenance

import (
	"slices"
	"strings"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// ListCollections returns the named collections of the directory, with their shards as of the last step.
func (m *Manager) ListCollections() (collections []*seguepb.CollectionStatus) {
	directory, aliases := m.cluster.Mirror.GetDirectory(), map[uint64][]string{}
	for _, alias := range catalog.ListAliases(directory.GetAliases(), 0) {
		id := directory.GetAliases()[alias]
		aliases[id] = append(aliases[id], alias)
	}
	m.cluster.Mutex.Lock()
	defer m.cluster.Mutex.Unlock()
	for name, id := range directory.GetCollections() {
		if catalog.IsReservedName(name) {
			continue
		}
		listed := &seguepb.CollectionStatus{Name: name, Id: id, Aliases: aliases[id],
			SuspendedTtlSeconds: schema.GetSuspendedTTL(m.cluster.Mirror.GetCollection(id)),
		}
		if collection := m.collections[id]; collection != nil {
			for _, shard := range collection.shards {
				listed.Shards = append(listed.Shards, m.describeShardLocked(shard))
			}
		}
		collections = append(collections, listed)
	}
	slices.SortFunc(collections, func(left, right *seguepb.CollectionStatus) int {
		return strings.Compare(left.GetName(), right.GetName())
	})
	return collections
}

func (m *Manager) describeShardLocked(shard *shardState) *seguepb.ShardStatus {
	described := &seguepb.ShardStatus{
		Id: shard.Description.GetId(), Log: shard.Description.GetLog(), RowCount: shard.liveRowCount,
		OldBytes: shard.summary.OldBytes,
	}
	for _, sizeBytes := range shard.summary.BytesByVersion {
		described.SizeBytes += sizeBytes
	}
	for _, replica := range m.cluster.Host.ListReplicas(shard.collection.ID, described.GetId()) {
		if replica.Report.GetServing() {
			described.ServingNodeIds = append(described.ServingNodeIds, replica.NodeID)
			described.RowCount = replica.Report.GetLiveRowCount()
		} else {
			described.OtherNodeIds = append(described.OtherNodeIds, replica.NodeID)
		}
	}
	return described
}
