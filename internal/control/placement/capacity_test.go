package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPermitWaitsForCapacityOnlyWhileThatHelps(t *testing.T) {
	for _, test := range []struct {
		name  string
		nodes []string
		// utilization is that of each serving node.
		utilization                            float64
		host, holders, granted, expectedTarget string
	}{
		{"the other replica has the cores", []string{"Asd", "Bs", "C"}, 0.35, "", "AB", "A", ""},
		{"the shard is first copied to an idle node", []string{"Asd", "Bs", "C"}, 0.6, "", "AB", "", "C"},
		{"the copy is awaited", []string{"Asd", "Bs", "C"}, 0.6, "", "ABC", "", ""},
		{"the copy covers one restart at a time", []string{"Asd", "Bsd", "Cs"}, 0.4, "", "ABC", "A", ""},
		{"a restart is awaited", []string{"Apx", "Bsd", "Cs"}, 0.6, "", "ABC", "", ""},
		{"a copy that cannot load is not awaited", []string{"Asd", "Bs", "Cf"}, 0.45, "", "ABC", "A", ""},
		{"a copy that cannot load is replaced", []string{"Asd", "Bs", "Cf", "D"}, 0.6, "", "ABC", "", "D"},
		{"no node can take a copy", []string{"Asd", "Bs", "Co"}, 0.45, "", "AB", "A", ""},
		{"nodes on one host share their cores", []string{"Asd", "Bs", "C"}, 0.6, "127.0.0.1", "AB", "A", ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			nodes, shard := parseNodes(CapabilityQuery, test.nodes...), Shard{Key: firstKey, ReplicaCount: 2}
			shard.Versions.AddGeneration(2)
			for index := range nodes {
				nodes[index].Host, nodes[index].CoreCount = test.host, 10
				shard.ReadCores += 10 * test.utilization * float64(len(nodes[index].Serving))
			}
			plan := PlanDrains(nodes, []Shard{shard}, Replicas{firstKey: splitIDs(test.holders)}, nil)
			require.Equal(t, splitIDs(test.granted), append([]string{}, plan.Granted...))
			require.Equal(t, test.expectedTarget, plan.Copies[firstKey])
			require.Len(t, plan.CapacityWaitIDs, len(plan.Blockers))
			for _, blocker := range plan.Blockers {
				require.Contains(t, blocker, "would be overloaded")
			}
		})
	}
}

// spreadSearches gives each shard the same demand, and returns the highest utilization.
func (m *model) spreadSearches(meanUtilization float64) (peak float64) {
	for index := range m.shards {
		m.shards[index].ReadCores = meanUtilization * float64(len(m.nodes)) / float64(len(m.shards))
	}
	for index := range m.nodes {
		node := &m.nodes[index]
		node.CoreCount, node.UsedCores = 1, 0
		for _, shard := range m.shards {
			if !node.Serving[shard.Key] {
				delete(node.Serving, shard.Key)
			} else if node.IsAvailable() {
				node.UsedCores += shard.ReadCores / float64(m.countServing(shard.Key))
			}
		}
		peak = max(peak, node.UsedCores)
	}
	return peak
}

// restartUnderLoad is restartAllNodes with searches. It hides them from the planner unless isReported is set.
func (m *model) restartUnderLoad(meanUtilization float64, isReported bool) (waveCount int, peak float64) {
	for index := range m.nodes {
		m.nodes[index].DrainRequested = true
	}
	for slices.ContainsFunc(m.nodes, func(node Node) bool { return node.DrainRequested }) {
		m.runUntilStable()
		if m.spreadSearches(meanUtilization); !isReported {
			m.spreadSearches(0)
		}
		plan := PlanDrains(m.nodes, m.shards, m.replicas, nil)
		require.Positive(m, len(plan.Granted)+len(plan.Copies), "deadlock: %v", plan.Blockers)
		require.Less(m, waveCount, len(m.nodes)+len(m.shards))
		for key, nodeID := range plan.Copies {
			m.replicas[key] = append(m.replicas[key], nodeID)
		}
		for index := range m.nodes {
			m.nodes[index].Permitted = slices.Contains(plan.Granted, m.nodes[index].ID)
		}
		peak = max(peak, m.spreadSearches(meanUtilization))
		for index := range m.nodes {
			if node := &m.nodes[index]; node.Permitted {
				node.Permitted, node.DrainRequested = false, false
			}
		}
		waveCount++
	}
	m.runUntilStable()
	return waveCount, peak
}

