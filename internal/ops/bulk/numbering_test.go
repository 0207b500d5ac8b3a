package bulk

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const rowsWithoutKeys = `{"vector":[1,2]}` + "\n" + `{"vector":[3,4]}` + "\n"

func formatRowsWithoutKeys(rowCount int) (lines []string) {
	for number := range rowCount {
		lines = append(lines, fmt.Sprintf(`{"vector":[1,2],"sku":%d}`+"\n", number))
	}
	return lines
}

func TestEqualRowsOfOneImportGetDistinctKeys(t *testing.T) {
	service := &memoryService{}
	monday, tuesday := writeInput(t, "part-0.jsonl", rowsWithoutKeys), writeInput(t, "part-0.jsonl", rowsWithoutKeys)
	require.NoError(t, service.importFile(t, monday, tuesday))
	require.Len(t, service.rowsByKey, 4)
}

func TestFirstKeyDecidesWhetherEqualRowsAreRepeatedOrNew(t *testing.T) {
	service, path := &memoryService{}, writeInput(t, "rows.jsonl", rowsWithoutKeys)
	require.NoError(t, service.importFile(t, path))
	require.ErrorContains(t, service.importFile(t, path), "--first-key 0")
	require.NoError(t, service.importWithOptions(t, ImportOptions{FirstKey: new(int64(0))}, path))
	require.Len(t, service.rowsByKey, 2)
	require.NoError(t, service.importWithOptions(t, ImportOptions{FirstKey: new(int64(2))}, path))
	require.Len(t, service.rowsByKey, 4)
}

func TestRepeatedImportOfAFileWithARemovedLineDuplicatesNoRow(t *testing.T) {
	lines, service := formatRowsWithoutKeys(1000), &memoryService{}
	path := writeInput(t, "rows.jsonl", strings.Join(slices.Insert(slices.Clone(lines), 700, "invalid\n"), ""))
	require.ErrorContains(t, service.importFile(t, path), "row 701")
	storedRows := service.exportText(t)

	require.NoError(t, os.WriteFile(path, []byte(strings.Join(slices.Delete(lines, 300, 301), "")), 0o644))
	require.ErrorContains(t, service.importFile(t, path), "the collection has rows")
	options := ImportOptions{FirstKey: new(int64(0))}
	require.ErrorContains(t, service.importWithOptions(t, options, path), "row 301: its key 300 holds other values")
	require.Equal(t, storedRows, service.exportText(t))

	options.Replace = true
	require.NoError(t, service.importWithOptions(t, options, path))
	expected := &memoryService{}
	require.NoError(t, expected.importFile(t, path))
	require.Equal(t, expected.exportText(t), service.exportText(t))
}

func TestNumberedRowReplacesNoRowOfTheApplication(t *testing.T) {
	for _, key := range []string{"500", `"500"`} {
		service, storedRow := &memoryService{}, fmt.Sprintf(`{"id":%s,"vector":[7.0,8.0]}`+"\n", key)
		require.NoError(t, service.importFile(t, writeInput(t, "rows.jsonl", storedRow)))
		path := writeInput(t, "rows.jsonl", strings.Join(formatRowsWithoutKeys(1000), ""))
		require.ErrorContains(t, service.importFile(t, path), "name it with --rename")
		err := service.importWithOptions(t, ImportOptions{FirstKey: new(int64(100))}, path)
		require.ErrorContains(t, err, "row 401: its key 500 holds other values")
		require.ErrorContains(t, err, fmt.Sprintf("delete the keys 100 to %d,", 100+len(service.rowsByKey)-2))
		require.Contains(t, service.exportText(t), storedRow)
	}
}

func TestRowsOfOneImportWithAndWithoutKeysDoNotReplaceEachOther(t *testing.T) {
	keyed, unkeyed := writeInput(t, "a.jsonl", `{"id":6,"vector":[7,8]}`), writeInput(t, "b.jsonl", rowsWithoutKeys)
	for _, paths := range [][]string{{unkeyed, keyed}, {keyed, unkeyed}} {
		err := (&memoryService{}).importWithOptions(t, ImportOptions{FirstKey: new(int64(5))}, paths...)
		require.ErrorContains(t, err, "--first-key")
	}
}

func TestReplaceNeedsFirstKey(t *testing.T) {
	err := (&memoryService{}).importWithOptions(
		t,
		ImportOptions{Replace: true},
		writeInput(t, "a.jsonl", rowsWithoutKeys),
	)
	require.ErrorContains(t, err, "--replace needs --first-key")
}

func TestFileWithTwoPathsInOneImportIsRefused(t *testing.T) {
	path, link := writeInput(t, "rows.jsonl", rowsWithoutKeys), filepath.Join(t.TempDir(), "latest")
	require.NoError(t, os.Symlink(filepath.Dir(path), link))
	for _, other := range []string{path, filepath.Join(link, "rows.jsonl")} {
		service := &memoryService{}
		require.ErrorContains(t, service.importFile(t, path, other), "same file")
		require.Empty(t, service.rowsByKey)
	}
}
