package rollout

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func makeProxyStatus(incarnation, totalCount, failureCount uint64) *seguepb.ClusterStatus {
	return &seguepb.ClusterStatus{Nodes: []*seguepb.NodeStatus{{
		Registration:  &seguepb.NodeRegistration{Incarnation: incarnation},
		RequestCounts: &seguepb.RequestCounts{TotalCount: totalCount, FailureCount: failureCount},
	}}}
}

func TestFailuresCountOnlyWithinTheWindowAndOneProcess(t *testing.T) {
	m := monitor{limits: Limits{MaxFailureFraction: 0.01}}
	check := func(second int64, status *seguepb.ClusterStatus) error {
		return m.checkStatus(status, time.Unix(second, 0))
	}
	require.NoError(t, check(0, makeProxyStatus(1, 1000, 900)), "these failures precede the rollout")
	require.NoError(t, check(1, makeProxyStatus(1, 1004, 904)), "fewer than minFailureCount")
	require.NoError(t, check(2, makeProxyStatus(1, 100_000, 950)))
	require.NoError(t, check(13, makeProxyStatus(2, 10, 0)), "the proxy has restarted")
	err := check(14, makeProxyStatus(2, 110, 5))
	require.ErrorIs(t, err, ErrHalted)
	require.ErrorContains(t, err, "5 of the 100 requests")
}

func TestLatencyHaltsOnlyIfItIsHighForMostOfTheWindow(t *testing.T) {
	m := monitor{limits: Limits{MaxSearchP99: 40 * time.Millisecond}}
	latencies := []float32{90, 90, 5, 5, 5, 5, 5, 5, 5, 5, 5, 90, 90, 90, 90, 90, 90}
	for second, milliseconds := range latencies {
		status := &seguepb.ClusterStatus{Storage: &seguepb.StorageStatus{SearchP99Ms: milliseconds}}
		err := m.checkStatus(status, time.Unix(int64(second), 0))
		require.Equal(t, second == len(latencies)-1, err != nil, "second %d: %v", second, err)
	}
}

func TestRecallHaltsAfterEnoughAudits(t *testing.T) {
	m := monitor{limits: Limits{MinRecall: 0.9}}
	recall := &seguepb.RecallStatus{CollectionName: "items", Recall: 0.5, AuditCount: minAuditCount - 1}
	status := &seguepb.ClusterStatus{Recalls: []*seguepb.RecallStatus{recall}}
	require.NoError(t, m.checkStatus(status, time.Now()))
	recall.AuditCount++
	require.ErrorContains(t, m.checkStatus(status, time.Now()), `collection "items" is 0.500`)
}

func TestDifferenceOfReplicasHaltsWhileItsProxyIsReady(t *testing.T) {
	m, status := monitor{limits: Limits{MinRecall: 0.9}}, makeProxyStatus(1, 0, 0)
	status.Nodes[0].RequestCounts.ReplicaDifference = "they count 1 and 2 rows"
	require.NoError(t, m.checkStatus(status, time.Now()))
	status.Nodes[0].Ready = true
	require.ErrorContains(t, m.checkStatus(status, time.Now()), "halted: they count 1 and 2 rows")
	require.NoError(t, new(monitor).checkStatus(status, time.Now()), "a rollback has no limits")
}
