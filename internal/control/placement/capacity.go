package placement

import (
	"fmt"
	"slices"
)

const (
	// maxUtilization is the share of its cores above which a query node counts as overloaded.
	maxUtilization = 0.8
	// minUtilizationDecrease is the least decrease of a utilization that justifies a wait.
	minUtilizationDecrease = 0.05
)

func (n *Node) getSpeed() float64 { return 1 / max(n.Slowdown, 1) }

func sumSpeeds(nodes []*Node) (sum float64) {
	for _, node := range nodes {
		sum += node.getSpeed()
	}
	return sum
}

// shardDemand is the cores that the replicas of a shard would use together on nodes without a slowdown.
type shardDemand struct {
	*Shard
	cores float64
}

// loadModel spreads the demand of each shard over a set of its replicas in proportion to their speed, as the proxies
// do. Each replica then spends the same cores on the shard.
type loadModel struct {
	holders   map[*shardDemand][]*Node
	shards    map[*Node][]*shardDemand
	usedCores map[*Node]float64
}

func newLoadModel() loadModel {
	return loadModel{map[*shardDemand][]*Node{}, map[*Node][]*shardDemand{}, map[*Node]float64{}}
}

func (m loadModel) spreadDemand(shard *shardDemand, sign float64) {
	speed := sumSpeeds(m.holders[shard])
	for _, holder := range m.holders[shard] {
		m.usedCores[holder] += sign * shard.cores / speed
	}
}

func (m loadModel) addReplica(shard *shardDemand, node *Node) {
	m.spreadDemand(shard, -1)
	m.holders[shard], m.shards[node] = append(m.holders[shard], node), append(m.shards[node], shard)
	m.spreadDemand(shard, 1)
}

func (m loadModel) removeReplica(shard *shardDemand, node *Node) {
	m.spreadDemand(shard, -1)
	m.holders[shard] = slices.DeleteFunc(m.holders[shard], func(holder *Node) bool { return holder == node })
	m.shards[node] = slices.DeleteFunc(m.shards[node], func(held *shardDemand) bool { return held == shard })
	m.spreadDemand(shard, 1)
}

// predictUtilizations returns the utilization of each node that takes searches of stopped. It omits the
// nodes on the same host, which also get its cores.
func (m loadModel) predictUtilizations(stopped *Node) map[*Node]float64 {
	utilizations := map[*Node]float64{}
	for _, shard := range m.shards[stopped] {
		speed := sumSpeeds(m.holders[shard])
		for _, holder := range m.holders[shard] {
			if holder == stopped || holder.Host == stopped.Host && holder.Host != "" {
				continue
			}
			if _, found := utilizations[holder]; !found {
				utilizations[holder] = m.usedCores[holder] / holder.CoreCount
			}
			utilizations[holder] += (shard.cores/(speed-stopped.getSpeed()) - shard.cores/speed) / holder.CoreCount
		}
	}
	return utilizations
}

// capacityPlanner delays a restart that would overload the remaining replicas, but only while a delay
// helps. An overload that nothing can reduce is no blocker: every search visits every shard, so
// narrower waves would only prolong it.
type capacityPlanner struct {
	// current has the replicas that serve now, and settled those that serve once the running restarts and
	// loads have finished.
	current, settled loadModel
	nodes            []*Node
	replicas         Replicas
	copies           map[ShardKey]string
	// copyCounts has the number of each node's temporary replicas.
	copyCounts map[*Node]int
	// hasCopies is set if any node has one, and isSettling while a replica restarts or loads.
	hasCopies, isSettling bool
}

