package catalog

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func rejectShadowWrites(_ context.Context, request objstore.Request, apply func() error) error {
	if request.Method == "PUT" && strings.HasPrefix(request.Key, ShadowsPrefix) {
		return objstore.ErrRejected
	}
	return apply()
}

func setAlias(t *testing.T, mirror *Mirror, alias string) error {
	_, err := mirror.UpdateDirectory(t.Context(), func(directory *seguepb.Directory) error {
		if directory.GetAliases()[alias] != 0 {
			return ErrUnchanged
		}
		directory.Aliases = map[string]uint64{alias: 7}
		return nil
	})
	return err
}

func TestChangeOfANameOrASettingSucceedsOnlyWithItsShadow(t *testing.T) {
	store := objstore.NewMemory()
	mirror := newMirror(t, store)
	store.SetInterceptor(rejectShadowWrites)
	require.ErrorIs(t, setAlias(t, mirror, "current"), ErrOutcomeUnknown)
	require.ErrorIs(t, setAlias(t, mirror, "current"), ErrOutcomeUnknown, "a repetition changes nothing")
	_, err := mirror.UpdateCollection(t.Context(), 7, func(*seguepb.CollectionRecord) error { return nil })
	require.ErrorIs(t, err, ErrOutcomeUnknown)
	store.SetInterceptor(nil)
	require.NoError(t, setAlias(t, mirror, "current"))
	require.Equal(t, readObject(t, store, DirectoryKey), readObject(t, store, ShadowsPrefix+DirectoryKey))
}

func TestTrimPointDoesNotPassTheShadowOfAManifest(t *testing.T) {
	store := objstore.NewMemory()
	mirror := newMirror(t, store)
	_, err := mirror.UpdateManifest(t.Context(), 7, 0, setFlushSequence(5))
	require.NoError(t, err)
	store.SetInterceptor(rejectShadowWrites)
	_, err = mirror.RaiseTrimPoint(t.Context(), 0, 5)
	require.ErrorIs(t, err, objstore.ErrRejected)
	store.SetInterceptor(nil)
	_, err = mirror.RaiseTrimPoint(t.Context(), 0, 5)
	require.NoError(t, err)
	key := FormatManifestKey(7, 0)
	require.Equal(t, readObject(t, store, key), readObject(t, store, ShadowsPrefix+key))
}

func TestLastVersionOfTheDirectoryIsPutBackAfterAnElection(t *testing.T) {
	for name, hasChanged := range map[string]bool{"unchanged since": false, "changed since": true} {
		t.Run(name, func(t *testing.T) {
			store := objstore.NewMemory()
			putBack := func(data []byte) {
				replaceObject(t, store, DirectoryKey, data)
				replaceObject(t, store, ShadowsPrefix+DirectoryKey, data)
			}
			first := newMirror(t, store)
			outdated := readObject(t, store, DirectoryKey)
			require.NoError(t, setAlias(t, first, "current"))
			last := readObject(t, store, DirectoryKey)
			putBack(outdated)
			mirror := loadMirror(t, store, 2)
			if hasChanged {
				require.NoError(t, setAlias(t, mirror, "other"))
			}
			putBack(last)
			err := mirror.ClaimDirectory(t.Context())
			if hasChanged {
				require.ErrorContains(t, err, "diverged")
				return
			}
			require.NoError(t, err)
			require.Contains(t, mirror.GetDirectory().GetAliases(), "current")
		})
	}
}

func TestRestorationKeepsTheObjectThatItReplacesOrThatWasPutBack(t *testing.T) {
	store := objstore.NewMemory()
	_, err := New(store).UpdateCluster(t.Context(), func(*seguepb.ClusterRecord) error { return nil })
	require.NoError(t, err)
	mirror := newMirror(t, store)
	last := readObject(t, store, DirectoryKey)
	findDamage := func(data []byte) Damage {
		replaceObject(t, store, DirectoryKey, data)
		require.ErrorIs(t, mirror.ClaimDirectory(t.Context()), ErrDamaged)
		return mirror.ListDamages(0)[0]
	}
	damage := findDamage([]byte("corrupt"))
	require.NoError(t, mirror.RestoreRecord(t.Context(), damage, damage.Copy))
	copies, err := store.List(t.Context(), "quarantine/", "", 0)
	require.NoError(t, err)
	require.Len(t, copies, 1)
	require.Equal(t, []byte("corrupt"), readObject(t, store, copies[0].Key))

	damage = findDamage(nil)
	replaceObject(t, store, DirectoryKey, last)
	require.Error(t, mirror.RestoreRecord(t.Context(), damage, &seguepb.Directory{}))
	require.Equal(t, last, readObject(t, store, DirectoryKey))
}
