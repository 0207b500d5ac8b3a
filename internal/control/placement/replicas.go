package placement

import (
	"cmp"
	"slices"
)

const (
	// minReplicaWeight is the load of a replica of an empty shard, in bytes.
	minReplicaWeight = 1 << 20
	// maxIncomingMoves bounds the replicas that one node loads for moves at a time.
	maxIncomingMoves = 4
)

type queryNode struct {
	*Node
	// load is the weight of the replicas that the node keeps after the running moves have finished.
	load          uint64
	shards        []*shardPlan
	incomingMoves int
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
}

// PlanReplicas returns the next assignment of shards to query nodes. It starts moves that even out the
// load only if rebalance is set and no query node is restarting.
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
			dropTemporaryReplicas(shard)
		}
	}
	for _, shard := range planner.shards {
		planner.replaceLeavingHolders(shard)
	}
	if rebalance &&
		!slices.ContainsFunc(
			planner.nodes,
			func(node *queryNode) bool { return !node.IsAvailable() || node.DrainRequested },
		) {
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
	var totalBytes uint64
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
				!slices.Contains(shard.holders, node) {
				appendHolder(shard, node)
			}
		}
		planner.shards = append(planner.shards, shard)
		planner.shardsByKey[shard.Key] = shard
	}
	return planner
}

func appendHolder(shard *shardPlan, node *queryNode) {
	if len(shard.holders) < shard.ReplicaCount {
		node.load += shard.weight
		node.shards = append(node.shards, shard)
	}
	shard.holders = append(shard.holders, node)
}

// findTarget returns the least loaded node that can take shard, or nil. Nodes that wait for a permit come
// last. Ties go to the first node, which puts shards on the same sets of nodes and so widens restart waves.
func (p *replicaPlanner) findTarget(shard *shardPlan) *queryNode {
	target := p.findLeastLoaded(shard.canAssign)
	if target == nil && !slices.ContainsFunc(shard.holders, (*queryNode).isRunning) {
		// This includes a leaving node, whose permit then waits for a successor.
		return p.findLeastLoaded(
			func(node *queryNode) bool { return (node.IsLastResort || !node.Faulty) && shard.canLoadOn(node) },
		)
	}
	return target
}

func (n *queryNode) isRunning() bool { return n.Live || n.Reconnecting }

func (p *replicaPlanner) findLeastLoaded(isCandidate func(*queryNode) bool) *queryNode {
	var best *queryNode
	for _, node := range p.nodes {
		better := best == nil || best.DrainRequested && !node.DrainRequested ||
			best.DrainRequested == node.DrainRequested && node.load < best.load
		if better && !node.evacuating && isCandidate(node) {
			best = node
		}
	}
	return best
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
		for len(shard.holders) < shard.ReplicaCount {
			target := p.findTarget(shard)
			if target == nil {
				break
			}
			appendHolder(shard, target)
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
		} else if target := p.findTarget(shard); target != nil && target.incomingMoves < maxIncomingMoves {
			moveReplica(shard, index, target)
			target.incomingMoves++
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

func dropTemporaryReplicas(shard *shardPlan) {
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
	if complete {
		shard.holders = shard.getPermanentHolders()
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
		// Each round pairs the sources, in descending order, with the targets in ascending order.
		targetIndex, moved := 0, false
		for sourceIndex := len(byLoad) - 1; targetIndex < sourceIndex; sourceIndex-- {
			for targetIndex < sourceIndex && byLoad[targetIndex].incomingMoves >= maxIncomingMoves {
				targetIndex++
			}
			source, target := byLoad[sourceIndex], byLoad[targetIndex]
			if source.load <= target.load+tolerance {
				break
			}
			if shard := findMovableShard(source, target); shard != nil {
				moveReplica(shard, slices.Index(shard.holders, source), target)
				target.incomingMoves++
				targetIndex++
				moved = true
			}
		}
		if !moved {
			return
		}
	}
}

// findMovableShard returns the heaviest shard of source whose move to target evens out their loads, or nil.
func findMovableShard(source, target *queryNode) *shardPlan {
	var best *shardPlan
	gap := source.load - target.load
	for _, shard := range source.shards {
		if 2*gap <= 3*shard.weight || best != nil && shard.weight <= best.weight ||
			shard.Superseded || shard.Parent != nil || len(shard.holders) != shard.ReplicaCount {
			continue
		}
		if source.Serving[shard.Key] && shard.canAssign(target) {
			best = shard
		}
	}
	return best
}
