package gc

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

const (
	liveKey    = "data/5-a-live"
	retiredKey = "data/5-a-retired"
	orphanKey  = "data/5-b-orphan"
)

func newContents(key string, codebookID uint64) *seguepb.ShardContents {
	return &seguepb.ShardContents{
		Segments: []*seguepb.Segment{
			{Indexes: []*seguepb.IndexReference{{CodebookId: codebookID, File: &seguepb.FileReference{Key: key}}}},
		},
	}
}

func newInput() Input {
	input := Input{
		Epoch: 5, Listing: map[string]uint64{liveKey: 1, retiredKey: 1, orphanKey: 1, "record": 1},
		Pins: map[uint32]uint64{2: 8},
	}
	input.Collection = &seguepb.CollectionRecord{Shards: []*seguepb.Shard{{Id: 2}}}
	input.Manifests = map[uint32]*seguepb.Manifest{2: {
		Header: &seguepb.RecordHeader{Revision: 9}, Contents: newContents(liveKey, 1),
		RetiredFiles: []*seguepb.RetiredFile{{Key: retiredKey, Revision: 8}},
	}}
	return input
}

func TestFileIsDeletedOnlyWhenItCanNeverBeReferencedAgain(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*Input)
		expected []string
	}{
		"retired file and orphan": {func(*Input) {}, []string{retiredKey, orphanKey}},
		"pinned revision":         {func(i *Input) { i.Pins[2] = 7 }, []string{orphanKey}},
		"output of a later epoch": {func(i *Input) { i.Epoch = 4 }, []string{retiredKey}},
		"output of a task":        {func(i *Input) { i.Tasks = []*seguepb.Task{{AttemptId: "5-b"}} }, []string{retiredKey}},
		"input of a task":         {func(i *Input) { i.Tasks = []*seguepb.Task{{Inputs: newContents(retiredKey, 1)}} }, []string{orphanKey}},
		"snapshot of a split parent": {func(i *Input) {
			i.Manifests[1] = &seguepb.Manifest{Sealed: true, Snapshots: map[string]*seguepb.ShardContents{"s": newContents(retiredKey, 1)}}
		}, []string{orphanKey}},
		"reader of a split parent": {func(i *Input) {
			i.Manifests[1], i.Pins[1] = &seguepb.Manifest{Sealed: true, Contents: newContents(retiredKey, 1)}, 100
		}, []string{orphanKey}},
		"pin of a sibling": {func(i *Input) {
			i.Collection.Shards = append(i.Collection.Shards, &seguepb.Shard{Id: 3})
			i.Manifests[3], i.Pins[3] = &seguepb.Manifest{RetiredFiles: []*seguepb.RetiredFile{{Key: retiredKey, Revision: 4}}}, 3
		}, []string{orphanKey}},
		"dropped with a reader":    {func(i *Input) { i.Dropped = true }, []string{retiredKey, orphanKey}},
		"dropped without a reader": {func(i *Input) { i.Dropped, i.Pins = true, nil }, []string{liveKey, retiredKey, orphanKey}},
	} {
		input := newInput()
		test.change(&input)
		require.Equal(t, test.expected, new(Collector).Plan(input, time.Now()).DeletedKeys, name)
	}
}

func TestGracePeriodStartsWhenTheLastPinIsReleased(t *testing.T) {
	collector, input, start := Collector{GracePeriod: 10 * time.Second}, newInput(), time.Now()
	input.Listing, input.Pins[2] = nil, 7
	require.True(t, collector.Plan(input, start).Pending)
	input.Pins[2] = 9
	require.Empty(t, collector.Plan(input, start.Add(20*time.Second)).DeletedKeys)
	plan := collector.Plan(input, start.Add(30*time.Second))
	require.Equal(t, []string{retiredKey}, plan.DeletedKeys)
	require.Equal(t, map[uint32][]string{2: {retiredKey}}, plan.ReleasedKeys)
	require.False(t, plan.Pending)
}

func TestChildOfAnUnfinishedSplitIsKept(t *testing.T) {
	input := newInput()
	input.Manifests[2].Sealed, input.Manifests[3], input.Manifests[1] = true, &seguepb.Manifest{}, &seguepb.Manifest{
		Sealed: true,
	}
	require.Equal(t, []uint32{1}, new(Collector).Plan(input, time.Now()).RemovedShardIDs)
}

