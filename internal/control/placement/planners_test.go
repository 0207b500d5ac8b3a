package placement

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
)

var firstKey = ShardKey{CollectionID: 1}

func newNode(id string, generation format.Generation, capabilities ...string) Node {
	node := Node{ID: id, Capabilities: capabilities, Live: true, Ready: true, Serving: map[ShardKey]bool{}}
	for known := range generation {
		node.Reads.AddGeneration(known + 1)
	}
	return node
}

// parseNodes builds nodes from a letter, which is the ID, and flags: s serves firstKey, f cannot load it,
// d waits for a permit, p holds one, x is down, r is reconnecting, n is not ready, w is warming up,
// l leads, o is generation 1.
func parseNodes(capability string, descriptions ...string) (nodes []Node) {
	for _, description := range descriptions {
		node := newNode(description[:1], 2, capability)
		for _, flag := range description[1:] {
			switch flag {
			case 's':
				node.Serving[firstKey] = true
			case 'f':
				node.Failed = map[ShardKey]bool{firstKey: true}
			case 'd':
				node.DrainRequested = true
			case 'p':
				node.DrainRequested, node.Permitted = true, true
			case 'x':
				node.Live = false
			case 'r':
				node.Live, node.Reconnecting = false, true
			case 'n':
				node.Ready = false
			case 'w':
				node.WarmingUp = true
			case 'l':
				node.Leader = true
			case 'o':
				node.Reads = newNode("", 1).Reads
			}
		}
		nodes = append(nodes, node)
	}
	return nodes
}

// splitIDs turns "AB" into ["A", "B"], and "-" into an empty ID.
func splitIDs(letters string) []string {
	ids := []string{}
	for _, letter := range letters {
		ids = append(ids, map[bool]string{true: string(letter)}[letter != '-'])
	}
	return ids
}

func TestPlanReplicas(t *testing.T) {
	for _, test := range []struct {
		name              string
		nodes             []string
		replicaCount      int
		current, expected string
	}{
		{"a new shard gets distinct nodes", []string{"A", "B", "C"}, 2, "", "AB"},
		{"fewer nodes than replicas", []string{"A"}, 3, "", "A"},
		{"an old binary gets no new-format shard", []string{"Ao", "B", "Co"}, 2, "", "B"},
		{"a node that comes back as an old binary loses the shard", []string{"Ao", "Bs", "C"}, 2, "AB", "BC"},
		{"a node that waits for a permit is the last choice", []string{"Ad", "B", "C"}, 2, "", "BC"},
		{"a planned restart moves no data", []string{"Apx", "Bs", "C"}, 2, "AB", "AB"},
		{"a crashed node keeps its replica during the grace period", []string{"Ax", "Bs", "C"}, 2, "AB", "AB"},
		{"an omitted node is replaced", []string{"Bs", "C"}, 2, "AB", "BC"},
		{"a shard without a live node is loaded elsewhere", []string{"Ax", "B"}, 1, "A", "AB"},
		{"a reconnecting node is awaited", []string{"Ar", "B"}, 1, "A", "A"},
		{"the only replica is copied before a restart", []string{"Asd", "B"}, 1, "A", "AB"},
		{"a waiting node remains a target", []string{"Asd", "Bd"}, 1, "A", "AB"},
		{"the copy stays during the restart", []string{"Apx", "Bs"}, 1, "AB", "AB"},
		{"the copy stays until the original serves", []string{"A", "Bs"}, 1, "AB", "AB"},
		{"the copy is dropped after the restart", []string{"As", "Bs"}, 1, "AB", "A"},
		{"a replica that cannot load is replaced", []string{"Af", "Bs", "C"}, 2, "AB", "CBA"},
		{"an unloadable shard gets one replacement", []string{"Af", "Bf", "Cf", "D"}, 2, "CBA", "CBA"},
		{"a failed move is reversed", []string{"As", "Bf"}, 1, "BA", "A"},
		{"a lower replica count drops the last", []string{"As", "Bs", "Cs"}, 2, "ABC", "AB"},
	} {
		t.Run(test.name, func(t *testing.T) {
			shard := Shard{Key: firstKey, ReplicaCount: test.replicaCount}
			shard.Versions.Add(format.KindSegment, 2)
			next := PlanReplicas(
				parseNodes(CapabilityQuery, test.nodes...),
				[]Shard{shard},
				Replicas{firstKey: splitIDs(test.current)},
				true,
			)
			require.Equal(t, splitIDs(test.expected), next[firstKey])
		})
	}
}

