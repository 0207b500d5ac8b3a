package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func TestPlanListsAPausedConversionOnce(t *testing.T) {
	const expectedBlocker = "conversion is paused; run `seguectl conversion resume`"
	armed := &seguepb.ClusterStatus{Gate: "armed", WriteGeneration: 1, ConversionPaused: true}
	require.Equal(t, []string{expectedBlocker}, planConversion(armed, true).Blockers)

	committed := &seguepb.ClusterStatus{
		Gate: "committed", WriteGeneration: 2, ConversionPaused: true,
		Storage: &seguepb.StorageStatus{Blockers: []string{"conversion is paused", "another blocker"}},
	}
	require.Equal(t, []string{expectedBlocker, "another blocker"}, planConversion(committed, true).Blockers)
}

func TestPlanOfAMixedClusterNamesTheNodesOfBothDirections(t *testing.T) {
	mixed := &seguepb.ClusterStatus{RollbackAllowed: true, Nodes: []*seguepb.NodeStatus{
		{Registration: &seguepb.NodeRegistration{Id: "query-1", Generation: 1}},
		{Registration: &seguepb.NodeRegistration{Id: "query-2", Generation: 2}},
	}}
	require.Regexp(t, ": query-1; for a rollback .*: query-2$", planRestart(mixed, 2).Action)
}