func TestCodebookIsRemovedWhenNoManifestTaskOrReaderUsesIt(t *testing.T) {
	collector, input := Collector{}, newInput()
	input.Collection.Codebooks = []*seguepb.CodebookReference{{Id: 1}, {Id: 2}, {Id: 3, Active: true}}
	for index, codebook := range input.Collection.Codebooks {
		codebook.File = &seguepb.FileReference{Key: fmt.Sprint("data/5-c-", index)}
	}
	planRemovals := func() []uint64 { return collector.Plan(input, time.Now()).RemovedCodebookIDs }
	input.Pins[2] = 9
	require.Empty(t, planRemovals(), "a task may have started after the tasks were copied")
	input.Tasks = []*seguepb.Task{
		{Collection: &seguepb.CollectionRecord{Codebooks: []*seguepb.CodebookReference{{Id: 2, Active: true}}}},
	}
	require.Empty(t, planRemovals())
	input.Tasks, input.Pins[2] = nil, 8
	require.Empty(t, append(planRemovals(), planRemovals()...), "a reader has an earlier revision")
	input.Pins[2] = 9
	require.Equal(t, []uint64{2}, planRemovals())
}

func TestDroppedCollectionNeedsOneGracePeriodAfterItsLastReader(t *testing.T) {
	const codebookKey = "data/5-c-codebook"
	collector, input, start := Collector{GracePeriod: 10 * time.Second}, newInput(), time.Now()
	planAt := func(seconds time.Duration) Plan { return collector.Plan(input, start.Add(seconds*time.Second)) }
	input.Dropped, input.Listing, input.Manifests[2].RetiredFiles = true, map[string]uint64{
		liveKey:     1,
		codebookKey: 1,
	}, nil
	input.Collection.Codebooks = []*seguepb.CodebookReference{
		{Id: 1, Active: true, File: &seguepb.FileReference{Key: codebookKey}},
	}
	require.Empty(t, planAt(0).DeletedKeys)
	input.Pins = nil
	require.Empty(t, planAt(20).DeletedKeys)
	require.Empty(t, planAt(29).DeletedKeys)

	plan := planAt(30)
	require.Equal(t, []string{liveKey}, plan.DeletedKeys)
	require.Equal(t, []uint32{2}, plan.RemovedShardIDs)
	input.Manifests, input.Listing = nil, map[string]uint64{codebookKey: 1}
	plan = planAt(31)
	require.Equal(t, []uint64{1}, plan.RemovedCodebookIDs)
	require.Empty(t, plan.DeletedKeys, "the record still references the codebook")
	input.Collection.Codebooks = nil
	require.Equal(t, []string{codebookKey}, planAt(32).DeletedKeys)
}

func TestExpiredOrphanIsKeptWhileAnUnexpiredManifestListsIt(t *testing.T) {
	collector, input, start := Collector{GracePeriod: 10 * time.Second}, newInput(), time.Now()
	input.Listing, input.Manifests[2].RetiredFiles = map[string]uint64{orphanKey: 1}, nil
	collector.Plan(input, start)
	input.Manifests[1] = &seguepb.Manifest{Sealed: true, Contents: newContents(orphanKey, 1)}
	require.Empty(t, collector.Plan(input, start.Add(15*time.Second)).DeletedKeys)
	require.Equal(t, []string{orphanKey}, collector.Plan(input, start.Add(25*time.Second)).DeletedKeys)
}

func TestSuccessorContinuesTheGracePeriodButObeysPins(t *testing.T) {
	input, start := newInput(), time.Now()
	planAsNewLeader := func(seconds time.Duration) []string {
		plan := (&Collector{GracePeriod: 10 * time.Second}).Plan(input, start.Add(seconds*time.Second))
		input.GraceTimes = plan.GraceTimes
		return plan.DeletedKeys
	}
	require.Empty(t, planAsNewLeader(3600), "this leader's clock is ahead")
	require.Empty(t, planAsNewLeader(0))
	require.Empty(t, planAsNewLeader(9))
	input.Pins[2] = 0
	require.Equal(t, []string{orphanKey}, planAsNewLeader(11))
	input.Pins[2] = 9
	require.Equal(t, []string{retiredKey, orphanKey}, planAsNewLeader(12))
}

func TestStableLeaderHasNoGraceTimesToStore(t *testing.T) {
	collector, start := Collector{GracePeriod: 10 * time.Second}, time.Now()
	collector.Plan(Input{}, start)
	plan := collector.Plan(newInput(), start.Add(10*time.Second))
	require.True(t, plan.Pending)
	require.Empty(t, plan.GraceTimes)
}
