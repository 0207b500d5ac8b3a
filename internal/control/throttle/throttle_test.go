package throttle

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const mebibyte = 1 << 20

// simulation is a store with foreground load. Above 80% utilization, requests queue.
type simulation struct {
	controller *Controller
	random     *rand.Rand
	// Rates are per second, and capacity is in MiB/s.
	capacity, searchRate, putRate float64
	// searchSlowdown multiplies the search latency, and errorFraction is added to the store's errors.
	searchSlowdown, errorFraction float64
	// The signals that congestion affects.
	affectsSearch, affectsPut, affectsErrors bool
	demand, requiredRate                     float64
	// burstSlowdown multiplies the search latency in one second of ten, if it is not 0.
	burstSlowdown float64
	// hostNoise is the standard deviation of logHostSlowdown, which lasts about a second.
	hostNoise, logHostSlowdown float64
	stepCount                  int
	workerCount                int
	// delayed is the observation that reports have not delivered yet.
	delayed Observation
}

func newSimulation(seed uint64) *simulation {
	return &simulation{
		controller:     NewController(),
		random:         rand.New(rand.NewPCG(seed, 0)),
		capacity:       300,
		searchRate:     2000,
		putRate:        100,
		searchSlowdown: 1,
		affectsSearch:  true,
		affectsPut:     true,
	}
}

// run returns the mean throughput in MiB/s, and the worst search p99 of a 10 s window in milliseconds.
func (s *simulation) run(duration time.Duration) (throughput, worstP99 float64) {
	var steps [][]uint32
	stepCount := int(duration / StepInterval)
	for range stepCount {
		offered := min(s.controller.GetRate()/mebibyte, s.demand)
		used := min(offered, s.capacity)
		overload := max(min(offered/s.capacity, 1.2)-0.8, 0) / 0.2
		next, slowdown := Observation{
			RequiredRate: s.requiredRate * mebibyte,
			WorkerCount:  s.workerCount,
		}, s.searchSlowdown
		var searchLatencies []uint32
		if s.stepCount++; s.burstSlowdown > 0 && s.stepCount%20 < 2 {
			slowdown *= s.burstSlowdown
		}
		if s.hostNoise > 0 {
			s.logHostSlowdown = 0.6*s.logHostSlowdown + 0.8*s.hostNoise*s.random.NormFloat64()
			slowdown *= math.Exp(s.logHostSlowdown)
		}
		for range int(s.searchRate * StepInterval.Seconds()) {
			latency := 2000 * math.Exp(0.4*s.random.NormFloat64()) * slowdown
			if s.affectsSearch {
				latency *= 1 + overload*overload
			}
			searchLatencies = append(searchLatencies, uint32(latency))
		}
		// One step in 20 has a pause that delays 3% of its searches.
		for index := range len(searchLatencies) * 3 / 100 * (s.random.IntN(20) / 19) {
			searchLatencies[index] += 15_000
		}
		for _, latency := range searchLatencies {
			next.SearchLatencies.Add(float64(latency), 1)
		}
		for range int(s.putRate*StepInterval.Seconds() + s.random.Float64()) {
			// The median is 15 ms, and p99 is 120 ms.
			latency := 15_000 * math.Exp(0.894*s.random.NormFloat64())
			if s.affectsPut {
				latency += 60_000 * overload * overload
			}
			next.PutLatencies.Add(latency, 1)
		}
		for range 200 {
			if s.random.Float64() < s.errorFraction || s.affectsErrors && s.random.Float64() < 0.05*overload*overload {
				next.StoreErrors.Add(1, 1)
			} else {
				next.StoreErrors.Add(0, 1)
			}
		}
		// The slowest 1% of a window is above 4 ms.
		steps = append(steps, slices.DeleteFunc(searchLatencies, func(latency uint32) bool { return latency < 4000 }))
		if len(steps) >= 20 && s.searchRate > 0 {
			latencies := slices.Sorted(slices.Values(slices.Concat(steps[len(steps)-20:]...)))
			worstP99 = max(worstP99, float64(latencies[len(latencies)-int(s.searchRate/10)])/1000)
		}
		s.delayed.GrantedBytes, s.delayed.Limited = uint64(
			used*mebibyte*StepInterval.Seconds(),
		), offered < min(
			s.demand,
			s.capacity,
		)
		s.controller.Step(s.delayed)
		s.delayed, throughput = next, throughput+used/float64(stepCount)
	}
	return throughput, worstP99
}

