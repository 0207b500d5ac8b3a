package placement

import "slices"

const (
	// minCopiedUtilization is the share of a node's cores below which a shard counts as idle, and is not copied.
	minCopiedUtilization = 1e-4
	// A copy on a node whose Node.GetStretch is at least starvedStretch is not worth waiting for.
	starvedStretch = 2
	// maxMovingCopyCount bounds the temporary replicas of a shard: two that stay, and one that is to be dropped.
	maxMovingCopyCount = 3
)

// targetRule selects the nodes that may take a temporary replica for another node's restart.
type targetRule int

const (
	// servingTargets serve all their permanent replicas, and have no drain request.
	servingTargets targetRule = iota
	// waitingTargets may also wait for a permit, which then follows that of the other node. They are for a cluster in
	// which every node has a request and none restarts.
	waitingTargets
	// futureTargets may also restart or load. They only show whether a wait would help.
	futureTargets
)

func (p *capacityPlanner) admitsTarget(rule targetRule, node *Node) bool {
	switch {
	case node.Faulty || node.Leaving:
		return false
	case rule == futureTargets:
		return true
	case !node.IsAvailable() || p.isUnsettled[node]:
		return false
	}
	return !node.DrainRequested || rule == waitingTargets && !p.isCopied(node)
}

// isCopied reports whether another node has a temporary replica of one of the node's shards.
func (p *capacityPlanner) isCopied(node *Node) bool {
	return slices.ContainsFunc(p.settled.shards[node], func(shard *Shard) bool {
		return len(p.copyHolders[shard]) > 0 && !slices.Contains(p.copyHolders[shard], node)
	})
}

// reserveCopies keeps the holders of the temporary replicas of the node's shards from restarting before it.
func (p *capacityPlanner) reserveCopies(node *Node) {
	for _, shard := range p.settled.shards[node] {
		if holders := p.copyHolders[shard]; !slices.Contains(holders, node) {
			for _, holder := range holders {
				p.awaitedBy[holder] = node
			}
		}
	}
}

func (p *capacityPlanner) findReservationBlocker(node *Node) string {
	if other := p.awaitedBy[node]; other != nil {
		return "it holds a temporary replica for the restart of " + other.ID
	}
	return ""
}

func (p *capacityPlanner) addCopy(shard *Shard, target *Node) {
	p.settled.addReplica(shard, target)
	p.copyCounts[target]++
	p.copyHolders[shard] = append(p.copyHolders[shard], target)
}

// removeCopy undoes addCopy.
func (p *capacityPlanner) removeCopy(shard *Shard, target *Node) {
	p.settled.removeReplica(shard, target)
	p.copyCounts[target]--
	p.copyHolders[shard] = slices.DeleteFunc(p.copyHolders[shard], func(holder *Node) bool { return holder == target })
	if len(p.copyHolders[shard]) == 0 {
		delete(p.copyHolders, shard)
	}
}

// moveCopy takes one step that moves a temporary replica from saturated, a node that the restart of stopped would
// saturate. It drops the replica if the serving ones can take its reads, and otherwise orders one with which they can.
// PlanReplicas chooses the target for a single replica by bytes, and not by load.
func (p *capacityPlanner) moveCopy(stopped, saturated *Node, rule targetRule) (hasMoved bool) {
	for _, shard := range slices.Clone(p.settled.shards[stopped]) {
		if shard.ReplicaCount > 1 || shard.Parent != nil || !slices.Contains(p.copyHolders[shard], saturated) ||
			slices.Contains(p.copyHolders[shard], stopped) ||
			1/saturated.getSpeed(shard) <= minCopiedUtilization*saturated.CoreCount ||
			saturated.hasLastView(shard.Key, p.current.holders[shard]) {
			continue
		}
		limit := max(saturatedUtilization, p.settled.getUtilization(stopped))
		p.removeCopy(shard, saturated)
		isCovered := func() bool {
			utilizations := p.settled.predictUtilizations(stopped)
			isSaturated := func(holder *Node) bool { return utilizations[holder] > saturatedUtilization }
			return len(p.copyHolders[shard]) > 0 && !slices.ContainsFunc(p.copyHolders[shard], isSaturated)
		}
		if isCovered() && p.settled.getUtilization(stopped) <= limit {
			p.droppedCopies[shard.Key], p.isSettling = saturated.ID, true
			return true
		}
		target := p.findLeastUtilizedTarget(shard, stopped, rule, saturatedUtilization)
		if target != nil && len(p.replicas[shard.Key]) <= maxMovingCopyCount {
			if p.addCopy(shard, target); isCovered() {
				p.copies[shard.Key], p.isSettling, hasMoved = target.ID, true, true
			} else {
				p.removeCopy(shard, target)
			}
		}
		if p.addCopy(shard, saturated); hasMoved {
			return true
		}
	}
	return false
}

