package rollout

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
)

// runWithLoadingNode keeps query0 unready for loadDuration after its restart. getProgress may be nil.
func runWithLoadingNode(
	t *testing.T, procedure func(context.Context, Client, Platform, Options) error,
	loadDuration time.Duration, getProgress func(seconds uint64) uint64,
) (elapsed time.Duration, err error) {
	c := newListingCluster()
	node := c.findNode("query0")
	node.ReplicaCount, node.MemoryUsedBytes = 1, 1
	c.onStatus = func() {
		if restartTime := c.restartTimes["query0"]; !restartTime.IsZero() {
			node.Ready = time.Since(restartTime) > loadDuration
			if getProgress != nil {
				progress := getProgress(uint64(time.Since(restartTime).Seconds()))
				node.RequestCounts = &seguepb.RequestCounts{LoadProgress: &progress}
			}
		}
	}
	err = c.runProcedure(t, c, procedure)
	return time.Since(c.restartTimes["query0"]), err
}

func TestNodeThatDownloadsWithoutMoreMemoryExceedsTheStartTimeout(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		_, err := runWithLoadingNode(t, Upgrade, 20*time.Minute, func(seconds uint64) uint64 { return seconds / 50 })
		require.NoError(t, err)
	})
}

func TestNodeWhoseLoadStopsOrRepeatsHaltsTheUpgrade(t *testing.T) {
	for name, getProgress := range map[string]func(uint64) uint64{
		"stops":   func(seconds uint64) uint64 { return min(seconds, 120) },
		"repeats": func(seconds uint64) uint64 { return seconds % 120 },
	} {
		bubble.RunTest(t, func(t *testing.T) {
			elapsed, err := runWithLoadingNode(t, Upgrade, time.Hour, getProgress)
			require.ErrorContains(
				t,
				err,
				"query0 has joined, and has not become ready or shown progress for 1m0s",
				name,
			)
			require.InDelta(t, 180, elapsed.Seconds(), 5, name)
		})
	}
}

func TestNodeOfAnEarlierReleaseHasMoreTimeToLoad(t *testing.T) {
	for _, procedure := range []func(context.Context, Client, Platform, Options) error{Upgrade, Rollback} {
		bubble.RunTest(t, func(t *testing.T) {
			_, err := runWithLoadingNode(t, procedure, 9*time.Minute, nil)
			require.NoError(t, err)
		})
		bubble.RunTest(t, func(t *testing.T) {
			_, err := runWithLoadingNode(t, procedure, time.Hour, nil)
			require.ErrorContains(t, err, "query0 has joined, and has not become ready or shown progress for 10m0s")
		})
	}
}
