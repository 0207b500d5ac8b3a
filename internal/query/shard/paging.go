package shard

import (
	"unsafe"

	"github.com/segue-db/segue/internal/base/paging"
	"github.com/segue-db/segue/internal/model/column"
)

// MinHugeHeapRows is the row count from which the memory that huge pages add to the heap is negligible.
const MinHugeHeapRows = 250_000

// advisePaging tells the kernel how searches read a new segment.
func (l *loader) advisePaging(segment liveSegment) {
	for _, reference := range segment.metadata.GetIndexes() {
		if data := l.next.files.getData(reference.GetFile()); len(data) >= paging.HugePageBytes {
			paging.RequestHugePages(data)
		}
	}
	for _, source := range segment.Vectors {
		for _, page := range source.Vectors.Pages {
			if data := column.Cast[byte](page); source.Index != nil && source.Index.HasRefiner() {
				paging.MarkRarelyRead(data)
			} else if len(data) >= paging.HugePageBytes {
				paging.RequestHugePages(data)
			}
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
