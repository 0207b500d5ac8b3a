package health

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func recordSamples(latency *Latency, count, milliseconds int) {
	for range count {
		latency.RecordProbe(time.Duration(milliseconds)*time.Millisecond, true)
	}
}

func listEjected(peers []*Latency, now time.Time) (indexes []int) {
	EjectSlowNodes(peers, 0, now)
	for index, peer := range peers {
		if peer.IsEjected() {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestOnlyAMinorityThatIsMuchSlowerThanItsPeersIsEjected(t *testing.T) {
	for _, test := range []struct{ milliseconds, expected []int }{
		{[]int{1, 51, 1, 1}, []int{1}},
		{[]int{51, 1}, []int{0}},
		{[]int{51}, nil},
		{[]int{1, 20, 1}, nil},
		{[]int{30, 100, 30}, nil},
		{[]int{51, 51, 51, 1}, nil},
		{[]int{51, 1, 80, 1}, []int{2}},
		{[]int{51, 1, 80, 1, 1}, []int{0, 2}},
	} {
		var peers []*Latency
		for index, milliseconds := range test.milliseconds {
			peers = append(peers, &Latency{})
			recordSamples(peers[index], latencySampleCount, milliseconds)
		}
		require.Equal(t, test.expected, listEjected(peers, time.Now()), "%v", test.milliseconds)
	}
}

func TestEjectionNeedsALastingDelayAndOutlastsIt(t *testing.T) {
	peers, now := []*Latency{{}, {}}, time.Now()
	recordSamples(peers[0], latencySampleCount, 1)
	recordSamples(peers[1], latencySampleCount, 1)
	recordSamples(peers[1], latencySampleCount-2, 500)
	require.Empty(t, listEjected(peers, now))
	recordSamples(peers[1], 1, 500)
	require.Equal(t, []int{1}, listEjected(peers, now))
	recordSamples(peers[1], latencySampleCount, 1)
	require.Equal(t, []int{1}, listEjected(peers, now.Add(EjectionDuration-time.Second)))
	require.Empty(t, listEjected(peers[1:], now), "the last node is never ejected")
	require.Empty(t, listEjected(peers, now.Add(EjectionDuration)))
}

// simulateNoise gives three of four peers a delay of 20 to 60 ms for 1 to 5 s, every 4 to 12 s. From faultTime on, the
// last peer has one of 50 ms. It calls check after each probe of 10 minutes.
func simulateNoise(seed uint64, faultTime time.Duration, check func(elapsed time.Duration, ejected []int)) {
	random, startTime := rand.New(rand.NewPCG(seed, 0)), time.Now()
	drawDuration := func(low, high time.Duration) time.Duration {
		return low + time.Duration(random.Int64N(int64(high-low)))
	}
	peers := []*Latency{{}, {}, {}, {}}
	var delayStarts, delayEnds [3]time.Duration
	for elapsed := time.Duration(0); elapsed < 10*time.Minute; elapsed += LatencyProbeInterval {
		for index, peer := range peers {
			roundTrip := drawDuration(2*time.Millisecond, 6*time.Millisecond)
			if index < len(delayEnds) && elapsed >= delayEnds[index] {
				delayStarts[index] = elapsed + drawDuration(4*time.Second, 12*time.Second)
				delayEnds[index] = delayStarts[index] + drawDuration(time.Second, 5*time.Second)
			}
			if index < len(delayEnds) && elapsed >= delayStarts[index] {
				roundTrip += drawDuration(20*time.Millisecond, 60*time.Millisecond)
			} else if index == len(delayEnds) && elapsed >= faultTime {
				roundTrip += 50 * time.Millisecond
			}
			peer.RecordProbe(roundTrip, true)
		}
		check(elapsed, listEjected(peers, startTime.Add(elapsed)))
	}
}

func TestShortDelaysOfSeveralNodesDoNotAlternateTheEjection(t *testing.T) {
	for seed := range uint64(10) {
		var previous []int
		ejectionCount := 0
		simulateNoise(seed, time.Hour, func(_ time.Duration, ejected []int) {
			if len(ejected) > 0 && !slices.Equal(ejected, previous) {
				ejectionCount++
			}
			previous = ejected
		})
		require.LessOrEqual(t, ejectionCount, 2, "seed %d", seed)
	}
}

func TestLastingDelayIsEjectedAmongShortOnes(t *testing.T) {
	for seed := range uint64(10) {
		simulateNoise(seed, time.Minute, func(elapsed time.Duration, ejected []int) {
			// No node is slow while two of its three peers are delayed too, which can restart the period.
			if elapsed >= time.Minute+20*time.Second {
				require.Equal(t, []int{3}, ejected, "seed %d after %s", seed, elapsed)
			}
		})
	}
}

func TestEjectionMovesOnlyToAMuchSlowerNode(t *testing.T) {
	peers, now := []*Latency{{}, {}, {}, {}}, time.Now()
	for index, milliseconds := range []int{50, 1, 1, 1} {
		recordSamples(peers[index], latencySampleCount, milliseconds)
	}
	require.Equal(t, []int{0}, listEjected(peers, now))
	recordSamples(peers[1], latencySampleCount, 80)
	require.Equal(t, []int{0}, listEjected(peers, now.Add(time.Second)))
	recordSamples(peers[1], latencySampleCount, 300)
	require.Equal(t, []int{1}, listEjected(peers, now.Add(2*time.Second)))
}
