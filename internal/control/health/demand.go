package health

import (
	"math"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/placement"
)

const (
	// peakPeriod is the least time for which an estimate bounds the later ones from below. The most is twice that.
	peakPeriod = 15 * time.Second
	// maxTransportSeconds bounds the CPU time of a read outside its execution. The rest of a process's CPU time, such as
	// that of the log, does not move to other nodes.
	maxTransportSeconds = 100e-6
	// unmeasuredSlowdown is assumed of a replica that has just begun to serve, until it reports a mean. A shard with so
	// few reads that even this is no overload does not wait for the mean.
	unmeasuredSlowdown = 8
	// minLegacyReadRate is the rate below which the mean of a node that reports only moving averages is noise.
	minLegacyReadRate = 2
	// predecessorLifetime is how long the means of a stopped process stand in for those of its successor.
	predecessorLifetime = 2 * time.Minute
)

// readLoad is what a replica reports of its small reads, or of its scans. cores and meanSeconds are by the wall clock.
type readLoad struct{ rate, cores, meanSeconds float64 }

// replicaLoad has the small reads and the scans.
type replicaLoad [2]readLoad

func newReplicaLoad(node *seguepb.NodeReport, replica *seguepb.ReplicaReport) replicaLoad {
	small := readLoad{
		float64(replica.GetReadRate()), float64(replica.GetReadCores()), float64(replica.GetMeanReadSeconds()),
	}
	if node.ServingCores == nil && small.rate >= minLegacyReadRate {
		small.meanSeconds = small.cores / small.rate
	}
	return replicaLoad{
		small,
		{float64(replica.GetScanRate()), float64(replica.GetScanCores()), float64(replica.GetMeanScanSeconds())},
	}
}

func (l replicaLoad) sumCores() float64 { return l[0].cores + l[1].cores }

func (l replicaLoad) getMaxCPUCores() float64 {
	return l.sumCores() + (l[0].rate+l[1].rate)*maxTransportSeconds
}

func getShardKey(replica *seguepb.ReplicaReport) placement.ShardKey {
	return placement.ShardKey{CollectionID: replica.GetCollectionId(), ShardID: replica.GetShardId()}
}

// shardLoad is the sum over the replicas of a shard.
type shardLoad struct {
	reads replicaLoad
	// cpuCores is the CPU time of the reads, and transportCores the part of it outside their execution.
	cpuCores, transportCores float64
}

type shardLoads map[placement.ShardKey]shardLoad

// addReport adds the reads of a process, times weight. It divides the CPU time in proportion to their execution times,
// and returns the part that it has assigned.
func (s shardLoads) addReport(report *seguepb.NodeReport, weight float64) (cpuCores float64) {
	var maxCPUCores float64
	for _, replica := range report.GetReplicas() {
		maxCPUCores += newReplicaLoad(report, replica).getMaxCPUCores()
	}
	if maxCPUCores == 0 {
		return 0
	}
	cpuCores = min(float64(report.GetUsedCores()), maxCPUCores)
	for _, replica := range report.GetReplicas() {
		load, total := newReplicaLoad(report, replica), s[getShardKey(replica)]
		for class := range load {
			total.reads[class].rate += weight * load[class].rate
			total.reads[class].cores += weight * load[class].cores
		}
		share := cpuCores * load.getMaxCPUCores() / maxCPUCores
		total.cpuCores += weight * share
		total.transportCores += weight * max(share-load.sumCores(), 0)
		s[getShardKey(replica)] = total
	}
	return cpuCores
}

// estimateDemand returns what all reads of the shard would cost on one node. Lost CPU time counts once: in the means
// of own, which are by the wall clock, or in stretch, which is the node's cores divided by those that it gets.
func (s shardLoad) estimateDemand(own replicaLoad, stretch float64, isProvisional bool) placement.Demand {
	wallCores := s.transportCores
	for class, total := range s.reads {
		switch {
		case own[class].meanSeconds > 0:
			wallCores += total.rate * own[class].meanSeconds
		case isProvisional:
			wallCores += total.cores * unmeasuredSlowdown
		default:
			wallCores += total.cores
		}
	}
	return placement.Demand{
		Cores:         max(wallCores, min(s.cpuCores, wallCores)*stretch),
		ReadRate:      s.reads[0].rate,
		ReadSeconds:   own[0].meanSeconds,
		IsProvisional: isProvisional,
	}
}

// DemandHistory holds the reports and estimates of the processes with one node ID. The zero value has none.
type DemandHistory struct {
	report, predecessorReport   *seguepb.NodeReport
	reportTime, predecessorTime time.Time
	// peaks has the highest estimates of the period since periodStartTime, and of the one before it.
	peaks           [2]map[placement.ShardKey]placement.Demand
	periodStartTime time.Time
}

