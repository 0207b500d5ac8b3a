package compaction

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/model/schema"
)

const (
	// A test row has one byte.
	testSegmentBytes = 64_000
	vectorFieldID    = 101
)

var fullRange = &seguepb.HashRange{End: schema.HashSpace}

func newSegment(segmentID, runID string, rowCount uint64) *seguepb.Segment {
	return &seguepb.Segment{
		Id:                     segmentID,
		RunId:                  runID,
		RowCount:               rowCount,
		Range:                  fullRange,
		DeletesAppliedSequence: 10,
		Files: []*seguepb.FileReference{
			{Key: segmentID, Kind: uint32(format.KindSegment), Version: 1, SizeBytes: rowCount},
		},
		Indexes: []*seguepb.IndexReference{
			{
				FieldId:    vectorFieldID,
				CodebookId: 1,
				File: &seguepb.FileReference{
					Key:     segmentID + ".index",
					Kind:    uint32(format.KindIndex),
					Version: 1,
				},
			},
		},
	}
}

func newTombstoneFile(endSequence, tombstoneCount uint64) *seguepb.TombstoneFile {
	file := &seguepb.FileReference{Key: fmt.Sprint("t", endSequence), Kind: uint32(format.KindTombstone), Version: 1}
	return &seguepb.TombstoneFile{File: file, EndSequence: endSequence, TombstoneCount: tombstoneCount}
}

// newInput returns a shard with one run of the segments a, b and c.
func newInput() Input {
	return Input{Generation: 1, SegmentBytes: testSegmentBytes, Shard: Shard{
		Collection: &seguepb.CollectionRecord{
			Header: &seguepb.RecordHeader{},
			Schema: &seguepb.Schema{
				Fields: []*seguepb.Field{
					{
						Id:     vectorFieldID,
						Type:   seguepb.DataType_DATA_TYPE_FLOAT_VECTOR,
						Metric: seguepb.Metric_METRIC_L2,
					},
				},
			},
			Codebooks: []*seguepb.CodebookReference{
				{
					Id:              1,
					FieldId:         vectorFieldID,
					Metric:          seguepb.Metric_METRIC_L2,
					Active:          true,
					ListCount:       100,
					TrainedRowCount: 180_000,
				},
			},
		},
		Shard: &seguepb.Shard{Id: 1, Range: fullRange},
		Manifest: &seguepb.Manifest{Header: &seguepb.RecordHeader{Revision: 7}, Contents: &seguepb.ShardContents{
			FlushSequence: 100,
			Segments: []*seguepb.Segment{
				newSegment("a", "r", 60_000),
				newSegment("b", "r", 60_000),
				newSegment("c", "r", 60_000),
			},
		}},
	}}
}

func (i *Input) addRuns(rowCounts ...uint64) {
	for index, rowCount := range rowCounts {
		i.Manifest.Contents.Segments = append(
			i.Manifest.Contents.Segments,
			newSegment(fmt.Sprint("s", index), fmt.Sprint("r", index), rowCount),
		)
	}
}

// deleteRows sets the flushed dead rows of the first segments.
func (i *Input) deleteRows(rowCounts ...uint64) {
	i.DeadRowCounts = map[string]uint64{}
	file := newTombstoneFile(50, 0)
	for index, rowCount := range rowCounts {
		i.DeadRowCounts[i.listSegments()[index].GetId()] = rowCount
		file.TombstoneCount += rowCount
	}
	i.Manifest.Contents.TombstoneFiles = []*seguepb.TombstoneFile{file}
}

