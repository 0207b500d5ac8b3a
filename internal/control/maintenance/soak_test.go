package maintenance

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/control/state"
	"github.com/segue-db/segue/internal/control/throttle"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// The load of the headline scenario. Rates are per second.
const (
	soakShardCount    = 6
	soakShardRows     = 10_000_000 / soakShardCount
	soakVectorRate    = 16_250.0 / soakShardCount
	soakTombstoneRate = 25_000.0 / soakShardCount
	// The log has one chunk per step in which it accepts writes.
	soakChunkSeconds = float64(throttle.StepInterval) / float64(time.Second)
	soakPartBytes    = 4 << 20
	mebibyte         = 1 << 20
)

// soakRowBytes is the stored size of a 128-d row by generation.
var soakRowBytes = map[uint32]uint64{1: 576, 2: 704}

// soakCluster runs the real manager against a model of sizes: every live row dies with the same
// probability, the store has a fixed bandwidth, and searches slow down with debt and at random.
type soakCluster struct {
	*testCluster
	grpc.ClientConnInterface
	collectionID uint64
	replicaCount int
	// storeRate is in bytes per second.
	storeRate float64

	soakMutex sync.Mutex
	random    *rand.Rand
	// endSequence is the log's end, and so the model's clock: rows die only while writes are accepted.
	endSequence                 uint64
	isRefusing                  bool
	linkIdleTime                time.Time
	transferCount               int
	transferredBytes            float64
	slowdown                    float64
	stepCount, refusedStepCount int
}

// modelledFileStore lets the audit find the files of the model, which have a size and no bytes.
type modelledFileStore struct{ objstore.Store }

func (modelledFileStore) GetRange(_ context.Context, key string, _ int64, buffer []byte) (int, error) {
	if len(buffer) > 1 && catalog.ParseCollectionID(key) != 0 {
		// A scrub has taken its budget by now, and would find these bytes corrupt.
		return 0, objstore.ErrRejected
	}
	return len(buffer), nil
}

func newSoakCluster(t *testing.T, seed uint64, replicaCount int, storeMiBPerSecond float64) *soakCluster {
	c := &soakCluster{
		testCluster: newTestCluster(t, Config{}), replicaCount: replicaCount, storeRate: storeMiBPerSecond * mebibyte,
		random: rand.New(rand.NewPCG(seed, 0)), endSequence: 1, slowdown: 1,
	}
	c.collectionID = c.createCollection("soak", soakShardCount, seguepb.Metric_METRIC_UNSPECIFIED)
	c.stopLeader()
	c.manager.cluster.Env.Store = modelledFileStore{c.store}
	for shardID := range uint32(soakShardCount) {
		_, err := c.mirror.UpdateManifest(
			t.Context(),
			c.collectionID,
			shardID+1,
			func(manifest *seguepb.Manifest) error {
				manifest.Contents.Segments = c.buildRun(fmt.Sprint("loaded-", shardID), 1, soakShardRows, 1)
				return nil
			},
		)
		require.NoError(t, err)
	}
	for _, nodeID := range []string{"data-1", "data-2"} {
		c.nodes[nodeID].registration.CoreCount = 16
	}
	manager := newManager(
		state.New(c.manager.cluster.Env, c.mirror, c, c),
		Config{},
		c,
		c.listRegistrations,
		func(string) (grpc.ClientConnInterface, error) { return c, nil },
	)
	c.manager = manager
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { _ = manager.Run(ctx) })
	group.Go(func() {
		for syncutil.Sleep(ctx, throttle.StepInterval) {
			manager.ObserveReport(c.advanceModel())
		}
	})
	t.Cleanup(func() { cancel(); group.Wait() })
	return c
}

func (c *soakCluster) newFile(
	key string,
	kind format.Kind,
	generation uint32,
	sizeBytes uint64,
) *seguepb.FileReference {
	return &seguepb.FileReference{
		Key:       catalog.FormatDataKey(c.collectionID, key, "data"),
		Kind:      uint32(kind),
		Version:   format.GetVersion(generation, kind),
		SizeBytes: sizeBytes,
	}
}

func (c *soakCluster) buildRun(
	runID string,
	generation uint32,
	rowCount, appliedSequence uint64,
) (segments []*seguepb.Segment) {
	segmentCount := max((rowCount*soakRowBytes[generation]+32*mebibyte)/(64*mebibyte), 1)
	for index := range segmentCount {
		segmentID, segmentRows := fmt.Sprint(
			runID,
			"-",
			index,
		), (index+1)*rowCount/segmentCount-index*rowCount/segmentCount
		segments = append(segments, &seguepb.Segment{
			Id:                     segmentID,
			RunId:                  runID,
			RowCount:               segmentRows,
			DeletesAppliedSequence: appliedSequence,
			Files: []*seguepb.FileReference{
				c.newFile(segmentID, format.KindSegment, generation, segmentRows*soakRowBytes[generation]),
			},
		})
	}
	return segments
}

