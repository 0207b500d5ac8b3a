package placement

import (
	"cmp"
	"slices"
)

// minReplicaWeight is the load of a replica of an empty shard, in bytes.
const minReplicaWeight = 1 << 20

type queryNode struct {
	*Node
	// load is the weight of the replicas that the node keeps after the running moves have finished.
	load          uint64
	shards        []*shardPlan
	incomingMoves int
	// loadingBytes is the size of the assigned replicas that the node has not loaded yet.
	loadingBytes uint64
	// servesAlone marks the only serving holder of a shard with several replicas. Its searches have no other node.
	servesAlone bool
	// evacuating marks a node whose only copy of a shard is being loaded elsewhere for its restart.
	evacuating bool
}

type shardPlan struct {
	*Shard
	weight  uint64
	holders []*queryNode
}

// getPermanentHolders returns the holders that keep the shard.
func (s *shardPlan) getPermanentHolders() []*queryNode {
	return s.holders[:min(len(s.holders), s.ReplicaCount)]
}

func (s *shardPlan) canAssign(node *queryNode) bool {
	return !node.Faulty && !node.Leaving && s.canLoadOn(node)
}

func (s *shardPlan) canLoadOn(node *queryNode) bool {
	return node.IsAvailable() && node.Reads.Covers(&s.Versions) && !slices.Contains(s.holders, node)
}

type replicaPlanner struct {
	nodes       []*queryNode
	shards      []*shardPlan
	shardsByKey map[ShardKey]*shardPlan
	// maxPreferredLoad is maxPreferredLoadFactor times the mean load of the complete assignment, on the nodes that stay.
	maxPreferredLoad uint64
	// hasWaitingReplica is set if a missing replica waits for the capacity of its target.
	hasWaitingReplica bool
}

// PlanReplicas returns the next assignment of shards to query nodes. It starts moves that spread the
// replicas over zones or even out the load only if rebalance is set and no query node is restarting.
//
// Invariant: a shard's nodes are distinct, and each of them reads the shard's versions.
// Invariant: a serving replica on a listed node is dropped only when ReplicaCount others serve.
func PlanReplicas(nodes []Node, shards []Shard, current Replicas, rebalance bool) Replicas {
	planner := newReplicaPlanner(nodes, shards, current)
	planner.addMissingReplicas()
	planner.evacuateSingleReplicas()
	for _, shard := range planner.shards {
		if !shard.Superseded {
			planner.replaceUnusableReplica(shard)
			dropTemporaryReplica(shard)
		}
	}
	for _, shard := range planner.shards {
		planner.replaceLeavingHolders(shard)
	}
	if rebalance && !planner.hasWaitingReplica &&
		!slices.ContainsFunc(
			planner.nodes,
			func(node *queryNode) bool { return !node.IsAvailable() || node.DrainRequested },
		) {
		planner.startZoneMoves()
		planner.startMoves()
	}
	next := make(Replicas, len(shards))
	for _, shard := range planner.shards {
		nodeIDs := make([]string, len(shard.holders))
		for index, holder := range shard.holders {
			nodeIDs[index] = holder.ID
		}
		next[shard.Key] = nodeIDs
	}
	return next
}

