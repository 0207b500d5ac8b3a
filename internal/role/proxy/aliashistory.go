package proxy

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/wal"
)

var _ milvusapi.ResendBackend = (*backend)(nil)

type aliasTarget struct {
	alias        string
	collectionID uint64
}

// aliasHistory has the targets that this proxy has seen each alias leave within wal.ResendWindow.
type aliasHistory struct {
	routes *router

	mutex sync.Mutex
	// observed is the last table that has been compared with its predecessor.
	observed    *routingTable
	changeTimes map[aliasTarget]time.Time
}

func newAliasHistory(routes *router) *aliasHistory {
	return &aliasHistory{routes: routes, observed: routes.table.Load(), changeTimes: map[aliasTarget]time.Time{}}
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
		for alias, collectionID := range h.observed.names.GetAliases() {
			if table.names.GetAliases()[alias] != collectionID {
				h.changeTimes[aliasTarget{alias, collectionID}] = now
			}
		}
		h.observed = table
	}
	maps.DeleteFunc(h.changeTimes, func(_ aliasTarget, changeTime time.Time) bool {
		return now.Sub(changeTime) > wal.ResendWindow
	})
	return table
}

// ListFormerTargets implements milvusapi.ResendBackend. It omits dropped collections, whose rows no read returns.
func (h *aliasHistory) ListFormerTargets(collection *milvusapi.Collection) (targets []*milvusapi.Collection) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	table := h.observeTableLocked()
	for former := range h.changeTimes {
		isOther := former.alias == collection.GetAlias() && former.collectionID != collection.GetCollection().GetId()
		if target := table.byID[former.collectionID]; isOther && target != nil && target.schemaError == nil {
			targets = append(targets, target.collection)
		}
	}
	return targets
}
