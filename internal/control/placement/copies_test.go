package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyGoesOnlyToANodeThatServesAndIsNotAboutToRestart(t *testing.T) {
	otherKey := ShardKey{CollectionID: 2}
	for _, test := range []struct {
		name string
		// C and D hold a second shard. C is idle, and D busier.
		nodes                   []string
		isLoading               bool
		granted, expectedTarget string
	}{
		{"the idle node", []string{"Asd", "Bs", "C", "D"}, false, "", "C"},
		{"not a loading node", []string{"Asd", "Bs", "C", "D"}, true, "", "D"},
		{"not a node that gets its permit", []string{"Asd", "Bs", "Cd", "D"}, false, "C", "D"},
		{"a restart is awaited if the others wait too", []string{"Asd", "Bsd", "Cd", "Dd"}, false, "C", ""},
	} {
		t.Run(test.name, func(t *testing.T) {
			nodes := parseNodes(CapabilityQuery, test.nodes...)
			for index := range nodes {
				nodes[index].CoreCount = 10
			}
			nodes[2].Serving[otherKey], nodes[3].Serving[otherKey], nodes[3].BackgroundCores = !test.isLoading, true, 1
			shards := []Shard{{Key: firstKey, ReplicaCount: 2, ReadCores: 9}, {Key: otherKey, ReplicaCount: 2}}
			plan := PlanDrains(nodes, shards, Replicas{firstKey: {"A", "B"}, otherKey: {"C", "D"}}, nil)
			require.Equal(t, test.granted, strings.Join(plan.Granted, ""))
			require.Equal(t, test.expectedTarget, plan.Copies[firstKey])
		})
	}
}

func TestHolderOfALoadingCopyRestartsAfterTheNodeThatWaitsForIt(t *testing.T) {
	nodes := parseNodes(CapabilityQuery, "Cd", "Asd", "Bs")
	for index := range nodes {
		nodes[index].CoreCount = 10
	}
	shards := []Shard{{Key: firstKey, ReplicaCount: 2, ReadCores: 12}}
	plan := PlanDrains(nodes, shards, Replicas{firstKey: {"A", "B", "C"}}, nil)
	require.Empty(t, plan.Granted)
	require.Equal(t, "it holds a temporary replica for the restart of A", plan.Blockers["C"])
}

// Each round grants the permits, and finishes their restarts and the loads. If nothing else can happen, it applies a remedy of the
// blocker: it adds a node, or lowers the load of shards that would saturate even nodes of their own.
func TestRestartUnderAnyLoadSaturatesNoNodeAndEndsOrNamesARemedy(t *testing.T) {
	unaidedCount := 0
	for seed := range uint64(300) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 2))
			m := newModel(t, 2+random.IntN(12), 1+random.IntN(40), 1+random.IntN(4), getEqualSize)
			m.runUntilStable()
			before, meanUtilization := m.replicas, 0.7*random.Float64()
			nodeCount, hasUsedRemedy := len(m.nodes), false
			for index := range m.nodes {
				m.nodes[index].DrainRequested = true
			}
			for round := 0; slices.ContainsFunc(m.nodes, func(node Node) bool { return node.DrainRequested }); round++ {
				require.Less(t, round, 2*len(m.nodes)+len(m.shards))
				m.runUntilStable()
				startPeak := m.spreadSearches(meanUtilization)
				plan := PlanDrains(m.nodes, m.shards, m.replicas, nil)
				if len(plan.Granted)+len(plan.Copies)+len(plan.DroppedCopies) == 0 {
					require.Contains(t, fmt.Sprint(plan.Blockers), "lacks the cores")
					hasUsedRemedy = true
					if shard := m.shards[0]; shard.ReadCores > float64(shard.ReplicaCount) {
						meanUtilization *= 0.99 * float64(shard.ReplicaCount) / shard.ReadCores
					} else {
						require.Less(t, len(m.nodes), 2*nodeCount, "added nodes do not end the wait: %v", plan.Blockers)
						m.addNodes(1)
						meanUtilization *= float64(len(m.nodes)-1) / float64(len(m.nodes))
					}
					continue
				}
				for key, nodeID := range plan.Copies {
					m.replicas[key] = append(m.replicas[key], nodeID)
				}
				if len(plan.DroppedCopies) > 0 {
					nodes := slices.Clone(m.nodes)
					plan.MarkDroppedCopies(nodes)
					m.replicas = PlanReplicas(nodes, m.shards, m.replicas, false)
				}
				for key, nodeID := range plan.DroppedCopies {
					delete(m.getNode(nodeID).Serving, key)
				}
				for _, id := range plan.Granted {
					m.getNode(id).Permitted = true
				}
				require.LessOrEqual(t, m.spreadSearches(meanUtilization),
					max(saturatedUtilization, startPeak+minUtilizationDecrease))
				for _, id := range plan.Granted {
					m.getNode(id).Permitted, m.getNode(id).DrainRequested = false, false
				}
			}
			m.runUntilStable()
			if len(m.nodes) == nodeCount {
				require.Equal(t, before, m.replicas)
			}
			if !hasUsedRemedy {
				unaidedCount++
			}
		})
	}
	t.Log(unaidedCount)
	require.Greater(t, unaidedCount, 200)
}

