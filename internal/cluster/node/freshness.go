package node

import (
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

// freshnessTimeout exceeds the interval between the reports on a stream to the coordinator.
const freshnessTimeout = 1500 * time.Millisecond

// Freshness tracks whether the coordinator would have delivered a changed directive. The zero value is not fresh.
type Freshness struct {
	// reportTime is the time of the last report on a stream that has delivered a directive.
	reportTime atomic.Pointer[time.Time]
	// mayBeSuperseded is the value in the last directive.
	mayBeSuperseded atomic.Bool
}

// ObserveDirective may be called from Component.ApplyDirective, so that only a leader that is still current counts.
func (f *Freshness) ObserveDirective(directive *seguepb.NodeDirective) {
	f.mayBeSuperseded.Store(directive.GetMayBeSuperseded())
	f.reportTime.Store(new(time.Now()))
}

// ObserveReport must be called from Component.FillReport.
func (f *Freshness) ObserveReport(report *seguepb.NodeReport) {
	if report.GetDirectiveRevision() != 0 {
		f.reportTime.Store(new(time.Now()))
	}
}

// IsFresh reports whether the node has a stream that has delivered a directive.
func (f *Freshness) IsFresh() bool {
	reportTime := f.reportTime.Load()
	return reportTime != nil && time.Since(*reportTime) < freshnessTimeout && !f.mayBeSuperseded.Load()
}
