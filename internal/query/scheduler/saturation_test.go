package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
)

func TestLoadDoesNotPauseForItsOwnThreads(t *testing.T) {
	require.False(t, isSaturatedByOthers(7, 5, 5), "a load and two other threads on a machine with 5 processors")
	require.True(t, isSaturatedByOthers(7, 0, 5))
	require.True(t, isSaturatedByOthers(26, 5, 32), "a load beside other nodes")
	require.False(t, isSaturatedByOthers(20, 5, 32))
}

func TestSchedulerIsSaturatedWithinASecondOfFullSlots(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		node := New(t.Context(), 4)
		for _, clientCount := range []int{0, 2, 8, 0} {
			clients := startClients(node, clientCount, Task{}, time.Millisecond)
			time.Sleep(time.Second)
			isSaturated := node.IsSaturated()
			clients.stopClients()
			time.Sleep(time.Minute)
			require.Equal(t, clientCount == 8, isSaturated, "clientCount %d", clientCount)
		}
	})
}
