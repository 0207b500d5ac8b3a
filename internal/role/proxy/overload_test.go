package proxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// queueSimulation is a server with one FIFO queue behind an overloadController, in steps of 1 ms.
type queueSimulation struct {
	controller overloadController
	now        time.Duration
	roundTrip  time.Duration
	// queue holds the arrival times.
	queue []time.Duration
}

type simulationResult struct {
	completedCount, refusedCount, refusedStrongCount int
	maxDelay                                         time.Duration
}

// runFor offers one strong read per step, and arrivalCount reads in all.
func (s *queueSimulation) runFor(duration time.Duration, arrivalCount, serviceCount int) (result simulationResult) {
	for end := s.now + duration; s.now < end; s.now += time.Millisecond {
		for index := range arrivalCount {
			isStrong := index == arrivalCount-1
			if s.controller.canAdmit(int64(len(s.queue)), isStrong) {
				s.queue = append(s.queue, s.now)
				continue
			}
			s.controller.recordRefusal(s.now)
			if result.refusedCount++; isStrong {
				result.refusedStrongCount++
			}
		}
		for range min(serviceCount, len(s.queue)) {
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
	simulation.runFor(4*time.Second, 60, 20)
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

func TestSheddingEndsAlthoughTheRoundTripExceedsTheTargetDelay(t *testing.T) {
	simulation := queueSimulation{roundTrip: 4 * targetDelay}
	simulation.runFor(time.Minute, 10, 20)
	assert.Positive(t, simulation.runFor(5*time.Second, 60, 20).refusedCount)
	simulation.runFor(3*time.Second, 10, 20)
	assert.False(t, simulation.controller.isShedding())
}

func TestWriteIsRefusedOnlyBehindALargeAndOldQueue(t *testing.T) {
	var queue writeQueue
	oldest := queue.tryAddWrite(0, 0)
	assert.NotNil(t, queue.tryAddWrite(maxWriteAge, 10*minQueuedWriteBytes), "a burst")
	assert.NotNil(t, queue.tryAddWrite(2*maxWriteAge, minQueuedWriteBytes), "a stall")
	assert.Nil(t, queue.tryAddWrite(2*maxWriteAge, 2*minQueuedWriteBytes))
	queue.removeWrite(oldest)
	assert.NotNil(t, queue.tryAddWrite(2*maxWriteAge, 2*minQueuedWriteBytes))
}
