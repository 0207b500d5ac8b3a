package nodeindex

import (
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/query/shard"
)

// EstimateRebuildBytes returns the most that the rebuild of one group adds to the heap: its merged indexes, and the
// views that it holds while loads replace them. One group is rebuilt at a time.
func (x *Index) EstimateRebuildBytes() (byteCount int) {
	// The key of a group is its first merged index.
	needed, groupBytes := x.uses.getNeeds(), map[*Merged]int{}
	for _, r := range x.listReplicas() {
		view, isLoaded := r.replica.AcquireView()
		if !isLoaded {
			continue
		}
		if list := GetBinding(view).list; len(list) > 0 {
			if groupBytes[list[0]] == 0 {
				groupBytes[list[0]] = estimateListBytes(list, needed)
			}
			groupBytes[list[0]] += r.estimateViewBytes(view)
			byteCount = max(byteCount, groupBytes[list[0]])
		}
		view.Release()
	}
	return byteCount
}

// estimateViewBytes returns the heap of the key index, deletes, scalar indexes, origins and unflushed rows of view.
func (r *indexedReplica) estimateViewBytes(view *shard.View) int {
	byteCount := int(r.replica.EstimateLoadBytes() + r.replica.CountUnflushedBytes())
	for index := range view.Parts {
		byteCount += view.Parts[index].RowCount * originRowBytes
		view.Parts[index].Table.VisitIndexMemory(func(data []byte) { byteCount += len(data) })
	}
	return byteCount
}

// estimateStaleBytes returns the heap of the merged indexes that rebuildStale replaces.
func (g group) estimateStaleBytes(needed *needs, ratio int) (byteCount int) {
	for _, set := range listPartSets(g.views) {
		list := set.selectMerged(g.listMerged())
		byteCount += estimateListBytes(list[len(set.removeStale(list, ratio)):], needed)
	}
	return byteCount
}

func estimateListBytes(list []*Merged, needed *needs) (byteCount int) {
	for _, merged := range list {
		byteCount += merged.estimateBytes(needed)
	}
	return byteCount
}

// estimateBytes returns the heap of m, with its compact rows, copied columns, scalar indexes and ordered codes.
func (m *Merged) estimateBytes(needed *needs) int {
	index := m.Source.Index
	byteCount := rabitq.GetCodesSize(index.RowCount(), index.Codebook().Dimension()) + index.RowCount()*originRowBytes
	if index.HasCompactRows() {
		byteCount += index.GetCompactBytes()
	}
	for _, values := range m.Table.Columns {
		byteCount += len(values.Data)
	}
	m.Table.VisitIndexMemory(func(data []byte) { byteCount += len(data) })
	for _, target := range needed.listSearchedTargets() {
		if sketch, _ := m.Table.FindSketch(target); sketch != nil && GetOrderedCodes(sketch) != nil {
			_, bucketCount := sketch.GetBuckets()
			byteCount += index.GetOrderedBytes(bucketCount)
		}
	}
	return byteCount
}