func newReplicaPlanner(nodes []Node, shards []Shard, current Replicas) *replicaPlanner {
	planner := &replicaPlanner{shardsByKey: make(map[ShardKey]*shardPlan, len(shards))}
	nodesByID := make(map[string]*queryNode, len(nodes))
	for index := range nodes {
		if node := &nodes[index]; node.HasCapability(CapabilityQuery) {
			nodesByID[node.ID] = &queryNode{Node: node}
			planner.nodes = append(planner.nodes, nodesByID[node.ID])
		}
	}
	interleaveZones(planner.nodes)
	var totalBytes, totalLoad uint64
	for index := range shards {
		totalBytes += shards[index].SizeBytes
	}
	// Every replica follows a log and answers requests, so it has a cost that is independent of its size.
	baseWeight := max(minReplicaWeight, totalBytes/uint64(4*max(len(shards), 1)))
	for index := range shards {
		shard := &shardPlan{Shard: &shards[index], weight: baseWeight + shards[index].SizeBytes}
		if shard.Superseded {
			shard.weight = 0
		}
		for _, nodeID := range current[shard.Key] {
			if node := nodesByID[nodeID]; node != nil && node.Reads.Covers(&shard.Versions) &&
				!slices.Contains(shard.holders, node) && !slices.Contains(node.droppedCopies, shard.Key) {
				appendHolder(shard, node)
			}
		}
		shard.markOnlyServingHolder()
		totalLoad += shard.weight * uint64(shard.ReplicaCount)
		planner.shards = append(planner.shards, shard)
		planner.shardsByKey[shard.Key] = shard
	}
	remainingCount := 0
	for _, node := range planner.nodes {
		if !node.Leaving {
			remainingCount++
		}
	}
	planner.maxPreferredLoad = uint64(maxPreferredLoadFactor * float64(totalLoad) / float64(max(remainingCount, 1)))
	return planner
}

func appendHolder(shard *shardPlan, node *queryNode) {
	if len(shard.holders) < shard.ReplicaCount {
		node.load += shard.weight
		node.shards = append(node.shards, shard)
	}
	shard.holders = append(shard.holders, node)
	if !node.Serving[shard.Key] && !node.Stale[shard.Key] && !node.Failed[shard.Key] {
		node.loadingBytes += shard.SizeBytes
	}
}

// findTarget returns the best node that can take shard, or nil.
func (p *replicaPlanner) findTarget(shard *shardPlan) *queryNode {
	target := p.findBestNode(shard, shard.canAssign)
	if target == nil && !slices.ContainsFunc(shard.holders, (*queryNode).isRunning) {
		// This includes a leaving node, whose permit then waits for a successor.
		return p.findBestNode(
			shard,
			func(node *queryNode) bool { return (node.IsLastResort || !node.Faulty) && shard.canLoadOn(node) },
		)
	}
	return target
}

func (n *queryNode) isRunning() bool { return n.Live || n.Reconnecting }

// findBestNode returns the candidate with the lowest rank and then the lowest load, or nil. Ties go to the first node,
// which puts shards on the same sets of nodes and so widens restart waves.
func (p *replicaPlanner) findBestNode(shard *shardPlan, isCandidate func(*queryNode) bool) (best *queryNode) {
	isServed, bestRank := shard.isServed(), 0
	for _, node := range p.nodes {
		if best != nil && bestRank == 0 && node.load >= best.load {
			continue
		}
		rank := p.rankNode(shard, node, isServed)
		isBetter := best == nil || rank < bestRank || rank == bestRank && node.load < best.load
		if isBetter && !node.evacuating && isCandidate(node) {
			best, bestRank = node, rank
		}
	}
	return best
}

// rankNode prefers, in this order, a node that waits for no permit, one below maxPreferredLoad, one in a zone with few
// holders and, for a shard that is served already, one that is not busy.
func (p *replicaPlanner) rankNode(shard *shardPlan, node *queryNode, isServed bool) (rank int) {
	if node.DrainRequested {
		rank = 1 << 30
	}
	if node.load >= p.maxPreferredLoad {
		return rank + 1<<29
	}
	if isServed && node.isBusy() {
		rank++
	}
	if node.Zone != "" {
		rank += 2 * shard.countZoneHolders(node.Zone)
	}
	return rank
}

