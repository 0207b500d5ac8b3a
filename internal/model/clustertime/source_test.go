package clustertime

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
)

const hourMs = 3_600_000

func readSourceTime(source *Source) *seguepb.ClusterTime {
	var clock Clock
	clock.SetEstimate(source.GetEstimate())
	return clock.ReadTime()
}

func TestMinorityOfWrongClocksDoesNotMoveTheClusterTime(t *testing.T) {
	for _, errorsMs := range [][]int64{
		{hourMs, 0, 0}, {-hourMs, 0, 0}, {0, hourMs, 0}, {hourMs, 0}, {0, -hourMs}, {hourMs, hourMs, 0, 0, 0},
	} {
		bubble.RunTest(t, func(t *testing.T) {
			source := NewSourceAfterOutage(nil, ReadWallOriginMs())
			for index, errorMs := range errorsMs[1:] {
				source.RecordReading(fmt.Sprint(index), ReadWallOriginMs()+errorMs)
			}
			source.UpdateEstimate("leader", ReadWallOriginMs()+errorsMs[0])
			require.InDelta(t, time.Now().UnixMilli(), readSourceTime(source).GetUnixMs(), 1, errorsMs)
			require.Empty(t, source.GetEstimate().Gaps)
		})
	}
}

func TestCorrectedJumpLeavesNoGap(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		source := NewSourceAfterOutage(nil, ReadWallOriginMs())
		source.UpdateEstimate("leader", ReadWallOriginMs()+hourMs)
		require.Len(t, source.GetEstimate().Gaps, 1)
		time.Sleep(time.Minute)
		source.UpdateEstimate("leader", ReadWallOriginMs())
		require.Empty(t, source.GetEstimate().Gaps)
	})
}

// Every clock jumps at random, and the coordinators restart. No stamp may count as older than it is.
func TestElapsedTimeIsNeverOverestimated(t *testing.T) {
	for seed := range uint64(50) {
		bubble.RunTest(t, func(t *testing.T) {
			random, source := rand.New(rand.NewPCG(seed, 0)), NewSourceAfterOutage(nil, ReadWallOriginMs())
			var errorMs int64
			stampsMs := map[time.Time]int64{}
			for range 100 {
				last := readSourceTime(source)
				stampsMs[time.Now()] = last.GetUnixMs()
				time.Sleep(time.Duration(1+random.IntN(60)) * time.Second)
				// Odd seeds jump only ahead, and so exceed maxGapCount.
				errorMs += random.Int64N(2*hourMs) - int64(1-seed%2)*hourMs
				if random.IntN(4) == 0 {
					source = NewSourceAfterOutage(last, ReadWallOriginMs()+errorMs)
				} else {
					source.UpdateEstimate("leader", ReadWallOriginMs()+errorMs)
				}
				require.LessOrEqual(t, len(source.GetEstimate().Gaps), maxGapCount)
				for writeTime, stampMs := range stampsMs {
					maxAge := time.Since(writeTime)*1001/1000 + 2*maxJitterMs*time.Millisecond
					require.LessOrEqual(t, SubtractElapsed(readSourceTime(source), maxAge, 0), stampMs, "seed %d", seed)
				}
			}
		})
	}
}

func TestGapDelaysARemovalOnlyUntilTheDurationHasElapsedAfterIt(t *testing.T) {
	gaps := []*seguepb.ClockGap{{EndUnixMs: 10 * hourMs, DurationMs: 2 * hourMs, IsOutage: true}}
	require.EqualValues(
		t,
		7*hourMs,
		SubtractElapsed(&seguepb.ClusterTime{UnixMs: 12 * hourMs, Gaps: gaps}, 3*time.Hour, 0),
	)
	require.EqualValues(t, 8*hourMs+hourMs/5,
		SubtractElapsed(&seguepb.ClusterTime{UnixMs: 12 * hourMs, Gaps: gaps}, 3*time.Hour, time.Hour))
	require.EqualValues(
		t,
		10*hourMs,
		SubtractElapsed(&seguepb.ClusterTime{UnixMs: 13 * hourMs, Gaps: gaps}, 3*time.Hour, 0),
	)
}

func TestOutageStopsDelayingRemovalsAfterTenTimesItsLength(t *testing.T) {
	const ttl = 1000 * time.Hour
	for _, isOutage := range []bool{false, true} {
		gaps := []*seguepb.ClockGap{{EndUnixMs: 2000 * hourMs, DurationMs: 2 * hourMs, IsOutage: isOutage}}
		cutoffMs := SubtractElapsed(&seguepb.ClusterTime{UnixMs: 2020 * hourMs, Gaps: gaps}, ttl, time.Second)
		require.Equal(t, isOutage, cutoffMs == 1020*hourMs)
	}
}