func (s *simulation) startWork() {
	s.run(5 * time.Second)
	s.demand = math.Inf(1)
}

func TestControllerFindsTheSpareBandwidth(t *testing.T) {
	for name, test := range map[string]struct {
		change func(*simulation)
		// The bounds of the mean throughput over 150 s, as shares of the capacity.
		minShare, maxShare float64
	}{
		"searches and writes":  {func(*simulation) {}, 0.65, 0.9},
		"rare writes":          {func(s *simulation) { s.putRate = 5 }, 0.65, 0.9},
		"only PUT latency":     {func(s *simulation) { s.affectsSearch = false }, 0.65, 0.9},
		"only errors":          {func(s *simulation) { s.affectsSearch, s.affectsPut, s.affectsErrors = false, false, true }, 0.65, 0.9},
		"constant error rate":  {func(s *simulation) { s.errorFraction = 0.05 }, 0.65, 0.9},
		"slow store":           {func(s *simulation) { s.capacity = 40 }, 0.6, 0.9},
		"fast store":           {func(s *simulation) { s.capacity = 4096 }, 0.5, 0.9},
		"no foreground":        {func(s *simulation) { s.searchRate, s.putRate = 0, 0 }, 0.95, 1.01},
		"harmless saturation":  {func(s *simulation) { s.affectsSearch, s.affectsPut = false, false }, 0.8, 1.01},
		"no quiet time before": {func(s *simulation) { s.demand = math.Inf(1) }, 0.65, 0.9},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				s := newSimulation(seed)
				test.change(s)
				s.startWork()
				throughput, worstP99 := s.run(150 * time.Second)
				t.Logf(
					"seed %d: %.0f%% of the capacity, worst search p99 %.1f ms",
					seed,
					100*throughput/s.capacity,
					worstP99,
				)
				require.GreaterOrEqual(t, throughput/s.capacity, test.minShare)
				require.LessOrEqual(t, throughput/s.capacity, test.maxShare)
				require.Less(t, worstP99, 8.5, "the worst window without background work has about 5.8 ms")
			}
		})
	}
}

func TestControllerBacksOffWithinTwoSecondsAndRecovers(t *testing.T) {
	for name, disturb := range map[string]func(*simulation){
		"search latency":  func(s *simulation) { s.affectsPut, s.capacity = false, 50 },
		"PUT latency":     func(s *simulation) { s.affectsSearch, s.capacity = false, 50 },
		"constant errors": func(s *simulation) { s.errorFraction = 0.1 },
		"errors": func(s *simulation) {
			s.affectsSearch, s.affectsPut, s.affectsErrors, s.capacity = false, false, true, 50
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(1)
			s.startWork()
			s.run(30 * time.Second)
			rate := s.controller.GetRate()
			disturb(s)
			s.run(2 * time.Second)
			require.Less(t, s.controller.GetRate(), 0.8*rate)
			s.run(10 * time.Second)
			require.Less(t, s.controller.GetRate(), 0.4*rate)
			s.capacity, s.errorFraction = 300, 0
			s.run(25 * time.Second)
			throughput, _ := s.run(30 * time.Second)
			require.Greater(t, throughput, 200.0)
		})
	}
}

func TestNewLeaderDoesNotTakeTheFirstLatenciesForASlowdown(t *testing.T) {
	for seed := range uint64(5) {
		s := newSimulation(seed)
		s.demand, s.requiredRate = math.Inf(1), 8
		s.controller.Step(Observation{GrantedBytes: initialRate, Limited: true})
		throughput, _ := s.run(20 * time.Second)
		t.Logf("seed %d: %.0f MiB/s", seed, throughput)
		require.Greater(t, throughput, 60.0)
	}
}

func TestLatencyWithAnotherCauseBecomesTheBaseline(t *testing.T) {
	s := newSimulation(1)
	s.startWork()
	s.run(30 * time.Second)
	s.searchSlowdown = 3
	throughput, _ := s.run(20 * time.Second)
	t.Logf("%.0f MiB/s in the first 20 s", throughput)
	require.Greater(t, throughput, 100.0)
	throughput, _ = s.run(20 * time.Second)
	require.Greater(t, throughput, 200.0)
}

func TestBurstsOfSlowSearchesDoNotLowerTheRate(t *testing.T) {
	for seed := range uint64(3) {
		s := newSimulation(seed)
		s.burstSlowdown = 4
		s.run(25 * time.Second)
		s.startWork()
		throughput, _ := s.run(150 * time.Second)
		t.Logf("seed %d: %.0f MiB/s", seed, throughput)
		require.Greater(t, throughput, 200.0)
	}
}

