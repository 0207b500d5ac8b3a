package coordinator

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/state"
)

func TestMetricsCountFaultyNodesAndNoPausedConversion(t *testing.T) {
	nodes := []*seguepb.NodeStatus{{Ready: true}, {Ready: true, Fault: "the leader cannot connect"}}
	require.EqualValues(t, 1, countFaultyNodes(&seguepb.ClusterStatus{Nodes: nodes}))
	blockers := []string{state.PausedConversionBlocker, "no available node has the capability index"}
	require.EqualValues(t, 1, countUnrequestedBlockers(&seguepb.StorageStatus{Blockers: blockers}))
}
