package bulk

import (
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/segue-db/segue/internal/dev/bulktest"
)

// injectSyncFailure redirects the open files that match pattern to /dev/null, whose fsync returns EINVAL.
func injectSyncFailure(pattern string) error {
	null, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer null.Close()
	links, err := filepath.Glob("/proc/self/fd/*")
	for _, link := range links {
		target, _ := os.Readlink(link)
		if isMatch, _ := filepath.Match(pattern, filepath.Base(target)); isMatch {
			descriptor, _ := strconv.Atoi(filepath.Base(link))
			return unix.Dup3(int(null.Fd()), descriptor, unix.O_CLOEXEC)
		}
	}
	return err
}

func TestFailedSyncOfTheRowsKeepsBothFilesOfTheEarlierExport(t *testing.T) {
	earlier, later := &memoryService{}, &memoryService{}
	require.NoError(t, earlier.importFile(t, writeInput(t, "rows.jsonl", `{"id":1,"vector":[1,2]}`)))
	require.NoError(t, later.importFile(t, writeInput(t, "rows.jsonl", `{"id":1,"vector":[1,2,3]}`)))
	path := earlier.exportFile(t, "unsynced.jsonl")
	expectedRows, expectedDefinition := bulktest.ReadFile(t, path), bulktest.ReadFile(t, path+definitionSuffix)

	later.injectFault = sync.OnceValue(func() error { return injectSyncFailure("unsynced.jsonl.????????.partial") })
	_, err := Export(t.Context(), later, ExportOptions{Collection: "items", Path: path})
	require.ErrorIs(t, err, unix.EINVAL)
	require.Equal(t, expectedRows, bulktest.ReadFile(t, path))
	require.Equal(t, expectedDefinition, bulktest.ReadFile(t, path+definitionSuffix))
	entries, err := os.ReadDir(filepath.Dir(path))
	require.NoError(t, err)
	require.Len(t, entries, 2)
}
