package shard

import (
	"context"
	"slices"
	"unsafe"

	"github.com/segue-db/segue/internal/base/paging"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/search/filter"
)

// MinHugeHeapRows is the row count from which the memory that huge pages add to the heap is negligible.
const MinHugeHeapRows = 250_000

// requestHugePages yields after each page, whose copy takes up to a millisecond. It stops when ctx ends.
func requestHugePages(ctx context.Context, data []byte) {
	if len(data) < paging.HugePageBytes {
		return
	}
	for page := range slices.Chunk(data, paging.HugePageBytes) {
		if preempt.Yield(ctx) != nil {
			return
		}
		paging.RequestHugePages(page)
	}
}

// advisePaging tells the kernel how searches read the parts of a new segment that are not resident.
func (r *Replica) advisePaging(ctx context.Context, segment liveSegment, source *version) {
	for _, reference := range segment.metadata.GetIndexes() {
		if !areResident(
			segment.ranges[filter.GetColumnIndex(source.definition.GetSchema(), reference.GetFieldId())].index,
		) {
			requestHugePages(ctx, source.files.getData(reference.GetFile()))
		}
	}
	isRarelyRead := false
	for columnIndex, vectors := range segment.Vectors {
		hasRefiner := vectors.Index != nil && vectors.Index.HasRefiner()
		isRarelyRead = isRarelyRead || hasRefiner
		if !segment.needsVerification(columnIndex) {
			continue
		}
		for _, page := range vectors.Vectors.Pages {
			if hasRefiner {
				paging.MarkCold(page)
			} else {
				requestHugePages(ctx, page)
			}
		}
	}
	if isRarelyRead {
		// Advice for single pages would split the mapping at each, and let a fault on a key read vectors ahead.
		for _, reference := range segment.metadata.GetFiles() {
			source.files.byKey[reference.GetKey()].DisableReadahead()
		}
	}
}

// requestHugeHeapPages makes several system calls that stop the other threads. For all segments of a first load, the
// next pass of paging.MaintainHugeHeap is cheaper.
func requestHugeHeapPages(segment liveSegment, source *version) {
	var shardRows uint64
	for _, metadata := range source.manifest.GetContents().GetSegments() {
		shardRows += metadata.GetRowCount()
	}
	if shardRows < MinHugeHeapRows {
		return
	}
	bitmap := segment.deletes.bitmap
	paging.RequestHugePages(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(bitmap))), 8*len(bitmap)))
	segment.Table.VisitIndexMemory(paging.RequestHugePages)
	for _, vectors := range segment.Vectors {
		if vectors.Index != nil {
			vectors.Index.VisitMemory(paging.RequestHugePages)
		}
	}
}
