package throttle

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runWithNoise returns the seconds for totalMiB. About every 12 s, searches take twice as long for 0.5 to 4 s.
func (s *simulation) runWithNoise(seed uint64, totalMiB float64) (seconds float64) {
	random, noisyStepCount := rand.New(rand.NewPCG(seed, 1)), 0
	for ; totalMiB > 0; seconds += StepInterval.Seconds() {
		if noisyStepCount--; noisyStepCount < 0 && random.IntN(24) == 0 {
			noisyStepCount = 1 + random.IntN(8)
		}
		if s.searchSlowdown = 1; noisyStepCount > 0 {
			s.searchSlowdown = 2
		}
		throughput, _ := s.run(StepInterval)
		totalMiB -= throughput * StepInterval.Seconds()
	}
	return seconds
}

func TestNoiseAtASteadyThroughputCostsLittle(t *testing.T) {
	const demand, seedCount, idealSeconds = 1000, 20, 200
	meanSeconds := 0.0
	for seed := range uint64(seedCount) {
		s := newSimulation(seed)
		s.capacity, s.searchRate, s.demand = math.Inf(1), 400, demand
		s.run(time.Minute)
		meanSeconds += s.runWithNoise(seed, demand*idealSeconds) / seedCount
	}
	t.Logf("%.0f s", meanSeconds)
	require.Less(t, meanSeconds, 1.17*idealSeconds)
}

func TestSlowStartScalesWithTheWorkers(t *testing.T) {
	for _, workerCount := range []int{2, 16} {
		s := newSimulation(1)
		s.capacity, s.workerCount = math.Inf(1), workerCount
		s.run(30 * time.Second)
		require.EqualValues(t, workerCount*initialWorkerRate, s.controller.GetRate())
		s.demand = math.Inf(1)
		s.run(7 * time.Second)
		require.Greater(t, s.controller.GetRate(), float64(workerCount*slowStartWorkerRate))
	}
}

func TestSlowStartReturnsToAHarmlessThroughputAfterAnIdlePeriod(t *testing.T) {
	s := newSimulation(1)
	s.capacity, s.demand = math.Inf(1), 1000
	s.run(time.Minute)
	s.demand = 0
	s.run(time.Minute)
	require.EqualValues(t, initialRate, s.controller.GetRate())
	s.demand = 1000
	s.run(20 * time.Second)
	require.Greater(t, s.controller.GetRate()/mebibyte, s.demand)
}

func TestSlowStartKeepsTheWorstWindow(t *testing.T) {
	for seed := range uint64(5) {
		s := newSimulation(seed)
		s.workerCount = 4
		s.startWork()
		for range 2 {
			s.demand = math.Inf(1)
			_, worstP99 := s.run(time.Minute)
			require.Less(t, worstP99, 8.5)
			s.demand = 0
			s.run(time.Minute)
		}
	}
}

func TestIdleRateStaysBelowARepeatedSlowdown(t *testing.T) {
	s := newSimulation(1)
	s.capacity, s.workerCount = 100, 16
	s.startWork()
	s.run(time.Minute)
	s.demand = 0
	s.run(time.Minute)
	require.Less(t, s.controller.GetRate()/mebibyte, 0.8*s.capacity)
}
