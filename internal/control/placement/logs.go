package placement

import (
	"cmp"
	"slices"
)

// PlanLogs returns the next owner of each log, or "" for a log that no node can own. A log keeps its
// owner while that node is available, unless it is ejected and a successor is ready. A log that must move goes to the node with the fewest logs among
// those that do not wait for a drain permit, so that it does not move twice, and then to the zone with the fewest. Logs move for balance only
// if rebalance is set and no node with the log capability is restarting.
func PlanLogs(nodes []Node, current []string, rebalance bool) []string {
	var candidates []*Node
	logCounts, zoneCounts := map[string]int{}, map[string]int{}
	zones := map[string]string{}
	for index := range nodes {
		if node := &nodes[index]; node.HasCapability(CapabilityLog) {
			rebalance = rebalance && !node.DrainRequested && !node.Permitted
			if node.IsAvailable() {
				candidates = append(candidates, node)
				zones[node.ID] = node.Zone
			}
		}
	}
	next := make([]string, len(current))
	if len(candidates) == 0 {
		return next
	}
	addLogs := func(ownerID string, count int) {
		logCounts[ownerID] += count
		zoneCounts[zones[ownerID]] += count
	}
	compareLogCounts := func(left, right *Node) int {
		return cmp.Or(logCounts[left.ID]-logCounts[right.ID], zoneCounts[left.Zone]-zoneCounts[right.Zone])
	}
	hasSuccessor := slices.ContainsFunc(candidates, (*Node).canTakeLogs)
	for log, ownerID := range current {
		if slices.ContainsFunc(candidates, func(node *Node) bool {
			return node.ID == ownerID && (!node.IsEjected || !hasSuccessor)
		}) {
			next[log] = ownerID
			addLogs(ownerID, 1)
		}
	}
	findTarget := func() *Node {
		return slices.MinFunc(candidates, func(left, right *Node) int {
			if order := compareBooleans(!left.canOwnLogs(), !right.canOwnLogs()); order != 0 {
				return order
			}
			if order := compareBooleans(left.Faulty, right.Faulty); order != 0 {
				return order
			}
			if order := compareBooleans(left.DrainRequested, right.DrainRequested); order != 0 {
				return order
			}
			if order := compareBooleans(!left.Ready, !right.Ready); order != 0 {
				return order
			}
			return cmp.Or(compareBooleans(left.IsEjected, right.IsEjected), compareLogCounts(left, right))
		})
	}
	for log, ownerID := range next {
		if ownerID == "" && findTarget().canOwnLogs() {
			next[log] = findTarget().ID
			addLogs(next[log], 1)
		}
	}
	for rebalance {
		source, target := slices.MaxFunc(candidates, compareLogCounts), findTarget()
		gap := logCounts[source.ID] - logCounts[target.ID]
		spreadsZones := source.Zone != "" && target.Zone != "" && zoneCounts[source.Zone] > zoneCounts[target.Zone]+1
		if !target.canTakeLogs() || gap < 1 || gap == 1 && !spreadsZones {
			break
		}
		next[slices.Index(next, source.ID)] = target.ID
		addLogs(source.ID, -1)
		addLogs(target.ID, 1)
	}
	return next
}

func (n *Node) canOwnLogs() bool { return !n.Faulty || n.HasOnlyDiskFault }

// canTakeLogs reports whether a log may move to the node although its owner works.
func (n *Node) canTakeLogs() bool {
	return n.Ready && n.canReplaceOthers() && !n.IsEjected && !n.DrainRequested
}

// compareBooleans orders false before true.
func compareBooleans(left, right bool) int {
	switch {
	case left == right:
		return 0
	case right:
		return -1
	}
	return 1
}

// maxLogsPerCollection bounds the logs of one collection, because a batch waits for the slowest.
const maxLogsPerCollection = 4

// ChooseLogs returns the log of each shard of a new collection. It uses the logs with the fewest shards.
// shardCountByLog has one entry for each log of the cluster.
func ChooseLogs(shardCountByLog []int, shardCount int) []uint32 {
	logs := make([]uint32, len(shardCountByLog))
	for log := range logs {
		logs[log] = uint32(log)
	}
	slices.SortStableFunc(logs, func(left, right uint32) int { return shardCountByLog[left] - shardCountByLog[right] })
	logs = logs[:min(len(logs), shardCount, maxLogsPerCollection)]
	shardLogs := make([]uint32, shardCount)
	for index := range shardLogs {
		shardLogs[index] = logs[index%len(logs)]
	}
	return shardLogs
}
