package backup

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func requireIntact(t *testing.T, location *Location, name string) {
	t.Helper()
	_, err := location.VerifyBackup(t.Context(), name, Options{})
	require.NoError(t, err)
}

// laggingStore lists the objects of another store.
type laggingStore struct {
	objstore.Store
	listed objstore.Store
}

func (s laggingStore) List(ctx context.Context, prefix, startAfter string, limit int) ([]objstore.ObjectInfo, error) {
	return s.listed.List(ctx, prefix, startAfter, limit)
}

func TestLaggingListingsCauseNoDeletionAndNoOmission(t *testing.T) {
	store, listed := objstore.NewMemory(), objstore.NewMemory()
	storeBackup(t, NewLocation("", store), "a", 10)
	// The listings show the creation of "a" before its end, and a file that has been deleted.
	bucket := objstore.NewMemory()
	_, _, err := NewLocation("", listed).storeFiles(t.Context(), "a", makeImage(t, bucket, 10, 20), bucket, Options{})
	require.NoError(t, err)
	location := NewLocation("", laggingStore{store, listed})
	require.Equal(t, []string{"a complete"}, listStates(t, location))
	_, err = location.PruneBackups(t.Context(), PruneOptions{KeepCount: 7})
	require.ErrorIs(t, err, objstore.ErrStaleRead)
	requireIntact(t, location, "a")
	require.Equal(t, 1, storeBackup(t, location, "b", 10, 20).CopiedFileCount)
	requireIntact(t, location, "b")
}

// delayDeletion makes the first DELETE below prefix fail, and returns the function that applies it.
func delayDeletion(store *objstore.Memory, prefix string, isKilled bool) (applyLate func() error) {
	var mutex sync.Mutex
	var delayed func() error
	store.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
		mutex.Lock()
		defer mutex.Unlock()
		switch {
		case delayed == nil && request.Method == "DELETE" && strings.HasPrefix(request.Key, prefix):
			delayed = apply
			return context.DeadlineExceeded
		case delayed != nil && isKilled:
			return objstore.ErrRejected
		}
		return apply()
	})
	return func() error { return delayed() }
}

func TestLateDeletionOfAFileDamagesNoLaterBackup(t *testing.T) {
	for _, isKilled := range []bool{false, true} {
		store, bucket := objstore.NewMemory(), objstore.NewMemory()
		location, pruning := NewLocation("", store), store.NewClient()
		storeBackup(t, location, "monday", 10)
		applyLate := delayDeletion(pruning, filesPrefix, isKilled)
		_, err := NewLocation("", pruning).PruneBackups(t.Context(), PruneOptions{Names: []string{"monday"}})
		require.Equal(t, isKilled, err != nil)
		if isKilled {
			_, err := location.storeImage(t.Context(), "refused", makeImage(t, bucket, 10), bucket, Options{})
			require.ErrorIs(t, err, errPruneLocked)
			_, err = location.PruneBackups(t.Context(), PruneOptions{BreaksLock: true})
			require.NoError(t, err)
		}
		storeBackup(t, location, "tuesday", 10)
		require.NoError(t, applyLate())
		require.Zero(t, storeBackup(t, location, "wednesday", 10).CopiedFileCount)
		_, err = location.PruneBackups(t.Context(), PruneOptions{KeepCount: 2})
		require.NoError(t, err)
		_, err = location.RestoreBackup(t.Context(), "tuesday", objstore.NewMemory(), Options{})
		require.NoError(t, err)
	}
}

func TestNameWhoseDeletionMayStillArriveIsRefused(t *testing.T) {
	store, bucket := objstore.NewMemory(), objstore.NewMemory()
	location := NewLocation("", store)
	storeBackup(t, location, "nightly", 10)
	delayDeletion(store, completePrefix, false)
	_, err := location.PruneBackups(t.Context(), PruneOptions{Names: []string{"nightly"}})
	require.NoError(t, err)
	_, err = location.storeImage(t.Context(), "nightly", makeImage(t, bucket, 10), bucket, Options{})
	require.ErrorContains(t, err, "use another name")
}

