package proxy

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// strongLatencyBound bounds the latency of every strong read during an overload of light reads.
const strongLatencyBound = 250 * time.Millisecond

// assertGoodput requires 90% of the capacity.
func assertGoodput(t *testing.T, s *simulation, period *simulatedPeriod, duration time.Duration) {
	t.Helper()
	assert.Greater(t, float64(period.answerCount)/duration.Seconds()/s.capacity, 0.9, "capacity %g", s.capacity)
}

func TestSurgeOverSixShardsKeepsItsGoodputAndLatencyFromItsStart(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, w workload) {
		for _, capacity := range []float64{5000, 20_000} {
			s := newSimulation(t, w, 2, 6, capacity)
			s.runFor(time.Second, 0.4)
			onset := s.runFor(100*time.Millisecond, 3)
			surge := s.runFor(10*time.Second, 3)
			s.runFor(100*time.Millisecond, 0.5)
			assert.Zero(t, s.runFor(time.Second, 0.5).refusalCount)
			assertGoodput(t, s, surge, 10*time.Second)
			assert.Less(t, surge.getLatency(0.99), 50*time.Millisecond)
			assert.Less(t, onset.getLatency(1), 250*time.Millisecond)
			assert.Less(t, max(onset.maxStrongLatency, surge.maxStrongLatency), strongLatencyBound)
		}
	})
}

// splitVerdictWorkloads are those in which only one of the two proxies detects the steep growth (BUG-2835).
var splitVerdictWorkloads = []workload{{seed: 23}, {seed: 36}}

// checkSurgeOfUnderTwiceTheCapacity asserts the goodput and the latency of strong reads. It returns an error if the p99
// of light reads is not below 50 ms.
func checkSurgeOfUnderTwiceTheCapacity(t *testing.T, w workload) error {
	s := newSimulation(t, w, 2, 2, 6000)
	s.runFor(time.Second, 0.4)
	surge := s.runFor(10*time.Second, 1.8)
	s.runFor(time.Second, 0.5)
	assertGoodput(t, s, surge, 10*time.Second)
	assert.Less(t, surge.maxStrongLatency, strongLatencyBound)
	if latency := surge.getLatency(0.99); latency >= 50*time.Millisecond {
		return fmt.Errorf("the admitted p99 of seed %d is %v, expected less than 50ms", w.seed, latency)
	}
	return nil
}

// A closed loop can underestimate the capacity by a third, so that 3 times its rate is under twice the real one.
func TestSurgeOfUnderTwiceTheCapacityKeepsItsLatency(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, w workload) {
		if slices.Contains(splitVerdictWorkloads, w) {
			t.Skip("TestKnownBugProxyThatMissesSteepGrowthExceedsTheAdmittedP99 runs this workload")
		}
		assert.NoError(t, checkSurgeOfUnderTwiceTheCapacity(t, w))
	})
}

func TestKnownBugProxyThatMissesSteepGrowthExceedsTheAdmittedP99(t *testing.T) {
	for _, w := range splitVerdictWorkloads {
		knownbug.ExpectFailure(t, "BUG-2835", checkSurgeOfUnderTwiceTheCapacity(t, w))
	}
}

func TestBacklogOfTheStartOfASurgeIsRefused(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, w workload) {
		s := newSimulation(t, w, 1, 2, 2000)
		s.runFor(time.Second, 0.4)
		onset := s.runFor(time.Second, 5)
		s.runFor(time.Second, 0)
		assert.Less(t, onset.getLatency(1), 150*time.Millisecond)
		assert.Equal(t, onset.refusalCount, onset.failureCount, "each read is answered or refused")
	})
}

// The refusal of thousands of suspended reads at once delays the other calls of their clients.
func TestSurgeAboveTheUsualRateIsRefusedAsSoonAsItIsMeasured(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, w workload) {
		s := newSimulation(t, w, 2, 2, 10_000)
		s.runFor(5*time.Second, 0.95)
		assert.True(t, s.runFor(150*time.Millisecond, 3).hasSurge)
	})
}

func TestLossOfMostOfTheCapacityForSecondsIsNoSurge(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, w workload) {
		s := newSimulation(t, w, 2, 6, 10_000)
		s.runFor(3*time.Second, 0.8)
		s.getSpeed = func(int) float64 { return 0.2 }
		assert.False(t, s.runFor(2*time.Second, 0.8).hasSurge)
	})
}

