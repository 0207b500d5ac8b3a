package proxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// queueSimulation is a server with one FIFO queue behind an overloadController, in steps of 1 ms.
type queueSimulation struct {
	controller                  overloadController
	now                         time.Duration
	roundTrip                   time.Duration
	areAllStrong, areAllBounded bool
	// idleHeavyClientCount counts the closed-loop clients that are about to send a strong heavyRead.
	idleHeavyClientCount int
	// queue holds the arrival times.
	queue []time.Duration
}

// heavyArrivalTime marks a heavyRead, which records no delay.
const heavyArrivalTime = -time.Hour

type simulationResult struct {
	completedCount, refusedCount, refusedStrongCount int
	maxDelay                                         time.Duration
}

func (s *queueSimulation) startHeavyReads() {
	for ; s.idleHeavyClientCount > 0; s.idleHeavyClientCount-- {
		if s.controller.readWeight.Store(int64(len(s.queue))); !s.controller.canAdmit(true) {
			return
		}
		s.queue = append(s.queue, heavyArrivalTime)
	}
}

// runFor offers one strong read per step, and arrivalCount reads in all.
func (s *queueSimulation) runFor(duration time.Duration, arrivalCount, serviceCount int) (result simulationResult) {
	for end := s.now + duration; s.now < end; s.now += time.Millisecond {
		s.startHeavyReads()
		for index := range arrivalCount {
			isStrong := s.areAllStrong || !s.areAllBounded && index == arrivalCount-1
			if s.controller.readWeight.Store(int64(len(s.queue))); s.controller.canAdmit(isStrong) {
				s.queue = append(s.queue, s.now)
				continue
			}
			s.controller.recordRefusal(s.now)
			if result.refusedCount++; isStrong {
				result.refusedStrongCount++
			}
		}
		for range min(serviceCount, len(s.queue)) {
			if s.queue[0] == heavyArrivalTime {
				s.queue, s.idleHeavyClientCount = s.queue[1:], s.idleHeavyClientCount+1
				continue
			}
			delay := s.now - s.queue[0]
			if delay < s.roundTrip {
				break
			}
			s.controller.recordDelay(s.now, delay)
			s.queue, result.completedCount, result.maxDelay = s.queue[1:], result.completedCount+1, max(result.maxDelay, delay)
		}
	}
	return result
}

func TestOverloadIsShedAtFullThroughputAndLowDelayAndEndsByItself(t *testing.T) {
	var simulation queueSimulation
	simulation.runFor(8*time.Second, 60, 20)
	overloaded := simulation.runFor(5*time.Second, 60, 20)
	assert.Equal(t, 5000*20, overloaded.completedCount)
	assert.LessOrEqual(t, overloaded.maxDelay, 2*targetDelay)
	assert.Zero(t, overloaded.refusedStrongCount)

	simulation.runFor(2*time.Second, 10, 20)
	assert.False(t, simulation.controller.isShedding())
}

func TestStallOrBurstAtNormalLoadRefusesNoRead(t *testing.T) {
	var simulation queueSimulation
	for range 5 {
		assert.Zero(t, simulation.runFor(time.Second, 10, 20).refusedCount)
		assert.Zero(t, simulation.runFor(400*time.Millisecond, 10, 0).refusedCount)
		assert.Zero(t, simulation.runFor(time.Second, 10, 20).refusedCount)
		assert.Zero(t, simulation.runFor(time.Second, 22, 20).refusedCount)
	}
}

func TestSevereOverloadQueuesNoReadUntilItsTimeout(t *testing.T) {
	var simulation queueSimulation
	simulation.runFor(2*time.Second, 1, 2)
	assert.Less(t, simulation.runFor(10*time.Second, 20, 2).maxDelay, 2*maxBacklog)
}

func TestBacklogThatDrainsSlowlyRefusesNoRead(t *testing.T) {
	var simulation queueSimulation
	for _, arrivalCount := range []int{16, 30} {
		// A stall, or a burst at 1.5 times the capacity.
		assert.Zero(t, simulation.runFor(time.Second, arrivalCount, arrivalCount/30*20).refusedCount)
		assert.Zero(t, simulation.runFor(9*time.Second, 16, 20).refusedCount)
		assert.Empty(t, simulation.queue)
	}
}

func TestSheddingKeepsTheThroughputIfNoLimitAchievesTheTargetDelay(t *testing.T) {
	simulation := queueSimulation{roundTrip: 10 * targetDelay}
	simulation.runFor(15*time.Second, 60, 20)
	overloaded := simulation.runFor(10*time.Second, 60, 20)
	assert.Greater(t, overloaded.completedCount, 10_000*20*3/4)
	assert.Less(t, overloaded.maxDelay, standingDelay)

	simulation.runFor(5*time.Second, 12, 20)
	assert.False(t, simulation.controller.isShedding())
}

