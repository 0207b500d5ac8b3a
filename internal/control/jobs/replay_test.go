package jobs

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/state"
	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/model/feature"
)

func TestReplayThatOmitsRowsRunsOnAWorkerThatKnowsTheField(t *testing.T) {
	earlier, current, pool := newFlushWorker("stream-1"), newFlushWorker("stream-2"), newPool()
	current.Registration.Features = uint64(feature.GetSupported())
	selectWorker := func(omitsStoredRows bool, nodes ...state.Node) (string, error) {
		pool.refresh(nodes, gate.New(1), current.ReportTime)
		flush := &seguepb.FlushTask{OmitsStoredRows: omitsStoredRows}
		request, err := pool.buildRequest(
			node.CapabilityFlush,
			&seguepb.Task{Operation: &seguepb.Task_Flush{Flush: flush}},
		)
		request.PreferredID = "stream-1"
		return pool.SelectWorker(request).GetId(), err
	}
	for omitsStoredRows, expectedID := range map[bool]string{false: "stream-1", true: "stream-2"} {
		selectedID, err := selectWorker(omitsStoredRows, earlier, current)
		require.NoError(t, err)
		require.Equal(t, expectedID, selectedID)
	}
	_, err := selectWorker(true, earlier)
	require.ErrorIs(t, err, errNoReplayWorker)
}

func TestKnownBugReplayBesideStoredRowsNeedsACurrentWorker(t *testing.T) {
	earlier, pool := newFlushWorker("stream-1"), newPool()
	pool.refresh([]state.Node{earlier}, gate.New(1), earlier.ReportTime)
	flush := &seguepb.FlushTask{OmitsStoredRows: true}
	_, violation := pool.buildRequest(node.CapabilityFlush, &seguepb.Task{Operation: &seguepb.Task_Flush{Flush: flush}})
	knownbug.ExpectFailure(t, "BUG-3016", violation)
}
