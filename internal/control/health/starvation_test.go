package health

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

// reportedLoad describes a proxy with 6 cores.
type reportedLoad struct {
	latencyMilliseconds       uint32
	usedCores, availableCores float32
}

var (
	healthyLoad = reportedLoad{25, 1, 5}
	starvedLoad = reportedLoad{1400, 1.4, 2.1}
)

// proxyGroup has proxies whose probes are all fast. An ejected one reports no searches.
type proxyGroup struct {
	peers []*Latency
	now   time.Time
}

// reportLoads repeats loads for duration, and returns the indexes of the proxies that were ejected at any time.
func (g *proxyGroup) reportLoads(duration time.Duration, loads ...reportedLoad) (ejectedIndexes []int) {
	const reportInterval = 250 * time.Millisecond
	for len(g.peers) < len(loads) {
		peer := &Latency{}
		for range latencySampleCount {
			peer.RecordProbe(time.Millisecond, true)
		}
		g.peers, g.now = append(g.peers, peer), time.Unix(1000, 0)
	}
	for range duration / reportInterval {
		g.now = g.now.Add(reportInterval)
		for index, load := range loads {
			report := &seguepb.NodeReport{
				Registration: &seguepb.NodeRegistration{CoreCount: 6},
				ServingCores: &load.usedCores, AvailableCores: load.availableCores,
			}
			if !g.peers[index].IsEjected() {
				report.SearchLatenciesUs = []uint32{1000 * load.latencyMilliseconds}
			}
			g.peers[index].RecordProxyReport(report, g.now)
		}
		EjectSlowNodes(g.peers, 0, g.now)
		for index, peer := range g.peers {
			if peer.IsEjected() && !slices.Contains(ejectedIndexes, index) {
				ejectedIndexes = append(ejectedIndexes, index)
			}
		}
	}
	return ejectedIndexes
}

func TestStarvedProxyIsEjectedAfterThreeReportsAndReturns(t *testing.T) {
	var group proxyGroup
	require.Empty(t, group.reportLoads(500*time.Millisecond, starvedLoad, healthyLoad))
	require.Empty(t, group.reportLoads(time.Second, healthyLoad, healthyLoad))
	require.Equal(t, []int{0}, group.reportLoads(750*time.Millisecond, starvedLoad, healthyLoad))
	group.reportLoads(EjectionDuration-time.Second, healthyLoad, healthyLoad)
	require.True(t, group.peers[0].IsEjected())
	group.reportLoads(3*time.Second, healthyLoad, healthyLoad)
	require.False(t, group.peers[0].IsEjected())
}

func TestProxyIsNotEjectedUnlessItsMachineDelaysItsSearches(t *testing.T) {
	for name, test := range map[string]struct{ load, peerLoad reportedLoad }{
		"an overloaded collection":               {reportedLoad{1400, 1, 5}, healthyLoad},
		"expensive searches":                     {reportedLoad{1400, 5.9, 5.9}, healthyLoad},
		"expensive searches on a shared machine": {reportedLoad{1400, 2.5, 2.5}, healthyLoad},
		"all machines lack cores":                {starvedLoad, reportedLoad{25, 1, 3}},
		"all proxies are slow":                   {starvedLoad, reportedLoad{1000, 1, 5}},
		"its remaining cores suffice":            {reportedLoad{40, 1, 2}, healthyLoad},
		"it does not report its cores":           {reportedLoad{1400, 0, 0}, healthyLoad},
		"its peers do not report their cores":    {starvedLoad, reportedLoad{25, 0, 0}},
	} {
		t.Run(name, func(t *testing.T) {
			require.Empty(t, new(proxyGroup).reportLoads(10*time.Second, test.load, test.peerLoad, test.peerLoad))
		})
	}
}

func TestStarvedProxyWaitsOnlyToDisplaceAnEjectedPeer(t *testing.T) {
	for proxyCount, expected := range map[int][]int{4: {1}, 5: {1, 0}} {
		var group proxyGroup
		loads := slices.Repeat([]reportedLoad{healthyLoad}, proxyCount)
		loads[1] = starvedLoad
		require.Equal(t, []int{1}, group.reportLoads(3*time.Second, loads...))
		loads[0] = starvedLoad
		require.Equal(t, expected, group.reportLoads(minNoisySlowDuration, loads...))
		require.Contains(t, group.reportLoads(time.Second, loads...), 0)
	}
}
