package compaction

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func TestAStoredRequestMergesUntilItsDeletesAreApplied(t *testing.T) {
	input := newInput()
	contents := input.Manifest.Contents
	require.NoError(t, CommitRequest(input.Collection, map[uint32]uint64{0: 100}))
	require.NoError(t, CommitRequest(input.Collection, map[uint32]uint64{0: 50}))
	require.Empty(t, input.ListRequestedSegments(), "no tombstone covers a segment")

	// A merge that started before the last delete has not applied it.
	contents.TombstoneFiles = []*seguepb.TombstoneFile{newTombstoneFile(100, 1)}
	for _, segment := range contents.Segments {
		segment.DeletesAppliedSequence = 60
	}
	tasks := Plan(input)
	require.Len(t, tasks, 1)
	require.Equal(t, TriggerManual, tasks[0].Trigger)

	input.Collection.Id++
	require.Empty(t, input.ListRequestedSegments(), "a restored copy has no request")
	input.Collection.Id--

	contents.TombstoneFiles = []*seguepb.TombstoneFile{newTombstoneFile(120, 1)}
	for _, segment := range contents.Segments {
		segment.DeletesAppliedSequence = 100
	}
	require.Empty(t, input.ListRequestedSegments(), "later deletes do not prolong the request")
}

func TestNewRunsAreMergedWhileARequestWaitsForAConversion(t *testing.T) {
	input := newInput()
	running := &Task{Trigger: TriggerConversion, RunID: "r", Inputs: &seguepb.ShardContents{}}
	running.Inputs.Segments = input.listSegments()[:1]
	input.Manual, input.Running = true, []*Task{running}
	input.addRuns(10, 10)
	tasks := Plan(input)
	require.Len(t, tasks, 1)
	require.Equal(t, []string{"s0", "s1"}, tasks[0].ListInputIDs())

	running.Trigger = TriggerRunCount
	require.Empty(t, Plan(input), "merges of new runs do not delay the request")
}
