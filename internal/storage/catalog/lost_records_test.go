package catalog

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/storage/objstore"
)

var lostFileKeys = []string{FormatDataKey(1, "1-a", "first"), FormatDataKey(1, "1-a", "second")}

// createUnlistedCollection creates collection 1 with lostFileKeys, each of which contains its key. It then deletes
// recordKey and rolls the directory back, both without a shadow. With isIDAllocated, that directory has allocated ID 1.
func createUnlistedCollection(t *testing.T, recordKey string, isIDAllocated bool) *objstore.Memory {
	source, store := objstore.NewMemory(), objstore.NewMemory()
	mirror := loadMirror(t, source, 1)
	directory := readObject(t, source, DirectoryKey)
	creation := beginCreation(t, mirror)
	if isIDAllocated {
		directory = readObject(t, source, DirectoryKey)
	}
	require.NoError(t, commitCreation(t.Context(), creation, "items"))
	replaceObject(t, store, DirectoryKey, directory)
	for _, key := range []string{FormatCollectionKey(1), FormatManifestKey(1, 0)} {
		if key != recordKey {
			replaceObject(t, store, key, readObject(t, source, key))
		}
	}
	for _, key := range lostFileKeys {
		replaceObject(t, store, key, []byte(key))
	}
	return store
}

func readQuarantinedFiles(t *testing.T, store objstore.Store, prefix string) (contents []string) {
	objects, err := objstore.List(t.Context(), store, prefix+FormatDataPrefix(1), "", 0)
	require.NoError(t, err)
	for _, object := range objects {
		contents = append(contents, string(readObject(t, store, object.Key)))
	}
	return contents
}

func TestCollectionWithoutEntryAndRecordIsQuarantined(t *testing.T) {
	for _, recordKey := range []string{FormatCollectionKey(1), FormatManifestKey(1, 0)} {
		store := createUnlistedCollection(t, recordKey, false)
		mirror := loadMirror(t, store, 2)
		require.NoError(t, mirror.ReconcileDirectory(t.Context()))
		require.Equal(t, lostFileKeys, readQuarantinedFiles(t, store, quarantinePrefix), recordKey)
		require.Equal(t, []uint64{1}, mirror.GetDirectory().GetDroppedCollectionIds())
	}
}

func TestFailedQuarantinePreventsThePurgeAndResumes(t *testing.T) {
	store := createUnlistedCollection(t, FormatCollectionKey(1), false)
	mirror := loadMirror(t, store, 2)
	rejectCopy := func(key string) {
		store.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if request.Method == "PUT" && strings.HasPrefix(request.Key, quarantinePrefix+key) {
				return objstore.ErrRejected
			}
			return apply()
		})
	}
	rejectCopy(lostFileKeys[1])
	require.ErrorIs(t, mirror.ReconcileDirectory(t.Context()), objstore.ErrRejected)
	require.Empty(t, mirror.GetDirectory().GetDroppedCollectionIds())
	rejectCopy(lostFileKeys[0])
	require.NoError(t, mirror.ReconcileDirectory(t.Context()))
	require.Equal(t, lostFileKeys, readQuarantinedFiles(t, store, quarantinePrefix))
}

func TestCollectionWithAllocatedIDAndNoRecordIsPurgedOnlyAfterItsCopy(t *testing.T) {
	for _, recordKey := range []string{FormatCollectionKey(1), FormatManifestKey(1, 0)} {
		store := createUnlistedCollection(t, recordKey, true)
		mirror := loadMirror(t, store, 2)
		store.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if request.Method == "PUT" && strings.HasPrefix(request.Key, expiringPrefix+lostFileKeys[1]) {
				return objstore.ErrRejected
			}
			return apply()
		})
		require.NoError(t, commitCreation(t.Context(), beginCreation(t, mirror), "other"), "a creation needs no copy")
		require.ErrorIs(t, mirror.QuarantineUnlistedCollections(t.Context()), objstore.ErrRejected)
		require.Empty(t, mirror.GetDirectory().GetDroppedCollectionIds())

		store.SetInterceptor(nil)
		require.NoError(t, mirror.QuarantineUnlistedCollections(t.Context()))
		require.Equal(t, lostFileKeys, readQuarantinedFiles(t, store, expiringPrefix), recordKey)
		require.Equal(t, []uint64{1}, mirror.GetDirectory().GetDroppedCollectionIds())
	}
}

func TestOnlyTheCopyOfAnAllocatedIDExpires(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		store := createUnlistedCollection(t, FormatCollectionKey(1), false)
		mirror := loadMirror(t, store, 2)
		require.NoError(t, mirror.ReconcileDirectory(t.Context()))
		lateKeys := []string{FormatDataKey(1, "1-b", "first"), FormatDataKey(1, "1-b", "second")}
		for _, key := range lateKeys {
			require.NoError(t, mirror.DeleteCollection(t.Context(), 1))
			replaceObject(t, store, key, []byte(key))
			require.NoError(t, mirror.ReconcileDirectory(t.Context()))
			require.NoError(t, mirror.QuarantineUnlistedCollections(t.Context()))
			time.Sleep(time.Hour)
		}
		require.NoError(t, mirror.DeleteExpiredCopies(t.Context(), time.Hour))
		require.Equal(t, lateKeys, readQuarantinedFiles(t, store, expiringPrefix))

		require.NoError(t, mirror.DeleteExpiredCopies(t.Context(), time.Hour-time.Second))
		remaining, err := objstore.List(t.Context(), store, expiringPrefix, "", 0)
		require.NoError(t, err)
		require.Empty(t, remaining)
		require.Equal(t, lostFileKeys, readQuarantinedFiles(t, store, quarantinePrefix))
	})
}
