package filecache

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/catalog"
)

func TestCopyThatCannotBeOpenedIsNotReportedAsAbsent(t *testing.T) {
	cache, reference, data := newCache(t)
	requireContents(t, cache, reference, data)
	require.NoError(t, cache.store.Delete(t.Context(), reference.GetKey()))
	// A writer makes the lease fail, whatever the privileges of the test.
	writer, err := os.OpenFile(cache.getPath(reference), os.O_WRONLY, 0)
	require.NoError(t, err)
	if _, err = cache.ReadFile(t.Context(), reference, nil); err == nil {
		t.Skip("the file system has no leases", writer.Close())
	}
	require.False(t, catalog.IsUnreadable(errors.Join(err, writer.Close())), err)
	require.Zero(t, requireContents(t, cache, reference, data))
}

func TestCopyInADirectoryThatCannotBeReadIsNotReportedAsAbsent(t *testing.T) {
	cache, reference, data := newCache(t)
	requireContents(t, cache, reference, data)
	require.NoError(t, cache.store.Delete(t.Context(), reference.GetKey()))
	// A link to itself fails each access, whatever the privileges of the test.
	movedDirectory := filepath.Join(t.TempDir(), "moved")
	require.NoError(t, os.Rename(cache.directory, movedDirectory))
	require.NoError(t, os.Symlink(cache.directory, cache.directory))
	_, err := cache.ReadFile(t.Context(), reference, nil)
	require.ErrorContains(t, err, "cannot be opened")
	require.False(t, catalog.IsUnreadable(err))
	require.NoError(t, errors.Join(os.Remove(cache.directory), os.Rename(movedDirectory, cache.directory)))
	require.Zero(t, requireContents(t, cache, reference, data))
}
