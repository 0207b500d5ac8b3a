package wal

import (
	"context"
	"path"
	"strconv"

	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// DeleteDiscardedArchives deletes the request archives that end above their log, while no log has an owner. They are
// from before a restore of the bucket, and would acknowledge the resends of writes that it has discarded.
func DeleteDiscardedArchives(ctx context.Context, store objstore.Store) error {
	bucketCatalog := catalog.New(store)
	for _, prefix := range []string{archivesPrefix, archiveCopiesPrefix} {
		objects, err := objstore.List(ctx, store, prefix, "", 0)
		if err != nil {
			return err
		}
		err = runParallel(ctx, len(objects), func(ctx context.Context, index int) error {
			key := objects[index].Key
			log, logError := strconv.ParseUint(path.Base(path.Dir(key)), 10, 32)
			archiveEnd, endError := catalog.ParseChunkKey(key)
			if logError != nil || endError != nil {
				return nil //nolint:nilerr // No owner reads such a key.
			}
			// Either counter can be damaged, and both are at most the log's end.
			storedEnd, err := bucketCatalog.ReadLogEnd(ctx, uint32(log))
			if err != nil || archiveEnd <= storedEnd {
				return err
			}
			trimPoint, err := bucketCatalog.ReadTrimPoint(ctx, uint32(log))
			if err = ignoreDamage(err); err != nil || archiveEnd <= trimPoint {
				return err
			}
			return objstore.Delete(ctx, store, key)
		})
		if err != nil {
			return err
		}
	}
	return nil
}
