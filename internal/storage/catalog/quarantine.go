package catalog

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// quarantinePrefix holds a copy of each object that a repair has replaced, and of each collection that has lost both
// its directory entry and a record.
const quarantinePrefix = "quarantine/"

// QuarantineObject copies the object at key below quarantinePrefix, and returns its ETag, or "" if it is absent.
func QuarantineObject(ctx context.Context, store objstore.Store, key string) (etag string, err error) {
	data, etag, err := objstore.Read(ctx, store, key)
	if err == nil {
		err = objstore.Create(ctx, store, fmt.Sprintf("%s%s-%08x", quarantinePrefix, key, format.Checksum(data)), data, nil)
	}
	if errors.Is(err, objstore.ErrNotFound) || errors.Is(err, objstore.ErrPreconditionFailed) {
		return etag, nil
	}
	return etag, err
}

// quarantineCollection copies the objects of a collection below quarantinePrefix, one at a time to bound the memory.
// It skips the immutable files that have a copy, so that a call after a timeout makes progress.
func (c *Catalog) quarantineCollection(ctx context.Context, collectionID uint64) error {
	copies, err := objstore.List(ctx, c.store, quarantinePrefix+FormatDataPrefix(collectionID), "", 0)
	if err != nil {
		return err
	}
	hasCopy := map[string]bool{}
	for _, object := range copies {
		if checksumIndex := strings.LastIndexByte(object.Key, '-'); checksumIndex >= 0 {
			hasCopy[object.Key[len(quarantinePrefix):checksumIndex]] = true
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
		if _, err := QuarantineObject(ctx, c.store, object.Key); err != nil {
			return fmt.Errorf("copy %s to %s: %w", object.Key, quarantinePrefix, err)
		}
	}
	return nil
}
