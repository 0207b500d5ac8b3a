package maintenance

import (
	"context"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const sweepPageSize = 1000

func parseManifestKey(collectionID uint64, key string) (shardID uint32, isManifest bool) {
	parsed, err := strconv.ParseUint(path.Base(key), 10, 32)
	return uint32(parsed), err == nil && key == catalog.FormatManifestKey(collectionID, uint32(parsed))
}

// deleteCollection removes the record and the directory entry of a dropped collection, unless a
// listing finds more to delete.
func (m *Manager) deleteCollection(ctx context.Context, collection *collectionState) error {
	if err := m.listCollection(ctx, collection); err != nil {
		return err
	}
	maps.DeleteFunc(collection.garbage.listing, func(key string, _ uint64) bool {
		_, _, err := catalog.ParseDataKey(key)
		return err != nil
	})
	for shardID := range collection.garbage.shardIDs {
		if m.mirror.GetManifest(collection.id, shardID) != nil {
			return nil
		}
	}
	if len(collection.garbage.listing) > 0 {
		return nil
	}
	if err := objstore.Delete(ctx, m.env.Store, catalog.FormatCollectionKey(collection.id)); err != nil {
		return err
	}
	_, err := m.mirror.UpdateDirectory(ctx, func(directory *seguepb.Directory) error {
		directory.DroppedCollectionIds = slices.DeleteFunc(directory.DroppedCollectionIds, func(collectionID uint64) bool { return collectionID == collection.id })
		return nil
	})
	if err != nil {
		return err
	}
	m.mirror.ForgetCollection(collection.id)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.deletedCollectionIDs[collection.id] = true
	syncutil.Notify(m.sweepWake)
	return nil
}

// runSweeper hands the remains of interrupted operations to garbage collection: incomplete snapshots,
// and the objects of collections that the directory does not name. A PUT of an earlier leader or of a
// cancelled task can arrive after any sweep, so the interval doubles from the start of the term and from
// each deletion of a collection.
func (m *Manager) runSweeper() {
	for interval := orphanListingDelay; ; interval = min(2*interval, listingInterval) {
		ctx, cancel := context.WithTimeout(m.ctx, passTimeout)
		err := m.dropIncompleteSnapshots(ctx)
		if err == nil {
			err = m.dropAbandonedCollections(ctx)
		}
		cancel()
		if err != nil && m.ctx.Err() == nil {
			m.logger.Warn("the search for abandoned objects failed", "error", err)
			interval = trimInterval
		}
		select {
		case <-m.ctx.Done():
			return
		case <-time.After(interval):
		case <-m.sweepWake:
			if interval = orphanListingDelay; !syncutil.Sleep(m.ctx, interval) {
				return
			}
		}
	}
}

func (m *Manager) dropAbandonedCollections(ctx context.Context) error {
	var collectionIDs []uint64
	for startAfter := ""; ; {
		objects, err := objstore.List(ctx, m.env.Store, catalog.CollectionsPrefix, startAfter, sweepPageSize)
		if err != nil {
			return err
		}
		for _, object := range objects {
			name, _, _ := strings.Cut(strings.TrimPrefix(object.Key, catalog.CollectionsPrefix), "/")
			// "~" sorts after every key of the collection, so the next page starts with another.
			startAfter = max(catalog.CollectionsPrefix+name+"/~", object.Key)
			if collectionID, err := strconv.ParseUint(name, 10, 64); err == nil && collectionID != directoryID {
				collectionIDs = append(collectionIDs, collectionID)
			}
		}
		if len(objects) < sweepPageSize {
			break
		}
	}
	m.mutex.Lock()
	// An ID of this term may belong to a creation that still runs.
	collectionIDs = slices.DeleteFunc(slices.Compact(collectionIDs), func(collectionID uint64) bool {
		return collectionID > m.inheritedCollectionID && !m.deletedCollectionIDs[collectionID]
	})
	m.mutex.Unlock()
	return m.dropUnlistedCollections(ctx, collectionIDs...)
}

// dropUnlistedCollections marks as dropped those of collectionIDs that the directory does not have.
func (m *Manager) dropUnlistedCollections(ctx context.Context, collectionIDs ...uint64) error {
	_, err := m.mirror.UpdateDirectory(ctx, func(directory *seguepb.Directory) error {
		listed := map[uint64]bool{}
		for _, collectionID := range slices.AppendSeq(slices.Clone(directory.GetDroppedCollectionIds()), maps.Values(directory.GetCollections())) {
			listed[collectionID] = true
		}
		unlisted := slices.DeleteFunc(slices.Clone(collectionIDs), func(collectionID uint64) bool { return listed[collectionID] })
		if len(unlisted) == 0 {
			return catalog.ErrUnchanged
		}
		directory.DroppedCollectionIds = append(directory.DroppedCollectionIds, unlisted...)
		return nil
	})
	return err
}