func TestAddedNodeTakesTheCopiesThatItsMemoryAllows(t *testing.T) {
	for name, test := range map[string]struct {
		isMeasured       bool
		utilization      float64
		memoryLimitBytes uint64
		expectedCount    int
	}{
		"a predicted saturation":   {false, 0.6, 8 << 30, 11},
		"a measured overload":      {true, 0.6, 8 << 30, 16},
		"both nodes are above 80%": {true, 0.9, 8 << 30, 16},
		"a quarter of the memory":  {true, 0.6, 2 << 30, 4},
	} {
		t.Run(name, func(t *testing.T) {
			nodes, replicas := parseNodes(CapabilityQuery, "Ad", "B", "C"), Replicas{}
			for index := range nodes {
				nodes[index].CoreCount, nodes[index].MemoryLimitBytes = 1, 8<<30
			}
			nodes[0].OverloadedShards, nodes[2].MemoryLimitBytes = map[ShardKey]bool{}, test.memoryLimitBytes
			var shards []Shard
			for shardID := range uint32(16) {
				key := ShardKey{CollectionID: 1, ShardID: shardID}
				shards = append(shards, Shard{Key: key, ReplicaCount: 2, ReadCores: 2 * test.utilization / 16})
				replicas[key], nodes[0].Serving[key], nodes[1].Serving[key] = []string{"A", "B"}, true, true
				nodes[0].OverloadedShards[key] = true
			}
			if !test.isMeasured {
				nodes[0].OverloadedShards = nil
			}
			require.Len(t, PlanDrains(nodes, shards, replicas, nil).Copies, test.expectedCount)
		})
	}
}

func TestInsufficientCopyGetsOneSuccessor(t *testing.T) {
	for name, test := range map[string]struct {
		copyNode, holders, expectedTarget string
		availableCores                    float64
	}{
		"it loads":                        {"C", "ABC", "", 4},
		"its node has lost its cores":     {"C", "ABC", "D", 1},
		"it has served in a failed trial": {"Cs", "ABC", "D", 4},
		"it has a successor":              {"Cs", "ABCD", "", 1},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := parseNodes(CapabilityQuery, "Asd", "Bsd", test.copyNode, "D", "E")
			for index := range nodes {
				nodes[index].CoreCount = 4
			}
			nodes[0].OverloadedShards = map[ShardKey]bool{firstKey: true}
			nodes[1].OverloadedShards, nodes[2].AvailableCores = nodes[0].OverloadedShards, test.availableCores
			shards := []Shard{{Key: firstKey, ReplicaCount: 2, ReadCores: 2}}
			plan := PlanDrains(nodes, shards, Replicas{firstKey: splitIDs(test.holders)}, nil)
			require.Empty(t, plan.Granted)
			require.Equal(t, test.expectedTarget, plan.Copies[firstKey])
		})
	}
}

// makeSingleReplicaDrain has two shards of one replica. B holds the second, and a copy of the first. C is empty.
func makeSingleReplicaDrain(readCores float64) ([]Node, []Shard, Replicas) {
	nodes, otherKey := parseNodes(CapabilityQuery, "Asd", "Bs", "C"), ShardKey{CollectionID: 2}
	for index := range nodes {
		nodes[index].CoreCount = 1
	}
	nodes[1].Serving[otherKey] = true
	shards := []Shard{
		{Key: firstKey, ReplicaCount: 1, ReadCores: readCores}, {Key: otherKey, ReplicaCount: 1, ReadCores: readCores},
	}
	return nodes, shards, Replicas{firstKey: {"A", "B"}, otherKey: {"B"}}
}

func TestCopyOnANodeThatWouldBeSaturatedGetsASuccessor(t *testing.T) {
	nodes, shards, replicas := makeSingleReplicaDrain(0.6)
	require.Equal(t, "C", PlanDrains(nodes, shards, replicas, nil).Copies[firstKey])
}

func TestCopyThatSaturatesItsNodeIsMovedUnlessItHasTheLastView(t *testing.T) {
	nodes, shards, replicas := makeSingleReplicaDrain(0.75)
	plan := PlanDrains(nodes, shards, replicas, nil)
	require.Equal(t, map[ShardKey]string{firstKey: "C"}, plan.Copies)
	replicas[firstKey] = append(replicas[firstKey], "C")
	require.Empty(t, plan.DroppedCopies)
	require.Empty(t, PlanDrains(nodes, shards, replicas, nil).DroppedCopies, "the successor loads")
	nodes[2].Serving[firstKey] = true
	nodes[1].Views = map[ShardKey]ViewSet{firstKey: {IDs: []uint64{1}, NeededCount: 1}}
	require.Empty(t, PlanDrains(nodes, shards, replicas, nil).DroppedCopies)
	nodes[1].Views = nil
	plan = PlanDrains(nodes, shards, replicas, nil)
	plan.MarkDroppedCopies(nodes)
	replicas = PlanReplicas(nodes, shards, replicas, false)
	require.Equal(t, []string{"A", "C"}, replicas[firstKey])
	require.Equal(t, []string{"A"}, PlanDrains(nodes, shards, replicas, nil).Granted)
}
