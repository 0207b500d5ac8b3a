package catalog

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func readObject(t *testing.T, store objstore.Store, key string) []byte {
	data, _, err := store.Get(t.Context(), key)
	require.NoError(t, err)
	return data
}

// replaceObject deletes key, and stores data under it unless that is nil.
func replaceObject(t *testing.T, store objstore.Store, key string, data []byte) {
	require.NoError(t, store.Delete(t.Context(), key))
	if data != nil {
		require.NoError(t, objstore.Create(t.Context(), store, key, data, nil))
	}
}

func loadMirror(t *testing.T, store objstore.Store, epoch uint64) *Mirror {
	mirror, err := LoadMirror(t.Context(), New(store), epoch)
	require.NoError(t, err)
	return mirror
}

func beginCreation(t *testing.T, mirror *Mirror) *Creation {
	creation, err := mirror.BeginCreation(t.Context())
	require.NoError(t, err)
	return creation
}

// commitCreation creates one shard of log 0.
func commitCreation(ctx context.Context, creation *Creation, name string) error {
	defer creation.End(ctx)
	record := &seguepb.CollectionRecord{Shards: []*seguepb.Shard{{}}}
	return creation.Commit(ctx, name, record, map[uint32]*seguepb.ShardContents{0: {FlushSequence: 1}})
}

// emptyListingStore lists nothing.
type emptyListingStore struct{ objstore.Store }

func (emptyListingStore) List(context.Context, string, string, int) ([]objstore.ObjectInfo, error) {
	return nil, nil
}

func TestMissingDirectoryIsAnError(t *testing.T) {
	_, err := New(objstore.NewMemory()).ReadDirectory(t.Context())
	require.ErrorIs(t, err, objstore.ErrNotFound)
}

func TestSwapOfAMissingCorruptOrOlderRecordReportsDamage(t *testing.T) {
	key := FormatManifestKey(7, 0)
	for name, replace := range map[string]func(oldData []byte) []byte{
		"missing":     func([]byte) []byte { return nil },
		"corrupt":     func(oldData []byte) []byte { return oldData[1:] },
		"rolled back": func(oldData []byte) []byte { return oldData },
	} {
		store := objstore.NewMemory()
		mirror := newMirror(t, store)
		data := replace(readObject(t, store, key))
		_, err := mirror.UpdateManifest(t.Context(), 7, 0, setFlushSequence(5))
		require.NoError(t, err)
		replaceObject(t, store, key, data)
		for range 2 {
			_, err = mirror.UpdateManifest(t.Context(), 7, 0, setFlushSequence(9))
			require.ErrorIs(t, err, ErrDamaged, name)
		}
		stored, _, _ := store.Get(t.Context(), key)
		require.Equal(t, data, stored, name)
		require.EqualValues(t, 5, mirror.GetManifest(7, 0).GetContents().GetFlushSequence(), name)
		require.ErrorContains(t, mirror.CheckIntact(7), key)
	}
}

func TestEarlierLeaderCannotRaiseAClaimedTrimPoint(t *testing.T) {
	store := objstore.NewMemory()
	earlier := newMirror(t, store)
	_, err := earlier.RaiseTrimPoint(t.Context(), 0, 5)
	require.NoError(t, err)
	trimPoints, err := loadMirror(t, store, 2).ClaimTrimPoints(t.Context(), []*seguepb.Shard{{Log: 0}, {Log: 1}})
	require.NoError(t, err)
	require.Equal(t, map[uint32]uint64{0: 5, 1: 1}, trimPoints)
	for log := range trimPoints {
		_, err = earlier.RaiseTrimPoint(t.Context(), log, 9)
		require.ErrorIs(t, err, ErrFenced)
	}
}

func TestCreationStartsAtOrAboveTheTrimPointAndHoldsIt(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		store := objstore.NewMemory()
		_, err := New(store).RaiseTrimPoint(t.Context(), 0, 5)
		require.NoError(t, err)
		mirror := loadMirror(t, store, 1)
		require.NoError(t, commitCreation(t.Context(), beginCreation(t, mirror), "first"))
		require.EqualValues(t, 5, mirror.GetManifest(1, 0).GetContents().GetFlushSequence())

		require.Equal(t, []uint64{8}, mirror.LimitTrims([]uint64{8}), "this trim is planned, and not stored yet")
		creation, result := beginCreation(t, mirror), make(chan error)
		store.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if request.Key == DirectoryKey {
				time.Sleep(time.Second)
			}
			return apply()
		})
		go func() { result <- commitCreation(t.Context(), creation, "second") }()
		synctest.Wait()
		require.EqualValues(t, 8, mirror.GetManifest(2, 0).GetContents().GetFlushSequence())
		require.Equal(t, []uint64{8}, mirror.LimitTrims([]uint64{20}))
		require.NoError(t, <-result)
		require.Equal(t, []uint64{20}, mirror.LimitTrims([]uint64{20}))
	})
}

