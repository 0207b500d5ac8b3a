package bulk

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/model/column"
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
func TestHashedKeyDoesNotReplaceACollidingRow(t *testing.T) {
	path, service := writeInput(t, "rows.jsonl", `{"vector":[1,2]}`), &memoryService{}
	require.NoError(t, service.importFile(t, path))
	key := service.rows.Keys().Int64(0)
	require.NoError(t, service.importFile(t, writeInput(t, "other.jsonl", fmt.Sprintf(`{"id":%d,"vector":[7,8]}`, key))))
	collidingRow := service.exportText(t)
	for _, text := range []string{`{"vector":[1,2]}`, rowsWithoutKeys} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
		require.ErrorContains(t, service.importFile(t, path), fmt.Sprintf("rows.jsonl: row 1: key %d", key))
		require.Contains(t, service.exportText(t), collidingRow)
	}
	require.Len(t, service.rowsByKey, 2, "the other row of the file is imported")
}

func TestCollisionWithinOneRequestIsReported(t *testing.T) {
	service := &memoryService{}
	require.NoError(t, service.importFile(t, writeInput(t, "rows.jsonl", rowsWithoutKeys)))
	i := &importer{client: newClient(service, 0, nil)}
	var err error
	i.collection, err = i.client.describeCollection(t.Context(), "items")
	require.NoError(t, err)
	rows := service.rows.Select([]uint32{0, 1})
	copy(column.Cast[int64](rows.Keys().Data), []int64{5, 5})
	remaining, err := i.omitCollidingRows(t.Context(), decodedChunk{rows, []int64{1, 2}, 1, "rows.jsonl", true})
	require.NoError(t, err)
	require.Equal(t, []int64{1}, remaining.rowNumbers)
	require.ErrorContains(t, i.collisions.getError(), "rows.jsonl: row 2: key 5")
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
