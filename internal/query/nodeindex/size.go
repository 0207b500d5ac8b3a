package nodeindex

import "github.com/segue-db/segue/internal/format/rabitq"

// EstimateRebuildBytes returns the heap of the largest group's merged indexes. One group is rebuilt at a time.
func (x *Index) EstimateRebuildBytes() (byteCount int) {
	needed := x.uses.getNeeds()
	for _, r := range x.listReplicas() {
		if view, isLoaded := r.replica.AcquireView(); isLoaded {
			byteCount = max(byteCount, estimateListBytes(GetBinding(view).list, needed))
			view.Release()
		}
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