func TestSlightOverloadHasABoundedDelay(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, w workload) {
		for _, loadFactor := range []float64{1.02, 1.06, 1.12, 1.24, 1.4, 1.6} {
			s := newSimulation(t, w, 2, 2, 5000)
			overload := s.runFor(20*time.Second, loadFactor)
			s.runFor(time.Second, 0)
			assert.Less(t, overload.getLatency(1), 600*time.Millisecond, "loadFactor %g", loadFactor)
			assert.Less(t, overload.maxStrongLatency, strongLatencyBound, "loadFactor %g", loadFactor)
			assertGoodput(t, s, overload, 20*time.Second)
		}
	})
}

// At 20 times the capacity, the strong reads alone need 40% of it.
func TestSevereOverloadRefusesNoStrongRead(t *testing.T) {
	runWithSeedCounts(t, 0, simulationSeedCount, func(t *testing.T, w workload) {
		for _, loadFactor := range []float64{5, 10, 20} {
			s := newSimulation(t, w, 2, 2, 1000)
			s.runFor(2*time.Second, 0.5)
			overload := s.runFor(15*time.Second, loadFactor)
			s.runFor(simulatedTimeout, 0)
			assert.Positive(t, overload.refusalCount, "loadFactor %g", loadFactor)
			assert.Zero(t, s.strongErrorCount, "loadFactor %g", loadFactor)
			assert.Less(t, overload.maxStrongLatency, strongLatencyBound, "loadFactor %g", loadFactor)
		}
	})
}

// New reads overtake the deferred retries, so only the excess is slow.
func TestOverloadOfSecondsFailsNoRetriedReadAndDelaysOnlyItsExcess(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, w workload) {
		for _, testCase := range []struct {
			duration   time.Duration
			loadFactor float64
		}{{4 * time.Second, 1.5}, {2 * time.Second, 3}, {10 * time.Second, 1.15}} {
			s := newSimulation(t, w, 2, 6, 2000)
			s.hasRetries = true
			s.runFor(time.Second, 0.8)
			overload, recovery := s.runFor(testCase.duration, testCase.loadFactor), s.runFor(25*time.Second, 0.8)
			s.runFor(time.Second, 0)
			assert.Zero(t, overload.failureCount+recovery.failureCount, "%+v", testCase)
			assert.Less(t, overload.getLatency(0.6/testCase.loadFactor), 600*time.Millisecond, "%+v", testCase)
		}
	})
}

func TestGoodputHoldsWhateverTheCostTheNetworkAndTheNumberOfProxies(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, w workload) {
		for _, testCase := range []struct {
			proxyCount, nodeCount int
			capacity              float64
			roundTripTime         time.Duration
		}{{1, 2, 100, time.Millisecond}, {1, 2, 20_000, 40 * time.Millisecond}, {20, 15, 5000, 4 * time.Millisecond}} {
			for _, loadFactor := range []float64{1.3, 3} {
				s := newSimulation(t, w, testCase.proxyCount, testCase.nodeCount, testCase.capacity)
				s.roundTripTime, s.hasRetries = testCase.roundTripTime, true
				s.runFor(2*time.Second, loadFactor)
				duration := time.Duration(40_000/s.capacity) * time.Second
				assertGoodput(t, s, s.runFor(duration, loadFactor), duration)
			}
		}
	})
}

func TestDescheduledNodesKeepTheGoodput(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, w workload) {
		for _, period := range []time.Duration{60 * time.Millisecond, 200 * time.Millisecond} {
			for _, loadFactor := range []float64{1.2, 3} {
				s := newSimulation(t, w, 2, 15, 2000)
				s.descheduleNodes(period)
				assertGoodput(t, s, s.runFor(10*time.Second, loadFactor), 10*time.Second)
			}
		}
	})
}

func TestStallOrBurstOfSecondsRefusesNoRead(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, w workload) {
		s := newSimulation(t, w, 2, 6, 2000)
		periods := []*simulatedPeriod{
			s.runFor(time.Second, 0.8),
			s.runFor(4*time.Second, 1.5),
			s.runFor(12*time.Second, 0.8),
		}
		for _, stall := range []time.Duration{50 * time.Millisecond, 400 * time.Millisecond, 3 * time.Second} {
			s.getSpeed = func(int) float64 { return 0 }
			periods = append(periods, s.runFor(stall, 0.8))
			s.getSpeed = func(int) float64 { return 1 }
			periods = append(periods, s.runFor(5*stall, 0.8))
		}
		// A descheduled client sends the reads of one second at once.
		periods = append(periods, s.runFor(time.Second, 0), s.runFor(simulationStep, 800), s.runFor(5*time.Second, 0.8))
		s.runFor(time.Second, 0)
		for index, period := range periods {
			assert.Zero(t, period.refusalCount+period.failureCount, "period %d", index)
		}
	})
}

