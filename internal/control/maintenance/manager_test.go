package maintenance

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/jobs"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/storage/wal"
)

const (
	noMetric    = seguepb.Metric_METRIC_UNSPECIFIED
	segmentRows = 100
)

// newTestConfig has no grace period, so that no test can depend on one.
func newTestConfig() Config {
	return Config{
		FlushBytes:      50 * testRowBytes,
		SegmentBytes:    segmentRows * testRowBytes,
		MinTrainingRows: 200,
		GracePeriod:     -1,
	}
}

func runWithCluster(t *testing.T, config Config, test func(t *testing.T, c *testCluster)) {
	t.Parallel()
	bubble.RunTest(t, func(t *testing.T) { test(t, newTestCluster(t, config)) })
}

func (c *testCluster) isConverted() bool { return c.manager.GetStorageStatus().GetConverted() }

func (c *testCluster) listOldKeys() []string {
	return slices.DeleteFunc(
		c.listKeys(catalog.CollectionsPrefix),
		func(key string) bool { return !strings.HasSuffix(key, ".v1") || strings.Contains(key, "codebook") },
	)
}

func TestShardFlushesByVolumeAndByAgeAndTheLogIsTrimmed(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		c.write(collectionID, makeKeys(0, 60), false)
		c.waitUntil(
			time.Second,
			"flush by volume",
			func() bool { return c.getContents(collectionID, 1).GetFlushSequence() == 2 },
		)
		c.write(collectionID, makeKeys(60, 5), false)
		time.Sleep(55 * time.Second)
		require.EqualValues(t, 2, c.getContents(collectionID, 1).GetFlushSequence())
		require.EqualValues(t, 2, c.getTrimPoint())
		c.waitUntil(20*time.Second, "flush by age", func() bool { return c.getTrimPoint() == 3 })
		require.Equal(t, []string{"data-1", "data-1"}, c.taskNodeIDs, "the log's owner flushes")
		c.requireExpectedRows(collectionID)
	})
}

func TestPipelinedFlushesCommitInOrderAndRestartAfterAFailure(t *testing.T) {
	for _, firstError := range []error{nil, errors.New("injected")} {
		bubble.RunTest(t, func(t *testing.T) {
			c := newTestCluster(t, newTestConfig())
			collectionID, released := c.createCollection("a", 1, noMetric), make(chan struct{})
			c.change(func() {
				c.interceptTask = func(_ context.Context, task *seguepb.Task, _ *seguepb.TaskResult) error {
					if !isFlush(task) || task.GetInputs().GetFlushSequence() != 1 || syncutil.IsClosed(released) {
						return nil
					}
					<-released
					return firstError
				}
			})
			for index := range maxPipelineDepth + 2 {
				c.write(collectionID, makeKeys(100*index, 200), index%3 == 2)
				time.Sleep(time.Second)
			}
			require.Equal(t, maxPipelineDepth, c.countTasks(isFlush))
			require.EqualValues(t, 1, c.getContents(collectionID, 1).GetFlushSequence())
			close(released)
			c.waitUntil(
				10*time.Second,
				"all flushes",
				func() bool { return c.getContents(collectionID, 1).GetFlushSequence() == maxPipelineDepth+3 },
			)
			require.Equal(t, maxPipelineDepth+1, c.countTasks(isFlush))
			c.requireExpectedRows(collectionID)
			c.waitUntil(time.Minute, "garbage collection", func() bool { return c.hasNoGarbage(collectionID) })
		})
	}
}

func TestIdleShardAdvancesWithoutATask(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.createCollection("idle", 4, noMetric)
		c.write(c.createCollection("busy", 1, noMetric), makeKeys(0, 60), false)
		c.waitUntil(80*time.Second, "trim", func() bool { return c.getTrimPoint() == 2 })
		require.Equal(t, 1, c.countTasks(isFlush))
	})
}

func TestRecordsThatANewLogOwnerDoesNotKnowAreFlushed(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		c.write(collectionID, makeKeys(0, 10), false)
		c.change(func() { c.chunks, c.firstKnownSequence = append(c.chunks, testChunk{}), 3 })
		c.waitUntil(80*time.Second, "trim", func() bool { return c.getTrimPoint() == 3 })
		c.requireExpectedRows(collectionID)
	})
}

func TestDeposedLeaderDoesNotTrimRecordsOfACollectionThatItDoesNotKnow(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.startLeader()
		collectionID := c.createCollection("c", 1, noMetric)
		c.write(collectionID, makeKeys(0, 10), false)
		c.stopLeader()
		time.Sleep(time.Minute)
		require.EqualValues(t, 1, c.getTrimPoint())
		c.requireExpectedRows(collectionID)
	})
}