func TestSheddingEndsWhenTheCapacityReturnsOnABusyHost(t *testing.T) {
	var simulation queueSimulation
	simulation.runFor(time.Second, 16, 20)
	simulation.roundTrip = 6 * targetDelay
	simulation.runFor(15*time.Second, 16, 8)
	assert.True(t, simulation.controller.isShedding())

	simulation.runFor(6*time.Second, 16, 20)
	assert.False(t, simulation.controller.isShedding())
}

func TestSheddingEndsAlthoughTheRoundTripExceedsTheTargetDelay(t *testing.T) {
	simulation := queueSimulation{roundTrip: 4 * targetDelay}
	simulation.runFor(time.Minute, 10, 20)
	assert.Positive(t, simulation.runFor(5*time.Second, 60, 20).refusedCount)
	simulation.runFor(3*time.Second, 10, 20)
	assert.False(t, simulation.controller.isShedding())
}

func TestSheddingEndsAlthoughRetriesArriveInGroups(t *testing.T) {
	var simulation queueSimulation
	assert.Positive(t, simulation.runFor(8*time.Second, 60, 20).refusedCount)
	// The SDKs' backoff has no jitter, so reads that were refused together return together.
	var group simulationResult
	for range 8 {
		simulation.runFor(300*time.Millisecond, 16, 20)
		group = simulation.runFor(time.Millisecond, 500, 20)
	}
	assert.Zero(t, group.refusedCount)
}

func TestSheddingContinuesInAModerateOverload(t *testing.T) {
	var simulation queueSimulation
	simulation.runFor(8*time.Second, 26, 20)
	assert.LessOrEqual(t, simulation.runFor(10*time.Second, 26, 20).maxDelay, 3*targetDelay)
}

func TestSlightOverloadHasABoundedDelayAndRefusesNoStrongRead(t *testing.T) {
	for arrivalCount := 51; arrivalCount <= 62; arrivalCount++ {
		var simulation queueSimulation
		result := simulation.runFor(20*time.Second, arrivalCount, 50)
		assert.Less(t, result.maxDelay, 600*time.Millisecond, "arrivalCount %d", arrivalCount)
		assert.Zero(t, result.refusedStrongCount, "arrivalCount %d", arrivalCount)
	}
}

func TestSevereOverloadRefusesNoStrongRead(t *testing.T) {
	for _, arrivalCount := range []int{100, 200, 400} {
		var simulation queueSimulation
		simulation.runFor(2*time.Second, 10, 20)
		assert.Zero(t, simulation.runFor(15*time.Second, arrivalCount, 20).refusedStrongCount, "arrivalCount %d", arrivalCount)
	}
}

func TestOverloadOfOnlyStrongReadsIsShed(t *testing.T) {
	simulation := queueSimulation{areAllStrong: true}
	simulation.runFor(12*time.Second, 60, 20)
	assert.LessOrEqual(t, simulation.runFor(5*time.Second, 60, 20).maxDelay, 3*targetDelay)
}

func TestSheddingEndsWhileStrongHeavyReadsContinue(t *testing.T) {
	for _, clientCount := range []int{8, 48, 80} {
		simulation := queueSimulation{areAllBounded: true}
		simulation.runFor(2*time.Second, 1, 2)
		simulation.idleHeavyClientCount = clientCount
		assert.Positive(t, simulation.runFor(3*time.Second, 4, 2).refusedCount, "clientCount %d", clientCount)
		assert.Less(t, simulation.runFor(15*time.Second, 1, 2).refusedCount, 5000, "clientCount %d", clientCount)
		assert.Zero(t, simulation.runFor(5*time.Second, 1, 2).refusedCount, "clientCount %d", clientCount)
	}
}

func TestWriteIsRefusedOnlyBehindALargeAndOldQueue(t *testing.T) {
	var queue writeQueue
	queue.tryAddWrite(0, 0)
	assert.NotNil(t, queue.tryAddWrite(maxWriteAge, 10*maxStalledWriteBytes), "a burst")
	assert.NotNil(t, queue.tryAddWrite(2*maxWriteAge, maxStalledWriteBytes), "a stall")
	assert.Nil(t, queue.tryAddWrite(2*maxWriteAge, 2*maxStalledWriteBytes))
}

func TestWriteLimitFollowsTheDurationOfWritesAndEndsByItself(t *testing.T) {
	var queue writeQueue
	slow, now := queue.tryAddWrite(0, 0), 2*maxWriteAge
	assert.Nil(t, queue.tryAddWrite(now, 2*maxStalledWriteBytes))
	queue.removeWrite(slow, now, 4*maxStalledWriteBytes)
	assert.Nil(t, queue.tryAddWrite(now, 2*minWriteLimitBytes), "a slow write lowers the limit")
	queue.removeWrite(queue.tryAddWrite(now, 0), now, 4*minWriteLimitBytes)
	assert.NotNil(t, queue.tryAddWrite(now, 2*minWriteLimitBytes), "a fast write raises it")
	assert.NotNil(t, queue.tryAddWrite(now+2*writeSheddingTimeout, maxStalledWriteBytes))
}