func newCapacityPlanner(nodes []Node, shards []Shard, replicas Replicas) *capacityPlanner {
	p := &capacityPlanner{
		current:    newLoadModel(),
		settled:    newLoadModel(),
		replicas:   replicas,
		copies:     map[ShardKey]string{},
		copyCounts: map[*Node]int{},
	}
	nodesByID := map[string]*Node{}
	for index := range nodes {
		if node := &nodes[index]; node.HasCapability(CapabilityQuery) && node.CoreCount > 0 {
			p.nodes, nodesByID[node.ID] = append(p.nodes, node), node
		}
	}
	for index := range shards {
		shard := &shardDemand{Shard: &shards[index]}
		// The CPU use of a node counts as searches, in equal parts for its shards.
		for _, nodeID := range replicas[shard.Key] {
			if node := nodesByID[nodeID]; node != nil && node.Serving[shard.Key] {
				shard.cores += node.UsedCores * node.getSpeed() / float64(len(node.Serving))
			}
		}
		for position, nodeID := range replicas[shard.Key] {
			node := nodesByID[nodeID]
			if node == nil || node.Failed[shard.Key] {
				continue
			}
			p.settled.addReplica(shard, node)
			if node.IsAvailable() && node.Serving[shard.Key] {
				p.current.addReplica(shard, node)
			} else {
				p.isSettling = true
			}
			if position >= shard.ReplicaCount {
				p.copyCounts[node]++
				p.hasCopies = true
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
	p.nodes = slices.DeleteFunc(p.nodes, func(other *Node) bool { return other == node })
}

// findBlocker returns the overload that node must wait for, or "". It adds the copies that end it.
func (p *capacityPlanner) findBlocker(node *Node) string {
	if blocker := p.findMeasuredOverload(node); blocker != "" {
		return blocker
	}
	current := p.current.predictUtilizations(node)
	if len(current) == 0 {
		return ""
	}
	p.addCopies(node)
	settled := p.settled.predictUtilizations(node)
	for _, holder := range p.nodes {
		// When the copies of other restarts are dropped, their nodes can take this one's.
		awaitsCopyTarget := p.hasCopies && p.isSettling && settled[holder] > maxUtilization+minUtilizationDecrease
		if current[holder] > maxUtilization &&
			(current[holder] > settled[holder]+minUtilizationDecrease || awaitsCopyTarget) {
			return fmt.Sprintf(
				"%s would be overloaded by its searches until other replicas have restarted or loaded",
				holder.ID,
			)
		}
	}
	return ""
}

// findMeasuredOverload names one of node.OverloadedShards, or returns "". It adds a copy of each.
func (p *capacityPlanner) findMeasuredOverload(node *Node) (blocker string) {
	for _, shard := range p.settled.shards[node] {
		if !node.OverloadedShards[shard.Key] {
			continue
		}
		blocker = fmt.Sprintf("the other replicas of %s were overloaded by its searches", shard.Key)
		if target := p.findCopyTarget(shard, node); target != nil {
			p.settled.addReplica(shard, target)
			p.copyCounts[target]++
			p.copies[shard.Key], p.hasCopies, p.isSettling = target.ID, true, true
		}
	}
	return blocker
}

// findSaturatedNode returns a node that would need more than its cores for the searches of stopped, or nil.
func (p *capacityPlanner) findSaturatedNode(stopped *Node) *Node {
	utilizations := p.current.predictUtilizations(stopped)
	for _, holder := range p.nodes {
		if utilizations[holder] > max(1, p.current.usedCores[holder]/holder.CoreCount+minUtilizationDecrease) {
			return holder
		}
	}
	return nil
}

// addCopies gives shards of node a temporary replica if that ends the overload of its restart. A partial
// decrease does not justify the loads and the narrower waves.
func (p *capacityPlanner) addCopies(node *Node) {
	targets, utilizations := map[*shardDemand]*Node{}, p.settled.predictUtilizations(node)
	for _, shard := range p.settled.shards[node] {
		if !slices.ContainsFunc(
			p.settled.holders[shard],
			func(holder *Node) bool { return utilizations[holder] > maxUtilization },
		) {
			continue
		}
		if target := p.findCopyTarget(shard, node); target != nil {
			p.settled.addReplica(shard, target)
			p.copyCounts[target]++
			targets[shard], utilizations = target, p.settled.predictUtilizations(node)
		}
	}
	endsOverload := !slices.ContainsFunc(
		p.nodes,
		func(holder *Node) bool { return utilizations[holder] > maxUtilization+minUtilizationDecrease },
	)
	for _, shard := range p.settled.shards[node] {
		if target := targets[shard]; target != nil && endsOverload {
			p.copies[shard.Key], p.hasCopies, p.isSettling = target.ID, true, true
		} else if target != nil {
			p.settled.removeReplica(shard, target)
			p.copyCounts[target]--
		}
	}
}

// findCopyTarget returns the least utilized node that can share shard while stopped restarts, or nil.
// Copies add at most a quarter, or one, to a node's replicas, which bounds its memory.
func (p *capacityPlanner) findCopyTarget(shard *shardDemand, stopped *Node) (target *Node) {
	if shard.Superseded || len(p.replicas[shard.Key]) != shard.ReplicaCount || p.copies[shard.Key] != "" {
		return nil
	}
	lowest, remainingSpeed := maxUtilization, sumSpeeds(p.settled.holders[shard])-stopped.getSpeed()
	for _, node := range p.nodes {
		share := shard.cores / (remainingSpeed + node.getSpeed())
		utilization := (max(p.settled.usedCores[node], p.current.usedCores[node]) + share) / node.CoreCount
		if utilization < lowest && node.IsAvailable() &&
			p.copyCounts[node] < max((len(p.settled.shards[node])-p.copyCounts[node])/4, 1) &&
			node.Reads.Covers(&shard.Versions) &&
			!slices.Contains(p.replicas[shard.Key], node.ID) {
			target, lowest = node, utilization
		}
	}
	return target
}