func TestDeposedLeaderCannotCommit(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		release := c.holdTasks(isFlush)
		c.write(collectionID, makeKeys(0, 60), false)
		time.Sleep(time.Second)
		deposed := c.mirror
		c.startLeader()
		c.stopLeader()
		release()
		<-deposed.GetFencedSignal()
		require.Empty(t, c.getContents(collectionID, 1).GetSegments())
	})
}

func TestDeleteDuringARewriteIsKept(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		c.insertAndFlush(collectionID, 0, 300)
		c.insertAndFlush(collectionID, 200, 300)
		release := c.holdTasks(isRewrite)
		c.compact(collectionID)
		time.Sleep(time.Second)
		c.write(collectionID, makeKeys(0, 100), true)
		c.insertAndFlush(collectionID, 100, 50)
		time.Sleep(20 * time.Second)
		release()
		c.waitUntil(10*time.Second, "compaction", func() bool { return c.hasNoGarbage(collectionID) })
		c.requireExpectedRows(collectionID)
	})
}

func TestResultThatLosesRowsIsNotCommitted(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		c.insertAndFlush(collectionID, 0, 300)
		c.insertAndFlush(collectionID, 300, 300)
		var once sync.Once
		c.change(func() {
			c.interceptTask = func(_ context.Context, _ *seguepb.Task, result *seguepb.TaskResult) error {
				once.Do(func() { result.Segments = result.Segments[1:] })
				return nil
			}
		})
		c.compact(collectionID)
		time.Sleep(10 * time.Second)
		c.requireExpectedRows(collectionID)
		require.True(t, c.hasNoGarbage(collectionID))
	})
}

func TestArmedGateOnAnIdleClusterIsCommittedAndConverted(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 2, seguepb.Metric_METRIC_L2)
		c.createCollection("empty", 1, noMetric)
		c.insertAndFlush(collectionID, 0, 1000)
		time.Sleep(5 * time.Second)
		c.write(collectionID, makeKeys(0, 10), true)
		c.insertAndFlush(collectionID, 1000, 60)
		c.write(collectionID, makeKeys(2000, 10), false)
		runID := c.getContents(collectionID, 1).GetSegments()[0].GetRunId()
		c.armGate()
		require.False(t, c.isConverted())
		c.waitUntil(10*time.Second, "conversion", c.isConverted)
		require.Empty(t, c.listOldKeys())
		require.EqualValues(t, len(c.chunks)+1, c.getTrimPoint())
		require.EqualValues(t, 2, c.keeper.GetCluster().GetConvertedGeneration())
		require.Equal(t, 1, c.countTasks(func(task *seguepb.Task) bool { return task.GetTrain() != nil }))
		require.True(
			t,
			slices.ContainsFunc(c.getContents(collectionID, 1).GetSegments(), func(segment *seguepb.Segment) bool {
				return segment.GetRunId() == runID && c.prefetched[segment.GetFiles()[0].GetKey()]
			}),
			"converted segments are prefetched and keep their run",
		)
		c.requireExpectedRows(collectionID)
	})
}

func TestConvertedWaitsForProxiesPinsAndOrphans(t *testing.T) {
	config := newTestConfig()
	config.GracePeriod = 10 * time.Second
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		c.insertAndFlush(collectionID, 0, 300)
		_, err := c.store.Put(
			t.Context(),
			catalog.FormatDataKey(collectionID, "1-lost", "segment.v1"),
			nil,
			objstore.PutOptions{},
		)
		require.NoError(t, err)
		c.change(func() { c.nodes["proxy"].writeGeneration = 1 })
		c.armGate()
		time.Sleep(time.Minute)
		require.False(t, c.isConverted())
		require.Equal(
			t,
			[]string{"proxy proxy has not reported write generation 2"},
			c.manager.GetStorageStatus().GetBlockers(),
		)
		require.Empty(t, c.listOldKeys())
		c.write(collectionID, makeKeys(300, 5), false)
		c.change(func() { c.nodes["proxy"].writeGeneration = 2 })
		c.waitUntil(5*time.Second, "conversion", c.isConverted)
		require.EqualValues(t, 3, c.getTrimPoint())
	})
}