func TestNoisyHostDoesNotStarveBackgroundWork(t *testing.T) {
	for _, hostNoise := range []float64{0.1, 0.3, 0.6} {
		for seed := range uint64(5) {
			s := newSimulation(seed)
			s.hostNoise = hostNoise
			s.run(25 * time.Second)
			s.startWork()
			throughput, _ := s.run(150 * time.Second)
			t.Logf("noise %.1f, seed %d: %.0f MiB/s", hostNoise, seed, throughput)
			require.Greater(t, throughput, 150.0)
		}
	}
}

func TestOnlyStoreCongestionLowersTheRateBelowTheRequiredRate(t *testing.T) {
	for name, test := range map[string]struct {
		change                       func(*simulation)
		minThroughput, maxThroughput float64
	}{
		"search latency": {func(s *simulation) { s.affectsPut = false }, 100, 110},
		"PUT latency":    {func(s *simulation) { s.affectsSearch = false }, 70, 99},
		"errors":         {func(s *simulation) { s.affectsSearch, s.affectsPut, s.affectsErrors = false, false, true }, 70, 99},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(1)
			s.capacity, s.requiredRate = 110, 100
			test.change(s)
			s.startWork()
			s.run(20 * time.Second)
			throughput, _ := s.run(100 * time.Second)
			require.GreaterOrEqual(t, throughput, test.minThroughput)
			require.LessOrEqual(t, throughput, test.maxThroughput)
		})
	}
}

func TestPeakOfClientTrafficLowersTheRateOnlyOnce(t *testing.T) {
	for name, getSlowdown := range map[string]func(second int) float64{
		"step":     func(int) float64 { return 4 },
		"ramp":     func(second int) float64 { return 1 + 0.3*float64(second) },
		"triangle": func(second int) float64 { return 5.5 - 0.3*math.Abs(float64(second-15)) },
	} {
		for seed := range uint64(10) {
			s := newSimulation(seed)
			s.capacity = 1000
			s.startWork()
			s.run(10 * time.Second)
			s.demand = s.controller.rate / mebibyte
			meanThroughput := 0.0
			for second := range 30 {
				s.searchSlowdown = getSlowdown(second)
				throughput, _ := s.run(time.Second)
				meanThroughput += throughput / 30
				require.Greater(t, s.controller.rate/mebibyte, 0.7*s.demand, "%s, seed %d", name, seed)
			}
			t.Logf("%s, seed %d: %.2f of the demand", name, seed, meanThroughput/s.demand)
			require.Greater(t, meanThroughput, 0.65*s.demand, "%s, seed %d", name, seed)
		}
	}
}

func TestBucketSharesItsRate(t *testing.T) {
	for name, test := range map[string]struct {
		requestBytes                     uint64
		conversionLimit                  float64
		compactionCount, conversionCount int
	}{
		"conversion gets half":           {mebibyte, math.Inf(1), 500, 500},
		"compaction gets what is left":   {mebibyte, 10 * mebibyte, 900, 100},
		"small requests have a min cost": {1, math.Inf(1), 32_000, 32_000},
	} {
		var bucket Bucket
		start := time.Now()
		bucket.SetRates(start, 100*mebibyte, test.conversionLimit)
		for _, conversion := range []bool{false, true, false, true} {
			bucket.Add(&Request{ByteCount: test.requestBytes, Conversion: conversion})
		}
		grantCounts := map[bool]int{}
		for now := start; now.Sub(start) < 10*time.Second; {
			granted, _, delay := bucket.Grant(now)
			for _, request := range granted {
				grantCounts[request.Conversion]++
				bucket.Add(request)
			}
			now = now.Add(delay)
		}
		require.InDelta(t, test.compactionCount, grantCounts[false], 3, name)
		require.InDelta(t, test.conversionCount, grantCounts[true], 3, name)
	}
}

func TestBucketDoesNotGrantARemovedRequest(t *testing.T) {
	var bucket Bucket
	now, first, second := time.Now(), &Request{ByteCount: 1 << 30}, &Request{ByteCount: 1}
	bucket.SetRates(now, mebibyte, math.Inf(1))
	bucket.Add(first)
	bucket.Add(second)
	granted, _, _ := bucket.Grant(now)
	require.Equal(t, []*Request{first}, granted)
	bucket.Remove(second)
	granted, _, delay := bucket.Grant(now.Add(time.Hour))
	require.Empty(t, granted)
	require.Zero(t, delay)
}
