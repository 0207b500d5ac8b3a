package bulk

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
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
	for _, firstRow := range []string{`{"vector":[5,6]}`, `{"vector":[7,8]}`} {
		text := strings.Repeat(firstRow+"\n", 20) + rowsWithoutKeys
		require.NoError(t, service.importFile(t, writeInput(t, "part-0.jsonl", text)))
	}
	require.Len(t, service.rowsByKey, 48)
}

func TestRepeatedImportByAnotherPathDuplicatesNoRow(t *testing.T) {
	path, service := writeInput(t, "part-0.jsonl", rowsWithoutKeys), &memoryService{}
	require.NoError(t, service.importFile(t, path))
	t.Chdir(filepath.Dir(path))
	require.NoError(t, service.importFile(t, "./part-0.jsonl"))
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

func TestMovedFileWithACorrectedFirstRowDuplicatesNoRow(t *testing.T) {
	original := writeInput(t, "rows.jsonl", rowsWithoutKeys)
	corrected := writeInput(t, "rows.jsonl", strings.Replace(rowsWithoutKeys, "1", "9", 1))
	link, service := filepath.Join(t.TempDir(), "current"), &memoryService{}
	for _, path := range []string{original, corrected} {
		require.NoError(t, os.Symlink(filepath.Dir(path), link))
		require.NoError(t, service.importFile(t, filepath.Join(link, "rows.jsonl")))
		require.NoError(t, os.Remove(link))
	}
	require.ErrorContains(t, service.importFile(t, writeInput(t, "rows.jsonl", strings.Replace(rowsWithoutKeys, "1", "8", 1))),
		"another directory")
	require.Len(t, service.rowsByKey, 3)
}

func TestFileWithTwoPathsInOneImportIsRefused(t *testing.T) {
	path, link := writeInput(t, "rows.jsonl", rowsWithoutKeys), filepath.Join(t.TempDir(), "latest")
	require.NoError(t, os.Symlink(filepath.Dir(path), link))
	service := &memoryService{}
	require.ErrorContains(t, service.importFile(t, path, filepath.Join(link, "rows.jsonl")), "same file")
	require.Empty(t, service.rowsByKey)
}
