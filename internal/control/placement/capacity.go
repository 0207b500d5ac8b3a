package placement

import (
	"fmt"
	"slices"
)

const (
	// maxUtilization is the share of its cores above which a query node is worth a wait or a temporary replica.
	maxUtilization = 0.8
	// saturatedUtilization is the share above which its queue grows without a bound. It allows for rounding errors.
	saturatedUtilization = 1 + 1e-6
	// minUtilizationDecrease is the least decrease of a utilization that justifies a wait.
	minUtilizationDecrease = 0.05
)

// Prediction describes the node with the highest utilization among those that take a restarting node's searches.
type Prediction struct {
	Peer        *Node
	Utilization float64
	// Shard is the common shard with the highest demand on Peer.
	Shard ShardKey
}

// capacityPlanner delays a restart that would saturate a remaining replica. It also delays one that would exceed
// maxUtilization, but only while a delay helps: every search visits every shard, so narrower waves would only
// prolong a load that nothing can reduce.
type capacityPlanner struct {
	// current has the replicas that serve now, and settled those that serve once the running restarts and
	// loads have finished.
	current, settled      loadModel
	nodes                 []*Node
	replicas              Replicas
	copies, droppedCopies map[ShardKey]string
	// copyCounts has the number of each node's temporary replicas, and copyHolders their nodes.
	copyCounts  map[*Node]int
	copyHolders map[*Shard][]*Node
	// isUnsettled marks the nodes that restart, or load a permanent replica.
	isUnsettled map[*Node]bool
	// awaitedBy names, for the holder of a temporary replica, a node whose permit waits for that replica.
	awaitedBy map[*Node]*Node
	// isSettling is set while any replica restarts or loads.
	isSettling bool
}

func newCapacityPlanner(nodes []Node, shards []Shard, replicas Replicas) *capacityPlanner {
	p := &capacityPlanner{
		current:       newLoadModel(),
		settled:       newLoadModel(),
		replicas:      replicas,
		copies:        map[ShardKey]string{},
		droppedCopies: map[ShardKey]string{},
		copyCounts:    map[*Node]int{},
		copyHolders:   map[*Shard][]*Node{},
		isUnsettled:   map[*Node]bool{},
		awaitedBy:     map[*Node]*Node{},
	}
	nodesByID := map[string]*Node{}
	for index := range nodes {
		if node := &nodes[index]; node.HasCapability(CapabilityQuery) && node.CoreCount > 0 {
			p.nodes, nodesByID[node.ID] = append(p.nodes, node), node
		}
	}
	for index := range shards {
		shard := &shards[index]
		for position, nodeID := range replicas[shard.Key] {
			node := nodesByID[nodeID]
			if node == nil || node.Failed[shard.Key] {
				continue
			}
			if position < shard.ReplicaCount {
				p.settled.addReplica(shard, node)
			} else {
				p.addCopy(shard, node)
			}
			if node.IsAvailable() && node.Serving[shard.Key] && !node.Incomplete[shard.Key] {
				p.current.addReplica(shard, node)
			} else {
				p.isSettling = true
				p.isUnsettled[node] = p.isUnsettled[node] || position < shard.ReplicaCount
			}
		}
	}
	return p
}

// stopNode records a permit.
func (p *capacityPlanner) stopNode(node *Node) {
	for _, shard := range slices.Clone(p.current.shards[node]) {
		p.current.removeReplica(shard, node)
		p.isSettling = true
	}
	p.isUnsettled[node] = true
}

// predictPeak returns false if no node on another host takes searches of stopped.
func (p *capacityPlanner) predictPeak(stopped *Node) (prediction Prediction, isFound bool) {
	utilizations, highestCores := p.current.predictUtilizations(stopped), 0.0
	for _, shard := range p.current.shards[stopped] {
		for _, holder := range p.current.holders[shard] {
			utilization, isPeer := utilizations[holder]
			cores := holder.Demands[shard.Key].Cores
			if isPeer && (prediction.Peer == nil || utilization > prediction.Utilization ||
				holder == prediction.Peer && cores > highestCores) {
				prediction, highestCores = Prediction{holder, utilization, shard.Key}, cores
			}
		}
	}
	return prediction, prediction.Peer != nil
}