func TestOnlyReplacedRowsAndRunsOverloadAShard(t *testing.T) {
	for name, test := range map[string]struct {
		change       func(*Input)
		pressure     float64
		isOverloaded bool
	}{
		"no debt":       {func(*Input) {}, 1, false},
		"mass delete":   {func(i *Input) { i.deleteRows(60_000, 60_000, 59_000) }, 1, false},
		"40 runs":       {func(i *Input) { i.addRuns(slices.Repeat([]uint64{1000}, 39)...) }, 2, false},
		"100 runs":      {func(i *Input) { i.addRuns(slices.Repeat([]uint64{3000}, 99)...) }, 4, true},
		"499 tiny runs": {func(i *Input) { i.addRuns(slices.Repeat([]uint64{10}, 498)...) }, 4, false},
		"500 tiny runs": {func(i *Input) { i.addRuns(slices.Repeat([]uint64{10}, 499)...) }, 4, true},
		"replaced rows": {func(i *Input) {
			i.addRuns(180_000, 180_000)
			i.deleteRows(60_000, 60_000, 60_000, 180_000)
		}, 2 / maxDeadRatio, true},
	} {
		input := newInput()
		test.change(&input)
		debt := MeasureDebt(input)
		require.InDelta(t, test.pressure, debt.Pressure, 0.001, name)
		require.Equal(t, test.isOverloaded, debt.IsOverloaded, name)
	}
}

func TestEarlyMergeSelectsTheHighestDeadRatioThatIsNotMerging(t *testing.T) {
	debts := []Debt{{LiveBytes: 100, DeadBytes: 30}, {LiveBytes: 100, DeadBytes: 40}, {LiveBytes: 100, DeadBytes: 35}}
	require.Equal(t, -1, SelectEarlyMerge(debts))
	debts[1].DeadBytes = 58
	require.Equal(t, 1, SelectEarlyMerge(debts))
	debts[1].IsMerging = true
	require.Equal(t, -1, SelectEarlyMerge(debts))
}

