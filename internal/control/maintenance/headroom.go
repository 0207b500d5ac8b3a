package maintenance

import (
	"fmt"
	"maps"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/control/jobs"
	"github.com/segue-db/segue/internal/control/state"
)

// shortageRetryDelay is the time after which a task that no worker had the memory for is planned again.
const shortageRetryDelay = 5 * time.Second

// memoryShortage restricts the plan of a shard until retryTime. The zero value restricts nothing.
type memoryShortage struct {
	// maxMemoryBytes is compaction.Input.MaxMemoryBytes.
	maxMemoryBytes uint64
	retryTime      time.Time
	// cause says what a worker lacks.
	cause error
}

// headroom admits a task only if its worker has the memory for it. A conversion also needs the cache disk, and both
// on the shard's replicas. The cluster's mutex guards it.
type headroom struct {
	// reservations has the demand of each running task on each node. A key is a *compaction.Task or the
	// *jobs.Attempt of a training.
	reservations map[any]map[string]compaction.Demand

	// The remaining fields last for one step. The maps of node IDs are nil until a conversion needs them.
	nodes          map[string]state.Node
	replicaNodeIDs map[replicaKey][]string
	loadingNodeIDs map[string]bool
	// blockers has, by node ID, why a node without a running task cannot start a conversion.
	blockers map[string]string
}

type replicaKey struct {
	collectionID uint64
	shardID      uint32
}

func (h *headroom) startStep(nodes map[string]state.Node) {
	if h.reservations == nil {
		h.reservations, h.blockers = map[any]map[string]compaction.Demand{}, map[string]string{}
	}
	h.nodes, h.replicaNodeIDs, h.loadingNodeIDs = nodes, nil, nil
	clear(h.blockers)
}

func (h *headroom) listReplicaNodeIDs(shard *shardState) []string {
	if h.replicaNodeIDs == nil {
		h.replicaNodeIDs, h.loadingNodeIDs = map[replicaKey][]string{}, map[string]bool{}
		for nodeID, member := range h.nodes {
			for _, replica := range member.Report.GetReplicas() {
				key := replicaKey{replica.GetCollectionId(), replica.GetShardId()}
				h.replicaNodeIDs[key] = append(h.replicaNodeIDs[key], nodeID)
				if replica.GetPinnedRevision() > 0 && replica.GetServingRevision() == 0 && replica.GetError() == "" {
					h.loadingNodeIDs[nodeID] = true
				}
			}
		}
	}
	return h.replicaNodeIDs[replicaKey{shard.collection.ID, shard.Description.GetId()}]
}

func (h *headroom) sumReservations(nodeID string) (total compaction.Demand) {
	for _, reservation := range h.reservations {
		total = total.Add(reservation[nodeID])
	}
	return total
}

// admitsDemand reports whether a node has demand beside its reservations, and otherwise adds to blockers.
func (h *headroom) admitsDemand(nodeID string, demand compaction.Demand, blockers map[string]string) bool {
	total := demand.Add(h.sumReservations(nodeID))
	err := compaction.CheckHeadroom(h.nodes[nodeID].Report, total)
	if err != nil && total == demand {
		blockers[nodeID] = formatShortage(nodeID, err)
	}
	return err == nil
}

// formatShortage accepts an error of compaction.CheckHeadroom.
func formatShortage(nodeID string, shortage error) string {
	return fmt.Sprintf("conversion waits for node %s, which has %v", nodeID, shortage)
}

// hasLoadingNode reports whether a node of shard is loading any replica for the first time, and adds it to blockers.
// The outputs of conversions would share that node's downloads, and delay the replacement of a lost replica.
func (h *headroom) hasLoadingNode(shard *shardState) (isLoading bool) {
	for _, nodeID := range h.listReplicaNodeIDs(shard) {
		if h.loadingNodeIDs[nodeID] {
			h.blockers[nodeID] = fmt.Sprintf("conversion waits for node %s, which is loading a replica", nodeID)
			isLoading = true
		}
	}
	return isLoading
}

