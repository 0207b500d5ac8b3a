package backup

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/segue-db/segue/internal/storage/objstore"
)

// A prune holds pruneLockKey. On S3 it also holds a key of its own below pruningPrefix, which the delayed DELETE of an
// earlier prune cannot remove.

// lockTimeout bounds the PUTs of a lock, since a store repeats its refusal for as long as its quota is exceeded.
const lockTimeout = 30 * time.Second

var (
	errPruneLocked = errors.New("`backup prune` is running in this location; " +
		"if it was killed, run `seguectl backup prune --break-lock`")
	errLockRefused = errors.New("cannot store the lock; if the location is full, " +
		"run `seguectl backup prune --break-lock` while no other backup command runs")
)

// isDirectory reports whether each request has ended when it returns, and each listing is current.
func (l *Location) isDirectory() bool {
	_, isDirectory := l.store.(directoryStore)
	return isDirectory
}

// listLockKeys returns the keys that a running or a killed prune holds.
func (l *Location) listLockKeys(ctx context.Context) ([]string, error) {
	sizes, err := l.listSizes(ctx, pruningPrefix)
	if err != nil {
		return nil, err
	}
	keys := slices.Collect(maps.Keys(sizes))
	if _, err = l.readObject(ctx, pruneLockKey); errors.Is(err, objstore.ErrNotFound) {
		return keys, nil
	}
	return append(keys, pruneLockKey), err
}

// acquireLock returns the keys that the caller must delete, also with an error.
func (l *Location) acquireLock(ctx context.Context) (keys []string, err error) {
	putContext, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	if l.isDirectory() {
		// An empty file fits on a full disk.
		_, err = l.store.Put(ctx, pruneLockKey, nil, objstore.PutOptions{})
	} else {
		err = l.createObject(putContext, pruneLockKey, []byte(rand.Text()))
	}
	switch {
	case errors.Is(err, objstore.ErrPreconditionFailed):
		return nil, errPruneLocked
	case err != nil:
		return nil, fmt.Errorf("%w: %w", errLockRefused, err)
	case l.isDirectory():
		return []string{pruneLockKey}, nil
	}
	ownKey := pruningPrefix + rand.Text()
	keys = []string{ownKey, pruneLockKey}
	if err := l.createObject(putContext, ownKey, []byte(ownKey)); err != nil {
		return keys, fmt.Errorf("%w: %w", errLockRefused, err)
	}
	sizes, err := l.listSizes(ctx, pruningPrefix)
	if _, isListed := sizes[ownKey]; err == nil && !isListed {
		err = fmt.Errorf(
			"nothing was deleted, because %w: a listing omits the new object %s, so it could omit a backup",
			objstore.ErrStaleRead,
			l.prefix+ownKey,
		)
	}
	return keys, err
}

// releaseLock continues for releaseTimeout after ctx has ended.
func (l *Location) releaseLock(ctx context.Context, keys []string) error {
	ctx, cancel := newReleaseContext(ctx)
	defer cancel()
	return runForKeys(keys, func(key string) error { return l.deleteObject(ctx, key) })
}

// breakLock removes the lock of a killed prune. A full location keeps it, and the result is errLockRefused.
func (l *Location) breakLock(ctx context.Context) error {
	keys, err := l.listLockKeys(ctx)
	if err != nil || len(keys) == 0 {
		return err
	}
	if !l.isDirectory() {
		if err := l.retireDeletableFiles(ctx); err != nil {
			return err
		}
	}
	return l.releaseLock(ctx, keys)
}

// retireDeletableFiles retires each file of which a killed prune may have sent the DELETE.
func (l *Location) retireDeletableFiles(ctx context.Context) error {
	sizes, err := l.listSizes(ctx, filesPrefix)
	if err != nil {
		return err
	}
	summaries, err := l.ListBackups(ctx)
	if err != nil {
		return err
	}
	for _, summary := range summaries {
		// The lock has refused a later creation only after that stored its unfinished descriptor.
		if summary.State == StateComplete {
			for _, file := range summary.files {
				delete(sizes, file.formatLocationKey())
			}
		}
	}
	putContext, cancel := context.WithTimeout(ctx, lockTimeout)
	defer cancel()
	if err := l.retireKeys(putContext, slices.Sorted(maps.Keys(sizes))); err != nil {
		return fmt.Errorf("%w: %w", errLockRefused, err)
	}
	return nil
}