func TestPlanSelectsTasks(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*Input)
		expected []string
	}{
		"twenty runs are left alone": {func(i *Input) { i.addRuns(slices.Repeat([]uint64{30_000}, 19)...) }, nil},
		"one more run merges the smallest tier": {
			func(i *Input) {
				i.addRuns(append([]uint64{10_000, 10_000, 10_000}, slices.Repeat([]uint64{70_000}, 17)...)...)
			}, []string{"run count [s0 s1 s2] into a new run"},
		},
		"dead rows below the limit": {func(i *Input) { i.addRuns(60_000); i.deleteRows(25_000, 25_000, 25_000) }, nil},
		"dead rows merge all runs": {
			func(i *Input) { i.addRuns(20_000); i.deleteRows(25_000, 25_000, 25_000) }, []string{"dead rows [s0 a b c] into a new run"},
		},
		"an early merge needs half of the limit": {
			func(i *Input) { i.addRuns(60_000); i.deleteRows(25_000, 25_000, 25_000); i.MergeEarly = true }, []string{"dead rows [s0 a b c] into a new run"},
		},
		"conversion drops dead rows itself, the highest dead fraction first": {func(i *Input) {
			i.addRuns(10_000)
			i.deleteRows(24_000, 28_000, 26_000)
			i.Generation = 2
		}, []string{"conversion [b] into r", "conversion [c] into r", "conversion [a] into r", "conversion [s0] into r0"}},
		"conversion merges small runs": {func(i *Input) { i.addRuns(20_000, 30_000); i.Generation = 2 }, []string{
			"conversion [s0 s1] into a new run", "conversion [a] into r", "conversion [b] into r", "conversion [c] into r",
		}},
		"tiny runs merge at once": {func(i *Input) { i.addRuns(10, 20) }, []string{"tiny runs [s0 s1] into a new run"}},
		"a merge of an old run takes a full segment of other old runs": {
			func(i *Input) { i.addRuns(10, 20, 20_000, 30_000, 40_000); i.Generation = 2 }, []string{
				"conversion [s4] into r4", "conversion [a] into r", "conversion [b] into r", "conversion [c] into r",
				"tiny runs [s0 s1 s2 s3] into a new run",
			},
		},
		"conversion takes one segment and keeps its run": {
			func(i *Input) { i.Generation = 2 }, []string{"conversion [a] into r", "conversion [b] into r", "conversion [c] into r"},
		},
		"conversion skips busy and backed-off segments": {func(i *Input) {
			i.Generation, i.Failures = 2, map[string]Failure{"b": {Count: 1, BackedOff: true}}
			i.Running = []*Task{{RunID: "r", Inputs: &seguepb.ShardContents{Segments: i.listSegments()[:1]}}}
		}, []string{"conversion [c] into r"}},
		"removed rows need no tombstones": {func(i *Input) {
			i.DeadRowCounts, i.Collection.RowRemoval = map[string]uint64{"a": 40_000}, &seguepb.RowRemoval{Revision: 1}
		}, []string{"dead rows [a] into r"}},
		"unflushed deletes after a removal": {func(i *Input) {
			i.DeadRowCounts, i.Collection.RowRemoval = map[string]uint64{"a": 40_000}, &seguepb.RowRemoval{Revision: 1}
			i.listSegments()[0].RemovalRevision = 1
		}, nil},
		"paused conversion":  {func(i *Input) { i.Generation, i.ConversionPaused = 2, true }, nil},
		"sealed shard":       {func(i *Input) { i.Generation, i.Manifest.Sealed = 2, true }, nil},
		"unflushed deletes":  {func(i *Input) { i.DeadRowCounts = map[string]uint64{"a": 40_000} }, nil},
		"manual, one run":    {func(i *Input) { i.Manual = true }, nil},
		"manual, two runs":   {func(i *Input) { i.addRuns(200_000); i.Manual = true }, []string{"manual [a b c s0] into a new run"}},
		"a retired codebook": {func(i *Input) { i.Collection.Codebooks[0].Id = 2 }, []string{"codebook [a b c] into a new run"}},
		"a failing segment leaves its group": {func(i *Input) {
			i.Collection.Codebooks[0].Id, i.Failures = 2, map[string]Failure{"b": {Count: 2}}
		}, []string{"codebook [a c] into a new run", "retry [b] into a new run"}},
		"dead rows join adjacent segments that fit in one": {func(i *Input) {
			i.DeadRowCounts = map[string]uint64{"a": 40_000, "b": 40_000, "c": 1000}
			i.Manifest.Contents.TombstoneFiles = []*seguepb.TombstoneFile{newTombstoneFile(50, 81_000)}
		}, []string{"dead rows [a b] into r"}},
		"out-of-range rows after a split": {
			func(i *Input) { i.Shard.Shard.Range = &seguepb.HashRange{End: schema.HashSpace / 2} }, []string{"out of range [a b] into r", "out of range [c] into r"},
		},
		"small runs with out-of-range rows are merged": {func(i *Input) {
			i.Manifest.Contents.Segments, i.Shard.Shard.Range = nil, &seguepb.HashRange{End: schema.HashSpace / 2}
			i.addRuns(70_000, 70_000, 70_000)
			i.deleteRows(35_000, 35_000, 35_000)
		}, []string{"out of range [s0 s1 s2] into a new run"}},
		"a rewrite stays within a partition": {func(i *Input) {
			i.Generation, i.DeadRowCounts = 2, map[string]uint64{"a": 40_000, "b": 40_000, "c": 40_000}
			i.listSegments()[0].Range = &seguepb.HashRange{Start: schema.HashSpace / 2, End: schema.HashSpace}
			i.listSegments()[1].Range = &seguepb.HashRange{End: schema.HashSpace / 2}
			i.listSegments()[2].Range = &seguepb.HashRange{End: schema.HashSpace / 2}
		}, []string{"conversion [b c] into r", "conversion [a] into r"}},
		"tombstone volume": {func(i *Input) {
			i.Manifest.Contents.TombstoneFiles = []*seguepb.TombstoneFile{newTombstoneFile(50, 60_000), newTombstoneFile(60, 40_000)}
		}, []string{"tombstones [t50 t60] keep_all=false"}},
		"old tombstone files are converted last": {func(i *Input) {
			i.Generation, i.Manifest.Contents.TombstoneFiles = 2, []*seguepb.TombstoneFile{newTombstoneFile(50, 1)}
			for _, segment := range i.listSegments() {
				segment.Files[0].Version, segment.Indexes[0].File.Version = 2, 2
			}
		}, []string{"conversion [t50] keep_all=true"}},
		"an old tombstone file waits for no merge of the others": {func(i *Input) {
			i.Generation = 2
			i.Manifest.Contents.TombstoneFiles = []*seguepb.TombstoneFile{newTombstoneFile(50, 60_000), newTombstoneFile(60, 40_000)}
			i.Manifest.Contents.TombstoneFiles[1].File.Version = 2
			for _, segment := range i.listSegments() {
				segment.Files[0].Version, segment.Indexes[0].File.Version = 2, 2
			}
		}, []string{"conversion [t50] keep_all=true"}},
	} {
		t.Run(name, func(t *testing.T) {
			input := newInput()
			test.change(&input)
			var actual []string
			for _, task := range Plan(input) {
				target := "into " + task.RunID
				if task.MergeTombstones != nil {
					target = fmt.Sprint("keep_all=", task.MergeTombstones.GetKeepAll())
				} else if task.RunID == "" {
					target = "into a new run"
				}
				actual = append(actual, fmt.Sprint(task.Trigger, " ", task.ListInputIDs(), " ", target))
			}
			require.Equal(t, test.expected, actual)
		})
	}
}