func countDeadRows(segment *seguepb.Segment, sequence uint64) uint64 {
	seconds := float64(sequence-segment.GetDeletesAppliedSequence()) * soakChunkSeconds
	return uint64(float64(segment.GetRowCount()) * (1 - math.Exp(-seconds*soakVectorRate/soakShardRows)))
}

func (c *soakCluster) SetOverloadedCollections(collectionIDs map[uint64]bool) {
	c.soakMutex.Lock()
	defer c.soakMutex.Unlock()
	c.isRefusing = collectionIDs[c.collectionID]
}

func (c *soakCluster) ListReplicas(uint64, uint32) []state.Replica {
	return slices.Repeat(
		[]state.Replica{{NodeID: "query", Report: &seguepb.ReplicaReport{PinnedRevision: math.MaxUint64}}},
		c.replicaCount,
	)
}

func (c *soakCluster) RunBarrier(ctx context.Context, log uint32) (uint64, error) {
	return c.ReadIndex(ctx, log)
}

func (c *soakCluster) ReadIndex(context.Context, uint32) (uint64, error) {
	c.soakMutex.Lock()
	defer c.soakMutex.Unlock()
	return c.endSequence, nil
}

// advanceModel accepts the writes of one step, and returns the step's report.
func (c *soakCluster) advanceModel() *seguepb.NodeReport {
	c.soakMutex.Lock()
	defer c.soakMutex.Unlock()
	log := &seguepb.LogReport{Active: true, FirstKnownSequence: 1}
	if c.stepCount++; c.isRefusing {
		c.refusedStepCount++
	} else {
		c.endSequence++
		for range 20 {
			// A PUT waits for one quantum of every transfer.
			log.PutLatenciesUs = append(
				log.PutLatenciesUs,
				uint32(15_000*math.Exp(0.894*c.random.NormFloat64()))+3900*uint32(c.transferCount),
			)
		}
	}
	log.EndSequence = c.endSequence
	report := &seguepb.NodeReport{Logs: []*seguepb.LogReport{log}}
	for shardID := range uint32(soakShardCount) {
		contents := c.mirror.GetManifest(c.collectionID, shardID+1).GetContents()
		rowCount := uint64(float64(c.endSequence-contents.GetFlushSequence()) * soakChunkSeconds * soakVectorRate)
		log.Shards = append(log.Shards, &seguepb.ShardLogState{
			CollectionId:   c.collectionID,
			ShardId:        shardID + 1,
			FlushSequence:  contents.GetFlushSequence(),
			UnflushedRows:  rowCount,
			UnflushedBytes: rowCount * 560,
		})
		replica := &seguepb.ReplicaReport{
			CollectionId:  c.collectionID,
			ShardId:       shardID + 1,
			Serving:       true,
			LiveRowCount:  soakShardRows,
			DeadRowCounts: map[string]uint64{},
		}
		for _, segment := range contents.GetSegments() {
			replica.DeadRowCounts[segment.GetId()] = countDeadRows(segment, c.endSequence)
		}
		report.Replicas = append(report.Replicas, replica)
	}
	// The host changes its speed about every 30 s, one second in ten is a burst, and transfers take processor time.
	if c.random.IntN(60) == 0 {
		c.slowdown = 1 + 3*c.random.Float64()*c.random.Float64()
	}
	spaceRatio, _ := c.measureShards()
	slowdown := c.slowdown * spaceRatio * (1 + 0.1*float64(min(c.transferCount, 4)))
	if c.stepCount%20 < 2 {
		slowdown *= 3
	}
	for range 250 {
		report.SearchLatenciesUs = append(
			report.SearchLatenciesUs,
			uint32(2000*slowdown*math.Exp(0.4*c.random.NormFloat64())),
		)
	}
	return report
}

// measureShards returns the ratio of stored to live rows, and the highest run count.
func (c *soakCluster) measureShards() (spaceRatio float64, runCount int) {
	for shardID := range uint32(soakShardCount) {
		runIDs := map[string]bool{}
		for _, segment := range c.mirror.GetManifest(c.collectionID, shardID+1).GetContents().GetSegments() {
			runIDs[segment.GetRunId()] = true
			spaceRatio += float64(segment.GetRowCount()) / (soakShardRows * soakShardCount)
		}
		runCount = max(runCount, len(runIDs))
	}
	return spaceRatio, runCount
}

