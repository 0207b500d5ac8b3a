package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOverloadIsShedAtFullThroughputAndLowDelayAndEndsByItself(t *testing.T) {
	s := newSimulation(1)
	s.runFor(8*time.Second, 60, 20)
	overloaded := s.runFor(5*time.Second, 60, 20)
	assert.Equal(t, 5000*20, overloaded.completedCount)
	assert.LessOrEqual(t, overloaded.getDelay(1), 10*time.Millisecond)
	assert.Zero(t, overloaded.refusedStrongCount)

	s.runFor(2*targetDelay, 10, 20)
	assert.Zero(t, s.runFor(sheddingTimeout, 10, 20).refusedCount)
	assert.Empty(t, s.nodes[0].collections, "no state outlives the backlog")
}

// With a rank per node instead of per read, few reads would be answered by all six shards.
func TestSurgeOverSixShardsKeepsItsGoodputAndLatencyFromItsStart(t *testing.T) {
	s := newSimulation(6)
	s.hasRandomCosts = true
	s.runFor(time.Second, 2, 5)
	surge := s.runFor(10*time.Second, 15, 5)
	assert.Greater(t, surge.completedCount, 10_000*5*9/10)
	assert.Less(t, surge.getDelay(0.99), 50*time.Millisecond)
}

func TestStallOrBurstAtNormalLoadRefusesNoRead(t *testing.T) {
	s := newSimulation(1)
	for range 5 {
		assert.Zero(t, s.runFor(time.Second, 10, 20).refusedCount)
		assert.Zero(t, s.runFor(400*time.Millisecond, 10, 0).refusedCount)
		assert.Zero(t, s.runFor(time.Second, 10, 20).refusedCount)
		assert.Zero(t, s.runFor(time.Second, 22, 20).refusedCount)
	}
}

func TestSevereOverloadQueuesNoReadUntilItsTimeout(t *testing.T) {
	s := newSimulation(1)
	s.runFor(2*time.Second, 1, 2)
	overloaded := s.runFor(10*time.Second, 20, 2)
	assert.Less(t, overloaded.getDelay(1), 200*time.Millisecond)
	assert.InDelta(t, 10_000*20, overloaded.completedCount+overloaded.refusedCount, 10*20)
}

func TestBacklogThatDrainsSlowlyRefusesNoRead(t *testing.T) {
	s := newSimulation(1)
	for _, arrivalCount := range []int{16, 30} {
		// A stall, or a burst at 1.5 times the capacity.
		assert.Zero(t, s.runFor(time.Second, arrivalCount, arrivalCount/30*20).refusedCount)
		assert.Zero(t, s.runFor(9*time.Second, 16, 20).refusedCount)
		assert.Empty(t, s.nodes[0].collections)
	}
}

func TestSheddingEndsWhenTheCapacityReturns(t *testing.T) {
	s := newSimulation(1)
	s.runFor(time.Second, 16, 20)
	assert.Positive(t, s.runFor(15*time.Second, 16, 8).refusedCount)
	s.runFor(sheddingTimeout, 16, 20)
	assert.Zero(t, s.runFor(6*time.Second, 16, 20).refusedCount)
}

func TestSheddingEndsAlthoughRetriesArriveInGroups(t *testing.T) {
	s := newSimulation(1)
	assert.Positive(t, s.runFor(8*time.Second, 60, 20).refusedCount)
	s.runFor(sheddingTimeout, 16, 20)
	// The SDKs' backoff has no jitter, so reads that were refused together return together.
	for range 8 {
		assert.Zero(t, s.runFor(300*time.Millisecond, 16, 20).refusedCount)
		assert.Zero(t, s.runFor(time.Millisecond, 500, 20).refusedCount)
	}
}

func TestSheddingContinuesInAModerateOverload(t *testing.T) {
	s := newSimulation(1)
	s.runFor(8*time.Second, 26, 20)
	assert.LessOrEqual(t, s.runFor(10*time.Second, 26, 20).getDelay(1), 15*time.Millisecond)
}

func TestSlightOverloadHasABoundedDelayAndRefusesNoStrongRead(t *testing.T) {
	for arrivalCount := 51; arrivalCount <= 62; arrivalCount++ {
		result := newSimulation(1).runFor(20*time.Second, arrivalCount, 50)
		assert.Less(t, result.getDelay(1), 600*time.Millisecond, "arrivalCount %d", arrivalCount)
		assert.Zero(t, result.refusedStrongCount, "arrivalCount %d", arrivalCount)
	}
}

func TestSevereOverloadRefusesNoStrongRead(t *testing.T) {
	for _, arrivalCount := range []int{100, 200, 400} {
		s := newSimulation(1)
		s.runFor(2*time.Second, 10, 20)
		assert.Zero(t, s.runFor(15*time.Second, arrivalCount, 20).refusedStrongCount, "arrivalCount %d", arrivalCount)
	}
}

func TestOverloadOfOnlyStrongReadsIsShed(t *testing.T) {
	s := newSimulation(1)
	s.areAllStrong = true
	s.runFor(12*time.Second, 60, 20)
	assert.LessOrEqual(t, s.runFor(5*time.Second, 60, 20).getDelay(1), 15*time.Millisecond)
}

func TestSheddingEndsWhileHeavyReadsContinue(t *testing.T) {
	for _, clientCount := range []int{8, 48, 80, 256} {
		s := newSimulation(1)
		s.areAllBounded = true
		s.runFor(2*time.Second, 1, 2)
		s.idleHeavyClientCount = clientCount
		assert.Positive(t, s.runFor(3*time.Second, 4, 2).refusedCount, "clientCount %d", clientCount)
		assert.Less(t, s.runFor(15*time.Second, 1, 2).refusedCount, 5000, "clientCount %d", clientCount)
		recovered := s.runFor(5*time.Second, 1, 2)
		assert.Zero(t, recovered.refusedCount, "clientCount %d", clientCount)
		assert.Equal(t, 5000, recovered.heavyCount, "clientCount %d", clientCount)
	}
}