func TestCopiesLowerThePeakOfARestartUnderLoad(t *testing.T) {
	for _, test := range []struct {
		nodeCount, shardCount, replicaCount int
		meanUtilization, maxPeak            float64
	}{{12, 24, 2, 0.3, 0.8}, {12, 24, 2, 0.45, 0.85}, {12, 120, 2, 0.45, 0.85}, {12, 120, 2, 0.55, 0.85}, {12, 6, 2, 0.5, 1}, {60, 15, 4, 0.5, 0.8}} {
		var waveCounts [2]int
		var peaks [2]float64
		for index := range peaks {
			m := newModel(t, test.nodeCount, test.shardCount, test.replicaCount, getEqualSize)
			m.runUntilStable()
			waveCounts[index], peaks[index] = m.restartUnderLoad(test.meanUtilization, index == 1)
		}
		t.Logf("%+v: waves %v, peaks %.2f", test, waveCounts, peaks)
		require.LessOrEqual(t, peaks[1], min(test.maxPeak, peaks[0])+1e-9, "%+v", test)
		if peaks[1] > peaks[0]-minUtilizationDecrease/2 {
			require.Equal(t, waveCounts[0], waveCounts[1], "%+v: narrower waves gained nothing", test)
		}
	}
}

func TestRollbackUnderAnyLoadEndsAndDropsItsCopies(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 1))
			m := newModel(t, 2+random.IntN(12), 1+random.IntN(40), 1+random.IntN(4), getEqualSize)
			m.runUntilStable()
			before := m.replicas
			for index := range m.nodes {
				m.nodes[index].IsRollback = true
			}
			m.restartUnderLoad(1.2*random.Float64(), true)
			require.Equal(t, before, m.replicas)
		})
	}
}

// The figures are those of a run on separate machines, in which the slow node served alone and failed searches.
func TestSlowNodeNeverServesItsShardAloneDuringARestartOfAll(t *testing.T) {
	const demandCores, slowdown = 5.0, 3.5
	m := newModel(t, 12, 6, 2, getEqualSize)
	m.runUntilStable()
	slowID := m.nodes[6].ID
	for index := range m.nodes {
		m.nodes[index].CoreCount, m.nodes[index].DrainRequested = 8, true
	}
	m.getNode(slowID).Slowdown = slowdown
	for index := range m.shards {
		m.shards[index].ReadCores = demandCores
	}
	spreadSearches := func() {
		usedCores := map[*Node]float64{}
		for _, shard := range m.shards {
			var holders []*Node
			for _, id := range m.replicas[shard.Key] {
				if node := m.getNode(id); node.IsAvailable() && node.Serving[shard.Key] {
					holders = append(holders, node)
				}
			}
			var speed float64
			for _, holder := range holders {
				speed += 1 / max(holder.Slowdown, 1)
			}
			for _, holder := range holders {
				usedCores[holder] += demandCores / speed
			}
		}
		for index := range m.nodes {
			node := &m.nodes[index]
			maps.DeleteFunc(node.Serving, func(_ ShardKey, isServing bool) bool { return !isServing })
			node.UsedCores = usedCores[node]
			require.Less(t, node.UsedCores, node.CoreCount, node.ID)
		}
	}
	for round := 0; slices.ContainsFunc(m.nodes, func(node Node) bool { return node.DrainRequested }); round++ {
		require.Less(t, round, 12)
		m.runUntilStable()
		spreadSearches()
		plan := PlanDrains(m.nodes, m.shards, m.replicas, nil)
		for key, nodeID := range plan.Copies {
			m.replicas[key] = append(m.replicas[key], nodeID)
		}
		for _, id := range plan.Granted {
			m.getNode(id).Permitted = true
		}
		spreadSearches()
		for _, id := range plan.Granted {
			m.getNode(id).Permitted, m.getNode(id).DrainRequested = false, false
		}
	}
}
