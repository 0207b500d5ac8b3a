package coordinator

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
)

// shiftingProxy simulates the shifts of a proxy that sends 1,000 calls per second to a cluster's only shard. The
// cluster's mutex guards its fields.
type shiftingProxy struct {
	// capacities has, by node ID, the calls per second that a node answers. Its default is 1,000.
	capacities map[string]float64
	// These are the times of each call. A call waits only while the shard has no temporary replica.
	executionUs, waitUs uint64
	isIdle              bool
	// trialTimes has the start of each shift.
	trialTimes []time.Time

	totals     map[string]*seguepb.CallTotals
	reportTime time.Time
	shifted    []string
}

func (p *shiftingProxy) fillReport(directive *seguepb.NodeDirective, report *seguepb.NodeReport) {
	elapsedSeconds, wasShifted := time.Since(p.reportTime).Seconds(), p.shifted
	p.reportTime, p.shifted = time.Now(), directive.GetShiftedAddresses()
	if len(p.shifted) == 0 {
		return
	}
	report.ReadShift = &seguepb.ReadShiftReport{ClockUs: uint64(p.reportTime.UnixMicro())}
	if p.isIdle {
		report.ReadShift.IdleAddresses = p.shifted
	}
	if !slices.Equal(wasShifted, p.shifted) {
		p.trialTimes = append(p.trialTimes, p.reportTime)
		return
	}
	remainingRate := 1000.0
	var last *seguepb.CallTotals
	for _, address := range directive.GetRouting().GetCollections()[0].GetShards()[0].GetAddresses() {
		if slices.Contains(p.shifted, address) {
			continue
		}
		rate := remainingRate
		if capacity, isLimited := p.capacities[address]; isLimited {
			rate = min(rate, capacity)
		}
		remainingRate -= rate
		last = &seguepb.CallTotals{}
		proto.Merge(last, p.totals[address])
		p.totals[address] = last
		callCount := uint64(rate * elapsedSeconds)
		last.AnsweredCount += callCount
		last.ShiftedCount += callCount
		if len(directive.GetRouting().GetCollections()[0].GetShards()[0].GetAddresses()) == 2 {
			last.WaitUs += callCount * p.waitUs
		}
		last.ExecutionUs += callCount * p.executionUs
	}
	last.ShiftedCount += uint64(remainingRate * elapsedSeconds)
	last.ReturnedCount += uint64(remainingRate * elapsedSeconds)
	report.ReadShift.FullyShiftedAddresses, report.ReadShift.CallTotals = p.shifted, maps.Clone(p.totals)
}

// startShiftingCluster returns the two holders of the only shard. proxy-1 is of a release that shifts no reads.
func startShiftingCluster(c *testCluster, queryCount int) (proxy *shiftingProxy, firstID, secondID string) {
	c.startNodes(1, queryCount)
	c.createCollection("items", 1)
	proxy = &shiftingProxy{capacities: map[string]float64{}, totals: map[string]*seguepb.CallTotals{}}
	holderIDs := slices.Collect(maps.Values(c.listHolders()))[0]
	counts := &seguepb.RequestCounts{
		CallCounts: map[string]*seguepb.RequestCounts{holderIDs[0]: {TotalCount: 1}, holderIDs[1]: {TotalCount: 1}},
	}
	c.runLocked(func() {
		member := c.nodes["proxy-0"]
		member.extendReport = func(report *seguepb.NodeReport) {
			report.RequestCounts = counts
			proxy.fillReport(member.directive, report)
		}
		c.nodes["proxy-1"].extendReport = func(report *seguepb.NodeReport) { report.RequestCounts = counts }
	})
	return proxy, holderIDs[0], holderIDs[1]
}

func (c *testCluster) measurePermitDelay(id string) time.Duration {
	startTime := time.Now()
	c.waitUntil(id+" has its permit", func() bool { return c.getDirective(id).GetDrainPermitted() })
	return time.Since(startTime)
}

func TestPermitFollowsATrialOfAboutOneSecond(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		proxy, id, peerID := startShiftingCluster(c, 3)
		c.runLocked(func() { proxy.capacities[peerID] = 950 })
		c.requestDrain(id)
		time.Sleep(500 * time.Millisecond)
		require.Equal(c, []string{id}, c.getDirective("proxy-0").GetShiftedAddresses())
		require.Contains(c, c.getDirective(id).GetDrainBlocker(), "being shifted")
		// The order of a report and a pass with the same simulated time moves the permit by up to 60 ms.
		delay := c.measurePermitDelay(id)
		require.LessOrEqual(c, delay, time.Second)
		require.GreaterOrEqual(c, delay, 900*time.Millisecond, "a trial without a wide margin needs its full window")
		require.Empty(c, c.getDirective("proxy-0").GetShiftedAddresses())
		require.Len(c, slices.Collect(maps.Values(c.listHolders()))[0], 2)
	})
}

func TestIdleNodeWaitsForNoTrial(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		proxy, id, _ := startShiftingCluster(c, 2)
		c.runLocked(func() { proxy.isIdle = true })
		c.requestDrain(id)
		// The report of the request, and the wait for further requests, take 350 ms.
		require.Less(c, c.measurePermitDelay(id), 500*time.Millisecond)
	})
}