func (c *testCluster) setConversionPaused(paused bool) {
	_, err := c.keeper.Update(
		c.t.Context(),
		func(cluster *seguepb.ClusterRecord) error { cluster.ConversionPaused = paused; return nil },
	)
	require.NoError(c.t, err)
}

func TestPausedConversionLeavesTheGateArmedAndResumes(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		c.insertAndFlush(collectionID, 0, 300)
		c.setConversionPaused(true)
		c.armGate()
		time.Sleep(time.Minute)
		require.Equal(t, gate.Armed, c.keeper.GetCluster().GetGate().GetState())
		c.commitAsProxy()
		c.insertAndFlush(collectionID, 300, 100)
		time.Sleep(time.Minute)
		require.Equal(t, gate.Committed, c.keeper.GetCluster().GetGate().GetState())
		require.Equal(t, map[uint32]uint64{1: 3, 2: 1}, c.manager.GetStorageStatus().GetSegmentCounts())
		c.setConversionPaused(false)
		c.waitUntil(10*time.Second, "conversion", c.isConverted)
	})
}

func TestPausedConversionDoesNotFlushOldLogRecords(t *testing.T) {
	config := newTestConfig()
	config.FlushInterval = time.Hour
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		c.write(c.createCollection("c", 1, noMetric), makeKeys(0, 5), false)
		c.setConversionPaused(true)
		c.armGate()
		c.commitAsProxy()
		time.Sleep(time.Minute)
		require.Empty(t, c.manager.GetStorageStatus().GetSegmentCounts())
		require.Len(t, c.manager.GetStorageStatus().GetBlockers(), 1)
		c.setConversionPaused(false)
		c.waitUntil(10*time.Second, "conversion", c.isConverted)
	})
}

func TestReaderRangesAreCheckedAtPlanAndAtCommit(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		c.insertAndFlush(collectionID, 0, 100)
		release := c.holdTasks(isRewrite)
		c.armGate()
		time.Sleep(time.Second)
		c.change(func() { c.nodes["old"] = &testNode{registration: newRegistration("old", 1, node.CapabilityQuery)} })
		release()
		time.Sleep(time.Minute)
		require.Equal(t, 1, c.countTasks(isRewrite))
		storage := c.manager.GetStorageStatus()
		require.Equal(t, map[uint32]uint64{1: 1}, storage.GetSegmentCounts())
		require.Contains(t, storage.GetBlockers()[0], "node old cannot read generation 2")
		c.change(func() { delete(c.nodes, "old") })
		c.waitUntil(10*time.Second, "conversion", c.isConverted)
	})
}

func TestTasksAvoidOldUncheckedAndDrainingNodes(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.armGate()
		c.commitAsProxy()
		c.change(func() {
			c.nodes["data-1"].draining = true
			c.nodes["a-old"] = &testNode{registration: newRegistration("a-old", 1, node.CapabilityFlush)}
			c.nodes["a-unchecked"] = &testNode{registration: newRegistration("a-unchecked", 2, node.CapabilityFlush)}
			c.nodes["a-unchecked"].registration.GateChecked = false
		})
		c.insertAndFlush(c.createCollection("c", 8, noMetric), 0, 100)
		require.Equal(t, []string{"data-2"}, slices.Compact(c.taskNodeIDs))
	})
}

func TestPausedWorkerAndPausedReplicaDoNotBlockConversion(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		c.insertAndFlush(collectionID, 0, 1000)
		c.change(func() { c.nodes["data-1"].pausedAt, c.nodes["query"].pausedAt = time.Now(), time.Now() })
		c.armGate()
		c.waitUntil(
			jobs.ReportTimeout+2*time.Second,
			"rewrites",
			func() bool { return c.manager.GetStorageStatus().GetSegmentCounts()[1] == 0 },
		)
		c.requireExpectedRows(collectionID)
	})
}

func TestFailingSegmentIsBackedOffAndNamedWhileTheOthersFinish(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		c.insertAndFlush(collectionID, 0, 1000)
		broken := c.getContents(collectionID, 1).GetSegments()[3]
		c.change(func() {
			c.interceptTask = func(_ context.Context, task *seguepb.Task, _ *seguepb.TaskResult) error {
				if slices.ContainsFunc(
					task.GetInputs().GetSegments(),
					func(input *seguepb.Segment) bool { return input.GetId() == broken.GetId() },
				) {
					return fmt.Errorf("cannot decode %s", broken.GetFiles()[0].GetKey())
				}
				return nil
			}
		})
		c.armGate()
		time.Sleep(2 * time.Minute)
		storage := c.manager.GetStorageStatus()
		require.Equal(t, map[uint32]uint64{1: 1, 2: 9}, storage.GetSegmentCounts())
		require.Len(t, storage.GetBlockers(), 1)
		require.Contains(t, storage.GetBlockers()[0], broken.GetId())
		require.Less(t, c.countTasks(isRewrite), 25)
		c.change(func() { c.interceptTask = nil })
		c.waitUntil(time.Minute, "conversion", c.isConverted)
		require.Empty(t, c.manager.GetStorageStatus().GetBlockers())
	})
}

