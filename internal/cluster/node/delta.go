package node

import (
	"fmt"
	"maps"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
)

// A Sync stream omits the large parts of a message that the stream's previous message already had. Both
// ends restore whole messages at once, so no other code sees a delta. See journal/control/control-plane-scale.md.

// deadRowsInterval is the least time between two transmissions of a replica's dead row counts, unless
// its manifest changes.
const deadRowsInterval = 5 * time.Second

type replicaKey struct {
	collectionID uint64
	shardID      uint32
}

func indexAssignments(directive *seguepb.NodeDirective) map[replicaKey]*seguepb.ReplicaAssignment {
	assignments := make(map[replicaKey]*seguepb.ReplicaAssignment, len(directive.GetReplicas()))
	for _, assignment := range directive.GetReplicas() {
		assignments[replicaKey{assignment.GetCollection().GetId(), assignment.GetShardId()}] = assignment
	}
	return assignments
}

func indexRoutes(routing *seguepb.Routing) map[uint64]*seguepb.CollectionRoute {
	routes := make(map[uint64]*seguepb.CollectionRoute, len(routing.GetCollections()))
	for _, route := range routing.GetCollections() {
		routes[route.GetCollection().GetId()] = route
	}
	return routes
}

// EncodeDirective returns next without the parts that it shares, by pointer, with previous, which is the
// stream's last directive or nil. It modifies neither.
func EncodeDirective(previous, next *seguepb.NodeDirective) *seguepb.NodeDirective {
	delta := &seguepb.NodeDirective{
		Epoch: next.GetEpoch(), Revision: next.GetRevision(), Cluster: next.GetCluster(), Logs: next.GetLogs(),
		DrainPermitted: next.GetDrainPermitted(), DrainBlocker: next.GetDrainBlocker(),
		ReplicaOrdinals: next.GetReplicaOrdinals(), MayBeSuperseded: next.GetMayBeSuperseded(),
		RequestsUploadProbe: next.GetRequestsUploadProbe(), LogNodeAddresses: next.GetLogNodeAddresses(),
		DeclinesElection: next.GetDeclinesElection(), CoordinatorAddresses: next.GetCoordinatorAddresses(),
		IsEjected: next.GetIsEjected(), HasNodeWithoutChunkCopies: next.GetHasNodeWithoutChunkCopies(),
		ShiftedAddresses: next.GetShiftedAddresses(),
	}
	if next.GetEffortCalibration() != previous.GetEffortCalibration() {
		delta.EffortCalibration = next.GetEffortCalibration()
	}
	assignments := indexAssignments(previous)
	for _, assignment := range next.GetReplicas() {
		key := replicaKey{assignment.GetCollection().GetId(), assignment.GetShardId()}
		if sent := assignments[key]; sent != nil {
			encoded := &seguepb.ReplicaAssignment{
				BaseCollectionId: key.collectionID, ShardId: key.shardID, GroupId: assignment.GetGroupId(),
				IsUnserved: assignment.GetIsUnserved(), IsOverloaded: assignment.GetIsOverloaded(),
			}
			if assignment.GetFilterUses() != sent.GetFilterUses() {
				encoded.FilterUses = assignment.GetFilterUses()
			}
			if assignment.GetCollection() != sent.GetCollection() {
				encoded.Collection = assignment.GetCollection()
			}
			if assignment.GetManifest() != sent.GetManifest() {
				encoded.Manifest = assignment.GetManifest()
			}
			assignment = encoded
		}
		delta.Replicas = append(delta.Replicas, assignment)
	}
	if routing := next.GetRouting(); routing != nil && routing == previous.GetRouting() {
		delta.RoutingUnchanged = true
	} else if routing != nil {
		delta.Routing = &seguepb.Routing{
			DirectoryRevision: routing.GetDirectoryRevision(), Aliases: routing.GetAliases(),
			ProxyFeatures: routing.GetProxyFeatures(), Databases: routing.GetDatabases(),
		}
		routes := indexRoutes(previous.GetRouting())
		for _, route := range routing.GetCollections() {
			delta.Routing.Collections = append(
				delta.Routing.Collections,
				encodeRoute(routes[route.GetCollection().GetId()], route),
			)
		}
	}
	return delta
}

// CheckDirectiveSize returns RESOURCE_EXHAUSTED for a message that its receiver would refuse, and whose serialization
// could exhaust the sender's memory.
func CheckDirectiveSize(encoded *seguepb.NodeDirective) error {
	if sizeBytes := proto.Size(encoded); sizeBytes > maxMessageBytes {
		return status.Errorf(codes.ResourceExhausted, "the directive has %d bytes, expected at most %d; "+
			"drop a collection with a large schema", sizeBytes, maxMessageBytes)
	}
	return nil
}

func encodeRoute(sent, route *seguepb.CollectionRoute) *seguepb.CollectionRoute {
	if sent == nil || sent.GetCollection() != route.GetCollection() || sent.GetName() != route.GetName() ||
		sent.GetDamage() != route.GetDamage() || sent.GetOverloaded() != route.GetOverloaded() ||
		sent.GetIsAtRowLimit() != route.GetIsAtRowLimit() {
		return route
	}
	delta := &seguepb.CollectionRoute{BaseCollectionId: route.GetCollection().GetId()}
	for index, shard := range route.GetShards() {
		if shard != sent.GetShards()[index] {
			delta.Shards, delta.ShardIndexes = append(delta.Shards, shard), append(delta.ShardIndexes, uint32(index))
		}
	}
	return delta
}

