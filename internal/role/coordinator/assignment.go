package coordinator

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/control/placement"
	"github.com/segue-db/segue/internal/model/schema"
)

// maxAssignmentBytes leaves room for the transaction in etcd's default request limit of 1.5 MiB.
const maxAssignmentBytes = 1530 << 10

// encodeAssignment omits the last shards of an assignment above maxBytes. A successor takes their replicas from the
// nodes' reports.
func encodeAssignment(assignment *seguepb.Assignment, maxBytes int) ([]byte, error) {
	excessBytes := proto.Size(assignment) - maxBytes
	if excessBytes > 0 {
		assignment = proto.CloneOf(assignment)
	}
	for index := len(assignment.GetShards()) - 1; index >= 0 && excessBytes > 0; index-- {
		excessBytes -= proto.Size(&seguepb.Assignment{Shards: assignment.Shards[index:]})
		assignment.Shards = assignment.Shards[:index]
	}
	return proto.Marshal(assignment)
}

// persistence tracks the copy of the assignment in etcd. Only drain permits wait for it. Every other
// decision takes effect at once, because a successor corrects a stale copy from the nodes' reports.
type persistence struct {
	// restored is set if the term began with a stored assignment.
	restored bool
	// assignment encodes savedReplicas and the rest of the state at pass assignmentRevision.
	assignment         *seguepb.Assignment
	savedReplicas      placement.Replicas
	assignmentRevision uint64
	// storedRevision is the latest pass whose state is in etcd.
	storedRevision uint64
}

// updateAssignmentLocked encodes the state of this pass if it differs from that of the previous one.
func (s *scheduler) updateAssignmentLocked(shards []*shardState) {
	next := &seguepb.Assignment{LogOwners: s.listLogOwnersLocked(), HasLostQueryNode: s.hasLostQueryNode}
	next.HasQueryPeer, next.CoordinatorIds = new(s.hasQueryPeer), s.listKnownCoordinatorsLocked()
	for _, id := range s.nodeIDs {
		if node := s.nodes[id]; node.permit.IsGranted() || node.hasOperatorRequest || node.isLeaving {
			next.Drains = append(next.Drains, &seguepb.DrainRecord{
				Registration:          node.registration,
				OperatorRequested:     node.hasOperatorRequest,
				Permitted:             node.permit.IsGranted(),
				DecommissionRequested: node.isLeaving,
			})
		}
	}
	next.WithdrawnPermitIds, next.CancelledDrainIncarnations = s.drains.ListWithdrawals(), s.listCancellationsLocked()
	if s.assignment != nil && slices.Equal(next.GetLogOwners(), s.assignment.GetLogOwners()) &&
		slices.EqualFunc(
			next.GetDrains(),
			s.assignment.GetDrains(),
			func(left, right *seguepb.DrainRecord) bool { return proto.Equal(left, right) },
		) &&
		slices.Equal(next.GetWithdrawnPermitIds(), s.assignment.GetWithdrawnPermitIds()) &&
		slices.Equal(next.GetCancelledDrainIncarnations(), s.assignment.GetCancelledDrainIncarnations()) &&
		next.GetHasLostQueryNode() == s.assignment.GetHasLostQueryNode() &&
		next.GetHasQueryPeer() == s.assignment.GetHasQueryPeer() &&
		slices.Equal(next.GetCoordinatorIds(), s.assignment.GetCoordinatorIds()) &&
		maps.EqualFunc(s.replicas, s.savedReplicas, slices.Equal) {
		if s.storedRevision >= s.assignmentRevision {
			s.storedRevision = s.revision
		}
		return
	}
	nodeIndexes := map[string]uint32{}
	for _, shard := range shards {
		entry := &seguepb.ShardAssignment{CollectionId: shard.key.CollectionID, Shard: shard.shard}
		for _, id := range s.replicas[shard.key] {
			if _, listed := nodeIndexes[id]; !listed {
				nodeIndexes[id] = uint32(len(next.NodeIds))
				next.NodeIds = append(next.NodeIds, id)
			}
			entry.NodeIndexes = append(entry.NodeIndexes, nodeIndexes[id])
		}
		next.Shards = append(next.Shards, entry)
	}
	s.assignment, s.savedReplicas, s.assignmentRevision = next, maps.Clone(s.replicas), s.revision
	syncutil.Notify(s.assignmentChanged)
}