func TestLateDeletionOfTheLockAdmitsNoCreation(t *testing.T) {
	store, bucket := objstore.NewMemory(), objstore.NewMemory()
	location := NewLocation("", store)
	applyLate := delayDeletion(store, pruneLockKey, false)
	_, err := location.PruneBackups(t.Context(), PruneOptions{})
	require.NoError(t, err)
	_, err = location.acquireLock(t.Context())
	require.NoError(t, errors.Join(err, applyLate()))
	_, err = location.storeImage(t.Context(), "a", makeImage(t, bucket, 10), bucket, Options{})
	require.ErrorIs(t, err, errPruneLocked)
}

func TestPruneFollowsSymbolicLinks(t *testing.T) {
	directory, target := t.TempDir(), filepath.Join(t.TempDir(), "larger-disk")
	location, link := NewDirectoryLocation(directory), filepath.Join(directory, "segue-files/collections")
	storeBackup(t, location, "a", 10, 20)
	require.NoError(t, errors.Join(os.Rename(link, target), os.Symlink(target, link)))
	require.NoError(t, os.WriteFile(filepath.Join(target, "notes.txt"), nil, 0o600))
	require.Zero(t, storeBackup(t, location, "b", 10).CopiedFileCount)
	result, err := location.PruneBackups(t.Context(), PruneOptions{KeepCount: 1})
	require.NoError(t, err)
	require.Equal(t, PruneResult{[]string{"a"}, 1, 20}, result)
	require.FileExists(t, filepath.Join(target, "notes.txt"))

	for linkTarget, message := range map[string]string{target: "both lead to", target + "-unmounted": "resolve"} {
		require.NoError(t, os.Symlink(linkTarget, link+"-2"))
		_, err = location.PruneBackups(t.Context(), PruneOptions{})
		require.ErrorContains(t, err, message)
		require.NoError(t, os.Remove(link+"-2"))
	}
	_, err = location.RestoreBackup(t.Context(), "b", objstore.NewMemory(), Options{})
	require.NoError(t, err)
}

func TestLockOfADirectoryNeedsNoSpace(t *testing.T) {
	location := NewDirectoryLocation(t.TempDir())
	_, err := location.acquireLock(t.Context())
	require.NoError(t, err)
	data, err := location.readObject(t.Context(), pruneLockKey)
	require.NoError(t, err)
	require.Empty(t, data)
	_, err = location.PruneBackups(t.Context(), PruneOptions{})
	require.ErrorIs(t, err, errPruneLocked)
}

func TestExceededQuotaEndsACreationAndCanBePruned(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		store, bucket, location := objstore.NewMemory(), objstore.NewMemory(), &Location{}
		var notices []string
		location.store, location.OnNotice = location.limitRetries(
			store,
		), func(message string) { notices = append(notices, message) }
		storeBackup(t, location, "a", 10)
		store.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if request.Method == "PUT" {
				return errors.New("quota exceeded")
			}
			return apply()
		})
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		_, err := location.storeImage(ctx, "b", makeImage(t, bucket, 20), bucket, Options{})
		require.ErrorIs(t, err, objstore.ErrRejected)
		require.Contains(t, notices, "retrying: quota exceeded")
		_, err = location.PruneBackups(ctx, PruneOptions{Names: []string{"a"}})
		require.ErrorContains(t, err, "--break-lock")
		result, err := location.PruneBackups(ctx, PruneOptions{Names: []string{"a"}, BreaksLock: true})
		require.NoError(t, err)
		require.Equal(t, PruneResult{[]string{"a"}, 1, 10}, result)
	})
}

func TestRestoreRefusesTheLeftoversOfAnotherCluster(t *testing.T) {
	location := NewLocation("", objstore.NewMemory())
	storeBackup(t, location, "a", 10)
	for key, expected := range map[string]error{
		"access": ErrBucketInUse, "call-history": ErrBucketInUse, "trim/ends/0/1": ErrBucketInUse, "access-logs/1": nil,
	} {
		bucket := objstore.NewMemory()
		require.NoError(t, objstore.Create(t.Context(), bucket, key, nil, nil))
		_, err := location.RestoreBackup(t.Context(), "a", bucket, Options{})
		require.ErrorIs(t, err, expected, key)
	}
}