func (p *replicaPlanner) addMissingReplicas() {
	var incomplete []*shardPlan
	for _, shard := range p.shards {
		if shard.Superseded || len(shard.holders) >= shard.ReplicaCount {
			continue
		}
		incomplete = append(incomplete, shard)
		if shard.Parent == nil || len(shard.holders) > 0 || p.shardsByKey[*shard.Parent] == nil {
			continue
		}
		// The parent's nodes have the child's files in their caches.
		for _, node := range p.shardsByKey[*shard.Parent].getPermanentHolders() {
			if len(shard.holders) < shard.ReplicaCount && shard.canAssign(node) {
				appendHolder(shard, node)
			}
		}
	}
	slices.SortStableFunc(
		incomplete,
		func(left, right *shardPlan) int { return cmp.Compare(right.weight, left.weight) },
	)
	for _, shard := range incomplete {
		p.addPacedReplicas(shard)
	}
	for _, shard := range p.shards {
		if shard.Parent != nil && p.shardsByKey[*shard.Parent] != nil {
			inheritParentHolders(shard, p.shardsByKey[*shard.Parent])
		}
	}
}

// evacuateSingleReplicas adds a temporary second replica of each shard whose only node waits for a permit.
// At most half of the nodes are evacuated or restarting at a time, and the others take the copies.
func (p *replicaPlanner) evacuateSingleReplicas() {
	slotCount := max(len(p.nodes)/2, 1)
	for _, node := range p.nodes {
		if node.Permitted {
			slotCount--
		}
	}
	var evacuating []*queryNode
	for _, node := range p.nodes {
		if len(evacuating) < slotCount && node.isWaitingForPermit() && !node.Leaving {
			node.evacuating = true
			evacuating = append(evacuating, node)
		}
	}
	for _, node := range evacuating {
		for _, shard := range node.shards {
			if len(shard.holders) > 1 || shard.Superseded {
				continue
			}
			if target := p.findTarget(shard); target != nil {
				shard.holders = append(shard.holders, target)
				target.load += shard.weight
			}
		}
	}
}

// replaceUnusableReplica adds one replica if a replica cannot load, or if no holder is running. It adds
// no second one, so a shard that no node can load does not spread over the cluster.
func (p *replicaPlanner) replaceUnusableReplica(shard *shardPlan) {
	if len(shard.holders) == 0 {
		return
	}
	if !slices.ContainsFunc(
		shard.holders,
		func(node *queryNode) bool { return node.isRunning() && !node.IsLastResort },
	) {
		if target := p.findTarget(shard); target != nil {
			shard.holders = append(shard.holders, target)
			target.load += shard.weight
		}
		return
	}
	failedIndex := slices.IndexFunc(shard.holders, func(node *queryNode) bool { return node.Failed[shard.Key] })
	if failedIndex < 0 {
		return
	}
	if len(shard.holders) > shard.ReplicaCount {
		// A move to a node that cannot load the shard is reversed.
		if source := shard.holders[shard.ReplicaCount]; failedIndex < shard.ReplicaCount && source.Serving[shard.Key] {
			shard.holders[shard.ReplicaCount] = shard.holders[failedIndex]
			shard.holders[failedIndex] = source
		}
	} else if target := p.findTarget(shard); target != nil {
		moveReplica(shard, failedIndex, target)
	}
}

// replaceLeavingHolders starts the moves from the nodes that leave the cluster. It prefers a temporary holder.
func (p *replicaPlanner) replaceLeavingHolders(shard *shardPlan) {
	for index, source := range shard.getPermanentHolders() {
		if !source.Leaving || shard.Superseded {
			continue
		}
		temporary := shard.holders[len(shard.getPermanentHolders()):]
		copyIndex := slices.IndexFunc(temporary, func(node *queryNode) bool {
			return node.IsAvailable() && !node.Leaving && !node.Failed[shard.Key]
		})
		if copyIndex >= 0 {
			shard.holders[index], temporary[copyIndex] = temporary[copyIndex], source
		} else if target := p.findTarget(shard); target != nil && target.canStartMove() {
			startMove(shard, source, target)
		}
	}
}

// moveReplica makes target a permanent holder, and the holder at sourceIndex a temporary one.
func moveReplica(shard *shardPlan, sourceIndex int, target *queryNode) {
	source := shard.holders[sourceIndex]
	shard.holders[sourceIndex] = target
	shard.holders = append(shard.holders, source)
	source.load -= shard.weight
	target.load += shard.weight
}

