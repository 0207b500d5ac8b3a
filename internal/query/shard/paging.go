package shard

import (
	"context"
	"slices"
	"unsafe"

	"github.com/segue-db/segue/internal/base/paging"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/storage/filecache"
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

// makeResident returns false if one of ranges is not in use or does not fit.
func makeResident(ctx context.Context, ranges []*filecache.Range) bool {
	return !slices.ContainsFunc(ranges, func(r *filecache.Range) bool { return !r.MakeResident(ctx) })
}

// advisePaging tells the kernel how searches read a new segment. What they read for each candidate becomes resident if
// possible, which costs less than huge pages for the file. The other ranges follow in the background.
func (l *loader) advisePaging(ctx context.Context, segment liveSegment) {
	for _, reference := range segment.metadata.GetIndexes() {
		if !makeResident(ctx, segment.ranges[filter.GetColumnIndex(l.config.Schema, reference.GetFieldId())].index) {
			requestHugePages(ctx, l.next.files.getData(reference.GetFile()))
		}
	}
	isRarelyRead := false
	for columnIndex, source := range segment.Vectors {
		hasRefiner := source.Index != nil && source.Index.HasRefiner()
		isRarelyRead = isRarelyRead || hasRefiner
		if len(source.Vectors.Pages) == 0 || !hasRefiner && makeResident(ctx, segment.ranges[columnIndex].values) {
			continue
		}
		for _, page := range source.Vectors.Pages {
			if hasRefiner {
				paging.MarkCold(column.Cast[byte](page))
			} else {
				requestHugePages(ctx, column.Cast[byte](page))
			}
		}
	}
	if isRarelyRead {
		// Advice for single pages would split the mapping at each, and let a fault on a key read vectors ahead.
		for _, reference := range segment.metadata.GetFiles() {
			l.next.files.byKey[reference.GetKey()].DisableReadahead()
		}
	}
	var shardRows uint64
	for _, metadata := range l.next.manifest.GetContents().GetSegments() {
		shardRows += metadata.GetRowCount()
	}
	if shardRows < MinHugeHeapRows {
		return
	}
	bitmap := segment.deletes.bitmap
	paging.RequestHugePages(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(bitmap))), 8*len(bitmap)))
	segment.Table.VisitIndexMemory(paging.RequestHugePages)
	for _, source := range segment.Vectors {
		if source.Index != nil {
			source.Index.VisitMemory(paging.RequestHugePages)
		}
	}
}
