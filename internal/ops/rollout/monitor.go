package rollout

import (
	"fmt"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

const (
	// monitorWindow is the period over which failures and latencies are judged.
	monitorWindow = 10 * time.Second
	// minFailureCount and minAuditCount keep one request on a nearly idle cluster from halting a rollout.
	minFailureCount = 5
	minAuditCount   = 20
	// maxUnusedCallFraction leaves room for a node on a slower machine, which loses most hedged calls.
	maxUnusedCallFraction = 0.75
)

// Limits halt a rollout. A zero field disables its check.
type Limits struct {
	// MaxFailureFraction bounds the share of the requests of monitorWindow that fail at the proxies.
	MaxFailureFraction float64
	// MaxSearchP99 bounds the median of the p99 values that the status has shown within monitorWindow.
	MaxSearchP99 time.Duration
	// MinRecall bounds the measured recall of each collection, and enables the halt on a difference between replicas.
	MinRecall float64
}

type outcomeCounts struct{ requestCount, failureCount uint64 }

func (c *outcomeCounts) addIncrease(previous, current *seguepb.RequestCounts) {
	c.requestCount += current.GetTotalCount() - min(previous.GetTotalCount(), current.GetTotalCount())
	c.failureCount += current.GetFailureCount() - min(previous.GetFailureCount(), current.GetFailureCount())
}

type sample struct {
	outcomeCounts
	time      time.Time
	searchP99 time.Duration
}

type monitor struct {
	limits    Limits
	startTime time.Time
	samples   []sample
	// counts holds the latest counts of each proxy, by incarnation.
	counts map[uint64]*seguepb.RequestCounts
	// callCounts has the calls of all proxies since it was last cleared, by the query node's address.
	callCounts map[string]outcomeCounts
}

// hasCalls reports whether checkCalls has a call to judge.
func (m *monitor) hasCalls(nodes []Node) bool {
	return slices.ContainsFunc(nodes, func(node Node) bool {
		return m.callCounts[node.Status.GetRegistration().GetAddress()].requestCount > 0
	})
}

// checkCalls returns ErrHalted if the proxies have used few answers of one of nodes. The clients notice nothing of
// such a node while another replica answers in its place.
func (m *monitor) checkCalls(nodes []Node) error {
	for _, node := range nodes {
		calls := m.callCounts[node.Status.GetRegistration().GetAddress()]
		if m.limits.MaxFailureFraction > 0 && calls.failureCount >= minFailureCount &&
			float64(calls.failureCount) > maxUnusedCallFraction*float64(calls.requestCount) {
			return fmt.Errorf("%w: %d of the %d reads of %s failed, or were answered first by another replica",
				ErrHalted, calls.failureCount, calls.requestCount, node.ID)
		}
	}
	return nil
}

// checkStatus adds a sample, and returns ErrHalted if a limit is exceeded.
func (m *monitor) checkStatus(status *seguepb.ClusterStatus, now time.Time) error {
	m.addSample(status, now)
	var requestCount, failureCount uint64
	var latencies []time.Duration
	for _, sample := range m.samples {
		requestCount, failureCount = requestCount+sample.requestCount, failureCount+sample.failureCount
		// The status has no p99 for an interval without searches.
		if sample.searchP99 > 0 {
			latencies = append(latencies, sample.searchP99)
		}
	}
	if limit := m.limits.MaxFailureFraction; limit > 0 && failureCount >= minFailureCount &&
		float64(failureCount) > limit*float64(requestCount) {
		return fmt.Errorf("%w: %d of the %d requests of the last %s failed, and the limit is a fraction of %g",
			ErrHalted, failureCount, requestCount, monitorWindow, limit)
	}
	if limit := m.limits.MaxSearchP99; limit > 0 && len(latencies) > 0 && now.Sub(m.startTime) >= monitorWindow {
		slices.Sort(latencies)
		if median := latencies[(len(latencies)-1)/2]; median > limit {
			return fmt.Errorf("%w: the p99 of searches was %s in the last %s, and the limit is %s",
				ErrHalted, median.Round(time.Microsecond), monitorWindow, limit)
		}
	}
	for _, node := range status.GetNodes() {
		// The last report of a proxy that is down can be outdated.
		difference := node.GetRequestCounts().GetReplicaDifference()
		if m.limits.MinRecall > 0 && node.GetReady() && difference != "" {
			return fmt.Errorf("%w: %s", ErrHalted, difference)
		}
	}
	for _, measured := range status.GetRecalls() {
		if measured.GetAuditCount() >= minAuditCount && measured.GetRecall() < m.limits.MinRecall {
			return fmt.Errorf("%w: the measured recall of collection %q is %.3f, and the limit is %g",
				ErrHalted, measured.GetCollectionName(), measured.GetRecall(), m.limits.MinRecall)
		}
	}
	return nil
}

func (m *monitor) addSample(status *seguepb.ClusterStatus, now time.Time) {
	if m.counts == nil {
		m.counts, m.callCounts, m.startTime = map[uint64]*seguepb.RequestCounts{}, map[string]outcomeCounts{}, now
	}
	added := sample{
		time:      now,
		searchP99: time.Duration(status.GetStorage().GetSearchP99Ms() * float32(time.Millisecond)),
	}
	for _, node := range status.GetNodes() {
		current, incarnation := node.GetRequestCounts(), node.GetRegistration().GetIncarnation()
		previous := m.counts[incarnation]
		if current == nil || current.GetTotalCount() < previous.GetTotalCount() {
			continue
		}
		// The first counts of a process may be much older than the window.
		if previous != nil {
			added.addIncrease(previous, current)
			for address, calls := range current.GetCallCounts() {
				sum := m.callCounts[address]
				sum.addIncrease(previous.GetCallCounts()[address], calls)
				m.callCounts[address] = sum
			}
		}
		m.counts[incarnation] = current
	}
	m.samples = slices.DeleteFunc(append(m.samples, added), func(old sample) bool {
		return now.Sub(old.time) > monitorWindow
	})
}