// transferFiles passes the files through the store in concurrent parts. request is nil for exempt traffic.
func (c *soakCluster) transferFiles(
	ctx context.Context,
	files []*seguepb.FileReference,
	request *seguepb.BudgetRequest,
) error {
	var group errgroup.Group
	group.SetLimit(4)
	for _, file := range files {
		for offset := uint64(0); offset < file.GetSizeBytes(); offset += soakPartBytes {
			group.Go(func() error {
				byteCount := min(soakPartBytes, file.GetSizeBytes()-offset)
				if request != nil {
					if _, err := c.manager.AcquireBudget(
						ctx,
						&seguepb.BudgetRequest{Bytes: byteCount, Conversion: request.GetConversion()},
					); err != nil {
						return err
					}
				}
				return c.transferBytes(ctx, float64(byteCount))
			})
		}
	}
	return group.Wait()
}

func (c *soakCluster) transferBytes(ctx context.Context, byteCount float64) error {
	c.soakMutex.Lock()
	delay := max(time.Until(c.linkIdleTime), 0) + time.Duration(byteCount/c.storeRate*float64(time.Second))
	c.linkIdleTime, c.transferCount, c.transferredBytes = time.Now().
		Add(delay),
		c.transferCount+1, c.transferredBytes+byteCount
	c.soakMutex.Unlock()
	err := syncutil.SleepOrError(ctx, delay)
	c.soakMutex.Lock()
	defer c.soakMutex.Unlock()
	c.transferCount--
	return err
}

// Invoke runs a task or a replica's download.
func (c *soakCluster) Invoke(ctx context.Context, _ string, request, response any, _ ...grpc.CallOption) error {
	task, isTask := request.(*seguepb.Task)
	if !isTask {
		prefetch := request.(*seguepb.PrefetchRequest)
		return c.transferFiles(ctx, prefetch.GetFiles(), &seguepb.BudgetRequest{Conversion: prefetch.GetConversion()})
	}
	result, inputs, generation := response.(*seguepb.TaskResult), task.GetInputs(), task.GetWriteGeneration()
	addTombstones := func(tombstoneCount, endSequence uint64) {
		file := c.newFile(task.GetAttemptId(), format.KindTombstone, generation, 16*tombstoneCount)
		result.TombstoneFiles = []*seguepb.TombstoneFile{
			{File: file, EndSequence: endSequence, TombstoneCount: tombstoneCount},
		}
	}
	listOutputs := func() []*seguepb.FileReference {
		return catalog.ListFiles(
			&seguepb.ShardContents{Segments: result.GetSegments(), TombstoneFiles: result.GetTombstoneFiles()},
		)
	}
	if endSequence := task.GetFlush().GetEndSequence(); endSequence > 0 {
		seconds := float64(endSequence-inputs.GetFlushSequence()) * soakChunkSeconds
		result.InputRowCount = uint64(seconds * soakVectorRate)
		result.Segments = c.buildRun(task.GetAttemptId(), generation, result.InputRowCount, endSequence)
		addTombstones(uint64(seconds*soakTombstoneRate), endSequence)
		return c.transferFiles(ctx, slices.Repeat(listOutputs(), 1+c.replicaCount), nil)
	}
	var rowCount, deadRowCount, tombstoneCount, endSequence uint64
	for _, segment := range inputs.GetSegments() {
		rowCount, deadRowCount = rowCount+segment.GetRowCount(), deadRowCount+countDeadRows(
			segment,
			inputs.GetFlushSequence(),
		)
	}
	for _, file := range inputs.GetTombstoneFiles() {
		tombstoneCount, endSequence = tombstoneCount+file.GetTombstoneCount(), max(endSequence, file.GetEndSequence())
	}
	if merge := task.GetMergeTombstones(); merge == nil {
		result.InputRowCount, result.DroppedRowCount = rowCount, deadRowCount
		result.Segments = c.buildRun(task.GetAttemptId(), generation, rowCount-deadRowCount, inputs.GetFlushSequence())
	} else if inputs = (&seguepb.ShardContents{TombstoneFiles: inputs.GetTombstoneFiles()}); merge.GetKeepAll() {
		addTombstones(tombstoneCount, endSequence)
	} else {
		addTombstones(min(tombstoneCount, deadRowCount), endSequence)
	}
	return c.transferFiles(
		ctx,
		append(catalog.ListFiles(inputs), listOutputs()...),
		&seguepb.BudgetRequest{Conversion: task.GetConversion()},
	)
}

// alertPressure is the threshold of SegueCompactionBehind in deploy/prometheus/alerts.yml.
const alertPressure float32 = 2