// startMove is moveReplica for a move that counts towards the limits of target.
func startMove(shard *shardPlan, source, target *queryNode) {
	moveReplica(shard, slices.Index(shard.holders, source), target)
	target.incomingMoves++
	target.loadingBytes += shard.SizeBytes
}

// isMovable reports whether the shard has exactly its permanent holders, and takes no part in a split.
func (s *shardPlan) isMovable() bool {
	return !s.Superseded && s.Parent == nil && len(s.holders) == s.ReplicaCount
}

// dropTemporaryReplica drops one of them once the permanent holders serve. See ViewSet.
func dropTemporaryReplica(shard *shardPlan) {
	if len(shard.holders) <= shard.ReplicaCount {
		return
	}
	complete := true
	for _, node := range shard.getPermanentHolders() {
		if !node.Serving[shard.Key] {
			node.incomingMoves++
		}
		complete = complete && node.IsAvailable() && !node.DrainRequested && !node.IsLastResort &&
			node.Serving[shard.Key]
	}
	if !complete {
		return
	}
	if dropped := shard.findDroppableHolder(); dropped != nil {
		shard.holders = slices.DeleteFunc(shard.holders, func(holder *queryNode) bool { return holder == dropped })
	}
}

// startMoves moves replicas to the least loaded nodes. A move must close a gap of more than 1.5 times
// the replica's weight, so it lowers the sum of the squared loads, and the moves terminate.
func (p *replicaPlanner) startMoves() {
	if len(p.nodes) < 2 {
		return
	}
	var totalLoad uint64
	for _, node := range p.nodes {
		totalLoad += node.load
	}
	tolerance := totalLoad / uint64(len(p.nodes)) / 20
	byLoad := slices.Clone(p.nodes)
	for range maxIncomingMoves {
		slices.SortStableFunc(byLoad, func(left, right *queryNode) int { return cmp.Compare(left.load, right.load) })
		if !startMoveRound(byLoad, tolerance) {
			return
		}
	}
}

// startMoveRound pairs the sources, in descending order of load, with the targets in ascending order. A source tries
// the next target of each zone, because its shards may have their share of replicas in that of the least loaded node.
func startMoveRound(byLoad []*queryNode, tolerance uint64) (hasMoved bool) {
	var queues [][]*queryNode
	queueIndexes := map[string]int{}
	for _, node := range byLoad {
		if node.incomingMoves >= maxIncomingMoves {
			continue
		}
		if _, isKnown := queueIndexes[node.Zone]; !isKnown {
			queueIndexes[node.Zone], queues = len(queues), append(queues, nil)
		}
		queues[queueIndexes[node.Zone]] = append(queues[queueIndexes[node.Zone]], node)
	}
	for _, source := range slices.Backward(byLoad) {
		queues = slices.DeleteFunc(queues, func(queue []*queryNode) bool { return len(queue) == 0 })
		slices.SortStableFunc(
			queues,
			func(left, right []*queryNode) int { return cmp.Compare(left[0].load, right[0].load) },
		)
		for index, queue := range queues {
			if source.load <= queue[0].load+tolerance {
				break
			}
			if shard := findMovableShard(source, queue[0]); shard != nil {
				if queue[0].canStartLoad() {
					startMove(shard, source, queue[0])
					hasMoved = true
				}
				queues[index] = queue[1:]
				break
			}
		}
	}
	return hasMoved
}

// findMovableShard returns the heaviest shard of source whose move to target evens out their loads, or nil.
func findMovableShard(source, target *queryNode) *shardPlan {
	var best *shardPlan
	gap := source.load - target.load
	for _, shard := range source.shards {
		if 2*gap <= 3*shard.weight || best != nil && shard.weight <= best.weight || !shard.isMovable() {
			continue
		}
		if source.Serving[shard.Key] && shard.canAssign(target) && shard.keepsZoneSpread(source, target) {
			best = shard
		}
	}
	return best
}