// simulateFlushes appends runs of half a segment, and applies every planned task at once.
func simulateFlushes(t *testing.T, flushCount int) (writeAmplification, meanRunCount float64) {
	input := newInput()
	input.Manifest.Contents.Segments = nil
	var writtenRows, runCount uint64
	for flush := range flushCount {
		sequence := input.Manifest.Contents.FlushSequence
		flushed := newSegment(fmt.Sprint("f", flush), "", testSegmentBytes/2)
		flushed.DeletesAppliedSequence = sequence + 1
		result := &seguepb.TaskResult{
			Segments:       []*seguepb.Segment{flushed},
			InputRowCount:  flushed.RowCount,
			TombstoneFiles: []*seguepb.TombstoneFile{newTombstoneFile(sequence+1, 1)},
		}
		require.NoError(t, CommitFlush(input.Manifest, sequence, sequence+1, result, flushed.Id))
		writtenRows += flushed.RowCount
		for index, task := range Plan(input) {
			outputID, result := fmt.Sprint("m", flush, "-", index), &seguepb.TaskResult{}
			if task.MergeTombstones == nil {
				output := newSegment(outputID, "", countRows(task.Inputs.Segments))
				output.DeletesAppliedSequence = task.Inputs.FlushSequence
				result.Segments, result.InputRowCount = []*seguepb.Segment{output}, output.RowCount
				writtenRows += output.RowCount
			} else {
				task.Inputs.TombstoneFiles = ListTombstoneFiles(task.Inputs.TombstoneFiles, input.listSegments())
			}
			require.NoError(t, CommitTask(input.Manifest, task, result, outputID))
		}
		require.LessOrEqual(t, len(input.Manifest.Contents.TombstoneFiles), maxTombstoneFileCount)
		runCount += uint64(len(input.listRuns()))
	}
	return float64(writtenRows) / float64(countRows(input.listSegments())), float64(runCount) / float64(flushCount)
}

func TestRunCountAndWriteAmplificationStayBounded(t *testing.T) {
	for flushCount, maxWriteAmplification := range map[int]float64{30: 2.2, 170: 3.5, 1000: 5.5} {
		writeAmplification, meanRunCount := simulateFlushes(t, flushCount)
		t.Logf(
			"%d flushes: write amplification %.2f, mean run count %.1f",
			flushCount,
			writeAmplification,
			meanRunCount,
		)
		require.Less(t, writeAmplification, maxWriteAmplification)
		require.LessOrEqual(t, meanRunCount, float64(maxRunCount))
	}
}

