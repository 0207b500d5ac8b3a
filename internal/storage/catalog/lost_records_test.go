package catalog

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestKnownBugCollectionWithoutEntryAndRecordIsPurged(t *testing.T) {
	store := objstore.NewMemory()
	mirror := loadMirror(t, store, 1)
	emptyDirectory := readObject(t, store, DirectoryKey)
	require.NoError(t, commitCreation(t.Context(), beginCreation(t, mirror), "items"))
	replaceObject(t, store, FormatDataKey(1, "1-a", "segment"), []byte("rows"))
	replaceObject(t, store, DirectoryKey, emptyDirectory)
	for _, key := range []string{ShadowsPrefix + DirectoryKey, FormatCollectionKey(1), ShadowsPrefix + FormatCollectionKey(1)} {
		replaceObject(t, store, key, nil)
	}
	mirror = loadMirror(t, store, 2)
	require.NoError(t, mirror.ReconcileDirectory(t.Context()))
	var violation error
	if slices.Contains(mirror.GetDirectory().GetDroppedCollectionIds(), 1) {
		violation = errors.New("collection 1 has data files and was never dropped, but is listed for a purge")
	}
	knownbug.ExpectFailure(t, "BUG-878", violation)
}