// selectWorker returns nil if the conversion must wait. Otherwise it reserves the demands until releaseTask.
func (h *headroom) selectWorker(
	pool *jobs.Pool, request jobs.WorkerRequest, conversion candidate,
) *seguepb.NodeRegistration {
	workerDemand := conversion.task.EstimateWorkerDemand(1)
	replicaDemand := conversion.shard.stored.EstimateReplicaDemand(conversion.task)
	demands, isAdmitted := map[string]compaction.Demand{}, true
	for _, nodeID := range h.listReplicaNodeIDs(conversion.shard) {
		demands[nodeID] = replicaDemand
		isAdmitted = h.admitsDemand(nodeID, replicaDemand, h.blockers) && isAdmitted
	}
	if !isAdmitted {
		return nil
	}
	workerBlockers := map[string]string{}
	request.IsConversion = true
	request.Accepts = func(nodeID string) bool {
		return h.admitsDemand(nodeID, demands[nodeID].Add(workerDemand), workerBlockers)
	}
	worker := pool.SelectWorker(request)
	if worker == nil {
		maps.Copy(h.blockers, workerBlockers)
		return nil
	}
	demands[worker.GetId()] = demands[worker.GetId()].Add(workerDemand)
	h.reservations[conversion.task] = demands
	return worker
}

// selectMergeWorker is selectWorker for a task other than a conversion. It lowers the task's TargetSegmentBytes if
// only that makes it fit on an idle worker. If the task fits on no worker, it sets the shard's shortage.
func (h *headroom) selectMergeWorker(
	pool *jobs.Pool, request jobs.WorkerRequest, merge candidate, now time.Time,
) *seguepb.NodeRegistration {
	var demand compaction.Demand
	for divisor := uint64(1); divisor <= compaction.MaxSegmentDivisor; divisor *= 2 {
		demand = merge.task.EstimateWorkerDemand(divisor)
		if worker := h.reserveWorker(pool, request, merge.task, demand, divisor > 1); worker != nil {
			merge.task.TargetSegmentBytes /= divisor
			return worker
		}
	}
	if cause := findMemoryShortage(pool, request.Capability, demand); cause != nil {
		merge.shard.shortage = memoryShortage{max(demand.MemoryBytes/2, 1), now.Add(shortageRetryDelay), cause}
	}
	return nil
}

// reserveWorker returns a worker that has demand beside its reservations, or nil. It reserves demand until
// releaseTask. With needsIdleWorker, it accepts only a worker without reservations.
func (h *headroom) reserveWorker(
	pool *jobs.Pool, request jobs.WorkerRequest, task any, demand compaction.Demand, needsIdleWorker bool,
) *seguepb.NodeRegistration {
	request.Accepts = func(nodeID string) bool {
		reserved := h.sumReservations(nodeID)
		return (!needsIdleWorker || reserved == compaction.Demand{}) &&
			compaction.CheckMergeHeadroom(h.nodes[nodeID].Report, demand.Add(reserved)) == nil
	}
	worker := pool.SelectWorker(request)
	if worker != nil {
		h.reservations[task] = map[string]compaction.Demand{worker.GetId(): demand}
	}
	return worker
}

// findMemoryShortage returns what a worker lacks, if there are workers with capability and none has demand.
func findMemoryShortage(pool *jobs.Pool, capability string, demand compaction.Demand) (cause error) {
	for _, worker := range pool.ListWorkers(capability) {
		err := compaction.CheckMergeHeadroom(worker.Report, demand)
		if err == nil {
			return nil
		}
		cause = fmt.Errorf("no worker has the memory: node %s has %w", worker.Registration.GetId(), err)
	}
	return cause
}

func (h *headroom) releaseTask(task any) { delete(h.reservations, task) }