// addCopies reports whether temporary replicas would keep the utilizations within limit while node restarts, and
// orders them unless rule is futureTargets. A partial decrease does not justify the loads and the narrower waves.
func (p *capacityPlanner) addCopies(node *Node, rule targetRule, limit float64) (endsOverload bool) {
	targets, utilizations := map[*Shard]*Node{}, p.settled.predictUtilizations(node)
	for _, shard := range p.settled.shards[node] {
		if !slices.ContainsFunc(p.settled.holders[shard], func(holder *Node) bool {
			return utilizations[holder] > limit && 1/holder.getSpeed(shard) > minCopiedUtilization*holder.CoreCount
		}) || p.hasPromisingCopy(shard, node, utilizations) {
			continue
		}
		if target := p.findCopyTarget(shard, node, rule, limit); target != nil {
			p.addCopy(shard, target)
			targets[shard], utilizations = target, p.settled.predictUtilizations(node)
		}
	}
	endsOverload = !slices.ContainsFunc(p.nodes, func(holder *Node) bool {
		return utilizations[holder] > min(limit+minUtilizationDecrease, saturatedUtilization)
	})
	for _, shard := range p.settled.shards[node] {
		if target := targets[shard]; target != nil && endsOverload && rule != futureTargets {
			p.copies[shard.Key], p.isSettling = target.ID, true
		} else if target != nil {
			p.removeCopy(shard, target)
		}
	}
	return endsOverload
}

// findCopyTarget returns the least utilized node that can share shard within limit while stopped restarts, or nil. It
// prefers one without a drain request. A copy that cannot load or is insufficient gets one successor, so that a damaged
// shard does not spread over the cluster.
func (p *capacityPlanner) findCopyTarget(shard *Shard, stopped *Node, rule targetRule, limit float64) *Node {
	extraCount := len(p.replicas[shard.Key]) - shard.ReplicaCount
	if shard.Superseded || extraCount < 0 || extraCount > 1 {
		return nil
	}
	return p.findLeastUtilizedTarget(shard, stopped, rule, limit)
}

func (p *capacityPlanner) findLeastUtilizedTarget(
	shard *Shard,
	stopped *Node,
	rule targetRule,
	limit float64,
) (target *Node) {
	lowest, remainingSpeed := limit, p.settled.sumSpeeds(shard, stopped)
	for _, node := range p.nodes {
		utilization := max(p.settled.getUtilization(node), p.current.getUtilization(node)) +
			1/(remainingSpeed+node.getSpeed(shard))/node.CoreCount
		isBetter := utilization < lowest
		if target != nil && target.DrainRequested != node.DrainRequested {
			isBetter = utilization < limit && target.DrainRequested
		}
		if isBetter && node.Reads.Covers(&shard.Versions) && !slices.Contains(p.replicas[shard.Key], node.ID) &&
			p.admitsTarget(rule, node) && p.hasMemoryForCopy(node, shard, stopped) {
			target, lowest = node, utilization
		}
	}
	return target
}

// hasPromisingCopy reports whether shard has a copy that may yet cover the restart of stopped. That excludes one whose
// node has lost its cores or is saturated in utilizations, and one that has served in a failed trial.
func (p *capacityPlanner) hasPromisingCopy(shard *Shard, stopped *Node, utilizations map[*Node]float64) bool {
	return p.copies[shard.Key] != "" || slices.ContainsFunc(p.copyHolders[shard], func(holder *Node) bool {
		hasFailedTrial := stopped.OverloadedShards[shard.Key] && slices.Contains(p.current.holders[shard], holder)
		return holder == stopped ||
			!hasFailedTrial && holder.GetStretch() < starvedStretch && utilizations[holder] <= saturatedUtilization
	})
}

// hasMemoryForCopy lets copies add a quarter, or one, to the replicas of node. A node with few replicas, such as a new
// one, may instead fill up to the bytes that stopped holds, less in proportion if it has a lower memory limit.
func (p *capacityPlanner) hasMemoryForCopy(node *Node, shard *Shard, stopped *Node) bool {
	if p.copyCounts[node] < max((len(p.settled.shards[node])-p.copyCounts[node])/4, 1) {
		return true
	}
	maxBytes := sumReplicaBytes(p.settled.shards[stopped]...)
	if node.MemoryLimitBytes > 0 && node.MemoryLimitBytes < stopped.MemoryLimitBytes {
		maxBytes *= float64(node.MemoryLimitBytes) / float64(stopped.MemoryLimitBytes)
	}
	return sumReplicaBytes(p.settled.shards[node]...)+sumReplicaBytes(shard) <= maxBytes
}

func sumReplicaBytes(shards ...*Shard) (byteCount float64) {
	for _, shard := range shards {
		byteCount += float64(minReplicaWeight + shard.SizeBytes)
	}
	return byteCount
}