func TestChildrenOfASplitStartOnTheNodesOfTheirParent(t *testing.T) {
	left, right := ShardKey{1, 1}, ShardKey{1, 2}
	shards := []Shard{
		{Key: firstKey, ReplicaCount: 2, Superseded: true},
		{Key: left, ReplicaCount: 2, Parent: &firstKey},
		{Key: right, ReplicaCount: 2, Parent: &firstKey},
	}
	next := PlanReplicas(
		parseNodes(CapabilityQuery, "A", "B", "Cs", "Ds"),
		shards,
		Replicas{firstKey: splitIDs("CD")},
		true,
	)
	require.Equal(t, Replicas{firstKey: splitIDs("CD"), left: splitIDs("CD"), right: splitIDs("CD")}, next)
}

func TestPlanLogs(t *testing.T) {
	for _, test := range []struct {
		name              string
		nodes             []string
		rebalance         bool
		current, expected string
	}{
		{"new logs are spread", []string{"A", "B"}, false, "----", "ABAB"},
		{"no node can own a log", []string{"Ax"}, true, "AA", "--"},
		{"an owner that is down is replaced", []string{"Ax", "B", "C"}, false, "ABAC", "BBCC"},
		{"a waiting owner keeps its logs", []string{"Ad", "B"}, true, "AAAA", "AAAA"},
		{"logs avoid a node that waits for a permit", []string{"Ap", "Bd", "C"}, true, "AACC", "CCCC"},
		{"a waiting node is the last resort", []string{"Ap", "Bd"}, true, "AB", "BB"},
		{"no rebalancing during a restart", []string{"A", "B", "Cpx"}, true, "AAAA", "AAAA"},
		{"no rebalancing unless asked", []string{"A", "B"}, false, "AAAA", "AAAA"},
		{"no rebalancing onto a node that is not ready", []string{"A", "Bn"}, true, "AAAA", "AAAA"},
		{"rebalancing moves the fewest logs", []string{"A", "B", "C"}, true, "AAAB", "CAAB"},
	} {
		t.Run(test.name, func(t *testing.T) {
			nodes := append(parseNodes(CapabilityLog, test.nodes...), newNode("Q", 2, CapabilityQuery))
			require.Equal(t, splitIDs(test.expected), PlanLogs(nodes, splitIDs(test.current), test.rebalance))
		})
	}
}

func TestChooseLogsUsesAtMostFourOfTheLeastUsed(t *testing.T) {
	require.Equal(t, []uint32{2}, ChooseLogs([]int{1, 1, 0}, 1))
	require.Equal(t, []uint32{1, 2, 4, 5, 1, 2}, ChooseLogs([]int{3, 0, 0, 3, 1, 1}, 6))
	require.Equal(t, []uint32{0, 0}, ChooseLogs([]int{5}, 2))
}