func TestCodebookIsTrainedRetrainedAndRetired(t *testing.T) {
	config := newTestConfig()
	config.FlushBytes = 1 << 20
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 2, seguepb.Metric_METRIC_COSINE)
		waitForIndex := func() *seguepb.CodebookReference {
			time.Sleep(time.Second)
			c.waitUntil(10*time.Second, "index", func() bool {
				state, err := c.manager.GetCollectionState(
					t.Context(),
					&seguepb.CollectionRequest{CollectionId: collectionID},
				)
				require.NoError(t, err)
				return state.GetPendingIndexRowCount() == 0 &&
					len(c.mirror.GetCollection(collectionID).GetCodebooks()) == 1 &&
					c.hasNoGarbage(collectionID)
			})
			c.requireExpectedRows(collectionID)
			return c.mirror.GetCollection(collectionID).GetCodebooks()[0]
		}
		c.write(collectionID, makeKeys(0, 250), false)
		require.EqualValues(
			t,
			250,
			waitForIndex().GetTrainedRowCount(),
			"the first codebook does not wait for a regular flush",
		)
		c.insertAndFlush(collectionID, 250, 700)
		require.EqualValues(t, 250, waitForIndex().GetTrainedRowCount())
		c.insertAndFlush(collectionID, 950, 200)
		require.GreaterOrEqual(t, waitForIndex().GetTrainedRowCount(), uint64(1000))
	})
}

func TestSplitResumesAfterACrashAtEachSwap(t *testing.T) {
	for _, failingKey := range []string{"manifests/2", "manifests/3", "record"} {
		t.Run(failingKey, func(t *testing.T) {
			config := newTestConfig()
			config.SplitRows = 500
			runWithCluster(t, config, func(t *testing.T, c *testCluster) {
				collectionID := c.createCollection("c", 1, noMetric)
				c.leaderStore.SetInterceptor(
					func(_ context.Context, request objstore.Request, apply func() error) error {
						if request.Method == "PUT" && strings.HasSuffix(request.Key, failingKey) {
							return errors.New("connection refused")
						}
						return apply()
					},
				)
				c.insertAndFlush(collectionID, 0, 600)
				time.Sleep(2 * time.Second)
				require.True(t, c.mirror.GetManifest(collectionID, 1).GetSealed())
				c.stopLeader()
				c.write(collectionID, makeKeys(0, 100), true)
				c.startLeader()
				time.Sleep(20 * time.Second)
				require.Len(t, c.mirror.GetCollection(collectionID).GetShards(), 2)
				c.requireExpectedRows(collectionID)
				require.True(t, c.hasNoGarbage(collectionID))
			})
		})
	}
}

func TestOnlyConversionFollowsTheOperatorCapAlsoWithoutTheThrottle(t *testing.T) {
	runWithCluster(t, Config{DisableThrottle: true}, func(t *testing.T, c *testCluster) {
		transfer := func(isConversion bool) time.Duration {
			start := time.Now()
			for range 100 {
				request := &seguepb.BudgetRequest{Bytes: 1 << 20, Conversion: isConversion}
				_, err := c.manager.AcquireBudget(t.Context(), request)
				require.NoError(t, err)
			}
			return time.Since(start)
		}
		require.Zero(t, transfer(true))
		_, err := c.keeper.Update(t.Context(), func(cluster *seguepb.ClusterRecord) error {
			cluster.ConversionLimitBytesPerSecond = 10 << 20
			return nil
		})
		require.NoError(t, err)
		time.Sleep(time.Second)
		require.InDelta(t, 10, transfer(true).Seconds(), 0.3)
		require.Zero(t, transfer(false))
	})
}

// TestRowsSurviveRandomFaults combines writes, conversion, splits and retraining with leader changes,
// failed tasks, and lost requests and responses.
func TestRowsSurviveRandomFaults(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			config := newTestConfig()
			config.SplitRows, config.FlushInterval = 600, 3*time.Second
			runWithCluster(t, config, func(t *testing.T, c *testCluster) { runRandomFaults(t, c, seed) })
		})
	}
}

