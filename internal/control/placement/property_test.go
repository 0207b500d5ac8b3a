package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// model is a cluster of query nodes in which an assigned replica serves one step later.
type model struct {
	testing.TB
	nodes    []Node
	shards   []Shard
	replicas Replicas
}

func newModel(t testing.TB, nodeCount, shardCount, replicaCount int, getSize func() uint64) *model {
	m := &model{TB: t}
	m.addNodes(nodeCount)
	for index := range shardCount {
		m.shards = append(
			m.shards,
			Shard{Key: ShardKey{1, uint32(index)}, ReplicaCount: replicaCount, SizeBytes: getSize()},
		)
	}
	return m
}

func getEqualSize() uint64 { return 1 << 30 }

func (m *model) addNodes(count int) {
	for range count {
		m.nodes = append(m.nodes, newNode(fmt.Sprintf("query-%04d", len(m.nodes)), 2, CapabilityQuery))
	}
}

func (m *model) countServing(key ShardKey) (count int) {
	for index := range m.nodes {
		if node := &m.nodes[index]; node.IsAvailable() && node.Serving[key] &&
			slices.Contains(m.replicas[key], node.ID) {
			count++
		}
	}
	return count
}

// runStep plans once, lets the replicas load, and returns whether the assignment has changed.
func (m *model) runStep() bool {
	expectedCounts := map[ShardKey]int{}
	for _, shard := range m.shards {
		expectedCounts[shard.Key] = min(m.countServing(shard.Key), shard.ReplicaCount)
	}
	previous := m.replicas
	m.replicas = PlanReplicas(m.nodes, m.shards, previous, true)
	for key, holders := range m.replicas {
		if m.countServing(key) < expectedCounts[key] ||
			len(slices.Compact(slices.Sorted(slices.Values(holders)))) != len(holders) {
			m.Fatalf(
				"%s went from %v to %v, which drops a needed replica or repeats a node",
				key,
				previous[key],
				holders,
			)
		}
	}
	for index := range m.nodes {
		node := &m.nodes[index]
		for _, shard := range m.shards {
			node.Serving[shard.Key] = node.Live && slices.Contains(m.replicas[shard.Key], node.ID)
		}
	}
	return !maps.EqualFunc(previous, m.replicas, slices.Equal)
}

func (m *model) runUntilStable() {
	// The first step without a change can still let replicas load.
	for stepCount, stableCount := 0, 0; stableCount < 2; stepCount++ {
		if stableCount++; m.runStep() {
			stableCount = 0
		}
		require.Less(m, stepCount, 200, "the moves do not terminate")
	}
}

// restartAllNodes asks all nodes to stop at once, and returns the number of waves.
func (m *model) restartAllNodes() (waveCount int) {
	for index := range m.nodes {
		m.nodes[index].DrainRequested = true
	}
	for slices.ContainsFunc(m.nodes, func(node Node) bool { return node.DrainRequested }) {
		m.runUntilStable()
		plan := PlanDrains(m.nodes, m.shards, m.replicas, nil)
		require.NotEmpty(m, plan.Granted, "deadlock: %v", plan.Blockers)
		for index := range m.nodes {
			if node := &m.nodes[index]; slices.Contains(plan.Granted, node.ID) {
				node.Permitted, node.Live = true, false
			}
		}
		require.Empty(m, PlanDrains(m.nodes, m.shards, m.replicas, nil).Granted, "the wave is maximal")
		m.runStep()
		for _, shard := range m.shards {
			require.GreaterOrEqual(
				m,
				2*m.countServing(shard.Key),
				min(shard.ReplicaCount, len(m.nodes)),
				"%s lost more than half",
				shard.Key,
			)
		}
		for index := range m.nodes {
			if node := &m.nodes[index]; node.Permitted {
				node.Permitted, node.DrainRequested, node.Live = false, false, true
			}
		}
		waveCount++
	}
	m.runUntilStable()
	return waveCount
}

func TestRandomClustersConvergeAndRestartWithoutMovingData(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			m := newModel(
				t,
				1+random.IntN(8),
				1+random.IntN(24),
				1+random.IntN(4),
				func() uint64 { return 1 << (18 + random.IntN(14)) },
			)
			m.runUntilStable()
			m.addNodes(2 + random.IntN(6))
			m.runUntilStable()
			lostIndex := random.IntN(len(m.nodes))
			m.nodes = slices.Delete(m.nodes, lostIndex, lostIndex+1)
			m.runUntilStable()

			var totalBytes, largestBytes uint64
			bytesByNode := map[string]uint64{}
			for _, shard := range m.shards {
				require.Len(t, m.replicas[shard.Key], min(shard.ReplicaCount, len(m.nodes)))
				largestBytes = max(largestBytes, shard.SizeBytes)
				for _, id := range m.replicas[shard.Key] {
					bytesByNode[id] += shard.SizeBytes
					totalBytes += shard.SizeBytes
				}
			}
			require.LessOrEqual(
				t,
				slices.Max(slices.Collect(maps.Values(bytesByNode))),
				3*totalBytes/uint64(2*len(m.nodes))+2*largestBytes+2*minReplicaWeight,
			)

			before := m.replicas
			m.restartAllNodes()
			require.Equal(t, before, m.replicas)
		})
	}
}

func TestWaveCounts(t *testing.T) {
	for _, test := range []struct{ nodeCount, shardCount, replicaCount, expectedWaveCount int }{
		{12, 6, 2, 2}, {60, 15, 4, 4}, {256, 64, 4, 4}, {12, 120, 2, 2}, {13, 120, 2, 3}, {12, 12, 3, 3}, {12, 24, 1, 2},
	} {
		m := newModel(t, test.nodeCount, test.shardCount, test.replicaCount, getEqualSize)
		m.runUntilStable()
		require.Equal(t, test.expectedWaveCount, m.restartAllNodes(), "%+v", test)
	}
}

func TestAddedNodesGetAnEqualShare(t *testing.T) {
	m := newModel(t, 2, 6, 2, getEqualSize)
	m.runUntilStable()
	m.addNodes(10)
	m.runUntilStable()
	holders := slices.Concat(slices.Collect(maps.Values(m.replicas))...)
	slices.Sort(holders)
	require.Len(t, slices.Compact(holders), 12)
}

func BenchmarkPlanReplicas(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	m := newModel(b, 1000, 4000, 4, func() uint64 { return random.Uint64N(1 << 35) })
	for name, current := range map[string]Replicas{"initial": nil, "stable": PlanReplicas(m.nodes, m.shards, nil, true)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				PlanReplicas(m.nodes, m.shards, current, true)
			}
		})
	}
}