func TestBurstOfEightSecondsRefusesNoRead(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, w workload) {
		for _, capacity := range []float64{200, 2000, 10_000} {
			s := newSimulation(t, w, 2, 6, capacity)
			s.runFor(time.Second, 0.8)
			burst, recovery := s.runFor(8*time.Second, 1.3), s.runFor(15*time.Second, 0.8)
			s.runFor(time.Second, 0)
			assert.Zero(
				t,
				burst.refusalCount+burst.failureCount+recovery.refusalCount+recovery.failureCount,
				"capacity %g",
				capacity,
			)
		}
	})
}

func TestShortLossOfMostOfTheCapacityRefusesNoRead(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, w workload) {
		s := newSimulation(t, w, 2, 6, 10_000)
		s.runFor(time.Second, 0.8)
		s.getSpeed = func(int) float64 { return 0.2 }
		slowdown := s.runFor(250*time.Millisecond, 0.8)
		s.getSpeed = func(int) float64 { return 1 }
		recovery := s.runFor(3*time.Second, 0.8)
		assert.Zero(t, slowdown.refusalCount+slowdown.failureCount+recovery.refusalCount)
	})
}

func TestStallOrShortBurstRefusesNoRead(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, w workload) {
		s := newSimulation(t, w, 2, 6, 2000)
		periods := []*simulatedPeriod{
			s.runFor(time.Second, 0.8),
			s.runFor(time.Second, 1.3),
			s.runFor(12*time.Second, 0.8),
		}
		for _, stall := range []time.Duration{50 * time.Millisecond, 400 * time.Millisecond, 3 * time.Second} {
			s.getSpeed = func(int) float64 { return 0 }
			periods = append(periods, s.runFor(stall, 0.8))
			s.getSpeed = func(int) float64 { return 1 }
			periods = append(periods, s.runFor(5*stall, 0.8))
		}
		// A descheduled client sends the reads of one second at once.
		periods = append(periods, s.runFor(time.Second, 0), s.runFor(simulationStep, 800), s.runFor(5*time.Second, 0.8))
		s.runFor(time.Second, 0)
		for index, period := range periods {
			assert.Zero(t, period.refusalCount+period.failureCount, "period %d", index)
		}
	})
}

// If the retries counted as new reads, the surge would last as long as the slight overload.
func TestSlightOverloadAfterASurgeFailsNoRetriedRead(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, w workload) {
		s := newSimulation(t, w, 2, 6, 2000)
		s.hasRetries = true
		s.descheduleNodes(60 * time.Millisecond)
		s.runFor(time.Second, 0.5)
		surge, overload := s.runFor(time.Second, 3), s.runFor(10*time.Second, 1.1)
		s.runFor(10*time.Second, 0.5)
		assert.Positive(t, surge.refusalCount)
		assert.Zero(t, surge.failureCount+overload.failureCount)
	})
}

// The new proxy's first reads wait behind those of the other, so it answers far fewer reads than it gets.
func TestProxyThatStartsDuringABacklogRefusesNoRead(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, w workload) {
		s := newSimulation(t, w, 2, 6, 2000)
		s.activeProxyCount = 1
		s.runFor(4*time.Second, 1.5)
		s.activeProxyCount = 2
		assert.Zero(t, s.runFor(5*time.Second, 1).refusalCount)
	})
}

func TestProxyThatStartsDuringABacklogDetectsNoSurgeAndFailsNoRetriedRead(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, w workload) {
		s := newSimulation(t, w, 2, 6, 2000)
		s.activeProxyCount, s.hasRetries = 1, true
		s.runFor(time.Second, 0.8)
		s.getSpeed = func(int) float64 { return 0 }
		s.runFor(2500*time.Millisecond, 0.8)
		s.getSpeed = func(int) float64 { return 1 }
		s.runFor(time.Second, 0.8)
		s.activeProxyCount = 2
		period := s.runFor(5*time.Second, 1)
		s.runFor(simulatedTimeout, 0)
		assert.False(t, period.hasSurge)
		assert.Zero(t, period.failureCount)
	})
}

