package coordinator

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
)

// collectMetrics exports the leader's status. A standby exports only segue_coordinator_leader.
func (c *coordinator) collectMetrics(metrics chan<- prometheus.Metric) {
	addGauge := func(name, help string, value float64, labels prometheus.Labels) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, labels), prometheus.GaugeValue, value)
	}
	addFlag := func(name, help string, value bool, labels prometheus.Labels) {
		addGauge(name, help, map[bool]float64{true: 1}[value], labels)
	}
	c.mutex.Lock()
	current := c.term
	c.mutex.Unlock()
	addFlag("segue_coordinator_leader", "Whether this coordinator leads.", current != nil, nil)
	if current == nil {
		return
	}
	cluster := current.scheduler.getStatus()
	addGauge("segue_coordinator_epoch", "The epoch of the leading coordinator.", float64(current.mirror.Epoch()), nil)
	for _, state := range []string{"open", "proposed", "armed", "committed"} {
		addFlag("segue_gate_state", "Whether the version gate is in this state.", cluster.GetGate() == state, prometheus.Labels{"state": state})
	}
	addGauge("segue_write_generation", "The generation whose formats are written.", float64(cluster.GetWriteGeneration()), nil)
	addFlag("segue_rollback_allowed", "Whether the previous generation's binaries can still start.", cluster.GetRollbackAllowed(), nil)
	addFlag("segue_cluster_serving", "Whether every log has an active owner and every shard a serving replica.", cluster.GetServing(), nil)
	addGauge("segue_under_replicated_shards", "Shards with fewer serving replicas than assigned.", float64(cluster.GetUnderReplicatedShardCount()), nil)
	type nodeClass struct {
		role       string
		generation uint32
	}
	nodeCounts, blockedCount := map[nodeClass]float64{}, 0.0
	for _, node := range cluster.GetNodes() {
		nodeCounts[nodeClass{node.GetRegistration().GetRole(), node.GetRegistration().GetGeneration()}]++
		if node.GetDrainRequested() && !node.GetDrainPermitted() {
			blockedCount++
		}
	}
	for class, count := range nodeCounts {
		addGauge("segue_nodes", "Nodes by role and generation.", count, prometheus.Labels{"role": class.role, "generation": fmt.Sprint(class.generation)})
	}
	addGauge("segue_nodes_awaiting_drain_permit", "Nodes that have requested a drain permit and hold none.", blockedCount, nil)
}
