package compaction

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

func TestFailedTombstoneMergeIsPlannedAgainWithKeysThatFitIntoOneFile(t *testing.T) {
	const keyBytes, fileKeyBytes = 512, 900 << 20
	input := newInput()
	input.Collection.Schema = &seguepb.Schema{Fields: []*seguepb.Field{
		{Id: 1, Type: schema.TypeString, PrimaryKey: true, MaxLength: keyBytes},
	}}
	input.Manifest.Contents.TombstoneFiles = nil
	for index := range uint64(6) {
		file := newTombstoneFile(50+index, fileKeyBytes/keyBytes)
		file.File.Key, file.File.SizeBytes = fmt.Sprint("tombstones", index), fileKeyBytes
		input.Manifest.Contents.TombstoneFiles = append(input.Manifest.Contents.TombstoneFiles, file)
	}
	planMerge := func() *Task {
		tasks := Plan(input)
		index := slices.IndexFunc(tasks, func(task *Task) bool { return task.MergeTombstones != nil })
		require.GreaterOrEqual(t, index, 0)
		return tasks[index]
	}
	require.Len(t, planMerge().Inputs.GetTombstoneFiles(), 6)

	input.Failures = map[string]Failure{"tombstones0": {Count: 1}}
	require.Len(t, planMerge().Inputs.GetTombstoneFiles(), 4)
	require.True(t, planMerge().MergeTombstones.GetKeepAll())
}
