package query

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/query/scheduler"
)

const (
	// costTimeConstant is long, so that a few good seconds do not hide a slow machine, and a few reads per second
	// yield a mean.
	costTimeConstant = 30 * time.Second
	// minCostSampleCount is the number of recent reads below which their mean duration is noise.
	minCostSampleCount = 10
)

// readMeter measures the reads of a replica, from which the leader predicts its load while other replicas restart.
type readMeter struct {
	small, scans classMeter
	// completeTime is when fillReport first saw the replica serve with all its structures.
	completeTime time.Time
}

// classMeter measures the reads of one class. All but the two totals belong to fillReport.
type classMeter struct {
	count, nanoseconds  atomic.Int64
	countRate, timeRate node.RateMeter
	sampleTime          time.Time
	previous            readTotals
	shortTerm, longTerm readTotals
}

type readTotals struct{ count, seconds float64 }

func (t *readTotals) addDecayed(increase readTotals, elapsed, timeConstant time.Duration) {
	weight := math.Exp(-elapsed.Seconds() / timeConstant.Seconds())
	t.count, t.seconds = weight*t.count+increase.count, weight*t.seconds+increase.seconds
}

func (t *readTotals) getMeanSeconds() float64 {
	if t.count < minCostSampleCount {
		return 0
	}
	return t.seconds / t.count
}

// recordExecution gives each of the read's replicas an equal part of duration.
func (r *read) recordExecution(duration time.Duration) {
	for _, held := range r.replicas {
		meter := &held.reads.small
		if r.task.Class == scheduler.Scan {
			meter = &held.reads.scans
		}
		meter.count.Add(1)
		meter.nanoseconds.Add(int64(duration) / int64(len(r.replicas)))
	}
}

// takeSample adds the reads since the previous call to the means only if isRepresentative is set.
func (m *classMeter) takeSample(isRepresentative bool, now time.Time) (rate, cores, meanSeconds float32) {
	totals := readTotals{float64(m.count.Load()), time.Duration(m.nanoseconds.Load()).Seconds()}
	if isRepresentative {
		increase := readTotals{totals.count - m.previous.count, totals.seconds - m.previous.seconds}
		m.shortTerm.addDecayed(increase, now.Sub(m.sampleTime), node.CPUTimeConstant)
		m.longTerm.addDecayed(increase, now.Sub(m.sampleTime), costTimeConstant)
	}
	m.previous, m.sampleTime = totals, now
	return float32(m.countRate.AddSample(totals.count, now)), float32(m.timeRate.AddSample(totals.seconds, now)),
		float32(max(m.shortTerm.getMeanSeconds(), m.longTerm.getMeanSeconds()))
}

// fillReport reads report.Serving and report.IsIncomplete.
func (m *readMeter) fillReport(report *seguepb.ReplicaReport, now time.Time) {
	wasComplete := !m.completeTime.IsZero()
	report.ReadRate, report.ReadCores, report.MeanReadSeconds = m.small.takeSample(wasComplete, now)
	report.ScanRate, report.ScanCores, report.MeanScanSeconds = m.scans.takeSample(wasComplete, now)
	if !wasComplete && report.GetServing() && !report.GetIsIncomplete() {
		m.completeTime = now
	}
	report.IsCostProvisional = report.GetServing() &&
		(m.completeTime.IsZero() || now.Sub(m.completeTime) < node.CPUTimeConstant)
}
