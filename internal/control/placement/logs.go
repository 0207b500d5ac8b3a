package placement

import "slices"

// PlanLogs returns the next owner of each log, or "" for a log that no node can own. A log keeps its
// owner while that node is available. A log that must move goes to the node with the fewest logs among
// those that do not wait for a drain permit, so that it does not move twice. Logs move for balance only
// if rebalance is set and no node with the log capability is restarting.
func PlanLogs(nodes []Node, current []string, rebalance bool) []string {
	var candidates []*Node
	logCounts := map[string]int{}
	for index := range nodes {
		if node := &nodes[index]; node.HasCapability(CapabilityLog) {
			rebalance = rebalance && !node.DrainRequested && !node.Permitted
			if node.IsAvailable() {
				candidates = append(candidates, node)
				logCounts[node.ID] = 0
			}
		}
	}
	next := make([]string, len(current))
	if len(candidates) == 0 {
		return next
	}
	for log, ownerID := range current {
		if _, available := logCounts[ownerID]; available {
			next[log] = ownerID
			logCounts[ownerID]++
		}
	}
	findTarget := func() *Node {
		return slices.MinFunc(candidates, func(left, right *Node) int {
			if order := compareBooleans(left.Faulty, right.Faulty); order != 0 {
				return order
			}
			if order := compareBooleans(left.DrainRequested, right.DrainRequested); order != 0 {
				return order
			}
			if order := compareBooleans(!left.Ready, !right.Ready); order != 0 {
				return order
			}
			return logCounts[left.ID] - logCounts[right.ID]
		})
	}
	for log, ownerID := range next {
		if ownerID == "" && !findTarget().Faulty {
			next[log] = findTarget().ID
			logCounts[next[log]]++
		}
	}
	for rebalance {
		source := slices.MaxFunc(
			candidates,
			func(left, right *Node) int { return logCounts[left.ID] - logCounts[right.ID] },
		)
		target := findTarget()
		if !target.Ready || !target.canReplaceOthers() || logCounts[source.ID] <= logCounts[target.ID]+1 {
			break
		}
		next[slices.Index(next, source.ID)] = target.ID
		logCounts[source.ID]--
		logCounts[target.ID]++
	}
	return next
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
