package query

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/query/scheduler"
)

func TestReplicaReportsItsShareOfOnlyTheSmallReads(t *testing.T) {
	held, report, now := &replica{}, &seguepb.ReplicaReport{}, time.Now()
	held.reads.fillReport(report, now)
	for class, duration := range map[scheduler.Class]time.Duration{
		scheduler.Light: 2 * time.Millisecond, scheduler.Strong: 6 * time.Millisecond, scheduler.Scan: time.Minute,
	} {
		finished := &read{replicas: []*replica{held, {}}}
		finished.task.Class = class
		finished.recordExecution(duration)
	}
	held.reads.fillReport(report, now.Add(time.Second))
	require.InDelta(t, 0.002, report.GetReadCores()/report.GetReadRate(), 1e-6)
}

// reportReads executes count reads of one class in a second, and then fills report.
func reportReads(
	held *replica, now *time.Time, class scheduler.Class, count int, duration time.Duration,
	report *seguepb.ReplicaReport,
) *seguepb.ReplicaReport {
	finished := &read{replicas: []*replica{held}}
	finished.task.Class = class
	for range count {
		finished.recordExecution(duration)
	}
	*now = now.Add(time.Second)
	held.reads.fillReport(report, *now)
	return report
}

func TestMeanCostNeedsFewReadsAndOutlastsGoodSeconds(t *testing.T) {
	held, now := &replica{}, time.Now()
	var report *seguepb.ReplicaReport
	for range 60 {
		report = reportReads(held, &now, scheduler.Light, 1, 10*time.Millisecond, &seguepb.ReplicaReport{Serving: true})
	}
	require.InDelta(t, 0.01, report.GetMeanReadSeconds(), 1e-6)
	for range 10 {
		report = reportReads(held, &now, scheduler.Light, 1, time.Millisecond, &seguepb.ReplicaReport{Serving: true})
	}
	require.Greater(t, report.GetMeanReadSeconds(), float32(0.007))
	report = reportReads(held, &now, scheduler.Scan, 20, 40*time.Millisecond, &seguepb.ReplicaReport{Serving: true})
	require.InDelta(t, 0.04, report.GetMeanScanSeconds(), 1e-6)
	require.InDelta(t, 0.04, report.GetScanCores()/report.GetScanRate(), 1e-6)
	require.False(t, report.GetIsCostProvisional())
}

func TestMeanCostOmitsTheReadsOfAnIncompleteReplica(t *testing.T) {
	held, now := &replica{}, time.Now()
	for _, isIncomplete := range []bool{true, true, false} {
		report := &seguepb.ReplicaReport{Serving: true, IsIncomplete: isIncomplete}
		require.Zero(t, reportReads(held, &now, scheduler.Light, 100, time.Second, report).GetMeanReadSeconds())
	}
	report := reportReads(held, &now, scheduler.Light, 100, time.Millisecond, &seguepb.ReplicaReport{Serving: true})
	require.InDelta(t, 0.001, report.GetMeanReadSeconds(), 1e-6)
	require.True(t, report.GetIsCostProvisional())
}
