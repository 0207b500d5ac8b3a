package scheduler

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
)

func TestQueueRefusesTasksThatASlowDeviceWouldDelayBeyondTheirDeadline(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		const deviceTime, timeout = 20 * time.Millisecond, 2 * time.Second
		const capacityPerSecond = suspendedTasksPerSlot * int(time.Second/deviceTime)
		node := New(t.Context(), 1)
		var timelyCount, lateCount atomic.Int64
		// The offered load is twice the capacity, for 10 s.
		for range 20 * capacityPerSecond {
			task := &Task{Output: nopFlusher{}, CollectionID: 1, Deadline: node.ReadClock() + timeout}
			task.Work = funcWork{finish: func(bool) {}, execute: func() {
				if task.RunBlocking(func() { time.Sleep(deviceTime) }); node.ReadClock() < task.Deadline {
					timelyCount.Add(1)
				} else {
					lateCount.Add(1)
				}
			}}
			node.Submit(task, node.ReadClock())
			node.StartWorkers()
			time.Sleep(time.Second / time.Duration(2*capacityPerSecond))
		}
		time.Sleep(time.Minute)
		require.Zero(t, lateCount.Load())
		require.GreaterOrEqual(t, timelyCount.Load(), int64(9*capacityPerSecond))
	})
}