func TestCollectionIDExceedsEveryStoredOneAlsoIfListingsLag(t *testing.T) {
	for _, listingsLag := range []bool{false, true} {
		var store objstore.Store = objstore.NewMemory()
		mirror := loadMirror(t, store, 1)
		oldDirectory := readObject(t, store, DirectoryKey)
		for _, name := range []string{"first", "second"} {
			require.NoError(t, commitCreation(t.Context(), beginCreation(t, mirror), name))
		}
		replaceObject(t, store, DirectoryKey, oldDirectory)
		replaceObject(t, store, ShadowsPrefix+DirectoryKey, nil)
		if listingsLag {
			store = emptyListingStore{store}
		}
		mirror = loadMirror(t, store, 2)
		require.EqualValues(t, 3, beginCreation(t, mirror).ID)
		require.NoError(t, mirror.ReconcileDirectory(t.Context()))
		require.Contains(t, ListDroppedCollections(mirror.GetDirectory()), DroppedCollection{ID: 1})
		require.Contains(t, ListDroppedCollections(mirror.GetDirectory()), DroppedCollection{ID: 2})
	}
}

func TestCreationReplacesNoObject(t *testing.T) {
	store, otherStore := objstore.NewMemory(), objstore.NewMemory()
	require.NoError(t, commitCreation(t.Context(), beginCreation(t, loadMirror(t, otherStore, 1)), "lost"))
	mirror := loadMirror(t, store, 2)
	creation, keys := beginCreation(t, mirror), []string{FormatCollectionKey(1), FormatManifestKey(1, 0)}
	for _, key := range keys {
		replaceObject(t, store, key, readObject(t, otherStore, key))
	}
	require.ErrorContains(t, commitCreation(t.Context(), creation, "new"), "exists")
	for _, key := range keys {
		require.Equal(t, readObject(t, otherStore, key), readObject(t, store, key))
	}
	require.Empty(t, mirror.GetDirectory().GetDroppedCollectionIds())
}

func TestFailedCreationIsDropped(t *testing.T) {
	store := objstore.NewMemory()
	mirror := loadMirror(t, store, 1)
	creation := beginCreation(t, mirror)
	store.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
		if request.Method == "PUT" && request.Key == DirectoryKey {
			return objstore.ErrRejected
		}
		return apply()
	})
	require.Error(t, commitCreation(t.Context(), creation, "items"))
	store.SetInterceptor(nil)
	require.NoError(t, mirror.ReconcileDirectory(t.Context()))
	require.Empty(t, mirror.GetDirectory().GetCollections())
	require.Equal(t, []uint64{1}, mirror.GetDirectory().GetDroppedCollectionIds())
}

func TestEpochIsNotReusedAfterARollbackOfTheClusterRecord(t *testing.T) {
	store := objstore.NewMemory()
	catalog := New(store)
	_, err := catalog.UpdateCluster(t.Context(), func(*seguepb.ClusterRecord) error { return nil })
	require.NoError(t, err)
	oldCluster := readObject(t, store, ClusterKey)
	loadMirror(t, store, 5)
	replaceObject(t, store, ClusterKey, oldCluster)
	cluster, err := catalog.AcquireEpoch(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, 6, cluster.GetHeader().GetEpoch())
	_, err = LoadMirror(t.Context(), catalog, 5)
	require.ErrorIs(t, err, ErrFenced)
}

func TestBucketWithADirectoryOrACollectionIsNotNew(t *testing.T) {
	store := objstore.NewMemory()
	require.NoError(t, New(store).CheckBucketIsNew(t.Context()))
	newMirror(t, store)
	require.ErrorIs(t, New(store).CheckBucketIsNew(t.Context()), ErrDamaged)
	replaceObject(t, store, DirectoryKey, nil)
	require.ErrorIs(t, New(store).CheckBucketIsNew(t.Context()), ErrDamaged)
}

func TestAutomaticIDsAreNotReusedAfterDamageToTheCounter(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		store, end := objstore.NewMemory(), int64(0)
		allocateIDs := func() {
			time.Sleep(time.Second)
			first, err := New(store).AllocateIDs(t.Context(), 1<<20)
			require.NoError(t, err)
			require.GreaterOrEqual(t, first, end)
			require.GreaterOrEqual(t, first, time.Now().UnixMilli()<<18)
			end = first + 1<<20
		}
		allocateIDs()
		oldData := readObject(t, store, AutoIDKey)
		for _, data := range [][]byte{nil, oldData[1:], oldData} {
			allocateIDs()
			replaceObject(t, store, AutoIDKey, data)
			allocateIDs()
		}
	})
}

func TestShadowCostsOnePutForEachSwapAndIsWrittenAgainIfItIsLost(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		store, key := objstore.NewMemory(), FormatManifestKey(7, 0)
		leaderStore := store.NewClient()
		mirror := newMirror(t, leaderStore)
		go mirror.RunShadowWriter(t.Context(), slog.New(slog.DiscardHandler))
		synctest.Wait()
		var mutex sync.Mutex
		var requests []objstore.Request
		leaderStore.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			mutex.Lock()
			defer mutex.Unlock()
			requests = append(requests, request)
			return apply()
		})
		commit := func(sequence uint64) {
			_, err := mirror.UpdateManifest(t.Context(), 7, 0, setFlushSequence(sequence))
			require.NoError(t, err)
			synctest.Wait()
			require.Equal(t, readObject(t, store, key), readObject(t, store, ShadowsPrefix+key))
		}
		commit(2)
		require.Equal(
			t,
			[]objstore.Request{{Method: "PUT", Key: key}, {Method: "PUT", Key: ShadowsPrefix + key}},
			requests,
		)
		replaceObject(t, store, ShadowsPrefix+key, []byte("corrupt"))
		commit(3)
	})
}
