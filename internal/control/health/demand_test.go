package health

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/placement"
)

// demandCluster has nodes of 5 cores. Node 0 waits for a permit, and node 1 is its peer.
type demandCluster struct {
	histories [3]DemandHistory
	now       time.Time
}

// newReport describes a node whose replica of shard 0 answers rate reads of readMs each, without any lost time.
func newReport(rate, readMs float32) *seguepb.NodeReport {
	cores := rate * readMs / 1000
	return &seguepb.NodeReport{
		UsedCores: cores, ServingCores: &cores, AvailableCores: 5,
		Replicas: []*seguepb.ReplicaReport{
			{Serving: true, ReadRate: rate, ReadCores: cores, MeanReadSeconds: readMs / 1000},
		},
	}
}

// planDrain advances the time by 1 s. Node 2 has no replica unless reports has a third element.
func (c *demandCluster) planDrain(reports ...*seguepb.NodeReport) placement.DrainPlan {
	c.now = c.now.Add(time.Second)
	reports = append(reports, &seguepb.NodeReport{})[:3]
	var nodes []placement.Node
	var histories []*DemandHistory
	replicas := placement.Replicas{}
	for index, report := range reports {
		node := placement.Node{
			ID: fmt.Sprint(index), Capabilities: []string{placement.CapabilityQuery}, Live: true, Ready: true,
			DrainRequested: index == 0, CoreCount: 5, AvailableCores: float64(report.GetAvailableCores()),
			Serving: map[placement.ShardKey]bool{}, Incomplete: map[placement.ShardKey]bool{},
		}
		for _, replica := range report.GetReplicas() {
			key := getShardKey(replica)
			node.Serving[key], node.Incomplete[key] = replica.GetServing(), replica.GetIsIncomplete()
			replicas[key] = append(replicas[key], node.ID)
		}
		c.histories[index].RecordReport(report, c.now)
		nodes, histories = append(nodes, node), append(histories, &c.histories[index])
	}
	shards := make([]placement.Shard, len(replicas))
	for index := range shards {
		shards[index] = placement.Shard{Key: placement.ShardKey{ShardID: uint32(index)}, ReplicaCount: 2}
	}
	EstimateDemands(nodes, histories, shards, 5*time.Second, c.now)
	return placement.PlanDrains(nodes, shards, replicas, nil)
}

func newDemandCluster() *demandCluster { return &demandCluster{now: time.Now()} }

func TestPredictionUsesTheCostAndTheCoresOfThePeer(t *testing.T) {
	for _, test := range []struct {
		name                string
		change              func(stopping, peer *seguepb.NodeReport)
		expectedUtilization float64
	}{
		{"equal nodes", func(_, _ *seguepb.NodeReport) {}, 0.4},
		{"the stopping node is slow", func(stopping, _ *seguepb.NodeReport) {
			stopping.Replicas = newReport(5000, 0.9).GetReplicas()
			stopping.UsedCores = 4.5
		}, 0.4},
		{"the peer is slow and gets few reads", func(stopping, peer *seguepb.NodeReport) {
			stopping.Replicas, peer.Replicas = newReport(9995, 0.2).GetReplicas(), newReport(5, 1).GetReplicas()
			peer.ServingCores = new(float32(0))
		}, 2},
		{"the peer gets a third of its cores", func(_, peer *seguepb.NodeReport) { peer.AvailableCores = 5.0 / 3 }, 1.2},
		{"lost time counts once", func(_, peer *seguepb.NodeReport) {
			peer.Replicas, peer.AvailableCores = newReport(5000, 0.4).GetReplicas(), 2.5
		}, 0.8},
		{"the transport of a read moves with it", func(stopping, peer *seguepb.NodeReport) {
			stopping.UsedCores, peer.UsedCores = 1.25, 1.25
		}, 0.5},
		{"the work for the log does not move", func(stopping, peer *seguepb.NodeReport) {
			for _, report := range []*seguepb.NodeReport{stopping, peer} {
				report.UsedCores, report.ServingCores, report.Replicas = 3, new(float32(3)), newReport(0, 0).GetReplicas()
			}
		}, 0.6},
		{"scans move", func(stopping, peer *seguepb.NodeReport) {
			stopping.Replicas[0] = &seguepb.ReplicaReport{Serving: true, ScanRate: 9, ScanCores: 0.9, MeanScanSeconds: 0.1}
			peer.Replicas[0] = &seguepb.ReplicaReport{Serving: true, ScanRate: 1, ScanCores: 1, MeanScanSeconds: 1}
		}, 2},
		{"an earlier release reports no mean", func(_, peer *seguepb.NodeReport) {
			peer.Replicas, peer.ServingCores, peer.AvailableCores = newReport(1000, 1).GetReplicas(), nil, 0
			peer.Replicas[0].MeanReadSeconds = 0
		}, 1.2},
	} {
		t.Run(test.name, func(t *testing.T) {
			stopping, peer := newReport(5000, 0.2), newReport(5000, 0.2)
			test.change(stopping, peer)
			plan := newDemandCluster().planDrain(stopping, peer)
			require.InDelta(t, test.expectedUtilization, plan.Predictions["0"].Utilization, 0.01)
		})
	}
}

