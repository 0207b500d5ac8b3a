package filecache

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestDiskProbeWritesTheOwnerFileAndKeepsItsContent(t *testing.T) {
	cache, err := New(t.TempDir(), objstore.NewMemory(), slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	unlock, err := cache.LockDirectory("query-1")
	require.NoError(t, err)
	defer unlock()
	path, oldTime := filepath.Join(cache.directory, ownerFileName), time.Unix(1, 0)
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Chtimes(path, oldTime, oldTime))

	cache.ProbeDisk()
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.True(t, info.ModTime().After(oldTime))
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