// The calls wait in the network or for a descheduled node, so the first answers report a short wait. The new proxy has
// no usual rate, and its default limit answers under half of its reads.
func TestProxyThatRestartsWhileCallsAreSlowRefusesNoRead(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, w workload) {
		for _, roundTripTime := range []time.Duration{30 * time.Millisecond, 400 * time.Millisecond} {
			s := newSimulation(t, w, 8, 6, 12_000)
			s.roundTripTime = 30 * time.Millisecond
			s.runFor(2*time.Second, 0.75)
			s.roundTripTime = roundTripTime
			s.descheduleNodes(60 * time.Millisecond)
			getSpeed := s.getSpeed
			s.getSpeed = func(nodeIndex int) float64 {
				if nodeIndex == 0 {
					return 0.7 * getSpeed(nodeIndex)
				}
				return getSpeed(nodeIndex)
			}
			slowdown := s.runFor(3*time.Second, 0.75)
			s.proxies[0] = &simulatedProxy{}
			restart := s.runFor(3*time.Second, 0.75)
			assert.Zero(t, slowdown.refusalCount+restart.refusalCount, "roundTripTime %v", roundTripTime)
		}
	})
}

func TestLastingOverloadQueuesNoReadUntilItsTimeout(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, w workload) {
		for _, loadFactor := range []float64{1.2, 1.7, 10} {
			s := newSimulation(t, w, 2, 2, 500)
			overload := s.runFor(time.Minute, loadFactor)
			s.runFor(simulatedTimeout, 0)
			assert.Positive(t, overload.refusalCount)
			assert.Equal(t, overload.refusalCount, overload.failureCount, "each admitted read is answered")
			assert.Less(t, overload.getLatency(0.99), simulatedTimeout*3/4)
			assertGoodput(t, s, overload, time.Minute)
		}
	})
}

func TestGoodputHoldsWhenTheCapacityFallsUnderALongQueue(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, w workload) {
		s := newSimulation(t, w, 2, 2, 2000)
		s.runFor(10*time.Second, 1.5)
		s.capacity /= 3
		assertGoodput(t, s, s.runFor(15*time.Second, 1.5), 15*time.Second)
	})
}

func TestProxiesConvergeToEqualLimits(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, w workload) {
		s := newSimulation(t, w, 2, 2, 10_000)
		s.proxies[0].queues[lightRead].limit.offset, s.proxies[1].queues[lightRead].limit.offset = 500, minReadLimit-defaultReadLimit
		s.runFor(5*time.Second, 3)
		assert.InEpsilon(
			t,
			s.proxies[0].queues[lightRead].limit.getCount(),
			s.proxies[1].queues[lightRead].limit.getCount(),
			0.3,
		)
	})
}

func TestLimitReturnsToItsDefaultInABusyProxyOrWithoutDemand(t *testing.T) {
	busy, unused, lowered := concurrencyLimit{500}, concurrencyLimit{500}, concurrencyLimit{-50}
	for range 5000 {
		busy.update(nodeLoad{}, true, busy.getCount(), 100)
		unused.update(nodeLoad{}, false, 1, 0)
		lowered.update(nodeLoad{}, false, 1, 0)
	}
	for _, limit := range []concurrencyLimit{busy, unused, lowered} {
		assert.InDelta(t, defaultReadLimit, limit.getCount(), 1)
	}
}

// holdResponses makes the nodes answer only after release has been called.
func holdResponses(nodes []*mockNode) (release func()) {
	released := make(chan struct{})
	for _, mock := range nodes {
		mock.setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
			<-released
			return response
		})
	}
	return sync.OnceFunc(func() { close(released) })
}

func TestReadsAboveTheLimitWaitInTheProxyAndDelayNoOtherQueue(t *testing.T) {
	const waitingCount = waitingReadsPerTurn - 2
	nodes := startNodes(t, 2)
	collection, other := makeCollection(nodes[:1]), makeCollection(nodes[1:])
	other.Name, other.Collection.Id = "other", 2
	r := newTestReader(t, Config{}, collection)
	r.router.applyRouting(&seguepb.Routing{Collections: []*milvusapi.Collection{collection, other}}, 1)
	queue := &r.router.table.Load().byID[1].queues[lightRead]
	// These turns never end, so the test does not depend on when a silent node counts as unresponsive.
	turns := make([]queueTicket, defaultReadLimit)
	for index := range turns {
		isWaiting, err := queue.addRead(&turns[index], false, readClock(), readClock()+time.Hour)
		require.NoError(t, err)
		require.False(t, isWaiting)
	}
	var clients sync.WaitGroup
	for range waitingCount {
		clients.Go(func() { requireExactCount(t, r, collection) })
	}
	require.Eventually(t, func() bool {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		return queue.waiting.Len() == waitingCount
	}, testTimeout, time.Millisecond)
	requireExactCount(t, r, other)

	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	_, err := r.Count(ctx, collection, milvusapi.ReadOptions{})
	require.ErrorIs(t, err, context.DeadlineExceeded)
	require.Zero(t, nodes[0].requestCount.Load())
	_, err = r.Search(t.Context(), collection, makeSearch(0, maxLightRowCount+1, 3))
	require.NoError(t, err, "a scan has its own queue")

	queue.removeRead(&turns[0], unknownNodeLoad, false, readClock())
	clients.Wait()
	assert.False(t, queue.hasBacklog(readClock()+time.Hour))
	assert.Equal(t, defaultReadLimit-1, queue.runningCount)
	assert.Zero(t, queue.waiting.Len())
}