// RecordReport keeps report, which the caller must not change.
func (h *DemandHistory) RecordReport(report *seguepb.NodeReport, now time.Time) {
	h.report, h.reportTime = report, now
}

// NewSuccessor returns the history of the next process, which usually has the same machine.
func (h *DemandHistory) NewSuccessor() DemandHistory {
	return DemandHistory{predecessorReport: h.report, predecessorTime: h.reportTime}
}

func (h *DemandHistory) advancePeriod(now time.Time) {
	if age := now.Sub(h.periodStartTime); age >= 2*peakPeriod {
		h.peaks, h.periodStartTime = [2]map[placement.ShardKey]placement.Demand{{}, nil}, now
	} else if age >= peakPeriod {
		h.peaks = [2]map[placement.ShardKey]placement.Demand{{}, h.peaks[0]}
		h.periodStartTime = h.periodStartTime.Add(peakPeriod)
	}
}

// recordPeak returns the highest recent estimate for key. It does not keep a provisional one, which has cold caches.
func (h *DemandHistory) recordPeak(key placement.ShardKey, demand placement.Demand) placement.Demand {
	if !demand.IsProvisional && demand.Cores > h.peaks[0][key].Cores {
		h.peaks[0][key] = demand
	}
	for _, peaks := range h.peaks {
		if peaks[key].Cores > demand.Cores {
			demand = peaks[key]
		}
	}
	return demand
}

func (h *DemandHistory) estimateDemands(
	loads shardLoads, stretch float64, now time.Time,
) map[placement.ShardKey]placement.Demand {
	previousLoads := map[placement.ShardKey]replicaLoad{}
	if now.Sub(h.predecessorTime) < predecessorLifetime {
		for _, replica := range h.predecessorReport.GetReplicas() {
			previousLoads[getShardKey(replica)] = newReplicaLoad(h.predecessorReport, replica)
		}
	}
	h.advancePeriod(now)
	demands := make(map[placement.ShardKey]placement.Demand, len(h.report.GetReplicas()))
	for _, replica := range h.report.GetReplicas() {
		key, own, isProvisional := getShardKey(
			replica,
		), newReplicaLoad(
			h.report,
			replica,
		), replica.GetIsCostProvisional()
		for class := range own {
			if isProvisional || own[class].meanSeconds == 0 {
				own[class].meanSeconds = max(own[class].meanSeconds, previousLoads[key][class].meanSeconds)
			}
		}
		demands[key] = loads[key].estimateDemand(own, stretch, isProvisional)
		if replica.GetServing() {
			demands[key] = h.recordPeak(key, demands[key])
		}
	}
	return demands
}

// EstimateDemands sets Demands, BackgroundCores and Slowdown of each node, and ReadCores of each shard. histories[i]
// belongs to nodes[i]. timeConstant is that of the reports' moving averages.
func EstimateDemands(
	nodes []placement.Node, histories []*DemandHistory, shards []placement.Shard,
	timeConstant time.Duration, now time.Time,
) {
	// The averages of a stopped process fall as those of the nodes that took its reads rise.
	getWeight := func(reportTime time.Time) float64 {
		return math.Exp(-now.Sub(reportTime).Seconds() / timeConstant.Seconds())
	}
	loads := shardLoads{}
	for index, history := range histories {
		node, weight := &nodes[index], 1.0
		if !node.Live {
			weight = getWeight(history.reportTime)
		}
		if now.Sub(history.predecessorTime) < predecessorLifetime {
			loads.addReport(history.predecessorReport, getWeight(history.predecessorTime))
		}
		servingCores := history.report.GetUsedCores()
		if history.report != nil && history.report.ServingCores != nil {
			servingCores = history.report.GetServingCores()
		}
		node.BackgroundCores = max(float64(servingCores)-loads.addReport(history.report, weight), 0) * node.GetStretch()
	}
	lowestCores := map[placement.ShardKey]float64{}
	for index, history := range histories {
		node := &nodes[index]
		node.Demands = history.estimateDemands(loads, node.GetStretch(), now)
		for key, demand := range node.Demands {
			if lowest, isKnown := lowestCores[key]; node.Serving[key] && (!isKnown || demand.Cores < lowest) {
				lowestCores[key] = demand.Cores
			}
		}
	}
	for index := range shards {
		shards[index].ReadCores = lowestCores[shards[index].Key]
	}
	for index, history := range histories {
		node := &nodes[index]
		var ownSum, lowestSum float64
		for _, replica := range history.report.GetReplicas() {
			ownSum += node.Demands[getShardKey(replica)].Cores
			lowestSum += lowestCores[getShardKey(replica)]
		}
		if node.Slowdown = node.GetStretch(); lowestSum > 0 {
			node.Slowdown = max(node.Slowdown, ownSum/lowestSum)
		}
	}
}
