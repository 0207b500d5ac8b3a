package node

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/emulatortest"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestAcceptanceOfABucketDeletesItsAgedEndsAndCheckpoints(t *testing.T) {
	config := emulatortest.StartStore(t)
	store := connectStore(t, config)
	keptKeys := []string{"trim/ends/0", catalog.NamedMarkerKey}
	deletedKeys := []string{
		"trim/aged-ends/0/60", "trim/aged-ends/1/300", "trim/checkpoints/0/0000000000000256",
		"trim/requests/0/0000000000000004",
	}
	listKeys := func() (keys []string) {
		objects, err := objstore.List(t.Context(), store, "trim/", "", 0)
		require.NoError(t, err)
		for _, object := range objects {
			keys = append(keys, object.Key)
		}
		return keys
	}
	allKeys := slices.Concat(keptKeys, deletedKeys)
	require.NoError(t, recordBucketName(t, config, false))
	for _, key := range allKeys {
		if key != catalog.NamedMarkerKey {
			require.NoError(t, objstore.Create(t.Context(), store, key, []byte("value"), nil))
		}
	}
	require.NoError(t, recordBucketName(t, config, false))
	require.ElementsMatch(t, allKeys, listKeys(), "a start without an acceptance deletes nothing")

	require.NoError(t, objstore.Create(t.Context(), store, catalog.AcceptedMarkerKey, nil, nil))
	require.NoError(t, recordBucketName(t, config, false))
	require.ElementsMatch(t, keptKeys, listKeys())
}