func TestSurgeOfBoundedReadsRefusesNoStrongRead(t *testing.T) {
	collection := makeCollection(startNodes(t, 1))
	collection.Collection.Shards[0].Log = 1
	r := newTestReader(t, Config{}, collection)
	queue := &r.router.table.Load().byID[1].queues[lightRead]
	for range 2 * defaultReadLimit {
		_, err := queue.addRead(&queueTicket{}, true, readClock(), readClock()+time.Hour)
		require.NoError(t, err)
	}
	queue.rates.isSurge = true
	search := makeSearch(0, 5, 1)
	_, err := r.Search(t.Context(), collection, search)
	require.ErrorIs(t, err, errSurge)
	search.Strong = true
	for range 2 * defaultReadLimit {
		_, err = r.Search(t.Context(), collection, search)
		require.NoError(t, err)
	}
}

func TestOnlyTheFirstAttemptOfARefusedSearchCountsAsAnArrival(t *testing.T) {
	collection := makeCollection(startNodes(t, 1))
	r := newTestReader(t, Config{}, collection)
	queue := &r.router.table.Load().byID[1].queues[lightRead]
	for range defaultReadLimit + defaultReadLimit {
		_, err := queue.addRead(&queueTicket{}, true, readClock(), readClock()+time.Hour)
		require.NoError(t, err)
	}
	queue.rates.isSurge = true
	for _, query := range []float32{1, 2, 3} {
		_, err := r.Search(t.Context(), collection, makeSearch(0, 5, query))
		require.ErrorIs(t, err, errSurge)
		require.ErrorIs(t, err, milvusapi.ErrUnavailable)
	}
	retryError := make(chan error)
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		_, err := r.Search(ctx, collection, makeSearch(0, 5, 2))
		retryError <- err
	}()
	require.Eventually(t, func() bool {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		return queue.waiting.Len() == queue.waiting.undeferredCount+1
	}, testTimeout, time.Millisecond, "the retry is deferred")
	cancel()
	require.ErrorIs(t, <-retryError, context.Canceled)
	assert.Equal(t, 3, queue.rates.current.arrivalCount)
	assert.Zero(t, r.inFlight.GetUsed())
}

func TestSearchThatWaitsWhenASurgeStartsIsRefusedAndItsRetryRecognized(t *testing.T) {
	collection := makeCollection(startNodes(t, 1))
	reader := newTestReader(t, Config{}, collection)
	plan := planSearch(collection, makeSearch(0, 5, 1))
	r, err := reader.admitRead(collection, &plan, &reader.metrics.search, time.Time{})
	require.NoError(t, err)
	r.getQueue().runningCount = defaultReadLimit
	isWaiting, err := r.enterQueue()
	require.NoError(t, err)
	require.True(t, isWaiting)
	r.getQueue().waiting.refuseOldest(1)
	require.ErrorIs(t, r.waitForTurn(t.Context(), r.wake), errSurge)
	assert.True(t, reader.refusedReads.takeHash(r.hashRequest()))
	queue := r.getQueue()
	r.finishRead(errSurge, nil)
	assert.Equal(t, defaultReadLimit, queue.runningCount)
	assert.Zero(t, queue.waiting.Len()+queue.waiting.undeferredCount)
}

