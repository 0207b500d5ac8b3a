package maintenance

import (
	"fmt"
	"maps"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/control/jobs"
	"github.com/segue-db/segue/internal/control/state"
)

// headroom admits a conversion only if its worker and the shard's replicas have the memory and the cache disk for it.
// The cluster's mutex guards it.
type headroom struct {
	// reservations has the demand of each running conversion on each node.
	reservations map[*compaction.Task]map[string]compaction.Demand

	// The remaining fields last for one step. replicaNodeIDs is nil until a conversion needs it.
	nodes          map[string]state.Node
	replicaNodeIDs map[replicaKey][]string
	// blockers has, by node ID, why a node without a running conversion cannot start one.
	blockers map[string]string
}

type replicaKey struct {
	collectionID uint64
	shardID      uint32
}

func (h *headroom) startStep(nodes map[string]state.Node) {
	if h.reservations == nil {
		h.reservations, h.blockers = map[*compaction.Task]map[string]compaction.Demand{}, map[string]string{}
	}
	h.nodes, h.replicaNodeIDs = nodes, nil
	clear(h.blockers)
}

func (h *headroom) listReplicaNodeIDs(shard *shardState) []string {
	if h.replicaNodeIDs == nil {
		h.replicaNodeIDs = map[replicaKey][]string{}
		for nodeID, member := range h.nodes {
			for _, replica := range member.Report.GetReplicas() {
				key := replicaKey{replica.GetCollectionId(), replica.GetShardId()}
				h.replicaNodeIDs[key] = append(h.replicaNodeIDs[key], nodeID)
			}
		}
	}
	return h.replicaNodeIDs[replicaKey{shard.collection.ID, shard.Description.GetId()}]
}

// admitsDemand reports whether a node has demand beside its reservations, and otherwise adds to blockers.
func (h *headroom) admitsDemand(nodeID string, demand compaction.Demand, blockers map[string]string) bool {
	total := demand
	for _, reservation := range h.reservations {
		total = total.Add(reservation[nodeID])
	}
	err := compaction.CheckHeadroom(h.nodes[nodeID].Report, total)
	if err != nil && total == demand {
		blockers[nodeID] = fmt.Sprintf("conversion waits for node %s, which has %v", nodeID, err)
	}
	return err == nil
}

// selectWorker returns nil if the conversion must wait. Otherwise it reserves the demands until releaseTask.
func (h *headroom) selectWorker(
	pool *jobs.Pool, request jobs.WorkerRequest, conversion candidate,
) *seguepb.NodeRegistration {
	workerDemand, replicaDemand := conversion.shard.stored.EstimateDemands(conversion.task)
	demands, isAdmitted := map[string]compaction.Demand{}, true
	for _, nodeID := range h.listReplicaNodeIDs(conversion.shard) {
		demands[nodeID] = replicaDemand
		isAdmitted = h.admitsDemand(nodeID, replicaDemand, h.blockers) && isAdmitted
	}
	if !isAdmitted {
		return nil
	}
	workerBlockers := map[string]string{}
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

func (h *headroom) releaseTask(task *compaction.Task) { delete(h.reservations, task) }
