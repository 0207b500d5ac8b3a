package node

import (
	"math"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

// capacityFixture is a query node with 5 cores and one replica.
type capacityFixture struct {
	meter  capacityMeter
	totals cpuSample
	now    time.Time
}

// reportAfter lets secondCount seconds pass, in each of which the totals grow by rates.
func (f *capacityFixture) reportAfter(secondCount int, rates cpuSample, isServing bool) (report *seguepb.NodeReport) {
	for range secondCount {
		f.now = f.now.Add(time.Second)
		f.totals = cpuSample{
			f.totals.usedSeconds + rates.usedSeconds, f.totals.waitSeconds + rates.waitSeconds,
			f.totals.stolenSeconds + rates.stolenSeconds, rates.quotaCores,
		}
		report = &seguepb.NodeReport{
			Registration: &seguepb.NodeRegistration{CoreCount: 5},
			Replicas:     []*seguepb.ReplicaReport{{Serving: isServing}},
		}
		f.meter.fillReport(report, func() cpuSample { return f.totals }, f.now)
	}
	return report
}

func TestAvailableCoresOmitStolenTimeRunQueueWaitsAndTheQuota(t *testing.T) {
	for rates, expectedCores := range map[cpuSample]float64{
		{usedSeconds: 1, quotaCores: 64}:                                     5,
		{usedSeconds: 1, quotaCores: 1.5}:                                    1.5,
		{usedSeconds: 1, quotaCores: 64, stolenSeconds: 0.6}:                 2,
		{usedSeconds: 1, quotaCores: 64, waitSeconds: 2}:                     3,
		{usedSeconds: 1, quotaCores: 64, waitSeconds: 2, stolenSeconds: 0.4}: 3,
		{usedSeconds: 4, quotaCores: 64, waitSeconds: 9}:                     4,
	} {
		f := capacityFixture{now: time.Now()}
		require.InDelta(t, expectedCores, f.reportAfter(3, rates, true).GetAvailableCores(), 1e-3, "%+v", rates)
	}
}

func TestLoadOfAReplicaCountsNeitherAsServingNorAsLostTime(t *testing.T) {
	f := capacityFixture{now: time.Now()}
	f.reportAfter(5, cpuSample{usedSeconds: 3, waitSeconds: 4, quotaCores: 64}, false)
	report := f.reportAfter(1, cpuSample{usedSeconds: 3, waitSeconds: 4, quotaCores: 64}, true)
	require.Zero(t, report.GetServingCores())
	require.InDelta(t, 5, report.GetAvailableCores(), 1e-3)
	require.InDelta(t, 1, f.reportAfter(60, cpuSample{usedSeconds: 1, quotaCores: 64}, true).GetServingCores(), 1e-3)
}

func TestQuotaIsTheLowestOfAControlGroupAndItsAncestors(t *testing.T) {
	root := t.TempDir()
	for path, text := range map[string]string{
		"pod/cpu.max": "150000 100000\n", "pod/container/cpu.max": "max 100000\n",
		"cpu/cpu.cfs_quota_us": "25000\n", "cpu/cpu.cfs_period_us": "50000\n",
		"cpu/job/cpu.cfs_quota_us": "-1\n", "cpu/job/cpu.cfs_period_us": "100000\n",
	} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(root, path)), 0o700))
		require.NoError(t, os.WriteFile(filepath.Join(root, path), []byte(text), 0o600))
	}
	version1 := procfs.Cgroup{HierarchyID: 1, Controllers: []string{"cpu", "cpuacct"}, Path: "/job"}
	require.InDelta(t, 1.5, readQuotaCores(root, []procfs.Cgroup{{Path: "/pod/container"}}), 1e-9)
	require.InDelta(t, 0.5, readQuotaCores(root, []procfs.Cgroup{version1}), 1e-9)
	require.True(t, math.IsInf(readQuotaCores(root, []procfs.Cgroup{{Path: "/other"}}), 1))
	require.Positive(t, readCPUSample().quotaCores)
}

func BenchmarkReadCPUSample(b *testing.B) {
	for b.Loop() {
		readCPUSample()
	}
}
