package coordinator

import (
	"cmp"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/control/placement"
)

// getStatus returns the cluster's status without its storage part.
func (s *scheduler) getStatus() *seguepb.ClusterStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	minGeneration := gate.GetMinReaderGeneration(s.cluster.GetGate())
	result := &seguepb.ClusterStatus{
		ClusterId:                     s.cluster.GetClusterId(),
		Gate:                          gate.FormatState(s.cluster.GetGate()),
		WriteGeneration:               gate.GetWriteGeneration(s.cluster.GetGate()),
		RollbackAllowed:               gate.IsPending(s.cluster.GetGate()) || minGeneration == gate.DowngradeTarget,
		Serving:                       s.areLogsActiveLocked(),
		ConversionPaused:              s.cluster.GetConversionPaused(),
		ConversionLimitBytesPerSecond: s.cluster.GetConversionLimitBytesPerSecond(),
		FinalizeBlockers:              s.listFinalizeBlockersLocked(),
		ZoneRisks:                     s.listZoneRisksLocked(),
		StoppedNodeIds:                s.listStoppedNodeIDsLocked(),
		Recalls:                       s.listRecallsLocked(),
		CalibrationVersion:            s.efforts.GetCalibration().GetVersion(),
	}
	if gate.IsPending(s.cluster.GetGate()) {
		result.PendingGeneration = s.cluster.GetGate().GetTargetGeneration()
	}
	replicaCounts := map[string]uint32{}
	for _, nodeIDs := range s.replicas {
		for _, id := range nodeIDs {
			replicaCounts[id]++
		}
	}
	logsByOwner := map[string][]uint32{}
	for log := range s.logs {
		logsByOwner[s.logs[log].ownerID] = append(logsByOwner[s.logs[log].ownerID], uint32(log))
		if owner := s.nodes[s.logs[log].ownerID]; owner != nil {
			result.Damages = append(result.Damages, owner.findLogReport(log).GetDamages()...)
		}
	}
	for _, route := range s.routing.GetCollections() {
		if route.GetOverloaded() || route.GetIsAtRowLimit() {
			result.OverloadedCollections = append(result.OverloadedCollections, route.GetName())
		}
	}
	for _, node := range s.listMembersLocked() {
		id := node.registration.GetId()
		fault := cmp.Or(node.describeFault(), s.describeMissingRouteLocked(node), node.describeEjection())
		if id == s.leaderID {
			fault = cmp.Or(fault, s.services.DescribeOutage())
		}
		result.Nodes = append(result.Nodes, &seguepb.NodeStatus{
			Registration:          node.registration,
			Ready:                 node.live && node.report.GetReady(),
			Leader:                id == s.leaderID,
			DrainRequested:        node.isDrainRequested(),
			DrainPermitted:        node.permit.IsDelivered(),
			DrainBlocker:          node.permit.GetBlocker(),
			DecommissionRequested: node.isLeaving,
			ReplicaCount:          replicaCounts[id],
			Logs:                  logsByOwner[id],
			DrainCancelled:        s.drains.IsCancelled(node.registration.GetIncarnation()),
			MemoryUsedBytes:       node.report.GetMemoryUsedBytes(),
			MemoryLimitBytes:      node.report.GetMemoryLimitBytes(),
			RequestCounts:         node.report.GetRequestCounts(),
			Fault:                 fault,
		})
	}
	s.visitRoutedShardsLocked(func(key placement.ShardKey, servingCount, expectedCount int) {
		result.Serving = result.Serving && s.hasServingReplicaLocked(key)
		if servingCount < s.getReplicaCount(s.collections[key.CollectionID]) {
			result.IncompleteShardCount++
		}
		if servingCount < expectedCount {
			result.UnderReplicatedShardCount++
		}
	})
	return result
}

// visitRoutedShardsLocked passes each shard's serving replicas, and as many as the query nodes can hold.
func (s *scheduler) visitRoutedShardsLocked(visit func(key placement.ShardKey, servingCount, expectedCount int)) {
	for _, id := range s.collectionIDs {
		collection := s.collections[id]
		for _, shard := range collection.routedShards {
			visit(
				shard.key,
				s.countServingLocked(shard.key),
				max(1, min(s.getReplicaCount(collection), len(s.replicas[shard.key]))),
			)
		}
	}
}
