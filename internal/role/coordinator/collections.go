package coordinator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/control/placement"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// The routing waits for the children of a split to have as many serving replicas as their parent: for
// splitSwitchTimeout, and for a load of the parent's files at minLoadBytesPerSecond. After that, one serving replica of
// each child suffices, because the parent cannot flush.
const splitSwitchTimeout, minLoadBytesPerSecond = 30 * time.Second, 64 << 20

// shardState caches what a pass derives from a shard's manifest.
type shardState struct {
	key      placement.ShardKey
	shard    *seguepb.Shard
	manifest *seguepb.Manifest
	// sizeBytes and versions describe the files of manifest.
	sizeBytes uint64
	versions  placement.VersionSet
	// assignment is shared by the directives of all replicas, and replaced when its content changes.
	assignment *seguepb.ReplicaAssignment
	// supersededTime is set on the parent of a split.
	supersededTime time.Time
	// route is the latest routing entry, from the pass routeRevision. Every live proxy has applied earlierRoute.
	route, earlierRoute *seguepb.ShardRoute
	routeRevision       uint64
}

func (s *shardState) setRecords(collection *seguepb.CollectionRecord, manifest *seguepb.Manifest) {
	if manifest == s.manifest && collection == s.assignment.GetCollection() {
		return
	}
	sent := s.assignment.GetManifest()
	if manifest != s.manifest || sent == nil {
		sent = &seguepb.Manifest{
			Header:   manifest.GetHeader(),
			Contents: manifest.GetContents(),
			Sealed:   manifest.GetSealed(),
		}
		s.manifest, s.sizeBytes, s.versions = manifest, measureShard(s.shard, manifest), placement.VersionSet{}
		s.versions.AddContents(manifest.GetContents())
	}
	s.assignment = &seguepb.ReplicaAssignment{Collection: collection, ShardId: s.key.ShardID, Manifest: sent}
}

// measureShard returns the bytes of a shard's segments and indexes.
func measureShard(shard *seguepb.Shard, manifest *seguepb.Manifest) (sizeBytes uint64) {
	for _, segment := range manifest.GetContents().GetSegments() {
		// After a split, the shard holds only its share of a segment's rows.
		share := min(1, float64(getRangeWidth(shard.GetRange()))/float64(max(getRangeWidth(segment.GetRange()), 1)))
		for _, file := range catalog.ListSegmentFiles(segment) {
			sizeBytes += uint64(share * float64(file.GetSizeBytes()))
		}
	}
	return sizeBytes
}

func getRangeWidth(hashRange *seguepb.HashRange) uint64 {
	return hashRange.GetEnd() - hashRange.GetStart()
}

// collectionState is a collection that the directory lists, and that is not dropped.
type collectionState struct {
	name   string
	record *seguepb.CollectionRecord
	// damage is empty, or why the collection accepts no write.
	damage string
	// shards is parallel to record.Shards.
	shards []*shardState
	// parents are shards that were split and stay in the routing until their children serve.
	parents []*shardState
	// routedShards is shards with each parent instead of its children; routedRecord lists them.
	routedShards []*shardState
	routedRecord *seguepb.CollectionRecord
	route        *seguepb.CollectionRoute
	// filterUses is replaced, never modified.
	filterUses *seguepb.FilterUses
}

func (c *collectionState) findParent(child *shardState) *shardState {
	for _, parent := range c.parents {
		if schema.ContainsRange(parent.shard.GetRange(), child.shard.GetRange()) {
			return parent
		}
	}
	return nil
}

func (c *collectionState) updateRoutedShards() {
	c.routedShards, c.routedRecord = c.shards, c.record
	if len(c.parents) == 0 {
		return
	}
	c.routedShards = slices.Clone(c.parents)
	for _, shard := range c.shards {
		if c.findParent(shard) == nil {
			c.routedShards = append(c.routedShards, shard)
		}
	}
	slices.SortFunc(c.routedShards, func(left, right *shardState) int {
		return cmp.Compare(left.shard.GetRange().GetStart(), right.shard.GetRange().GetStart())
	})
	c.routedRecord = proto.CloneOf(c.record)
	c.routedRecord.Shards = nil
	for _, shard := range c.routedShards {
		c.routedRecord.Shards = append(c.routedRecord.Shards, shard.shard)
	}
	for _, parent := range c.parents {
		parent.setRecords(c.routedRecord, parent.manifest)
	}
}

// refreshCollectionsLocked reads the mirror. Its cost is one pointer comparison for each unchanged shard.
func (s *scheduler) refreshCollectionsLocked(now time.Time) {
	s.directory = s.mirror.GetDirectory()
	collections := make(map[uint64]*collectionState, len(s.directory.GetCollections()))
	for name, id := range s.directory.GetCollections() {
		record := s.mirror.GetCollection(id)
		if record == nil || catalog.IsReservedName(name) {
			continue
		}
		collection := cmp.Or(s.collections[id], &collectionState{})
		collection.name, collection.damage = name, ""
		if err := s.mirror.CheckIntact(id); err != nil {
			collection.damage = err.Error()
		}
		if collection.record != record {
			collection.setRecord(record, now)
		}
		for _, shard := range collection.shards {
			shard.setRecords(record, cmp.Or(s.mirror.GetManifest(id, shard.key.ShardID), shard.manifest))
		}
		collections[id] = collection
	}
	s.collections, s.collectionIDs = collections, slices.Sorted(maps.Keys(collections))
	s.updateLogShardsLocked()
}

