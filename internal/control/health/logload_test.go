package health

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// listMoveTimes simulates a log on two nodes for an hour, and returns when it has moved. Its owner has a delay if
// isSlowOwner. Like a move for balance, it returns to the first node whenever that is admitted.
func listMoveTimes(isSlowOwner [2]bool) (moveTimes []time.Duration) {
	peers, startTime, ownerIndex := []*Latency{{}, {}}, time.Now(), 0
	var load LogLoad
	for elapsed := time.Duration(0); elapsed < time.Hour; elapsed += LatencyProbeInterval {
		now, owner := startTime.Add(elapsed), peers[ownerIndex]
		recordSamples(owner, 1, map[bool]int{true: 50, false: 1}[isSlowOwner[ownerIndex]])
		recordSamples(peers[1-ownerIndex], 1, 1)
		load.ExcuseOwner(owner, now)
		EjectSlowNodes(peers, 0, now)
		if owner.IsEjected() {
			load.RecordEjection(owner, now)
		} else if ownerIndex == 0 || peers[0].IsEjected() || load.PreventsBalancing(now) {
			continue
		}
		ownerIndex, moveTimes = 1-ownerIndex, append(moveTimes, elapsed)
	}
	return moveTimes
}

func TestLogThatSlowsEveryOwnerStaysTwiceAsLongAfterEachMove(t *testing.T) {
	moveTimes, expectedHold := listMoveTimes([2]bool{true, true}), minLogHold
	// At the end of a hold, the log moves for balance or its owner is ejected.
	require.LessOrEqual(t, len(moveTimes), 12)
	var holds []time.Duration
	for index, moveTime := range moveTimes[1:] {
		if duration := moveTime - moveTimes[index]; duration > handoverTimeout {
			holds = append(holds, duration)
		}
	}
	require.Len(t, holds, 5)
	for _, hold := range holds {
		require.InDelta(t, expectedHold.Seconds(), hold.Seconds(), handoverTimeout.Seconds())
		expectedHold = min(2*expectedHold, maxLogHold)
	}
}

func TestNodeThatIsSlowAgainAtEachReturnIsEjectedTwiceAsLong(t *testing.T) {
	moveTimes := listMoveTimes([2]bool{true, false})
	for index, expected := range []time.Duration{1, 2, 4, 8, 8} {
		require.InDelta(
			t,
			(expected * EjectionDuration).Seconds(),
			(moveTimes[2*index+1] - moveTimes[2*index]).Seconds(),
			1,
		)
		require.Less(t, moveTimes[2*index+2]-moveTimes[2*index+1], 3*time.Second, "its own earlier delay is no excuse")
	}
}