// soakResult summarizes a period.
type soakResult struct {
	minSpaceRatio, maxSpaceRatio       float64
	maxRunCount                        int
	storeMiBPerSecond, refusedFraction float64
	maxPressure                        float32
}

func (c *soakCluster) measurePeriod(duration time.Duration) soakResult {
	result, start := soakResult{minSpaceRatio: math.Inf(1)}, time.Now()
	c.soakMutex.Lock()
	c.transferredBytes, c.stepCount, c.refusedStepCount = 0, 0, 0
	c.soakMutex.Unlock()
	for range duration / time.Second {
		time.Sleep(time.Second)
		spaceRatio, runCount := c.measureShards()
		result.minSpaceRatio, result.maxSpaceRatio = min(
			result.minSpaceRatio,
			spaceRatio,
		), max(
			result.maxSpaceRatio,
			spaceRatio,
		)
		result.maxRunCount = max(result.maxRunCount, runCount)
		result.maxPressure = max(result.maxPressure, c.manager.GetStorageStatus().GetCompactionPressure())
	}
	c.soakMutex.Lock()
	defer c.soakMutex.Unlock()
	result.storeMiBPerSecond, result.refusedFraction = c.transferredBytes/mebibyte/duration.Seconds(), float64(
		c.refusedStepCount,
	)/float64(
		c.stepCount,
	)
	c.t.Logf("%+v in %v", result, time.Since(start))
	return result
}

func (c *soakCluster) measureConversion() time.Duration {
	start := time.Now()
	c.armGate()
	c.waitUntil(time.Hour, "conversion", func() bool { return c.manager.GetStorageStatus().GetConverted() })
	c.t.Logf("converted in %v", time.Since(start))
	return time.Since(start)
}

func TestCompactionKeepsUpWithTheHeadlineLoadOnANoisyHost(t *testing.T) {
	for _, test := range []struct {
		seed              uint64
		replicaCount      int
		storeMiBPerSecond float64
		duration          time.Duration
	}{{1, 2, 300, time.Hour}, {2, 2, 300, 20 * time.Minute}, {3, 4, 400, 20 * time.Minute}} {
		t.Run(fmt.Sprint("seed ", test.seed), func(t *testing.T) {
			t.Parallel()
			bubble.RunTest(t, func(t *testing.T) {
				c := newSoakCluster(t, test.seed, test.replicaCount, test.storeMiBPerSecond)
				time.Sleep(time.Minute)
				require.Less(t, c.measureConversion(), 300*time.Second)
				time.Sleep(5 * time.Minute)
				result := c.measurePeriod(test.duration)
				require.Less(t, result.maxSpaceRatio, 1.5)
				require.Less(t, result.maxSpaceRatio, 1.25*result.minSpaceRatio)
				require.LessOrEqual(t, result.maxRunCount, 28)
				require.Less(t, result.maxPressure, alertPressure)
				require.Zero(t, result.refusedFraction)
			})
		})
	}
}

func TestStoreThatCannotSustainTheWritesCausesBackpressure(t *testing.T) {
	t.Parallel()
	bubble.RunTest(t, func(t *testing.T) {
		c := newSoakCluster(t, 1, 2, 60)
		time.Sleep(20 * time.Minute)
		result := c.measurePeriod(40 * time.Minute)
		require.Less(t, result.maxSpaceRatio, 3.0)
		require.Greater(t, result.maxPressure, alertPressure)
		require.Greater(t, result.refusedFraction, 0.0)
		require.Less(t, result.refusedFraction, 0.7)
		c.soakMutex.Lock()
		c.storeRate = 300 * mebibyte
		c.soakMutex.Unlock()
		time.Sleep(5 * time.Minute)
		result = c.measurePeriod(5 * time.Minute)
		require.Less(t, result.maxSpaceRatio, 1.5)
		require.Zero(t, result.refusedFraction)
	})
}

func TestConversionLimitRefusesNoWrite(t *testing.T) {
	for _, limitMiBPerSecond := range []uint64{1, 14} {
		t.Run(fmt.Sprint(limitMiBPerSecond, " MiB per second"), func(t *testing.T) {
			t.Parallel()
			bubble.RunTest(t, func(t *testing.T) {
				c := newSoakCluster(t, 1, 2, 300)
				_, err := c.keeper.Update(t.Context(), func(cluster *seguepb.ClusterRecord) error {
					cluster.ConversionLimitBytesPerSecond = limitMiBPerSecond * mebibyte
					return nil
				})
				require.NoError(t, err)
				time.Sleep(time.Minute)
				c.armGate()
				result := c.measurePeriod(30 * time.Minute)
				require.Zero(t, result.refusedFraction)
				require.Less(t, result.maxPressure, alertPressure)
			})
		})
	}
}