func TestReadThatWaitsForAProcessorAfterItsTurnLowersTheLimit(t *testing.T) {
	collection := makeCollection(startNodes(t, 1))
	reader := newTestReader(t, Config{}, collection)
	r, err := reader.admitRead(collection, &readPlan{isCount: true}, &reader.metrics.count, time.Time{})
	require.NoError(t, err)
	queue, other := r.getQueue(), &queueTicket{state: ticketRunning}
	queue.limit.offset = defaultReadLimit
	queue.runningCount = queue.limit.getCount()
	isWaiting, err := r.enterQueue()
	require.NoError(t, err)
	require.True(t, isWaiting)
	queue.removeRead(other, unknownNodeLoad, false, readClock()-maxShortWait)
	require.NoError(t, r.waitForTurn(t.Context(), r.wake))
	earlierOffset := queue.limit.offset
	r.finishRead(context.Canceled, nil)
	assert.Less(t, queue.limit.offset, earlierOffset)
}

func TestReadsOfAShardWithoutReplicasHoldNoTurn(t *testing.T) {
	const readCount = 2 * defaultReadLimit
	nodes := startNodes(t, 1)
	collection := makeCollection(nodes, nil)
	r := newTestReader(t, Config{RetryTimeout: time.Minute}, collection)
	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	for range readCount {
		clients.Go(func() { _, _ = r.Count(ctx, collection, milvusapi.ReadOptions{}) })
	}
	waitForOutages(t, r, 1, readCount-1)
	queue := getLightQueue(r)
	queue.mutex.Lock()
	assert.Zero(t, queue.runningCount+queue.waiting.Len())
	queue.mutex.Unlock()
	key := int64(0)
	for schema.FindShardIndex(collection.GetCollection().GetShards(), encodeKey(key)) != 0 {
		key++
	}
	rows, err := r.Query(ctx, collection, makeKeyLookup(t, key))
	require.NoError(t, err)
	require.Equal(t, 1, rows.Len())
}

func TestBacklogOfANodeLowersTheLimit(t *testing.T) {
	nodes := startNodes(t, 2)
	collection := makeCollection(nodes[:1], nodes[1:])
	r := newTestReader(t, Config{}, collection)
	limit := &r.router.table.Load().byID[1].queues[lightRead].limit
	for _, backlogAge := range []uint32{50, 500} {
		require.Equal(t, defaultReadLimit, limit.getCount())
		nodes[1].setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
			proto.Merge(response, &seguepb.ReadResponse{QueueWaitMs: 50, BacklogAgeMs: backlogAge})
			return response
		})
		for range 80 {
			requireExactCount(t, r, collection)
		}
	}
	require.Equal(t, defaultReadLimit-10, limit.getCount())
}

func TestBacklogLeavesHedgesOnlyToALongSilence(t *testing.T) {
	const startTime = time.Minute
	for _, testCase := range []struct {
		hasBacklog, isHedged bool
		silence              time.Duration
	}{
		{false, true, 0}, {false, true, 200 * time.Millisecond},
		{true, false, 0}, {true, false, 200 * time.Millisecond}, {true, true, 300 * time.Millisecond},
	} {
		mocks := startNodes(t, 2)
		t.Cleanup(holdResponses(mocks))
		collection := makeCollection(mocks)
		reader := newTestReader(t, Config{}, collection)
		r, err := reader.admitRead(collection, &readPlan{isCount: true}, &reader.metrics.count, time.Time{})
		require.NoError(t, err)
		r.resetShards(r.admittedRoute)
		slow, now := r.addCall(r.route.shards[0].nodes[0], startTime), startTime+300*time.Millisecond
		slow.shardIndexes = append(slow.shardIndexes, 0)
		slow.node.callCount.Store(1)
		slow.node.progressTime.Store(int64(now - testCase.silence))
		if testCase.hasBacklog {
			r.getQueue().backlogStart.Store(int64(startTime))
		}
		_, err = r.dispatchCalls(now)
		require.NoError(t, err)
		assert.Equal(t, testCase.isHedged, len(r.calls) == 2, "%+v", testCase)
	}
}

func TestExcessReadIsRefusedOnceItsCollectionHasHalfOfTheReadLimit(t *testing.T) {
	var queue readQueue
	queue.rates.isSteep = true
	tickets := make([]queueTicket, 4*defaultReadLimit)
	for index := range tickets {
		_, err := queue.addRead(&tickets[index], false, 0, time.Minute)
		require.NoError(t, err)
	}
	require.Positive(t, queue.suspended.Len())
	_, err := queue.addRead(&queueTicket{exceedsShare: true}, true, 0, time.Minute)
	require.ErrorIs(t, err, errQueueTooLong)
	assert.Equal(t, ticketRefused, tickets[len(tickets)-1].state)
	assert.Zero(t, queue.suspended.Len())
}
