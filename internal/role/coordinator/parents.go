package coordinator

import (
	"context"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/placement"
	"github.com/segue-db/segue/internal/model/schema"
)

// The catalog no longer lists the parent of a split, which serves until its children do. A new leader learns of it
// from the stored assignment, or from the nodes that hold it.

// reportedParent is a shard that a node holds under an earlier directive, and that has been split.
type reportedParent struct {
	key      placement.ShardKey
	shard    *seguepb.Shard
	manifest *seguepb.Manifest
}

// readParentManifest returns nil if the manifest cannot be read.
func (c *coordinator) readParentManifest(ctx context.Context, key placement.ShardKey) *seguepb.Manifest {
	ctx, cancel := context.WithTimeout(ctx, clusterPollTimeout)
	defer cancel()
	manifest, err := c.catalog.ReadManifest(ctx, key.CollectionID, key.ShardID)
	if err != nil {
		return nil
	}
	return manifest
}

// loadReportedParents reads the bucket, so the caller must not hold the mutex.
func (s *scheduler) loadReportedParents(report *seguepb.NodeReport) (parents []reportedParent) {
	for _, entry := range report.GetAssignedShards() {
		key := placement.ShardKey{CollectionID: entry.GetCollectionId(), ShardID: entry.GetShard().GetId()}
		record := s.mirror.GetCollection(key.CollectionID)
		if record == nil || entry.GetShard() == nil || schema.FindShard(record, key.ShardID) != nil {
			continue
		}
		if manifest := s.readManifest(key); manifest != nil {
			parents = append(parents, reportedParent{key, entry.GetShard(), manifest})
		}
	}
	return parents
}

// adoptParentsLocked keeps those of parents in the routing that the node serves.
func (s *scheduler) adoptParentsLocked(nodeID string, parents []reportedParent, now time.Time) {
	for _, reported := range parents {
		key, collection := reported.key, s.collections[reported.key.CollectionID]
		if collection == nil || !s.nodes[nodeID].serving[key] ||
			schema.FindShard(collection.record, key.ShardID) != nil {
			continue
		}
		isOverlapping := func(known *shardState) bool {
			return schema.OverlapsRange(known.shard.GetRange(), reported.shard.GetRange())
		}
		// A deposed leader can receive a child that its own record lacks.
		isChild := func(child *shardState) bool {
			return schema.ContainsRange(reported.shard.GetRange(), child.shard.GetRange())
		}
		if !slices.ContainsFunc(collection.parents, isOverlapping) && slices.ContainsFunc(collection.shards, isChild) {
			collection.addParent(&shardState{key: key, shard: reported.shard, supersededTime: now}, reported.manifest)
		}
		isRouted := slices.ContainsFunc(collection.parents, func(known *shardState) bool { return known.key == key })
		if isRouted && !slices.Contains(s.replicas[key], nodeID) {
			s.replicas[key] = append(slices.Clone(s.replicas[key]), nodeID)
		}
	}
}

func (c *collectionState) addParent(parent *shardState, manifest *seguepb.Manifest) {
	parent.setRecords(c.record, manifest)
	c.parents = append(c.parents, parent)
	c.updateRoutedShards()
}
