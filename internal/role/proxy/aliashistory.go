package proxy

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/wal"
)

var _ milvusapi.ResendBackend = backend{}

type aliasTarget struct {
	alias        string
	collectionID uint64
}

// aliasHistory has the targets that this proxy has seen each alias or name leave within wal.ResendWindow.
type aliasHistory struct {
	routes *router

	mutex sync.Mutex
	// observed is the last table that has been compared with its predecessor.
	observed    *routingTable
	changeTimes map[aliasTarget]time.Time
	// dropped has, by ID, the last route of each target in changeTimes that the table lacks.
	dropped map[uint64]*route
}

func newAliasHistory(routes *router) *aliasHistory {
	return &aliasHistory{
		routes: routes, observed: routes.table.Load(), changeTimes: map[aliasTarget]time.Time{},
		dropped: map[uint64]*route{},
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
func (h *aliasHistory) ListFormerTargets(collection *milvusapi.Collection) (targets []*milvusapi.Collection) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	table, name := h.observeTableLocked(), milvusapi.GetRequestedName(collection)
	var collectionIDs []uint64
	for former, changeTime := range h.changeTimes {
		if former.alias == name && time.Since(changeTime) <= wal.ResendWindow {
			collectionIDs = append(collectionIDs, former.collectionID)
		}
	}
	// The record also has the changes that this proxy has not seen. Their time is unknown, so they do not expire.
	collectionIDs = append(collectionIDs, catalog.ListFormerTargets(collection.GetCollection(), name)...)
	slices.Sort(collectionIDs)
	for _, collectionID := range slices.Compact(collectionIDs) {
		target := cmp.Or(table.byID[collectionID], h.dropped[collectionID])
		if collectionID != collection.GetCollection().GetId() && target != nil && target.schemaError == nil {
			targets = append(targets, target.collection)
		}
	}
	return targets
}