// findUnmeasuredPeer returns a node whose predicted overload rests on a provisional estimate, or nil.
func (p *capacityPlanner) findUnmeasuredPeer(stopped *Node) *Node {
	utilizations := p.current.predictUtilizations(stopped)
	for _, shard := range p.current.shards[stopped] {
		for _, holder := range p.current.holders[shard] {
			demand := holder.Demands[shard.Key]
			if utilizations[holder] > maxUtilization && demand.IsProvisional &&
				demand.Cores/holder.CoreCount > minUtilizationDecrease {
				return holder
			}
		}
	}
	return nil
}

// findBlocker returns the overload that node must wait for, or "". It adds the copies that end it.
func (p *capacityPlanner) findBlocker(node *Node, targets targetRule) string {
	current, saturated := p.current.predictUtilizations(node), p.findSaturatedNode(node)
	limits := []float64{maxUtilization}
	if saturated != nil {
		limits = append(limits, saturatedUtilization)
	}
	// When the other restarts have finished and their copies are dropped, their nodes can take this one's.
	awaitsCopyTarget := false
	if !slices.ContainsFunc(limits, func(limit float64) bool { return p.addCopies(node, targets, limit) }) {
		awaitsCopyTarget = p.isSettling && (len(p.copyHolders) > 0 ||
			slices.ContainsFunc(limits, func(limit float64) bool { return p.addCopies(node, futureTargets, limit) }))
	}
	settled := p.settled.predictUtilizations(node)
	mustWait := !node.HasCapacityWaitExpired || saturated != nil && !node.IsRollback
	for _, holder := range p.nodes {
		waitHelps := current[holder] > settled[holder]+minUtilizationDecrease ||
			awaitsCopyTarget && settled[holder] > maxUtilization+minUtilizationDecrease
		if mustWait && waitHelps && current[holder] > maxUtilization {
			return fmt.Sprintf("%s would be overloaded by its searches until other replicas have restarted or loaded%s",
				holder.ID, describeRemedies(node.HasCapacityWaitExpired))
		}
	}
	if saturated != nil && !node.IsRollback {
		if !p.isSettling && p.moveCopy(node, saturated, targets) {
			return saturated.ID + " lacks the cores for its searches, so a temporary replica moves to another node"
		}
		return saturated.ID + " lacks the cores for its searches, and no node has room for a temporary replica" +
			describeRemedies(true)
	}
	return ""
}

func describeRemedies(needsOperator bool) string {
	if !needsOperator {
		return ""
	}
	return ": add a query node or lower the load, or accept failed searches and stop this node with SIGINT"
}

// findMeasuredOverload names one of node.OverloadedShards, or returns "". It adds a copy of each.
func (p *capacityPlanner) findMeasuredOverload(node *Node, targets targetRule) (blocker string) {
	for _, shard := range p.settled.shards[node] {
		if !node.OverloadedShards[shard.Key] {
			continue
		}
		for _, limit := range []float64{maxUtilization, saturatedUtilization} {
			if p.hasPromisingCopy(shard, node, nil) {
				break
			}
			if target := p.findCopyTarget(shard, node, targets, limit); target != nil {
				p.addCopy(shard, target)
				p.copies[shard.Key], p.isSettling = target.ID, true
			}
		}
		blocker = fmt.Sprintf("the other replicas of %s were overloaded by its searches%s",
			shard.Key, describeRemedies(!p.isSettling || node.HasCapacityWaitExpired))
	}
	return blocker
}

// findSaturatedNode returns a node that would need more than its cores for the searches of stopped, or nil.
func (p *capacityPlanner) findSaturatedNode(stopped *Node) *Node {
	utilizations := p.current.predictUtilizations(stopped)
	for _, holder := range p.nodes {
		if utilizations[holder] > max(saturatedUtilization, p.current.getUtilization(holder)+minUtilizationDecrease) {
			return holder
		}
	}
	return nil
}
