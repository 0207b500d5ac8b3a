package placement

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLostReplicasLoadAtThePaceOfTheSpareCores(t *testing.T) {
	for _, test := range []struct {
		usedCores     float64
		expectedCount int
	}{{0, 8}, {5, 3}, {9, 1}} {
		m := newModel(t, 3, 30, 2, func() uint64 { return loadingBytesPerSpareCore })
		m.runUntilStable()
		m.nodes = m.nodes[:2]
		for index := range m.nodes {
			m.nodes[index].CoreCount, m.nodes[index].UsedCores = 8, test.usedCores
		}
		m.runStep()
		require.Equal(t, []int{20 + test.expectedCount, 20 + test.expectedCount}, m.listReplicaCounts(), "%+v", test)
		m.runUntilStable()
		require.Equal(t, []int{30, 30}, m.listReplicaCounts())
	}
}

func TestShardsWithoutAServingReplicaLoadAtOnce(t *testing.T) {
	m := newModel(t, 2, 30, 1, getEqualSize)
	m.runUntilStable()
	m.nodes = m.nodes[:1]
	m.runStep()
	require.Equal(t, []int{30}, m.listReplicaCounts())
}

func TestAnEmptyNodeGetsEveryLostReplicaAlthoughItLoadsOneAtATime(t *testing.T) {
	m := newModel(t, 4, 20, 2, getEqualSize)
	m.runUntilStable()
	m.addNodes(1)
	m.nodes = slices.Delete(m.nodes, 0, 1)
	for step := range 10 {
		m.runStep()
		require.Equal(t, []int{10, 10, 10, step + 1}, m.listReplicaCounts())
	}
}

func TestALostReplicaAvoidsABusyNode(t *testing.T) {
	m := newModel(t, 6, 3, 2, getEqualSize)
	m.runUntilStable()
	m.nodes = m.nodes[1:]
	for index := range m.nodes {
		m.nodes[index].CoreCount, m.nodes[index].UsedCores = 4, 3
	}
	m.nodes[3].UsedCores = 1
	m.runStep()
	require.Equal(t, []int{1, 1, 1, 2, 1}, m.listReplicaCounts())
}

func TestLostReplicasAvoidTheNodesThatServeAShardAlone(t *testing.T) {
	m := newModel(t, 12, 6, 2, getEqualSize)
	m.runUntilStable()
	var lostIDs, aloneIDs []string
	for _, shard := range m.shards[:4] {
		lostIDs, aloneIDs = append(lostIDs, m.replicas[shard.Key][0]), append(aloneIDs, m.replicas[shard.Key][1])
	}
	m.nodes = slices.DeleteFunc(m.nodes, func(node Node) bool { return slices.Contains(lostIDs, node.ID) })
	m.runStep()
	for _, shard := range m.shards[:4] {
		require.Len(t, m.replicas[shard.Key], 2)
		require.NotContains(t, aloneIDs, m.replicas[shard.Key][1])
	}
}

func TestALostReplicaAvoidsANodeThatLosesMostOfItsCores(t *testing.T) {
	m := newModel(t, 6, 3, 2, getEqualSize)
	m.runUntilStable()
	m.nodes = m.nodes[1:]
	for index := range m.nodes {
		m.nodes[index].CoreCount, m.nodes[index].UsedCores, m.nodes[index].AvailableCores = 4, 1, 1.5
	}
	m.nodes[3].AvailableCores = 4
	m.runStep()
	require.Equal(t, []int{1, 1, 1, 2, 1}, m.listReplicaCounts())
}
