package bulk

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

// findCollidingDirectories returns two paths below root that give a row the same key.
func findCollidingDirectories(root string) []string {
	pathsByHash := map[uint64]string{}
	for number := 0; ; number++ {
		path := filepath.Join(root, fmt.Sprint(number))
		hash := xxhash.Sum64String(path) & directoryKeyMask
		if other, exists := pathsByHash[hash]; exists {
			return []string{other, path}
		}
		pathsByHash[hash] = path
	}
}

func TestKnownBugEqualRowsWithOneHashedKeyAreStoredOnce(t *testing.T) {
	service := &memoryService{}
	for _, directory := range findCollidingDirectories(t.TempDir()) {
		path := filepath.Join(directory, "rows.jsonl")
		require.NoError(t, os.Mkdir(directory, 0o755))
		require.NoError(t, os.WriteFile(path, []byte(`{"vector":[1,2]}`), 0o644))
		require.NoError(t, service.importFile(t, path))
	}
	var violation error
	if len(service.rowsByKey) != 2 {
		violation = errors.New("two imports of one row each have stored one row")
	}
	knownbug.ExpectFailure(t, "BUG-113", violation)
}

func TestImportKeepsACollidingRowThatFollowsItsRead(t *testing.T) {
	path, probe := writeInput(t, "rows.jsonl", `{"vector":[1,2]}`), &memoryService{}
	callCount := 0
	probe.injectFault = func() error { callCount++; return nil }
	require.NoError(t, probe.importFile(t, path))
	otherPath := writeInput(t, "other.jsonl", fmt.Sprintf(`{"id":%d,"vector":[7,8]}`, probe.rows.Keys().Int64(0)))

	service := &memoryService{}
	var otherError error
	service.injectFault = func() error {
		// The last call is the upsert.
		if callCount--; callCount == 0 {
			otherError = service.importFile(t, otherPath)
		}
		return nil
	}
	err := service.importFile(t, path)
	require.NoError(t, otherError)
	require.ErrorContains(t, err, "repeat the import")
	require.ErrorContains(t, service.importFile(t, path), "rows.jsonl: row 1: key")
	require.Contains(t, service.exportText(t), "[7.0,8.0]")
}
