package placement

const (
	// maxIncomingMoves bounds the replicas that one node loads for moves at a time.
	maxIncomingMoves = 4
	// loadingBytesPerSpareCore bounds the replicas that a node loads beside its searches, if others serve them already.
	loadingBytesPerSpareCore = 64 << 20
	// busyUtilization is the share of its cores above which a node is the last choice for a lost replica.
	busyUtilization = 0.5
)

// canStartLoad reports whether the node has the spare cores for a replica that no search waits for. A node without any
// still loads one at a time, so that no load of searches keeps a shard under-replicated.
func (n *queryNode) canStartLoad() bool {
	spareCores := n.GetAvailableCores() - n.UsedCores
	return n.loadingBytes == 0 || float64(n.loadingBytes) < spareCores*loadingBytesPerSpareCore
}

func (n *queryNode) canStartMove() bool {
	return n.incomingMoves < maxIncomingMoves && n.canStartLoad()
}

func (n *queryNode) isBusy() bool {
	return n.servesAlone || n.UsedCores > busyUtilization*n.GetAvailableCores()
}

// markOnlyServingHolder sets servesAlone if one holder has taken the reads of the shard's other replicas.
func (s *shardPlan) markOnlyServingHolder() {
	var serving *queryNode
	for _, holder := range s.holders {
		if holder.IsAvailable() && holder.Serving[s.Key] {
			if serving != nil {
				return
			}
			serving = holder
		}
	}
	if serving != nil && s.ReplicaCount > 1 {
		serving.servesAlone = true
	}
}

// isServed reports whether a holder that is not about to stop answers the shard's reads.
func (s *shardPlan) isServed() bool {
	for _, holder := range s.holders {
		if holder.IsAvailable() && holder.Serving[s.Key] {
			return true
		}
	}
	return false
}

// addPacedReplicas completes the holders of shard. A replica of a served shard waits until its target can start a load.
// Its weight counts at once, so that the result is the same as without any wait.
func (p *replicaPlanner) addPacedReplicas(shard *shardPlan) {
	for len(shard.holders) < shard.ReplicaCount {
		target := p.findTarget(shard)
		if target == nil {
			return
		}
		if shard.isServed() && !target.canStartLoad() {
			target.load += shard.weight
			p.hasWaitingReplica = true
			return
		}
		appendHolder(shard, target)
	}
}