func TestFailedTrialOrdersATemporaryReplica(t *testing.T) {
	for name, injectOverload := range map[string]func(proxy *shiftingProxy, peerID string){
		"most calls return":      func(proxy *shiftingProxy, peerID string) { proxy.capacities[peerID] = 200 },
		"a fifth of them return": func(proxy *shiftingProxy, peerID string) { proxy.capacities[peerID] = 800 },
		"a queue stands":         func(proxy *shiftingProxy, _ string) { proxy.waitUs = 15_000 },
		"no core is left":        func(proxy *shiftingProxy, _ string) { proxy.executionUs = 9500 },
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, Config{}, func(c *testCluster) {
				proxy, id, peerID := startShiftingCluster(c, 3)
				c.runLocked(func() {
					injectOverload(proxy, peerID)
					for _, member := range c.nodes {
						if len(member.loadTimes) == 0 {
							member.loadDuration = 45 * time.Second
						}
					}
				})
				c.requestDrain(id)
				time.Sleep(3 * time.Second)
				require.Len(c, slices.Collect(maps.Values(c.listHolders()))[0], 3)
				require.Empty(c, c.getDirective("proxy-0").GetShiftedAddresses())
				require.InDelta(c, 45, c.measurePermitDelay(id).Seconds(), 1.5, "no backoff delays the next trial")
			})
		})
	}
}

func TestFailedTrialIsRepeatedWithBackoffBeyondTheRestartTimeout(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		proxy, id, peerID := startShiftingCluster(c, 2)
		c.runLocked(func() { proxy.capacities[peerID] = 200 })
		c.requestDrain(id)
		time.Sleep(5 * time.Minute)
		require.False(c, c.getDirective(id).GetDrainPermitted())
		var trialTimes []time.Time
		c.runLocked(func() {
			trialTimes = proxy.trialTimes
			clear(proxy.capacities)
		})
		require.Less(c, trialTimes[1].Sub(trialTimes[0]), 4*time.Second)
		require.InDelta(c, 12, len(trialTimes), 1)
		require.Less(c, c.measurePermitDelay(id), maxTrialBackoff+5*time.Second)
	})
}

func TestSlowReplicaRestartsFirstAfterItHasFailedATrial(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		proxy, id, peerID := startShiftingCluster(c, 2)
		c.runLocked(func() { proxy.capacities[peerID] = 200 })
		c.requestDrain(id, peerID)
		require.Less(c, c.measurePermitDelay(peerID), 3*time.Second)
		require.False(c, c.getDirective(id).GetDrainPermitted())
	})
}

func TestTrialEndsWhenThePeerStops(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		_, id, peerID := startShiftingCluster(c, 2)
		c.requestDrain(id)
		time.Sleep(500 * time.Millisecond)
		c.stopNode(peerID)
		time.Sleep(200 * time.Millisecond)
		require.Empty(c, c.getDirective("proxy-0").GetShiftedAddresses())
		require.False(c, c.getDirective(id).GetDrainPermitted())
	})
}

func TestTrialWithAWideMarginEndsAfterItsShortestWindow(t *testing.T) {
	delays := map[uint64]time.Duration{}
	for _, executionUs := range []uint64{1000, 6000} {
		runSimulation(t, Config{}, func(c *testCluster) {
			proxy, id, _ := startShiftingCluster(c, 2)
			c.runLocked(func() { proxy.executionUs = executionUs })
			c.requestDrain(id)
			c.waitUntil(
				"the trial runs",
				func() bool { return len(c.getDirective("proxy-0").GetShiftedAddresses()) > 0 },
			)
			delays[executionUs] = c.measurePermitDelay(id)
		})
	}
	require.InDelta(t, trialWindowDuration-minWindowDuration, delays[6000]-delays[1000], float64(100*time.Millisecond))
}

func TestTrialsThatFailTogetherAreRepeatedOneAtATime(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		proxy, id, peerID := startShiftingCluster(c, 3)
		c.runLocked(func() {
			for nodeID, member := range c.nodes {
				proxy.capacities[nodeID] = 600
				if len(member.loadTimes) == 0 {
					member.loadDuration = 20 * time.Second
				}
			}
		})
		c.requestDrain(id, peerID)
		time.Sleep(40 * time.Second)
		require.NotEqual(c, c.getDirective(id).GetDrainPermitted(), c.getDirective(peerID).GetDrainPermitted())
	})
}

func TestRestartTimeoutAcceptsAPeerThatStallsOnlyIfItHasTheTimeForAllCalls(t *testing.T) {
	for executionUs, isPermitExpected := range map[uint64]bool{3000: true, 8000: false} {
		runSimulation(t, Config{}, func(c *testCluster) {
			proxy, id, peerID := startShiftingCluster(c, 2)
			c.runLocked(func() { proxy.capacities[peerID], proxy.executionUs = 800, executionUs })
			c.requestDrain(id)
			time.Sleep(2 * time.Minute)
			require.False(c, c.getDirective(id).GetDrainPermitted())
			time.Sleep(time.Minute)
			require.Equal(c, isPermitExpected, c.getDirective(id).GetDrainPermitted())
		})
	}
}

func TestExecutionShareAloneBlocksAPermitOnlyUntilTheRestartTimeout(t *testing.T) {
	for waitUs, isPermitExpected := range map[uint64]bool{0: true, 8000: false} {
		runSimulation(t, Config{}, func(c *testCluster) {
			proxy, id, _ := startShiftingCluster(c, 2)
			c.runLocked(func() { proxy.executionUs, proxy.waitUs = 30_000, waitUs })
			c.requestDrain(id)
			time.Sleep(2 * time.Minute)
			require.False(c, c.getDirective(id).GetDrainPermitted())
			time.Sleep(time.Minute)
			require.Equal(c, isPermitExpected, c.getDirective(id).GetDrainPermitted())
		})
	}
}
