package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

const (
	// A starved proxy cannot get minLostShare of its cores, and has lost starvationFactor times the median share.
	minLostShare     = 0.5
	starvationFactor = 2
	// minStarvationDuration spans three reports, so that one pause ejects nothing.
	minStarvationDuration = 500 * time.Millisecond
	// maxLoadAge is how long a proxy counts as having clients after a report with searches.
	maxLoadAge = time.Second
)

// proxyLoad is from a proxy's last report with searches. It is the zero value if the proxy does not report its cores.
type proxyLoad struct {
	reportTime           time.Time
	searchLatency        time.Duration
	usedCores, lostShare float64
}

// RecordProxyReport takes the mean search latency and the cores from a report that has arrived at now. It returns
// whether they might eject the proxy, so that EjectSlowNodes should run soon.
func (l *Latency) RecordProxyReport(report *seguepb.NodeReport, now time.Time) bool {
	latencies, coreCount := report.GetSearchLatenciesUs(), report.GetRegistration().GetCoreCount()
	if len(latencies) == 0 || report.GetAvailableCores() <= 0 || coreCount == 0 {
		return false
	}
	var total time.Duration
	for _, microseconds := range latencies {
		total += time.Duration(microseconds) * time.Microsecond
	}
	l.load = proxyLoad{
		reportTime:    now,
		searchLatency: total / time.Duration(len(latencies)),
		usedCores:     float64(report.GetServingCores()),
		lostShare:     1 - float64(report.GetAvailableCores())/float64(coreCount),
	}
	return !l.IsEjected() && l.load.lostShare >= minLostShare && l.load.searchLatency > slowMargin
}

// isStarved reports whether the proxy's searches have been slow for minStarvationDuration because it lacks its cores.
func (l *Latency) isStarved() bool {
	return !l.starvationStartTime.IsZero() && l.load.reportTime.Sub(l.starvationStartTime) >= minStarvationDuration
}

// GetStarvation returns the mean search latency and the lost share of the cores of a starved proxy, or else zeros.
func (l *Latency) GetStarvation() (searchLatency time.Duration, lostShare float64) {
	if !l.isStarved() {
		return 0, 0
	}
	return l.load.searchLatency, l.load.lostShare
}

// compareLoads finds the proxies whose searches are slow because of their machines.
//
// Expensive searches or an overloaded collection also make one proxy slow, and would follow its clients to the next one.
// The proxy must therefore have lost its cores. A busy process loses more on any shared machine, so it must not use
// over starvationFactor times the median either.
func compareLoads(peers []*Latency, now time.Time) {
	var loads []proxyLoad
	for _, peer := range peers {
		if now.Sub(peer.load.reportTime) > maxLoadAge {
			peer.load, peer.starvationStartTime = proxyLoad{}, time.Time{}
		} else {
			loads = append(loads, peer.load)
		}
	}
	if len(loads) == 0 {
		return
	}
	latency := getLowerMedian(loads, func(load proxyLoad) time.Duration { return load.searchLatency })
	usedCores := getLowerMedian(loads, func(load proxyLoad) float64 { return load.usedCores })
	lostShare := getLowerMedian(loads, func(load proxyLoad) float64 { return load.lostShare })
	for _, peer := range peers {
		load := peer.load
		hasLostCores := load.lostShare >= max(minLostShare, starvationFactor*lostShare)
		if !isMuchSlower(load.searchLatency, latency) || !hasLostCores || load.usedCores > starvationFactor*usedCores {
			peer.starvationStartTime = time.Time{}
		} else if peer.starvationStartTime.IsZero() {
			peer.starvationStartTime = load.reportTime
		}
	}
}

func getLowerMedian[T cmp.Ordered](loads []proxyLoad, getValue func(proxyLoad) T) T {
	values := make([]T, len(loads))
	for index, load := range loads {
		values[index] = getValue(load)
	}
	slices.Sort(values)
	return values[(len(values)-1)/2]
}
