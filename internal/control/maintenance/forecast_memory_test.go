package maintenance

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/cluster/node"
)

const gibibyte = 1 << 30

func findForecast(result *seguepb.Rehearsal, nodeID string) *seguepb.NodeForecast {
	for _, predicted := range result.GetNodes() {
		if predicted.GetId() == nodeID {
			return predicted
		}
	}
	return nil
}

func TestQueryNodeForecastIncludesARebuildAndGarbage(t *testing.T) {
	for name, test := range map[string]struct {
		limitBytes, liveBytes, objectBytes, minPeakBytes uint64
		isRefused                                        bool
	}{
		"spare memory":                  {64 * gibibyte, 4 * gibibyte, 4 * gibibyte, 7 * gibibyte * 5 / 4, false},
		"no collection since the build": {64 * gibibyte, 3 * gibibyte, 4 * gibibyte, 7 * gibibyte * 5 / 4, false},
		"no memory for the rebuild":     {6 * gibibyte, 4 * gibibyte, 4 * gibibyte, 4 * gibibyte * 6 / 5, false},
		"no memory for garbage":         {gibibyte * 19 / 4, 4 * gibibyte, 4 * gibibyte, 4 * gibibyte * 6 / 5, true},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
				collectionID := c.createCollection("c", 2, noMetric)
				c.insertAndFlush(collectionID, 0, 100)
				c.setResources(node.CapabilityQuery, collectionID, &seguepb.NodeReport{
					MemoryLimitBytes: test.limitBytes, MemoryUsedBytes: test.objectBytes,
					MemoryAvailableBytes: test.limitBytes - test.objectBytes,
					Heap: &seguepb.HeapReport{
						LiveBytes: test.liveBytes, ObjectBytes: test.objectBytes, RebuildBytes: 3 * gibibyte,
					},
				})
				time.Sleep(time.Minute)
				result, err := c.rehearseUpgrade(t.Context(), 0)
				require.NoError(t, err)
				peakBytes := findForecast(result, "query").GetPeakMemoryBytes()
				require.Greater(t, peakBytes, test.minPeakBytes)
				require.Less(t, peakBytes, test.minPeakBytes*5/4)
				require.Equal(t, test.isRefused, len(result.GetShortages()) > 0, result.GetShortages())
			})
		})
	}
}

func TestWorkerForecastIncludesTheTasksThatAShortRehearsalOmits(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 2, noMetric)
		c.insertAndFlush(collectionID, 0, 1000)
		workerIDs := c.setResources(node.CapabilityCompact, collectionID, &seguepb.NodeReport{
			MemoryLimitBytes: 8 * gibibyte, MemoryUsedBytes: gibibyte, MemoryAvailableBytes: 7 * gibibyte,
		})
		time.Sleep(time.Minute)
		result, err := c.manager.RehearseUpgrade(
			t.Context(),
			&seguepb.RehearsalRequest{TargetGeneration: 2, DurationMs: 1},
		)
		require.NoError(t, err)
		require.Greater(t, findForecast(result, workerIDs[0]).GetPeakMemoryBytes(), uint64(gibibyte+1000*testRowBytes))
	})
}

func TestConcurrentTasksRaiseAForecastOnlyUpToTheLimit(t *testing.T) {
	var observed memoryForecast
	for _, loadBytes := range []uint64{gibibyte, 2 * gibibyte, gibibyte, gibibyte} {
		observed.addLoad(loadDemand{totalBytes: loadBytes, essentialBytes: loadBytes})
	}
	observed.observeReport(&seguepb.NodeReport{MemoryUsedBytes: 1, Heap: &seguepb.HeapReport{}})
	require.Greater(t, observed.estimatePeakBytes(3, 0, 64*gibibyte), uint64(5*gibibyte))
	require.Less(t, observed.estimatePeakBytes(3, 0, 64*gibibyte), uint64(6*gibibyte))
	require.EqualValues(t, 3*gibibyte, observed.estimatePeakBytes(3, 0, 3*gibibyte))
	require.Greater(t, observed.estimatePeakBytes(3, 0, 2*gibibyte), uint64(2*gibibyte), "the largest load")
	require.EqualValues(t, 2*gibibyte, observed.estimatePeakBytes(0, 5*gibibyte, 2*gibibyte), "a worker")
}

func TestIndexesThatANodeWouldOmitCauseNoRefusal(t *testing.T) {
	const rowCount, limitBytes = 1000, 1 << 20
	// With this much live heap, 20% of garbage reach the limit, and the budget admits no index.
	fullBytes := memory.GetUsableBytes(limitBytes) * 100 / (100 + memory.MinGCPercent)
	// The key index and the origins of a load take 12 bytes per row, and its deletes at most 5.
	for freeRowBytes, isRefused := range map[uint64]bool{18: false, 11: true} {
		t.Run(fmt.Sprint(freeRowBytes), func(t *testing.T) {
			runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
				collectionID := c.createCollection("c", 1, noMetric)
				c.insertAndFlush(collectionID, 0, rowCount)
				liveBytes := fullBytes - rowCount*freeRowBytes
				c.setResources(node.CapabilityQuery, collectionID, &seguepb.NodeReport{
					MemoryLimitBytes:     limitBytes,
					MemoryUsedBytes:      liveBytes,
					MemoryAvailableBytes: limitBytes - liveBytes,
					Heap:                 &seguepb.HeapReport{LiveBytes: liveBytes, ObjectBytes: liveBytes},
				})
				time.Sleep(time.Minute)
				result, err := c.rehearseUpgrade(t.Context(), 0)
				require.NoError(t, err)
				require.Equal(t, isRefused, len(result.GetShortages()) > 0, result.GetShortages())
				require.GreaterOrEqual(t, findForecast(result, "query").GetPeakMemoryBytes(), uint64(limitBytes))
			})
		})
	}
}
