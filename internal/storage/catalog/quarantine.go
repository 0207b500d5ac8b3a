package catalog

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	// quarantinePrefix holds a copy of each object that a repair has replaced, and of each collection that has lost
	// both its directory entry and a record.
	quarantinePrefix = "quarantine/"
	// expiringPrefix holds a copy of each collection that may have lost them, or may be the remainder of an
	// interrupted restore or of a purge.
	expiringPrefix = quarantinePrefix + "expiring/"
	// copyTimesPrefix precedes "ID-TIME", an empty object for each complete copy below expiringPrefix. TIME is in Unix
	// milliseconds.
	copyTimesPrefix = expiringPrefix + "times/"
)

// QuarantineObject copies the object at key below quarantinePrefix, and returns its ETag, or "" if it is absent.
func QuarantineObject(ctx context.Context, store objstore.Store, key string) (etag string, err error) {
	return copyObject(ctx, store, key, quarantinePrefix)
}

func copyObject(ctx context.Context, store objstore.Store, key, prefix string) (etag string, err error) {
	data, etag, err := objstore.Read(ctx, store, key)
	if err == nil {
		err = objstore.Create(ctx, store, fmt.Sprintf("%s%s-%08x", prefix, key, format.Checksum(data)), data, nil)
	}
	if errors.Is(err, objstore.ErrNotFound) || errors.Is(err, objstore.ErrPreconditionFailed) {
		return etag, nil
	}
	return etag, err
}

// quarantineCollection copies the objects of a collection below prefix, one at a time to bound the memory.
// It skips the immutable files that have a copy, so that a call after a timeout makes progress.
func (c *Catalog) quarantineCollection(ctx context.Context, collectionID uint64, prefix string) error {
	copies, err := objstore.List(ctx, c.store, prefix+FormatDataPrefix(collectionID), "", 0)
	if err != nil {
		return err
	}
	hasCopy := map[string]bool{}
	for _, object := range copies {
		if checksumIndex := strings.LastIndexByte(object.Key, '-'); checksumIndex >= 0 {
			hasCopy[object.Key[len(prefix):checksumIndex]] = true
		}
	}
	objects, err := objstore.List(ctx, c.store, FormatCollectionPrefix(collectionID), "", 0)
	if err != nil {
		return err
	}
	for _, object := range objects {
		if hasCopy[object.Key] {
			continue
		}
		if _, err := copyObject(ctx, c.store, object.Key, prefix); err != nil {
			return fmt.Errorf("copy %s to %s: %w", object.Key, prefix, err)
		}
	}
	return nil
}

// QuarantineUnlistedCollections copies the collections that the last ReconcileDirectory has left unlisted below
// expiringPrefix, and then lists them for a purge.
func (m *Mirror) QuarantineUnlistedCollections(ctx context.Context) error {
	m.mutex.RLock()
	collectionIDs := m.unlistedIDs
	m.mutex.RUnlock()
	for _, collectionID := range collectionIDs {
		if err := m.catalog.quarantineCollection(ctx, collectionID, expiringPrefix); err != nil {
			return err
		}
		timeKey := fmt.Sprintf("%s%d-%d", copyTimesPrefix, collectionID, time.Now().UnixMilli())
		err := objstore.Create(ctx, m.catalog.store, timeKey, nil, nil)
		if err != nil && !errors.Is(err, objstore.ErrPreconditionFailed) {
			return err
		}
		if err := m.storeEntries(ctx, []uint64{collectionID}); err != nil {
			return err
		}
	}
	return nil
}

// DeleteExpiredCopies deletes each collection below expiringPrefix whose last copy is older than retention.
func (m *Mirror) DeleteExpiredCopies(ctx context.Context, retention time.Duration) error {
	timeObjects, err := objstore.List(ctx, m.catalog.store, copyTimesPrefix, "", 0)
	if err != nil {
		return err
	}
	timeObjectsByID, lastCopyTimes := map[uint64][]objstore.ObjectInfo{}, map[uint64]int64{}
	for _, object := range timeObjects {
		var collectionID uint64
		var copyUnixMs int64
		if _, err := fmt.Sscanf(object.Key, copyTimesPrefix+"%d-%d", &collectionID, &copyUnixMs); err == nil {
			timeObjectsByID[collectionID] = append(timeObjectsByID[collectionID], object)
			lastCopyTimes[collectionID] = max(lastCopyTimes[collectionID], copyUnixMs)
		}
	}
	for collectionID, copyUnixMs := range lastCopyTimes {
		if time.Since(time.UnixMilli(copyUnixMs)) <= retention {
			continue
		}
		copies, err := objstore.List(ctx, m.catalog.store, expiringPrefix+FormatCollectionPrefix(collectionID), "", 0)
		if err != nil {
			return err
		}
		// The times are last, so that the next call finishes an interrupted one.
		for _, object := range append(copies, timeObjectsByID[collectionID]...) {
			if err := objstore.Delete(ctx, m.catalog.store, object.Key); err != nil {
				return err
			}
		}
	}
	return nil
}
