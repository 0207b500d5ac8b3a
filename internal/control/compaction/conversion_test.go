package compaction

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/catalog"
)

func TestConversionReplacesFilesThatDifferFromTheWriteGeneration(t *testing.T) {
	for _, test := range []struct {
		fileVersion, generation uint32
		expectedTaskCount       int
	}{{1, 1, 0}, {1, 2, 3}, {2, 1, 3}, {2, 2, 0}} {
		input := newInput()
		input.Generation = test.generation
		for _, file := range catalog.ListFiles(input.Manifest.GetContents()) {
			file.Version = test.fileVersion
		}
		tasks := Plan(input)
		require.Len(t, tasks, test.expectedTaskCount, "%+v", test)
		for _, task := range tasks {
			require.Equal(t, TriggerConversion, task.Trigger)
		}
		require.Equal(t, len(tasks) > 0, Summarize(input.Shard, test.generation).OldBytes > 0, "%+v", test)
	}
}