// getAssignment returns the latest assignment, or nil before the first pass.
func (s *scheduler) getAssignment() (assignment *seguepb.Assignment, revision uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.assignment, s.assignmentRevision
}

// recordStoreResult records the outcome of storing the assignment of pass revision, and returns whether
// an outage has begun.
func (s *scheduler) recordStoreResult(revision uint64, err error) (firstFailure bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err == nil {
		s.storedRevision = max(s.storedRevision, revision)
	}
	s.requestPass()
	return s.services.RecordStore(err != nil)
}

// restoreAssignment continues from a predecessor's assignment. Call it after setRegistrations and before
// the first session.
func (s *scheduler) restoreAssignment(stored *seguepb.Assignment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	s.restored = true
	s.hasLostQueryNode, s.storedCoordinatorIDs = stored.GetHasLostQueryNode(), stored.GetCoordinatorIds()
	s.hasQueryPeer = stored.GetHasQueryPeer() || stored.HasQueryPeer == nil && len(stored.GetNodeIds()) > 1
	for _, id := range stored.GetWithdrawnPermitIds() {
		s.drains.AddWithdrawal(id)
	}
	for _, incarnation := range stored.GetCancelledDrainIncarnations() {
		s.drains.SetCancelled(incarnation, true)
	}
	for _, record := range stored.GetDrains() {
		if s.nodes[record.GetRegistration().GetId()] == nil {
			node := newNodeState(record.GetRegistration(), now)
			if record.GetPermitted() {
				node.permit.Grant(1, now)
			}
			node.hasOperatorRequest, node.isLeaving = record.GetOperatorRequested(), record.GetDecommissionRequested()
			s.addNodeLocked(node)
		}
	}
	for log, ownerID := range stored.GetLogOwners() {
		if log < len(s.logs) && ownerID != "" {
			s.logs[log].ownerID = ownerID
			s.expectNodeLocked(ownerID, placement.CapabilityLog, now)
		}
	}
	for _, entry := range stored.GetShards() {
		collection := s.collections[entry.GetCollectionId()]
		key := placement.ShardKey{CollectionID: entry.GetCollectionId(), ShardID: entry.GetShard().GetId()}
		if collection == nil {
			continue
		}
		if schema.FindShard(collection.record, key.ShardID) == nil {
			// Parents precede their children in the list, so a child that has been split again is skipped.
			parent := &shardState{key: key, shard: entry.GetShard(), supersededTime: now}
			if collection.findParent(parent) != nil {
				continue
			}
			manifest := s.readManifest(key)
			if manifest == nil {
				continue
			}
			collection.addParent(parent, manifest)
		}
		for _, index := range entry.GetNodeIndexes() {
			if int(index) < len(stored.GetNodeIds()) {
				id := stored.GetNodeIds()[index]
				s.replicas[key] = append(s.replicas[key], id)
				s.expectNodeLocked(id, placement.CapabilityQuery, now)
			}
		}
	}
}

// expectNodeLocked lets a node of the stored assignment keep its replicas for the grace period.
func (s *scheduler) expectNodeLocked(id, capability string, now time.Time) {
	if node := s.nodes[id]; node != nil {
		// An unregistered node can have both logs and replicas.
		if node.registration.GetAddress() == "" && !node.hasCapability(capability) {
			node.registration.Capabilities = append(node.registration.Capabilities, capability)
		}
		return
	}
	if registration := s.registrations[id]; registration != nil {
		s.addNodeLocked(newNodeState(registration, now))
		return
	}
	node := newNodeState(&seguepb.NodeRegistration{Id: id, Capabilities: []string{capability}}, now)
	// Its read ranges are unknown until it connects, and it gets no directive before that.
	for kind := range node.reads {
		node.reads[kind] = ^uint64(0)
	}
	s.addNodeLocked(node)
}