// DecodeDirective reverses EncodeDirective and ShareCollectionRecords in place. Unchanged parts keep the pointers of
// previous.
func DecodeDirective(previous, delta *seguepb.NodeDirective) error {
	if err := restoreCollectionRecords(delta.GetReplicas()); err != nil {
		return err
	}
	assignments := indexAssignments(previous)
	for _, assignment := range delta.GetReplicas() {
		if assignment.GetBaseCollectionId() == 0 {
			continue
		}
		base := assignments[replicaKey{assignment.GetBaseCollectionId(), assignment.GetShardId()}]
		if base == nil {
			return fmt.Errorf(
				"the previous directive lacks shard %d of collection %d",
				assignment.GetShardId(),
				assignment.GetBaseCollectionId(),
			)
		}
		if assignment.BaseCollectionId = 0; assignment.Collection == nil {
			assignment.Collection = base.GetCollection()
		}
		if assignment.FilterUses == nil {
			assignment.FilterUses = base.GetFilterUses()
		}
		if assignment.Manifest == nil {
			assignment.Manifest = base.GetManifest()
		}
	}
	if delta.EffortCalibration == nil {
		delta.EffortCalibration = previous.GetEffortCalibration()
	}
	if delta.GetRoutingUnchanged() {
		delta.Routing, delta.RoutingUnchanged = previous.GetRouting(), false
		return nil
	}
	routes := indexRoutes(previous.GetRouting())
	for index, route := range delta.GetRouting().GetCollections() {
		if route.GetBaseCollectionId() == 0 {
			continue
		}
		decoded, err := decodeRoute(routes[route.GetBaseCollectionId()], route)
		if err != nil {
			return fmt.Errorf("route of collection %d: %w", route.GetBaseCollectionId(), err)
		}
		delta.Routing.Collections[index] = decoded
	}
	return nil
}

func decodeRoute(base, delta *seguepb.CollectionRoute) (*seguepb.CollectionRoute, error) {
	if base == nil || len(delta.GetShardIndexes()) != len(delta.GetShards()) {
		return nil, fmt.Errorf(
			"%d shard indexes for %d shards, or no previous route",
			len(delta.GetShardIndexes()),
			len(delta.GetShards()),
		)
	}
	if len(delta.GetShards()) == 0 {
		return base, nil
	}
	shards := append([]*seguepb.ShardRoute(nil), base.GetShards()...)
	for position, index := range delta.GetShardIndexes() {
		if int(index) >= len(shards) {
			return nil, fmt.Errorf("shard index %d is outside [0, %d)", index, len(shards))
		}
		shards[index] = delta.GetShards()[position]
	}
	return &seguepb.CollectionRoute{
		Name: base.GetName(), Collection: base.GetCollection(), Shards: shards, Damage: base.GetDamage(),
		Overloaded: base.GetOverloaded(), IsAtRowLimit: base.GetIsAtRowLimit(),
	}, nil
}

// sentDeadRows is the last transmission of one replica's dead row counts.
type sentDeadRows struct {
	counts          map[string]uint64
	servingRevision uint64
	time            time.Time
}

// reportEncoder holds the state of one stream's reports.
type reportEncoder struct{ sent map[replicaKey]sentDeadRows }

// encodeReport removes, in place, the dead row counts that are unchanged or were sent recently.
func (e *reportEncoder) encodeReport(report *seguepb.NodeReport, now time.Time) {
	next := make(map[replicaKey]sentDeadRows, len(report.GetReplicas()))
	for _, replica := range report.GetReplicas() {
		key := replicaKey{replica.GetCollectionId(), replica.GetShardId()}
		sent, found := e.sent[key]
		if found && sent.servingRevision == replica.GetServingRevision() &&
			(now.Sub(sent.time) < deadRowsInterval || maps.Equal(sent.counts, replica.GetDeadRowCounts())) {
			replica.DeadRowCounts, replica.DeadRowCountsOmitted = nil, true
		} else {
			sent = sentDeadRows{replica.GetDeadRowCounts(), replica.GetServingRevision(), now}
		}
		next[key] = sent
	}
	e.sent = next
}

// DecodeReport fills, in place, the dead row counts that report omits from previous, which is the
// stream's last decoded report or nil.
func DecodeReport(previous, report *seguepb.NodeReport) {
	counts := make(map[replicaKey]map[string]uint64, len(previous.GetReplicas()))
	for _, replica := range previous.GetReplicas() {
		counts[replicaKey{replica.GetCollectionId(), replica.GetShardId()}] = replica.GetDeadRowCounts()
	}
	for _, replica := range report.GetReplicas() {
		if replica.GetDeadRowCountsOmitted() {
			replica.DeadRowCounts, replica.DeadRowCountsOmitted = counts[replicaKey{replica.GetCollectionId(), replica.GetShardId()}], false
		}
	}
}
