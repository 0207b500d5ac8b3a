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