func (c *collectionState) setRecord(record *seguepb.CollectionRecord, now time.Time) {
	previous := make(map[uint32]*shardState, len(c.shards))
	for _, shard := range c.shards {
		previous[shard.key.ShardID] = shard
	}
	c.record, c.shards = record, nil
	for _, shard := range record.GetShards() {
		state := cmp.Or(
			previous[shard.GetId()],
			&shardState{key: placement.ShardKey{CollectionID: record.GetId(), ShardID: shard.GetId()}},
		)
		state.shard = shard
		c.shards = append(c.shards, state)
		delete(previous, shard.GetId())
	}
	for _, shard := range c.routedShards {
		if previous[shard.key.ShardID] != nil {
			shard.supersededTime = now
			c.parents = append(c.parents, shard)
		}
	}
	c.updateRoutedShards()
}

// updateLogShardsLocked lists each log's shards for its owner. A list is replaced only if it has changed.
func (s *scheduler) updateLogShardsLocked() {
	shardsByLog := make([][]*seguepb.ShardLogState, len(s.logs))
	addShard := func(collectionID uint64, shard *seguepb.Shard, manifest *seguepb.Manifest) {
		if log := int(shard.GetLog()); log < len(shardsByLog) {
			shardsByLog[log] = append(shardsByLog[log], &seguepb.ShardLogState{
				CollectionId:  collectionID,
				ShardId:       shard.GetId(),
				Range:         shard.GetRange(),
				FlushSequence: manifest.GetContents().GetFlushSequence(),
			})
		}
	}
	for _, id := range s.collectionIDs {
		for _, shard := range s.collections[id].shards {
			addShard(id, shard.shard, shard.manifest)
		}
	}
	// A dropped collection has no replica and no route, but its records are flushed.
	for _, dropped := range catalog.ListDroppedCollections(s.directory) {
		for _, shard := range s.mirror.GetCollection(dropped.ID).GetShards() {
			addShard(dropped.ID, shard, s.mirror.GetManifest(dropped.ID, shard.GetId()))
		}
	}
	for log, shards := range shardsByLog {
		if state := &s.logs[log]; !slices.EqualFunc(
			shards,
			state.shards,
			func(left, right *seguepb.ShardLogState) bool {
				return left.GetCollectionId() == right.GetCollectionId() && left.GetShardId() == right.GetShardId() &&
					left.GetFlushSequence() == right.GetFlushSequence()
			},
		) {
			state.shards, state.ownerAssignment = shards, nil
		}
	}
}

// finishSplitsLocked routes to the children of each split that they can serve, and returns the parents.
func (s *scheduler) finishSplitsLocked(now time.Time) (released []*shardState) {
	for _, collection := range s.collections {
		if len(collection.parents) == 0 {
			continue
		}
		s.timerPending = true
		var remaining []*shardState
		for _, parent := range collection.parents {
			requiredCount := s.countServingLocked(parent.key)
			loadDuration := time.Duration(parent.sizeBytes/minLoadBytesPerSecond) * time.Second
			isOverdue := now.Sub(parent.supersededTime) > splitSwitchTimeout+loadDuration
			if isOverdue {
				requiredCount = min(requiredCount, 1)
			}
			if slices.ContainsFunc(collection.shards, func(child *shardState) bool {
				return collection.findParent(child) == parent &&
					(s.countServingLocked(child.key) < min(requiredCount, s.getReplicaCount(collection)) ||
						!isOverdue && s.hasLoadingViewHolderLocked(parent.key, child.key))
			}) {
				remaining = append(remaining, parent)
			} else {
				released = append(released, parent)
			}
		}
		if len(remaining) < len(collection.parents) {
			collection.parents = remaining
			collection.updateRoutedShards()
		}
	}
	return released
}

// countServingLocked counts the assigned replicas of a shard that serve on nodes without a drain permit.
func (s *scheduler) countServingLocked(key placement.ShardKey) int {
	count := 0
	for _, id := range s.replicas[key] {
		if s.isReplicaServingLocked(key, id) && !s.nodes[id].permit.IsGranted() {
			count++
		}
	}
	return count
}

// hasServingReplicaLocked includes a node with a drain permit, which the proxies call if no other replica answers.
func (s *scheduler) hasServingReplicaLocked(key placement.ShardKey) bool {
	return slices.ContainsFunc(s.replicas[key], func(id string) bool { return s.isReplicaServingLocked(key, id) })
}

func (s *scheduler) isReplicaServingLocked(key placement.ShardKey, nodeID string) bool {
	node := s.nodes[nodeID]
	return node != nil && node.live && node.serving[key] && !node.port.IsUnreachable()
}

func (s *scheduler) getReplicaCount(collection *collectionState) int {
	return cmp.Or(int(collection.record.GetReplicaCount()), s.config.ReplicaCount)
}

// listPlacementShardsLocked returns the planners' shards and, in parallel, their states.
func (s *scheduler) listPlacementShardsLocked() ([]placement.Shard, []*shardState) {
	var written placement.VersionSet
	written.AddGeneration(gate.GetWriteGeneration(s.cluster.GetGate()))
	shards := make([]placement.Shard, 0, len(s.replicas))
	states := make([]*shardState, 0, len(s.replicas))
	for _, id := range s.collectionIDs {
		collection := s.collections[id]
		for _, state := range slices.Concat(collection.parents, collection.shards) {
			shard := placement.Shard{
				Key:          state.key,
				SizeBytes:    state.sizeBytes,
				ReplicaCount: s.getReplicaCount(collection),
				Versions:     state.versions,
				Superseded:   !state.supersededTime.IsZero(),
			}
			for kind := range written {
				shard.Versions[kind] |= written[kind]
			}
			if parent := collection.findParent(state); parent != nil && parent != state {
				shard.Parent = &parent.key
			}
			shards, states = append(shards, shard), append(states, state)
		}
	}
	return shards, states
}