func runRandomFaults(t *testing.T, c *testCluster, seed uint64) {
	var mutex sync.Mutex
	random, faults := rand.New(rand.NewPCG(seed, 1)), rand.New(rand.NewPCG(seed, 2))
	drawFault := func() int { mutex.Lock(); defer mutex.Unlock(); return faults.IntN(20) }
	injectStoreFaults := func(_ context.Context, _ objstore.Request, apply func() error) error {
		fault := drawFault()
		time.Sleep(time.Duration(fault) * 3 * time.Millisecond)
		switch fault {
		case 0:
			return errors.New("lost request")
		case 1:
			return fmt.Errorf("lost response (%v)", apply() == nil)
		}
		return apply()
	}
	collectionID := c.createCollection("c", 1, seguepb.Metric_METRIC_L2)
	c.leaderStore.SetInterceptor(injectStoreFaults)
	c.change(func() {
		c.interceptTask = func(ctx context.Context, _ *seguepb.Task, _ *seguepb.TaskResult) error {
			fault := drawFault()
			if syncutil.Sleep(ctx, time.Duration(fault)*50*time.Millisecond); fault < 2 {
				return errors.New("task failed")
			}
			return ctx.Err()
		}
	})
	for round := range 150 {
		c.write(collectionID, makeKeys(random.IntN(100+20*round), 1+random.IntN(120)), random.IntN(4) == 0)
		time.Sleep(time.Duration(random.IntN(800)) * time.Millisecond)
		switch {
		case round == 80:
			c.armGate()
		case random.IntN(15) == 0:
			c.stopLeader()
			c.requireExpectedRows(collectionID)
			c.startLeader()
			c.leaderStore.SetInterceptor(injectStoreFaults)
		}
	}
	c.waitUntil(2*time.Minute, "conversion", c.isConverted)
	require.Empty(t, c.listOldKeys())
	time.Sleep(time.Minute)
	c.requireExpectedRows(collectionID)
	require.Greater(t, len(c.mirror.GetCollection(collectionID).GetShards()), 2)
	require.Equal(t, c.listReferencedKeys(collectionID), c.listKeys(catalog.FormatCollectionPrefix(collectionID)))
}

func TestManyToManyRewriteIsInvisibleUntilItsLastOutputIsStored(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		c.insertAndFlush(collectionID, 0, 300)
		c.insertAndFlush(collectionID, 300, 300)
		inputKeys := c.listReferencedKeys(collectionID)
		var outputCount atomic.Int64
		release := make(chan struct{})
		c.change(func() {
			c.interceptTask = func(ctx context.Context, _ *seguepb.Task, result *seguepb.TaskResult) error {
				key := result.Segments[len(result.Segments)-1].Files[0].GetKey()
				data, _, err := c.store.Get(ctx, key)
				err = errors.Join(err, c.store.Delete(ctx, key))
				outputCount.Add(int64(len(result.Segments)))
				<-release
				_, putError := c.store.Put(ctx, key, data, objstore.PutOptions{})
				return errors.Join(err, putError)
			}
		})
		c.compact(collectionID)
		time.Sleep(20 * time.Second)
		require.Greater(t, outputCount.Load(), int64(1))
		require.Equal(t, inputKeys, c.listReferencedKeys(collectionID))
		c.requireExpectedRows(collectionID)

		close(release)
		time.Sleep(10 * time.Second)
		for _, key := range inputKeys {
			require.NotContains(t, c.listKeys(catalog.FormatDataPrefix(collectionID)), key)
		}
		require.True(t, c.hasNoGarbage(collectionID))
		c.requireExpectedRows(collectionID)
	})
}

func TestIdleLogIsTrimmedOnceMoreAfterTheFullScanInterval(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.write(c.createCollection("c", 1, noMetric), makeKeys(0, 60), false)
		c.waitUntil(time.Minute, "trim", func() bool { return c.getTrimPoint() == 2 })
		getRescanTime := func() time.Time {
			c.manager.cluster.Mutex.Lock()
			defer c.manager.cluster.Mutex.Unlock()
			return c.manager.cluster.Logs[0].RescanTime
		}
		time.Sleep(wal.FullScanInterval / 2)
		require.NotZero(t, getRescanTime())
		// Only a trim clears the time.
		time.Sleep(wal.FullScanInterval)
		require.Zero(t, getRescanTime())
		require.Empty(t, c.manager.planTrims([]uint64{2}))
	})
}
