package proxy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/storage/wal"
)

var _ milvusapi.ResendBackend = backend{}

// storedTargetTimeout bounds the read of the record of a dropped former target.
const storedTargetTimeout = 10 * time.Second

type aliasTarget struct {
	alias        string
	collectionID uint64
}

// aliasHistory has the targets that this proxy has seen each alias or name leave within wal.ResendWindow.
type aliasHistory struct {
	routes *router
	// readFormerHolders is catalog.Catalog.ReadFormerHolders.
	readFormerHolders func(context.Context) (map[string][]uint64, error)
	holderReads       singleflight.Group

	mutex sync.Mutex
	// observed is the last table that has been compared with its predecessor.
	observed    *routingTable
	changeTimes map[aliasTarget]time.Time
	// dropped has, by ID, the last route of each target in changeTimes that the table lacks.
	dropped map[uint64]*route
	// storedTargets has, by ID, the results of readStoredTarget. Nil stands for one whose request IDs have expired.
	storedTargets map[uint64]*storedTarget
	// formerHolders is a result of readFormerHolders whose read began after the proxy had the names of holdersDirectory.
	formerHolders    map[string][]uint64
	holdersDirectory *seguepb.RecordHeader
}

func newAliasHistory(
	routes *router, readFormerHolders func(context.Context) (map[string][]uint64, error),
) *aliasHistory {
	return &aliasHistory{
		readFormerHolders: readFormerHolders,
		routes:            routes, observed: routes.table.Load(), changeTimes: map[aliasTarget]time.Time{},
		dropped: map[uint64]*route{}, storedTargets: map[uint64]*storedTarget{},
	}
}

// watchAliases records the changes of aliases until ctx ends.
func (h *aliasHistory) watchAliases(ctx context.Context) {
	for {
		h.mutex.Lock()
		table := h.observeTableLocked()
		h.mutex.Unlock()
		select {
		case <-table.replaced:
		case <-ctx.Done():
			return
		}
	}
}

// observeTableLocked records the changes up to the current table, which it returns, and removes the expired ones.
func (h *aliasHistory) observeTableLocked() *routingTable {
	table, now := h.routes.table.Load(), time.Now()
	if table != h.observed {
		h.recordChangesLocked(h.observed.names.GetAliases(), table.names.GetAliases(), now)
		h.recordChangesLocked(h.observed.names.GetCollections(), table.names.GetCollections(), now)
		maps.DeleteFunc(h.changeTimes, func(_ aliasTarget, changeTime time.Time) bool {
			return now.Sub(changeTime) > wal.ResendWindow
		})
		dropped := map[uint64]*route{}
		for former := range h.changeTimes {
			if id := former.collectionID; table.byID[id] == nil {
				dropped[id] = cmp.Or(h.observed.byID[id], h.dropped[id])
			}
		}
		h.observed, h.dropped = table, dropped
		for collectionID, stored := range h.storedTargets {
			if stored.isExpired() {
				h.storedTargets[collectionID] = nil
			}
		}
	}
	return table
}

func (h *aliasHistory) recordChangesLocked(previous, current map[string]uint64, now time.Time) {
	for name, collectionID := range previous {
		if current[name] != collectionID {
			h.changeTimes[aliasTarget{name, collectionID}] = now
		}
	}
}

// ListFormerTargets implements milvusapi.ResendBackend.
func (h *aliasHistory) ListFormerTargets(
	ctx context.Context, collection *milvusapi.Collection,
) ([]*milvusapi.Collection, error) {
	name := milvusapi.GetRequestedName(collection)
	// The bucket also has the changes that this proxy has not seen. Their time is unknown, so they do not expire.
	storedIDs := catalog.ListFormerTargets(collection.GetCollection(), name)
	if collection.GetCollection() == nil {
		holders, err := h.loadFormerHolders(ctx)
		if err != nil {
			return nil, milvusapi.NewError(milvusapi.ErrUnavailable,
				"this attempt wrote no row: read the former collections of %.255q: %v", name, err)
		}
		storedIDs = holders[name]
	}
	targets, unroutedIDs := h.listRoutedTargets(collection, storedIDs)
	for _, collectionID := range unroutedIDs {
		stored, err := h.readStoredTarget(ctx, collectionID)
		if err != nil {
			return nil, milvusapi.NewError(milvusapi.ErrUnavailable,
				"this attempt wrote no row: read the record of former collection %d: %v", collectionID, err)
		}
		if !stored.isExpired() {
			name := catalog.FormatReservedName(collectionID, "")
			targets = append(targets, &milvusapi.Collection{Name: name, Collection: stored.record})
		}
	}
	return targets, nil
}