func TestCommitRequiresUnchangedInputsAndAccountsForEveryRow(t *testing.T) {
	input := newInput()
	input.Generation = 2
	task, output := Plan(input)[0], newSegment("new", "", 50_000)
	output.DeletesAppliedSequence = 100
	valid := &seguepb.TaskResult{Segments: []*seguepb.Segment{output}, InputRowCount: 60_000, DroppedRowCount: 10_000}
	for name, change := range map[string]func(*seguepb.TaskResult){
		"missing output":     func(r *seguepb.TaskResult) { r.Segments = nil },
		"unread input":       func(r *seguepb.TaskResult) { r.InputRowCount, r.DroppedRowCount = 50_000, 0 },
		"output has no file": func(r *seguepb.TaskResult) { r.Segments[0].Files = nil },
		"unseen deletes":     func(r *seguepb.TaskResult) { r.Segments[0].DeletesAppliedSequence = 101 },
	} {
		result := proto.CloneOf(valid)
		change(result)
		require.ErrorIs(t, CommitTask(proto.CloneOf(input.Manifest), task, result, "x"), ErrInvalidResult, name)
	}
	manifest := proto.CloneOf(input.Manifest)
	require.NoError(t, CommitTask(manifest, task, valid, "x"))
	require.Equal(t, "r", manifest.Contents.Segments[2].GetRunId())
	require.EqualValues(t, 8, manifest.RetiredFiles[0].GetRevision())
	require.ErrorIs(t, CommitTask(manifest, task, valid, "x"), ErrInputsChanged)
	require.ErrorIs(t, CommitFlush(manifest, 99, 120, &seguepb.TaskResult{}, "x"), ErrInputsChanged)
	input.Manifest.Sealed = true
	require.ErrorIs(t, CommitTask(input.Manifest, task, valid, "x"), ErrInputsChanged)
	require.ErrorIs(t, CommitFlush(input.Manifest, 100, 120, &seguepb.TaskResult{}, "x"), ErrInputsChanged)
}

func TestTombstoneFileIsRetiredOnlyWhenNoSegmentNeedsIt(t *testing.T) {
	input := newInput()
	input.Generation, input.Manifest.Contents.TombstoneFiles = 2, []*seguepb.TombstoneFile{newTombstoneFile(50, 1)}
	tasks, manifest := Plan(input), proto.CloneOf(input.Manifest)
	require.NoError(
		t,
		CommitFlush(
			manifest,
			100,
			120,
			&seguepb.TaskResult{TombstoneFiles: []*seguepb.TombstoneFile{newTombstoneFile(120, 1)}},
			"x",
		),
	)
	for index, task := range tasks {
		require.Len(t, manifest.Contents.TombstoneFiles, 2)
		output := newSegment(fmt.Sprint(index), "", 60_000)
		output.DeletesAppliedSequence = 100
		require.NoError(
			t,
			CommitTask(
				manifest,
				task,
				&seguepb.TaskResult{Segments: []*seguepb.Segment{output}, InputRowCount: 60_000},
				"x",
			),
		)
	}
	require.Len(t, manifest.Contents.TombstoneFiles, 1)
	require.EqualValues(
		t,
		120,
		manifest.Contents.TombstoneFiles[0].GetEndSequence(),
		"the rewrites have not seen this file",
	)
}

