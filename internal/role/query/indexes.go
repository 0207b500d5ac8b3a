package query

import (
	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/query/nodeindex"
	"github.com/segue-db/segue/internal/search/text"
)

// collectionIndex is the node index of one collection, and the sources of its external uses.
type collectionIndex struct {
	*nodeindex.Index
	collection *seguepb.CollectionRecord
	sharedUses *seguepb.FilterUses
}

// updateIndexesLocked leaves one index for each collection of the directive.
func (c *component) updateIndexesLocked() {
	indexes := map[uint64]*collectionIndex{}
	for _, assignment := range c.directive.GetReplicas() {
		collection, sharedUses := assignment.GetCollection(), assignment.GetFilterUses()
		if indexes[collection.GetId()] != nil {
			continue
		}
		index := c.indexes[collection.GetId()]
		if index == nil {
			index = &collectionIndex{Index: nodeindex.New(text.ReviseAnalyzers(collection).GetSchema())}
		}
		if index.collection != collection || index.sharedUses != sharedUses {
			index.collection, index.sharedUses = collection, sharedUses
			revised := text.ReviseAnalyzers(collection)
			index.ExtendSchema(revised.GetSchema())
			index.SetExternalUses(milvusapi.ListDeclaredTargets(revised), sharedUses)
		}
		indexes[collection.GetId()] = index
	}
	c.indexes = indexes
}

func (c *component) reportHeap(report *seguepb.NodeReport) {
	report.Heap = &seguepb.HeapReport{}
	report.Heap.LiveBytes, report.Heap.ObjectBytes = memory.ReadHeapSizes()
	for _, index := range c.listIndexes() {
		report.Heap.RebuildBytes += uint64(index.EstimateRebuildBytes())
	}
}

func (c *component) reportFilterUses(report *seguepb.NodeReport) {
	c.directiveMutex.Lock()
	defer c.directiveMutex.Unlock()
	report.FilterUses = map[uint64]*seguepb.FilterUses{}
	addUses := func(collectionID uint64, uses []*seguepb.FilterUse) {
		if len(uses) > 0 {
			known := report.FilterUses[collectionID].GetUses()
			report.FilterUses[collectionID] = &seguepb.FilterUses{Uses: append(known, uses...)}
		}
	}
	for id, index := range c.indexes {
		addUses(id, index.ListUnsharedUses())
	}
	for key, held := range *c.replicas.Load() {
		addUses(key.collectionID, held.shard.ListUnsharedUses())
	}
}