func TestPlanDrains(t *testing.T) {
	for _, test := range []struct {
		name, capability string
		nodes            []string
		// holders are the nodes of firstKey, or the log owners.
		holders, granted, blocker string
	}{
		{"three quarters of the replicas stay", CapabilityQuery, []string{"Asd", "Bsd", "Csd", "Dsd"}, "ABCD", "A", "shard 0 of collection 1 has 2 other serving replicas and needs 3"},
		{"one of three may stop", CapabilityQuery, []string{"Asd", "Bsd", "Csd"}, "ABC", "A", "needs 2"},
		{"a permit counts while its node restarts", CapabilityQuery, []string{"Apx", "Bsd", "C"}, "AB", "", "0 other serving replicas"},
		{"a permit counts until its node serves", CapabilityQuery, []string{"A", "Bsd"}, "AB", "", "0 other serving replicas"},
		{"a replica that is loading blocks nothing", CapabilityQuery, []string{"Ad", "Bs"}, "AB", "A", ""},
		{"three quarters of the proxies stay", CapabilityProxy, []string{"Ad", "Bd", "Cd", "Dd", "Ed", "Fd", "Gd", "Hd"}, "", "AB", "only 5 of 8 proxies"},
		{"a restarting proxy counts", CapabilityProxy, []string{"Apx", "Bpx", "Cd", "Dd"}, "", "", "only 1 of 4 proxies"},
		{"a proxy that is warming up replaces none and is needed itself", CapabilityProxy, []string{"Adw", "Bdw"}, "", "", `capability "proxy"`},
		{"the leader is last", CapabilityCoordinate, []string{"Adl", "Bd"}, "", "B", `capability "coordinate"`},
		{"the node with the most logs stays", CapabilityLog, []string{"Ad", "Bd", "Cd"}, "AAB", "CB", `capability "log"`},
		{"a node that is not ready replaces none", CapabilityLog, []string{"Ad", "Bn"}, "A", "", `capability "log"`},
	} {
		t.Run(test.name, func(t *testing.T) {
			holders := splitIDs(test.holders)
			plan := PlanDrains(
				parseNodes(test.capability, test.nodes...),
				[]Shard{{Key: firstKey, ReplicaCount: len(holders)}},
				Replicas{firstKey: holders},
				holders,
			)
			require.Equal(t, splitIDs(test.granted), append([]string{}, plan.Granted...))
			require.Equal(t, test.blocker == "", len(plan.Blockers) == 0)
			for _, blocker := range plan.Blockers {
				require.Contains(t, blocker, test.blocker)
			}
		})
	}
}

func TestRetiredRoleLeavesOnceAnotherRoleHasItsCapability(t *testing.T) {
	nodes := []Node{newNode("index", 1, "index"), newNode("data", 1, CapabilityLog, "flush", "compact")}
	nodes[0].DrainRequested, nodes[1].DrainRequested = true, true
	require.Empty(t, PlanDrains(nodes, nil, nil, nil).Granted)
	nodes = append(nodes, newNode("new-data", 2, "compact", "index"))
	plan := PlanDrains(nodes, nil, nil, nil)
	require.Equal(t, []string{"index"}, plan.Granted)
	require.Contains(t, plan.Blockers["data"], `"log"`)
	require.Len(t, PlanDrains(append(nodes, newNode("stream", 2, CapabilityLog, "flush")), nil, nil, nil).Granted, 2)
}

func TestReadSetCoversOnlyReportedVersions(t *testing.T) {
	reads := NewReadSet(
		&seguepb.NodeRegistration{
			ReadVersions: map[string]*seguepb.VersionRange{"segment": {Min: 1, Max: 2}, "index": {Min: 1, Max: 1}},
		},
	)
	for _, indexVersion := range []format.Version{1, 2} {
		var versions VersionSet
		versions.AddContents(&seguepb.ShardContents{Segments: []*seguepb.Segment{
			{
				Files: []*seguepb.FileReference{{Kind: uint32(format.KindSegment), Version: 2}},
				Indexes: []*seguepb.IndexReference{
					{File: &seguepb.FileReference{Kind: uint32(format.KindIndex), Version: indexVersion}},
				},
			},
		}})
		require.Equal(t, indexVersion == 1, reads.Covers(&versions), fmt.Sprint("index version ", indexVersion))
	}
}

func TestPlannersDoNotModifyTheirArguments(t *testing.T) {
	current, owners := Replicas{firstKey: splitIDs("AB")}, splitIDs("AA")
	PlanReplicas(parseNodes(CapabilityQuery, "Af", "Bs", "C"), []Shard{{Key: firstKey, ReplicaCount: 2}}, current, true)
	PlanLogs(parseNodes(CapabilityLog, "A", "B"), owners, true)
	require.True(t, slices.Equal(current[firstKey], splitIDs("AB")) && slices.Equal(owners, splitIDs("AA")))
}

func TestOnlyNodeOfACapabilityNamesWhatToAdd(t *testing.T) {
	plan := PlanDrains(
		parseNodes(CapabilityQuery, "Asd"),
		[]Shard{{Key: firstKey, ReplicaCount: 1}},
		Replicas{firstKey: {"A"}},
		nil,
	)
	require.Contains(t, plan.Blockers["A"], `the only node with the capability "query": start another node`)
}
