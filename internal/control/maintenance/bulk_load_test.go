package maintenance

import (
	"context"
	"flag"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// The rates are those of journal/measurements/hundred-million-rows.md. A stored key stands for rowsPerKey rows.
const (
	rowsPerKey            = 4000
	loadedRowsPerSecond   = 208_000
	rewriteDurationPerRow = 19 * time.Microsecond
	// trainingDuration is that for 101 million rows.
	trainingDuration = time.Minute
	segmentRowCount  = 116_000
	flushRowCount    = 92_000
)

var sweepsLoads = flag.Bool("sweep-loads", false, "simulate loads of many sizes, and log their costs")

type loadCost struct {
	// rewritesPerRow counts the input rows of all rewrites, including the cancelled ones.
	rewritesPerRow float64
	// indexingDuration is the time from the last write to the end of the last task.
	indexingDuration        time.Duration
	shardCount, maxRunCount int
}

// scaleResult multiplies the counts of a task's result by rowsPerKey, and waits for the task's duration.
func scaleResult(ctx context.Context, task *seguepb.Task, result *seguepb.TaskResult) error {
	result.InputRowCount, result.DroppedRowCount = result.InputRowCount*rowsPerKey, result.DroppedRowCount*rowsPerKey
	for _, segment := range result.GetSegments() {
		segment.RowCount *= rowsPerKey
	}
	for _, file := range result.GetTombstoneFiles() {
		file.TombstoneCount *= rowsPerKey
	}
	if isRewrite(task) {
		syncutil.Sleep(ctx, time.Duration(result.InputRowCount)*rewriteDurationPerRow)
	}
	// The sample, and so the duration, grows with the square root of the row count.
	syncutil.Sleep(
		ctx,
		time.Duration(math.Sqrt(float64(task.GetTrain().GetCollectionRowCount())/101e6)*float64(trainingDuration)),
	)
	return ctx.Err()
}

// scaleReport multiplies the row counts of report by rowsPerKey, and adds the rows outside each shard as dead rows.
func scaleReport(mirror *catalog.Mirror, report *seguepb.NodeReport) {
	for _, shard := range report.GetLogs()[0].GetShards() {
		shard.UnflushedRows *= rowsPerKey
	}
	for _, replica := range report.GetReplicas() {
		replica.LiveRowCount, replica.DeadRowCounts = replica.LiveRowCount*rowsPerKey, map[string]uint64{}
		collectionID, shardID := replica.GetCollectionId(), replica.GetShardId()
		shardRange := schema.FindShard(mirror.GetCollection(collectionID), shardID).GetRange()
		for _, segment := range mirror.GetManifest(collectionID, shardID).GetContents().GetSegments() {
			if hashRange, rowCount := segment.GetRange(), segment.GetRowCount(); !schema.ContainsRange(
				shardRange,
				hashRange,
			) {
				ownCount := rowCount * (shardRange.GetEnd() - shardRange.GetStart()) / (hashRange.End - hashRange.Start)
				replica.DeadRowCounts[segment.GetId()] = rowCount - ownCount
			}
		}
	}
}

// simulateLoad loads rowCount rows into a cluster with 4 compact and 4 index workers, of 3 slots each.
func simulateLoad(t *testing.T, rowCount, shardCount int) (cost loadCost) {
	config := Config{
		FlushBytes:   flushRowCount / rowsPerKey * testRowBytes,
		SegmentBytes: segmentRowCount / rowsPerKey * testRowBytes,
	}
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		c.change(func() {
			c.interceptTask, c.editReport = scaleResult, scaleReport
			for number := 1; number <= 4; number++ {
				for nodeID, capabilities := range map[string][]string{
					fmt.Sprint("data-", number):  {node.CapabilityFlush, node.CapabilityCompact},
					fmt.Sprint("index-", number): {node.CapabilityIndex},
				} {
					c.nodes[nodeID] = &testNode{registration: newRegistration(nodeID, 2, capabilities...)}
					c.nodes[nodeID].registration.CoreCount = 6
				}
			}
		})
		collectionID := c.createCollection("c", shardCount, seguepb.Metric_METRIC_L2)
		const keysPerSecond = loadedRowsPerSecond / rowsPerKey
		for first := 0; first < rowCount/rowsPerKey; first += keysPerSecond {
			c.write(collectionID, makeKeys(first, min(keysPerSecond, rowCount/rowsPerKey-first)), false)
			time.Sleep(time.Second)
			runIDs, lastShard := map[string]bool{}, c.mirror.GetCollection(collectionID).GetShards()[0]
			for _, segment := range c.getContents(collectionID, lastShard.GetId()).GetSegments() {
				runIDs[segment.GetRunId()] = true
			}
			cost.maxRunCount = max(cost.maxRunCount, len(runIDs))
		}
		endTime := time.Now()
		for time.Since(endTime) < cost.indexingDuration+5*time.Minute {
			time.Sleep(5 * time.Second)
			if status := c.manager.GetStorageStatus(); status.GetRunningTaskCount() > 0 ||
				status.GetPendingIndexRowCount() > 0 {
				cost.indexingDuration = time.Since(endTime)
			}
		}
		c.countTasks(func(task *seguepb.Task) bool {
			for _, segment := range task.GetInputs().GetSegments() {
				if isRewrite(task) {
					cost.rewritesPerRow += float64(segment.GetRowCount()) / float64(rowCount)
				}
			}
			return false
		})
		cost.shardCount = len(c.mirror.GetCollection(collectionID).GetShards())
		c.requireExpectedRows(collectionID)
	})
	t.Logf("%d million rows in %d shards: %+v", rowCount/1e6, shardCount, cost)
	return cost
}

func TestALoadThatSplitsItsShardsRewritesEachRowAtMostTwice(t *testing.T) {
	if testing.Short() {
		t.Skip("simulates 15 minutes")
	}
	cost := simulateLoad(t, 101e6, 6)
	require.Equal(t, 12, cost.shardCount)
	require.LessOrEqual(t, cost.rewritesPerRow, 2.0)
	require.Less(t, cost.indexingDuration, 5*time.Minute)
}

func TestLoadCostsOfManySizes(t *testing.T) {
	if !*sweepsLoads {
		t.Skip("needs -sweep-loads")
	}
	for _, size := range [][2]int{
		{10e6, 6}, {20e6, 6}, {35e6, 6}, {50e6, 6}, {70e6, 6}, {101e6, 6}, {150e6, 6}, {250e6, 6}, {250e6, 15}, {255e6, 15}, {520e6, 15},
	} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			require.Less(t, simulateLoad(t, size[0], size[1]).maxRunCount, 100)
		})
	}
}