func TestIdleShardsDoNotHideAnOverload(t *testing.T) {
	stopping, spare := newReport(2800, 1), &seguepb.NodeReport{}
	for shardID := range uint32(3) {
		idle := &seguepb.ReplicaReport{ShardId: shardID + 1, Serving: true}
		stopping.Replicas, spare.Replicas = append(stopping.Replicas, idle), append(spare.Replicas, idle)
	}
	plan := newDemandCluster().planDrain(stopping, newReport(2800, 1), spare)
	require.Empty(t, plan.Granted)
	require.Equal(t, map[placement.ShardKey]string{{}: "2"}, plan.Copies)
}

func TestOnlyALastingDecreaseOfTheEstimateGrantsAPermit(t *testing.T) {
	for slowSeconds := 1; slowSeconds < 20; slowSeconds++ {
		c := newDemandCluster()
		for range slowSeconds {
			require.Empty(t, c.planDrain(newReport(8000, 0.12), newReport(1000, 1.05)).Granted)
		}
		waitTime := time.Second
		for len(c.planDrain(newReport(6000, 0.135), newReport(3000, 0.3)).Granted) == 0 {
			waitTime += time.Second
			require.LessOrEqual(t, waitTime, 2*peakPeriod)
		}
		require.Greater(t, waitTime, peakPeriod)
	}
}

// newRestartedReport is that of a process whose load has just used all its cores.
func newRestartedReport(rate, readMs float32) *seguepb.NodeReport {
	report := newReport(rate, readMs)
	report.UsedCores, report.Replicas[0].IsCostProvisional = 4, true
	return report
}

func TestSecondWaveFollowsTheFirstGoodMeanOfARestartedPeer(t *testing.T) {
	c, stopping := newDemandCluster(), newReport(9000, 0.14)
	incomplete := newRestartedReport(100, 0.14)
	incomplete.Replicas[0].IsIncomplete = true
	require.Contains(t, c.planDrain(stopping, incomplete).Blockers["0"], "it loads the rest of its replica")
	for _, peer := range []*seguepb.NodeReport{newRestartedReport(0, 0), newRestartedReport(50, 2)} {
		plan := c.planDrain(stopping, peer)
		require.True(t, plan.AwaitsMeasurement)
		require.Empty(t, plan.Granted)
		require.Empty(t, plan.Copies)
	}
	require.Equal(t, []string{"0"}, c.planDrain(stopping, newRestartedReport(200, 0.26)).Granted)
}

func TestLightLoadDoesNotWaitForTheMeanOfARestartedPeer(t *testing.T) {
	require.Equal(
		t,
		[]string{"0"},
		newDemandCluster().planDrain(newReport(1000, 0.14), newRestartedReport(0, 0)).Granted,
	)
}

func TestFirstReadsDoNotClearANodeThatWasSlowBeforeItsRestart(t *testing.T) {
	c, stopping := newDemandCluster(), newReport(9000, 0.14)
	c.planDrain(stopping, newReport(1000, 1))
	c.histories[1] = c.histories[1].NewSuccessor()
	require.Empty(t, c.planDrain(stopping, newRestartedReport(200, 0.2)).Granted)
	require.Equal(t, []string{"0"}, c.planDrain(stopping, newReport(2000, 0.2)).Granted)
}

func TestSlowdownComparesTheReplicasOfOneShardThatHaveAMean(t *testing.T) {
	newLegacyReport := func(rate, readMs float32) *seguepb.NodeReport {
		report := newReport(rate, readMs)
		report.ServingCores, report.AvailableCores, report.Replicas[0].MeanReadSeconds = nil, 0, 0
		return report
	}
	for name, test := range map[string]struct {
		report           *seguepb.NodeReport
		expectedSlowdown float64
	}{
		"a slow replica":                       {newReport(1000, 4), 4},
		"a slow replica of an earlier release": {newLegacyReport(1000, 4), 4},
		"an earlier release has too few reads": {newLegacyReport(1, 100), 1.033},
		"expensive reads of a shard without peer": {&seguepb.NodeReport{Replicas: []*seguepb.ReplicaReport{
			{ShardId: 1, Serving: true, ReadRate: 1000, ReadCores: 4, MeanReadSeconds: 0.004},
		}}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			now := time.Now()
			var nodes []placement.Node
			var histories []*DemandHistory
			for _, report := range []*seguepb.NodeReport{test.report, newReport(3000, 1)} {
				serving, history := map[placement.ShardKey]bool{
					getShardKey(report.GetReplicas()[0]): true,
				}, &DemandHistory{}
				history.RecordReport(report, now)
				nodes, histories = append(
					nodes,
					placement.Node{Live: true, CoreCount: 5, Serving: serving},
				), append(
					histories,
					history,
				)
			}
			EstimateDemands(nodes, histories, nil, 5*time.Second, now)
			require.InDelta(t, test.expectedSlowdown, nodes[0].Slowdown, 0.01)
			require.InDelta(t, 1, nodes[1].Slowdown, 0.01)
		})
	}
}
