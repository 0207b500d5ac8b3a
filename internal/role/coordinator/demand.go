package coordinator

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/health"
	"github.com/segue-db/segue/internal/control/placement"
)

// capacityLogInterval is how often the leader repeats the prediction for a permit that still waits.
const capacityLogInterval = 10 * time.Second

// estimateDemandsLocked visits every replica, so it does that only while a query node waits for a permit.
func (s *scheduler) estimateDemandsLocked(nodes []placement.Node, shards []placement.Shard, now time.Time) {
	if !slices.ContainsFunc(s.listLiveNodesLocked(placement.CapabilityQuery), (*nodeState).isDrainRequested) {
		return
	}
	histories := make([]*health.DemandHistory, len(nodes))
	for index := range nodes {
		state := s.nodes[nodes[index].ID]
		histories[index], nodes[index].MemoryLimitBytes = &state.demands, state.report.GetMemoryLimitBytes()
	}
	health.EstimateDemands(nodes, histories, shards, node.CPUTimeConstant, now)
}

// logCapacityWaitLocked logs a new blocker at once, and repeats one that lasts as a warning.
func (s *scheduler) logCapacityWaitLocked(id string, plan *placement.DrainPlan, now time.Time) {
	waiting, blocker, level := s.nodes[id], plan.Blockers[id], slog.LevelInfo
	if blocker == waiting.permit.GetBlocker() {
		if now.Sub(waiting.capacityLogTime) < capacityLogInterval {
			return
		}
		level = slog.LevelWarn
	}
	waiting.capacityLogTime = now
	s.logger.Log(context.Background(), level, "a drain permit waits for capacity",
		"node_id", id, "blocker", blocker, describePrediction(plan.Predictions[id]))
}

// describePrediction returns an empty attribute, which slog omits, for a prediction without a peer.
func describePrediction(prediction placement.Prediction) slog.Attr {
	peer := prediction.Peer
	if peer == nil {
		return slog.Attr{}
	}
	demand := peer.Demands[prediction.Shard]
	roundValue := func(value float64) float64 { return math.Round(value*1000) / 1000 }
	return slog.Group("prediction",
		"peer_id", peer.ID,
		"utilization", roundValue(prediction.Utilization),
		"core_count", peer.CoreCount,
		"available_cores", roundValue(peer.GetAvailableCores()),
		"background_cores", roundValue(peer.BackgroundCores),
		"shard", prediction.Shard.String(),
		"shard_cores", roundValue(demand.Cores),
		"read_rate", roundValue(demand.ReadRate),
		"read_ms", roundValue(1000*demand.ReadSeconds),
		"is_provisional", demand.IsProvisional,
	)
}
