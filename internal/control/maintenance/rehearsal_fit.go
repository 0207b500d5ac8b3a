package maintenance

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/compaction"
)

// A rehearsal runs only a sample of the tasks. This file checks that the nodes have the room for all of them.

// shardDemand is the largest demand of any conversion task of a shard.
type shardDemand struct {
	replicaNodeIDs  []string
	replica, worker compaction.Demand
	load            loadDemand
	// taskBytes has the memory of each task on its worker.
	taskBytes []uint64
}

func getMaxDemand(left, right compaction.Demand) compaction.Demand {
	return compaction.Demand{
		MemoryBytes: max(left.MemoryBytes, right.MemoryBytes), DiskBytes: max(left.DiskBytes, right.DiskBytes),
	}
}

// listShardDemandsLocked omits the shards that have nothing to convert.
func (r *rehearsal) listShardDemandsLocked() (demands []shardDemand) {
	for _, shard := range r.listShardsLocked(false) {
		demand := shardDemand{replicaNodeIDs: r.headroom.listReplicaNodeIDs(shard)}
		var planned []*compaction.Task
		for tasks := r.planRewrites(shard, nil); len(tasks) > 0; tasks = r.planRewrites(shard, planned) {
			for _, task := range tasks {
				demand.replica = getMaxDemand(demand.replica, shard.stored.EstimateReplicaDemand(task))
				loadBytes := shard.stored.EstimateLoadBytes(task)
				demand.load = getMaxLoad(demand.load,
					loadDemand{loadBytes, loadBytes - shard.stored.EstimateOptionalLoadBytes(task)})
				worker := task.EstimateWorkerDemand(1)
				demand.worker, demand.taskBytes = getMaxDemand(
					demand.worker,
					worker,
				), append(
					demand.taskBytes,
					worker.MemoryBytes,
				)
			}
			planned = append(planned, tasks...)
		}
		if len(planned) > 0 {
			demands = append(demands, demand)
		}
	}
	return demands
}

// checkNodesFit reports the shortages that last for shortageTimeout, or else each query node whose forecast exceeds
// its memory limit.
func (r *rehearsal) checkNodesFit(ctx context.Context, demands []shardDemand) error {
	startTime := time.Now()
	return r.cluster.WaitUntil(ctx, func() (bool, error) {
		if shortages := r.listShortagesLocked(demands); len(shortages) > 0 {
			if time.Since(startTime) <= shortageTimeout {
				return false, nil
			}
			r.result.Shortages = shortages
			return true, nil
		}
		for _, predicted := range r.result.Nodes {
			// A worker starts fewer tasks if it has less memory, so its peak is no demand.
			isWorker := r.runner.Pool.Nodes[predicted.GetId()].HasCapability(node.CapabilityCompact)
			if limit := predicted.GetMemoryLimitBytes(); !isWorker && limit > 0 &&
				predicted.GetPeakMemoryBytes() > limit {
				r.result.Shortages = append(r.result.Shortages, fmt.Sprintf(
					"node %s has a memory limit of %d MiB, and its forecast is %d MiB",
					predicted.GetId(), limit>>20, predicted.GetPeakMemoryBytes()>>20+1))
			}
		}
		return true, nil
	})
}

// listShortagesLocked applies the rule of headroom.selectWorker to each shard, as if no other task ran.
func (r *rehearsal) listShortagesLocked(demands []shardDemand) []string {
	blockers := map[string]string{}
	workers := r.runner.Pool.ListWorkers(node.CapabilityCompact)
	for _, demand := range demands {
		for _, id := range demand.replicaNodeIDs {
			r.headroom.admitsDemandWhenIdle(id, demand.replica, blockers)
		}
		workerBlockers := map[string]string{}
		for _, worker := range workers {
			id, total := worker.Registration.GetId(), demand.worker
			if slices.Contains(demand.replicaNodeIDs, id) {
				total = total.Add(demand.replica)
			}
			if r.headroom.admitsDemandWhenIdle(id, total, workerBlockers) {
				clear(workerBlockers)
				break
			}
		}
		maps.Copy(blockers, workerBlockers)
	}
	return slices.Sorted(maps.Values(blockers))
}

// admitsDemandWhenIdle is admitsDemand for the time after the node's running tasks.
func (h *headroom) admitsDemandWhenIdle(nodeID string, demand compaction.Demand, blockers map[string]string) bool {
	report := h.nodes[nodeID].Report
	if reserved := h.sumReservations(nodeID); report != nil && reserved != (compaction.Demand{}) {
		report = proto.CloneOf(report)
		report.MemoryAvailableBytes = min(
			report.GetMemoryAvailableBytes()+reserved.MemoryBytes,
			report.GetMemoryLimitBytes(),
		)
		if report.CacheFreeBytes != nil {
			*report.CacheFreeBytes += reserved.DiskBytes
		}
	}
	err := compaction.CheckHeadroom(report, demand)
	if err != nil {
		blockers[nodeID] = formatShortage(nodeID, err)
	}
	return err == nil
}
