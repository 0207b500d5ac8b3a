package bulk

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bulktest"
)

func TestImportRefusesTheFilesOfAnExportThatFailedBetweenItsRenames(t *testing.T) {
	earlier, later := &memoryService{}, &memoryService{}
	require.NoError(t, earlier.importFile(t, writeInput(t, "rows.jsonl", `{"id":1,"vector":[1,2]}`)))
	laterInput := writeInput(t, "rows.jsonl", `{"id":2,"vector":[3,4]}`)
	require.NoError(t, later.importWithOptions(t, ImportOptions{Metric: "L2"}, laterInput))
	laterPath := later.exportFile(t, "rows.jsonl")
	for failedIndex := range 2 {
		path := earlier.exportFile(t, "rows.jsonl")
		var files []outputFile
		var temporaryPaths []string
		for index, suffix := range []string{"", definitionSuffix} {
			files = append(files, outputFile{path + suffix, func(file *os.File) error {
				_, err := file.WriteString(bulktest.ReadFile(t, laterPath+suffix))
				if temporaryPaths = append(temporaryPaths, file.Name()); index == failedIndex {
					return os.Rename(file.Name(), file.Name()+".hidden")
				}
				return err
			}})
		}
		require.ErrorIs(t, replaceFiles(files), os.ErrNotExist)
		require.NoError(t, os.Rename(temporaryPaths[failedIndex]+".hidden", temporaryPaths[failedIndex]))
		suffix, copied := strings.TrimPrefix(temporaryPaths[0], path), &memoryService{}
		require.ErrorContains(t, copied.importFile(t, path), "removing the suffix "+suffix)

		remainingPaths, err := filepath.Glob(path + "*" + suffix)
		require.NoError(t, err)
		for _, remaining := range remainingPaths {
			require.NoError(t, os.Rename(remaining, strings.TrimSuffix(remaining, suffix)))
		}
		require.NoError(t, copied.importFile(t, path))
		require.Equal(t, later.exportText(t), copied.exportText(t))
		require.Equal(t, later.indexes, copied.indexes)
	}
}