// loadFormerHolders reads the bucket once for each revision of the names.
func (h *aliasHistory) loadFormerHolders(ctx context.Context) (map[string][]uint64, error) {
	directory := h.routes.GetDirectoryHeader()
	h.mutex.Lock()
	holders, isOutdated := h.formerHolders, wal.IsNewerDirectory(directory, h.holdersDirectory)
	h.mutex.Unlock()
	if holders != nil && !isOutdated {
		return holders, nil
	}
	result, err, _ := h.holderReads.Do(fmt.Sprint(directory.GetEpoch(), directory.GetRevision()), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), storedTargetTimeout)
		defer cancel()
		return h.readFormerHolders(ctx)
	})
	if err != nil {
		return nil, err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.formerHolders, h.holdersDirectory = result.(map[string][]uint64), directory
	return h.formerHolders, nil
}

// storedTarget is a former target of which this proxy has no route, because it was dropped.
type storedTarget struct {
	record   *seguepb.CollectionRecord
	dropTime time.Time
}

func (s *storedTarget) isExpired() bool { return s == nil || time.Since(s.dropTime) > wal.ResendWindow }

// readStoredTarget reads a collection's record once. It returns nil if the record is absent or unusable.
func (h *aliasHistory) readStoredTarget(ctx context.Context, collectionID uint64) (*storedTarget, error) {
	h.mutex.Lock()
	stored, isCached := h.storedTargets[collectionID]
	h.mutex.Unlock()
	if isCached {
		return stored, nil
	}
	ctx, cancel := context.WithTimeout(ctx, storedTargetTimeout)
	defer cancel()
	record, err := h.routes.readRecord(ctx, collectionID)
	if errors.Is(err, objstore.ErrNotFound) {
		record, err = h.routes.readPurgedRecord(ctx, collectionID)
	}
	if err != nil && !errors.Is(err, objstore.ErrNotFound) && !errors.Is(err, format.ErrCorrupt) {
		return nil, err
	}
	if err == nil && feature.CheckKnown(record.GetSchema()) == nil {
		stored = &storedTarget{record, cmp.Or(catalog.GetDropTime(record), time.Now())}
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.storedTargets[collectionID] = stored
	return stored, nil
}

// listRoutedTargets returns the observed former targets and those of storedIDs that have or had a route, and the IDs of
// the others.
func (h *aliasHistory) listRoutedTargets(
	collection *milvusapi.Collection, storedIDs []uint64,
) (targets []*milvusapi.Collection, unroutedIDs []uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	table, name := h.observeTableLocked(), milvusapi.GetRequestedName(collection)
	collectionIDs := slices.Clone(storedIDs)
	for former, changeTime := range h.changeTimes {
		if former.alias == name && time.Since(changeTime) <= wal.ResendWindow {
			collectionIDs = append(collectionIDs, former.collectionID)
		}
	}
	slices.Sort(collectionIDs)
	for _, collectionID := range slices.Compact(collectionIDs) {
		target := cmp.Or(table.byID[collectionID], h.dropped[collectionID])
		switch {
		case collectionID == collection.GetCollection().GetId():
		case target == nil:
			unroutedIDs = append(unroutedIDs, collectionID)
		case target.schemaError == nil:
			targets = append(targets, target.collection)
		}
	}
	return targets, unroutedIDs
}
