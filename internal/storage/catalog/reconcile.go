package catalog

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const listingPageSize = 1000

// ReconcileDirectory adds the collections that have objects and no entry to the directory. An outdated directory
// looks like an interrupted creation, so one with complete records gets a reserved name, which keeps it until an
// operator decides. So does a dropped one whose record has the undrop mark. The others become dropped, after a
// copy to quarantinePrefix if the directory has lost the allocation of their ID. If it has that allocation, one with
// data files stays unlisted until QuarantineUnlistedCollections, so that its copy delays no creation.
func (m *Mirror) ReconcileDirectory(ctx context.Context) error {
	if err := m.ClaimDirectory(ctx); err != nil {
		return err
	}
	storedIDs, err := m.listStoredCollectionIDs(ctx)
	if err != nil {
		return err
	}
	runningIDs, err := m.releaseEndedCreations(ctx)
	if err != nil {
		return err
	}
	// A creation leaves runningIDs only after its collection has entered the directory.
	knownIDs := append(ListCollectionIDs(m.GetDirectory()), runningIDs...)
	storedIDs = slices.DeleteFunc(storedIDs, func(collectionID uint64) bool {
		return slices.Contains(knownIDs, collectionID)
	})
	var addedIDs, unlistedIDs []uint64
	for _, collectionID := range storedIDs {
		if isReady, err := m.prepareEntry(ctx, collectionID); err != nil {
			return err
		} else if isReady {
			addedIDs = append(addedIDs, collectionID)
		} else {
			unlistedIDs = append(unlistedIDs, collectionID)
		}
	}
	if err := m.storeEntries(ctx, addedIDs); err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.unlistedIDs = unlistedIDs
	m.isReconciled.Store(true)
	return nil
}

// prepareEntry claims an unlisted collection, and reports whether it can be listed without the loss of a data file.
func (m *Mirror) prepareEntry(ctx context.Context, collectionID uint64) (isReady bool, err error) {
	if err := m.ClaimCollection(ctx, collectionID); err != nil || m.hasCompleteRecords(collectionID) {
		return true, err
	}
	// The ID of an interrupted creation, or of a late upload after a purge, is at most LastCollectionId.
	if collectionID > m.GetDirectory().GetLastCollectionId() {
		return true, m.catalog.quarantineCollection(ctx, collectionID, quarantinePrefix)
	}
	files, err := objstore.List(ctx, m.catalog.store, FormatDataPrefix(collectionID), "", 1)
	return len(files) == 0, err
}

func (m *Mirror) storeEntries(ctx context.Context, storedIDs []uint64) error {
	_, err := m.UpdateDirectory(ctx, func(directory *seguepb.Directory) error {
		return m.addEntries(directory, storedIDs)
	})
	return err
}

func (m *Mirror) addEntries(directory *seguepb.Directory, storedIDs []uint64) error {
	knownIDs, result := ListCollectionIDs(directory), ErrUnchanged
	var reservedIDs []uint64
	for _, collectionID := range directory.GetDroppedCollectionIds() {
		if HasUndropMark(m.GetCollection(collectionID)) {
			reservedIDs = append(reservedIDs, collectionID)
		}
	}
	for _, collectionID := range storedIDs {
		if slices.Contains(knownIDs, collectionID) {
			continue
		}
		directory.LastCollectionId, result = max(directory.GetLastCollectionId(), collectionID), nil
		directory.DroppedCollectionIds = append(directory.DroppedCollectionIds, collectionID)
		if m.hasCompleteRecords(collectionID) {
			reservedIDs = append(reservedIDs, collectionID)
		}
	}
	directory.DroppedCollectionIds = slices.DeleteFunc(directory.DroppedCollectionIds, func(collectionID uint64) bool {
		return slices.Contains(reservedIDs, collectionID)
	})
	for _, collectionID := range reservedIDs {
		if result = SetCollectionName(directory, collectionID, FormatReservedName(collectionID, "")); result != nil {
			break
		}
	}
	return result
}

func (m *Mirror) hasCompleteRecords(collectionID uint64) bool {
	record := m.GetCollection(collectionID)
	return record != nil && !slices.ContainsFunc(record.GetShards(), func(shard *seguepb.Shard) bool {
		return m.GetManifest(collectionID, shard.GetId()) == nil
	})
}

func (m *Mirror) releaseEndedCreations(ctx context.Context) (runningIDs []uint64, err error) {
	var ended []*Creation
	m.mutex.RLock()
	for collectionID, creation := range m.creations {
		if creation.isEnded {
			ended = append(ended, creation)
		} else {
			runningIDs = append(runningIDs, collectionID)
		}
	}
	m.mutex.RUnlock()
	for _, creation := range ended {
		err = errors.Join(err, creation.release(ctx))
	}
	return runningIDs, err
}

// listStoredCollectionIDs returns the collections that have an object or a shadow. A listing may lack the latest
// ones, so it also reads the records from the last allocated ID on.
func (m *Mirror) listStoredCollectionIDs(ctx context.Context) ([]uint64, error) {
	stored := map[uint64]bool{}
	for _, root := range []string{"", ShadowsPrefix} {
		if err := m.catalog.addListedCollectionIDs(ctx, root, stored); err != nil {
			return nil, err
		}
	}
	highestListedID := slices.Max(slices.AppendSeq([]uint64{0}, maps.Keys(stored)))
	lastID := m.GetDirectory().GetLastCollectionId()
	for _, firstID := range []uint64{lastID, max(lastID, highestListedID)} {
		if err := m.catalog.addConsecutiveCollectionIDs(ctx, firstID, stored); err != nil {
			return nil, err
		}
	}
	return slices.Sorted(maps.Keys(stored)), nil
}

// addConsecutiveCollectionIDs reads the records from firstID on, until one above it is absent.
func (c *Catalog) addConsecutiveCollectionIDs(ctx context.Context, firstID uint64, stored map[uint64]bool) error {
	for collectionID := firstID; ; collectionID++ {
		if stored[collectionID] {
			continue
		}
		switch _, _, err := objstore.Read(ctx, c.store, FormatCollectionKey(collectionID)); {
		case err == nil:
			stored[collectionID] = true
		case !errors.Is(err, objstore.ErrNotFound):
			return err
		case collectionID > firstID:
			return nil
		}
	}
}

func (c *Catalog) addListedCollectionIDs(ctx context.Context, root string, stored map[uint64]bool) error {
	for startAfter := ""; ; {
		objects, err := objstore.List(ctx, c.store, root+CollectionsPrefix, startAfter, listingPageSize)
		if err != nil {
			return err
		}
		for _, object := range objects {
			startAfter = object.Key
			if collectionID := ParseCollectionID(strings.TrimPrefix(object.Key, root)); collectionID != 0 {
				// "~" sorts after every key of the collection, so the next page starts with another.
				stored[collectionID], startAfter = true, max(root+FormatCollectionPrefix(collectionID)+"~", object.Key)
			}
		}
		if len(objects) < listingPageSize {
			return nil
		}
	}
}