func TestPlanFlushSelectsAction(t *testing.T) {
	for name, test := range map[string]struct {
		change      func(*FlushInput)
		action      FlushAction
		endSequence uint64
	}{
		"idle":                         {func(*FlushInput) {}, FlushNone, 0},
		"idle for long":                {func(i *FlushInput) { i.IdleAge = time.Hour }, FlushAdvance, 20},
		"idle far behind":              {func(i *FlushInput) { i.Log.EndSequence = 5000 }, FlushAdvance, 5000},
		"large":                        {func(i *FlushInput) { i.State.UnflushedBytes = 100 }, FlushRecords, 20},
		"large in an outdated report":  {func(i *FlushInput) { i.State.UnflushedBytes, i.State.FlushSequence = 100, 5 }, FlushNone, 0},
		"unknown to a new owner":       {func(i *FlushInput) { i.Log.FirstKnownSequence, i.Age, i.IdleAge = 11, time.Hour, time.Hour }, FlushRecords, 20},
		"unknown to the owner's table": {func(i *FlushInput) { i.State, i.RequiredSequence = nil, 20 }, FlushRecords, 20},
		"read index above the report":  {func(i *FlushInput) { i.RequiredSequence = 21 }, FlushRecords, 21},
	} {
		input := FlushInput{
			FlushSequence: 10,
			Log:           &seguepb.LogReport{EndSequence: 20, FirstKnownSequence: 1},
			State:         &seguepb.ShardLogState{FlushSequence: 10},
			FlushBytes:    100,
			FlushInterval: time.Minute,
			IdleInterval:  time.Minute,
		}
		test.change(&input)
		action, endSequence := PlanFlush(input)
		require.Equal(t, []any{test.action, test.endSequence}, []any{action, endSequence}, name)
	}
}

func TestPlanTrainingSelectsReason(t *testing.T) {
	setGrowth := func(i *TrainingInput, growth uint64) { i.Shards[0].Collection.Codebooks[0].TrainedRowCount /= growth }
	for name, test := range map[string]struct {
		change   func(*TrainingInput)
		expected string
	}{
		"current":           {func(i *TrainingInput) { setGrowth(i, 3) }, ""},
		"too small":         {func(i *TrainingInput) { i.Shards[0].Collection.Codebooks, i.MinRowCount = nil, 200_000 }, ""},
		"first":             {func(i *TrainingInput) { i.Shards[0].Collection.Codebooks, i.Converting = nil, true }, "no codebook"},
		"changed metric":    {func(i *TrainingInput) { i.Shards[0].Collection.Codebooks[0].Metric = seguepb.Metric_METRIC_COSINE }, "no codebook"},
		"grown":             {func(i *TrainingInput) { setGrowth(i, 4) }, "growth"},
		"grown, converting": {func(i *TrainingInput) { setGrowth(i, 4); i.Converting = true }, ""},
		"grown, loading":    {func(i *TrainingInput) { setGrowth(i, 30); i.Loading = true }, ""},
		"after a load":      {func(i *TrainingInput) { setGrowth(i, 2); i.Provisional = true }, "growth"},
		"turnover":          {func(i *TrainingInput) { i.Shards[0].Manifest.FlushedRowCount = 600_000 }, "turnover"},
		"recent turnover":   {func(i *TrainingInput) { i.Shards[0].Manifest.FlushedRowCount, i.Recent = 600_000, true }, ""},
		"imbalance": {func(i *TrainingInput) {
			i.Shards[0].Manifest.FlushedRowCount, i.Shards[0].listSegments()[0].Indexes[0].SquaredListRowCount = 100_000, 60_000*60_000
		}, "imbalance"},
	} {
		input := TrainingInput{Shards: []Shard{newInput().Shard}, MinRowCount: 4096}
		test.change(&input)
		reason := ""
		if training := PlanTraining(input); training != nil {
			reason = training.Reason
		}
		require.Equal(t, test.expected, reason, name)
	}
}

func TestSplitKeepsThePartitionAndHalvesTheSize(t *testing.T) {
	parent := newInput().Shard
	parent.Collection.Shards = []*seguepb.Shard{parent.Shard}
	require.True(t, NeedsSplit(parent, 1<<40, 100_000))
	children := PlanChildren(parent.Collection, parent.Shard)
	require.True(t, CommitSplit(parent.Collection, 1, children))
	require.False(t, CommitSplit(parent.Collection, 1, children))
	require.True(t, slices.Equal(parent.Collection.Shards, children))
	require.Equal(
		t,
		[]uint64{0, 1 << 31, 1 << 31, 1 << 32},
		[]uint64{children[0].Range.Start, children[0].Range.End, children[1].Range.Start, children[1].Range.End},
	)
	child := Shard{Collection: parent.Collection, Shard: children[0], Manifest: &seguepb.Manifest{}}
	FillChildManifest(child.Manifest, parent.Manifest, children[0].Range)
	require.False(t, NeedsSplit(child, 1<<40, 100_000))
}

