package shard

import (
	"maps"
	"unsafe"
)

// retainedViewBytes is the size of an entry of ViewCache without the parts of its view.
const retainedViewBytes = 1024

// usage is the resources that some views hold.
type usage struct{ heapBytes, fileBytes, fileCount int }

// wouldExceed ignores a resource that added does not use.
func (u usage) wouldExceed(added, limit usage) bool {
	return u.heapBytes+added.heapBytes > limit.heapBytes ||
		added.fileCount > 0 &&
			(u.fileBytes+added.fileBytes > limit.fileBytes || u.fileCount+added.fileCount > limit.fileCount)
}

func getOverheadBytes(view *View) int {
	return retainedViewBytes + len(view.Parts)*int(unsafe.Sizeof(Part{}))
}

// usageCounter counts each structure that views share once.
type usageCounter struct {
	// countedBytes has the size of each structure of the committed views, by its address.
	countedBytes map[any]int
	// pendingBytes has the same for the last measured view.
	pendingBytes map[any]int
}

// commitView makes the structures of the last measured view free for the later ones.
func (c *usageCounter) commitView() { maps.Copy(c.countedBytes, c.pendingBytes) }

// countGrowth returns by how much sizeBytes exceeds the counted size of structure.
func (c *usageCounter) countGrowth(structure any, sizeBytes int) int {
	growthBytes := max(sizeBytes-max(c.countedBytes[structure], c.pendingBytes[structure]), 0)
	if growthBytes > 0 {
		c.pendingBytes[structure] = sizeBytes
	}
	return growthBytes
}

// measureView returns what view holds beyond the committed views.
func (c *usageCounter) measureView(view *View) usage {
	if clear(c.pendingBytes); c.pendingBytes == nil {
		c.pendingBytes = map[any]int{}
	}
	added := usage{heapBytes: getOverheadBytes(view)}
	addArray := func(data []byte) { added.heapBytes += c.countGrowth(unsafe.SliceData(data), cap(data)) }
	for index := range view.Parts {
		deletes := &view.Parts[index].deletes
		added.heapBytes += c.countGrowth(deletes.newestCount, 8*len(deletes.bitmap)+4*len(deletes.ordinals))
	}
	// A column that has grown leaves its earlier array to the earlier views.
	unflushed := view.GetUnflushedPart()
	for index, values := range unflushed.Table.Columns {
		if !unflushed.spilled.hasColumn(index) {
			addArray(values.Data)
		}
	}
	size := view.measureTail()
	if spilledBytes := c.countGrowth(view.files.spilled, size.spilledBytes); spilledBytes > 0 {
		added.fileBytes, added.fileCount = spilledBytes, 1
	}
	historyBytes := len(view.history.steps)*unflushedKeyBytes + len(view.history.deletedKeys.Data)
	added.heapBytes += c.countGrowth(unflushed.Table.Indexes, size.pagedBytes+historyBytes)
	if c.countGrowth(view.files, 1) == 0 {
		return added
	}
	for _, file := range view.files.byKey {
		if sizeBytes := c.countGrowth(file, len(file.Data)); sizeBytes > 0 {
			added.fileBytes, added.fileCount = added.fileBytes+sizeBytes, added.fileCount+1
		}
	}
	addArray(view.segmentKeys.GetMemory())
	for _, segment := range view.segments {
		// An index refers to its column, which is in a file.
		for _, values := range segment.Table.Columns {
			c.countGrowth(unsafe.SliceData(values.Data), cap(values.Data))
		}
		segment.Table.VisitIndexMemory(addArray)
		for _, terms := range segment.Terms {
			added.heapBytes += c.countGrowth(terms, terms.CountBuiltBytes())
		}
	}
	return added
}
