package catalog

import (
	"context"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// DeleteManifest deletes a manifest that nothing needs any more, and its shadow.
func (m *Mirror) DeleteManifest(ctx context.Context, collectionID uint64, shardID uint32) error {
	at := locateManifest(collectionID, shardID)
	entry, release, err := m.acquireEntry(ctx, at)
	if err != nil {
		return err
	}
	defer release()
	if err := m.excludeFromRestoration(ctx, at); err != nil {
		return err
	}
	for _, key := range []string{at.locateShadow().key, at.key} {
		if err := objstore.Delete(ctx, m.catalog.store, key); err != nil {
			return err
		}
	}
	entry.stored.Store(&storedRecord{record: newRecord(at.kind)})
	return nil
}

// IsLastCollection reports whether no collection with a higher ID has a record. Such a collection keeps its own
// record after a purge, so that its ID is not reused even with an outdated directory.
func (m *Mirror) IsLastCollection(collectionID uint64) bool {
	return !slices.ContainsFunc(ListCollectionIDs(m.GetDirectory()), func(otherID uint64) bool {
		return otherID > collectionID && m.GetCollection(otherID) != nil
	})
}

// DeleteCollection deletes what is left of a dropped collection whose files and manifests garbage collection has
// deleted, and then its directory entry.
func (m *Mirror) DeleteCollection(ctx context.Context, collectionID uint64) error {
	if err := m.excludeFromRestoration(ctx, m.listLocations(collectionID)...); err != nil {
		return err
	}
	keys := []string{FormatCollectionKey(collectionID)}
	for _, root := range []string{ShadowsPrefix, ""} {
		objects, err := objstore.List(ctx, m.catalog.store, root+FormatCollectionPrefix(collectionID), "", 0)
		if err != nil {
			return err
		}
		for _, object := range objects {
			keys = append(keys, object.Key)
		}
	}
	for _, key := range keys {
		if err := objstore.Delete(ctx, m.catalog.store, key); err != nil {
			return err
		}
	}
	_, err := m.UpdateDirectory(ctx, func(directory *seguepb.Directory) error {
		directory.DroppedCollectionIds = slices.DeleteFunc(directory.DroppedCollectionIds, func(droppedID uint64) bool {
			return droppedID == collectionID
		})
		return nil
	})
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.entries, collectionID)
	delete(m.recordDamages, collectionID)
	delete(m.findings, collectionID)
	return nil
}