// BenchmarkPlan plans a shard of 32 GiB that needs conversion.
func BenchmarkPlan(b *testing.B) {
	input := newInput()
	input.Generation = 2
	for index := range 128 {
		input.Manifest.Contents.Segments = append(
			input.Manifest.Contents.Segments,
			newSegment(fmt.Sprint(index), fmt.Sprint(index%4), 256_000),
		)
	}
	for index := range uint64(maxTombstoneFileCount) {
		input.Manifest.Contents.TombstoneFiles = append(
			input.Manifest.Contents.TombstoneFiles,
			newTombstoneFile(20+index, 100),
		)
	}
	for b.Loop() {
		Plan(input)
		Summarize(input.Shard, input.Generation)
	}
}

func TestOldSegmentOfASplitShardUsesTheSlotsOfTheConversion(t *testing.T) {
	input := newInput()
	input.Generation, input.Shard.Shard.Range = 2, &seguepb.HashRange{End: schema.HashSpace / 2}
	require.Equal(t, TriggerConversion, Plan(input)[0].Trigger)
	input.ConversionPaused = true
	require.Equal(t, TriggerOutOfRange, Plan(input)[0].Trigger)
}

func TestTrainingDefersMergesOnlyWhileRunsAreFarFromTheOverload(t *testing.T) {
	for runCount, expectedTaskCount := range map[int]int{2 * maxRunCount: 0, overloadRunCount / 2: 1} {
		input := newInput()
		input.Training = true
		input.addRuns(slices.Repeat([]uint64{testSegmentBytes / 2}, runCount)...)
		require.Len(t, Plan(input), expectedTaskCount, "%d runs", runCount)
	}
}

func TestALargeLoadIsRetrainedAtItsEndOnlyIfItsRowsWereOrdered(t *testing.T) {
	const rowCount = 3 * largeRowCount
	input := TrainingInput{Shards: []Shard{newInput().Shard}, Loading: true}
	segments, codebook := input.Shards[0].listSegments(), input.Shards[0].Collection.Codebooks[0]
	setImbalance := func(imbalance float64) {
		for index, segment := range segments {
			segment.RowCount, segment.Range = rowCount/3, &seguepb.HashRange{
				Start: uint64(index),
				End:   uint64(index + 1),
			}
			segment.Indexes[0].SquaredListRowCount = uint64(imbalance * largeRowCount * largeRowCount / 100)
		}
	}
	setImbalance(1.5)
	require.EqualValues(t, retrainGrowth*rowCount, PlanTraining(input).TargetRowCount)

	codebook.TrainedRowCount, input.Shards[0].Manifest.FlushedRowCount = largeRowCount, rowCount
	input.Loading, input.Provisional, input.Recent = false, true, true
	require.Nil(t, PlanTraining(input))
	setImbalance(2.5)
	require.Equal(t, "imbalance", PlanTraining(input).Reason)
	require.EqualValues(t, rowCount, PlanTraining(input).TargetRowCount)
}

func TestAChildGetsOnlyThePartitionsInItsRange(t *testing.T) {
	parent := newInput().Shard
	quarters := schema.BisectRange(fullRange, 2)
	parent.listSegments()[0].Range, parent.listSegments()[1].Range = quarters[1], quarters[2]
	for index, child := range PlanChildren(parent.Collection, parent.Shard) {
		manifest := &seguepb.Manifest{}
		FillChildManifest(manifest, parent.Manifest, child.GetRange())
		require.Equal(t, []string{"ab"[index : index+1], "c"}, (&Task{Inputs: manifest.GetContents()}).ListInputIDs())
	}
}
