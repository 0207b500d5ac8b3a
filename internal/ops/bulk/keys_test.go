package bulk

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

const rowsWithoutKeys = `{"vector":[1,2]}` + "\n" + `{"vector":[3,4]}` + "\n"

func TestEqualRowsOfEquallyNamedFilesAreDistinct(t *testing.T) {
	monday, tuesday := writeInput(t, "part-0.jsonl", rowsWithoutKeys), writeInput(t, "part-0.jsonl", rowsWithoutKeys)
	service := &memoryService{}
	require.NoError(t, service.importFile(t, monday))
	for _, paths := range [][]string{{monday, tuesday}, {tuesday, monday, monday}, {tuesday}} {
		require.NoError(t, service.importFile(t, paths...))
		require.Len(t, service.rowsByKey, 4)
	}
	require.NoError(t, service.importFile(t, writeInput(t, "part-0.jsonl", `{"vector":[5,6]}`+"\n"+`{"vector":[3,4]}`)))
	require.Len(t, service.rowsByKey, 6)
}

func TestRepeatedImportByAnotherPathDuplicatesNoRow(t *testing.T) {
	path, service := writeInput(t, "part-0.jsonl", rowsWithoutKeys), &memoryService{}
	require.NoError(t, service.importFile(t, path))
	t.Chdir(t.TempDir())
	require.NoError(t, os.Symlink(filepath.Dir(path), "link"))
	require.NoError(t, service.importFile(t, "link/part-0.jsonl"))
	require.ErrorContains(t, service.importFile(t, writeInput(t, "part-0.jsonl", rowsWithoutKeys)), "another directory")
	require.Len(t, service.rowsByKey, 2)
}

// A real collision needs about a billion rows, so this test stores another row under the hashed key.
func TestKnownBugHashedKeyReplacesACollidingRow(t *testing.T) {
	path, service := writeInput(t, "rows.jsonl", `{"vector":[1,2]}`), &memoryService{}
	require.NoError(t, service.importFile(t, path))
	collidingRow := fmt.Sprintf(`{"id":%d,"vector":[7.0,8.0]}`+"\n", service.rows.Keys().Int64(0))
	require.NoError(t, service.importFile(t, writeInput(t, "other.jsonl", collidingRow)))
	var violation error
	if service.importFile(t, path) == nil && len(service.rowsByKey) == 1 {
		violation = fmt.Errorf("the import succeeded, and replaced the row %q", collidingRow)
	}
	knownbug.ExpectFailure(t, "BUG-113", violation)
}
