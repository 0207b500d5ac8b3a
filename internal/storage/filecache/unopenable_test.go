package filecache

import (
	"errors"
	"os"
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
