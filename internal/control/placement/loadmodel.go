package placement

import "slices"

// Demand is what all reads of a shard would cost on one node.
type Demand struct {
	// Cores is a part of Node.CoreCount, and includes the CPU time that the node loses.
	Cores float64
	// ReadRate is the shard's small reads per second, and ReadSeconds the node's time for one, or 0 if that is unknown.
	ReadRate, ReadSeconds float64
	// IsProvisional marks an estimate from the replica's first seconds. It delays a permit, but orders no copy.
	IsProvisional bool
}

// minDemandCores keeps the speed of an idle replica finite.
const minDemandCores = 1e-9

// getSpeed returns the part of the shard's reads that one core of the node answers.
func (n *Node) getSpeed(shard *Shard) float64 {
	demand, isKnown := n.Demands[shard.Key]
	if !isKnown {
		demand.Cores = shard.ReadCores * max(n.Slowdown, 1)
	}
	return 1 / max(demand.Cores, minDemandCores)
}

// loadModel spreads the reads of each shard over a set of its replicas in proportion to their speed, as the proxies
// do. Each replica then spends the same cores on the shard.
type loadModel struct {
	holders   map[*Shard][]*Node
	shards    map[*Node][]*Shard
	readCores map[*Node]float64
}

func newLoadModel() loadModel {
	return loadModel{map[*Shard][]*Node{}, map[*Node][]*Shard{}, map[*Node]float64{}}
}

// sumSpeeds omits excluded, which may be nil.
func (m loadModel) sumSpeeds(shard *Shard, excluded *Node) (sum float64) {
	for _, holder := range m.holders[shard] {
		if holder != excluded {
			sum += holder.getSpeed(shard)
		}
	}
	return sum
}

func (m loadModel) getUtilization(node *Node) float64 {
	return (node.BackgroundCores + m.readCores[node]) / node.CoreCount
}

func (m loadModel) spreadDemand(shard *Shard, sign float64) {
	speed := m.sumSpeeds(shard, nil)
	for _, holder := range m.holders[shard] {
		m.readCores[holder] += sign / speed
	}
}

func (m loadModel) addReplica(shard *Shard, node *Node) {
	m.spreadDemand(shard, -1)
	m.holders[shard], m.shards[node] = append(m.holders[shard], node), append(m.shards[node], shard)
	m.spreadDemand(shard, 1)
}

func (m loadModel) removeReplica(shard *Shard, node *Node) {
	m.spreadDemand(shard, -1)
	m.holders[shard] = slices.DeleteFunc(m.holders[shard], func(holder *Node) bool { return holder == node })
	m.shards[node] = slices.DeleteFunc(m.shards[node], func(held *Shard) bool { return held == shard })
	m.spreadDemand(shard, 1)
}

// predictUtilizations returns the utilization of each node that takes searches of stopped. It omits the
// nodes on the same host, which also get its cores.
func (m loadModel) predictUtilizations(stopped *Node) map[*Node]float64 {
	utilizations := map[*Node]float64{}
	for _, shard := range m.shards[stopped] {
		addedCores := 1/m.sumSpeeds(shard, stopped) - 1/m.sumSpeeds(shard, nil)
		for _, holder := range m.holders[shard] {
			if holder == stopped || holder.Host == stopped.Host && holder.Host != "" {
				continue
			}
			if _, found := utilizations[holder]; !found {
				utilizations[holder] = m.getUtilization(holder)
			}
			utilizations[holder] += addedCores / holder.CoreCount
		}
	}
	return utilizations
}
