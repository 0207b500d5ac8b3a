package ivf

import (
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"github.com/segue-db/segue/internal/base/paging"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/model/column"
)

// Buffer indexes unflushed rows, which are numbered in the order of appending. One goroutine
// appends while any number search without locks.
type Buffer struct {
	codebook *Codebook
	lists    []listEntry
	// rowLists holds the list of each row.
	rowLists atomic.Pointer[[]uint32]
	// largeRows is the only region of a buffer.
	largeRows atomic.Pointer[[]uint32]

	// Only the writer uses these.
	arena   listArena
	encoder *rabitq.RowEncoder
	finder  largeRowFinder
}

// listEntry locates the codes of a list without a read of the list itself. Its first rowCount rows are immutable. A full
// list is replaced by a larger copy before rowCount rises, so a reader loads rowCount first.
type listEntry struct {
	list     atomic.Pointer[bufferList]
	rowCount atomic.Uint32
}

// bufferList is the header of one list, which its codes and then its rows follow in memory.
type bufferList struct {
	// capacity is a multiple of simd.GroupRows.
	capacity, codesSize int64
}

const bufferListSize = int(unsafe.Sizeof(bufferList{}))

func (l *bufferList) getRows() []uint32 {
	return unsafe.Slice((*uint32)(unsafe.Add(unsafe.Pointer(l), bufferListSize+int(l.codesSize))), l.capacity)
}

// getCodes takes at most l.codesSize.
func (l *bufferList) getCodes(byteCount int) []byte {
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(l), bufferListSize)), byteCount)
}

// listArena allocates lists from large chunks, so that a search has few TLB misses in them.
type listArena struct {
	mutex      sync.Mutex
	free       []uint64
	chunkWords int
	// listBytes is the size of all allocated lists. One that a larger list has replaced keeps its memory.
	listBytes atomic.Int64
}

func (a *listArena) allocateList(capacity, dimension int) *bufferList {
	const minChunkWords, maxChunkWords = 1 << 9, paging.HugePageBytes / 8
	codesSize := rabitq.GetCodesSize(capacity, dimension)
	wordCount := (bufferListSize + 4*capacity + codesSize) / 8
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if len(a.free) < wordCount {
		// With this factor, the unused part of the last chunk is at most about listBytes.
		a.chunkWords = min(max(2*a.chunkWords, minChunkWords), maxChunkWords)
		a.free = paging.Allocate[uint64](max(a.chunkWords, wordCount))
	}
	a.listBytes.Add(int64(8 * wordCount))
	list := (*bufferList)(unsafe.Pointer(&a.free[0]))
	list.capacity, list.codesSize, a.free = int64(capacity), int64(codesSize), a.free[wordCount:]
	return list
}

// initialListCapacity is small because most lists of a buffer hold a few rows.
const initialListCapacity = simd.GroupRows

// An append uses several goroutines if each gets minValuesPerWorker vector components. One core indexes
// fewer 768-d rows than a log accepts (journal/log/log-throughput.md).
const (
	minValuesPerWorker = 1 << 19
	maxAppendWorkers   = 8
)

// NewBuffer returns an empty buffer.
func NewBuffer(codebook *Codebook) *Buffer {
	b := &Buffer{
		codebook: codebook,
		lists:    make([]listEntry, codebook.ListCount()),
		encoder:  rabitq.NewRowEncoder(codebook.Codebook),
	}
	b.rowLists.Store(new([]uint32))
	b.largeRows.Store(new([]uint32))
	return b
}

// Codebook returns the codebook that assigns the rows.
func (b *Buffer) Codebook() *Codebook { return b.codebook }

// RowCount returns the number of rows appended.
func (b *Buffer) RowCount() int { return len(*b.rowLists.Load()) }

// convertToLists replaces each row with its list.
func (b *Buffer) convertToLists(rows []uint32) {
	rowLists := *b.rowLists.Load()
	for index, row := range rows {
		rows[index] = rowLists[row]
	}
}

// Append assigns and encodes rows [b.RowCount(), rowCount) of vectors. It does not retain vectors.
func (b *Buffer) Append(vectors column.Vectors, rowCount int) {
	firstRow := b.RowCount()
	if rowCount <= firstRow {
		return
	}
	rowLists := slices.Grow(*b.rowLists.Load(), rowCount-firstRow)[:rowCount]
	added := rowLists[firstRow:]
	// Searches keep at least half of the processors.
	workerCount := min(len(added)*vectors.Dimension/minValuesPerWorker, runtime.GOMAXPROCS(0)/2, maxAppendWorkers)
	if workerCount <= 1 {
		b.codebook.Assign(vectors, firstRow, added)
		b.encodeRows(b.encoder, vectors, firstRow, added, 0, 1)
	} else {
		runWorkers(workerCount, func(worker int) {
			start := worker * len(added) / workerCount
			b.codebook.Assign(vectors, firstRow+start, added[start:(worker+1)*len(added)/workerCount])
		})
		runWorkers(workerCount, func(worker int) {
			b.encodeRows(rabitq.NewRowEncoder(b.codebook.Codebook), vectors, firstRow, added, worker, workerCount)
		})
	}
	b.largeRows.Store(new(b.finder.appendLargeRows(*b.largeRows.Load(), b.codebook, vectors, rowCount)))
	b.rowLists.Store(&rowLists)
}

func runWorkers(workerCount int, run func(worker int)) {
	var workers sync.WaitGroup
	for worker := range workerCount {
		workers.Go(func() { run(worker) })
	}
	workers.Wait()
}

// encodeRows adds the rows of every workerCount-th list, so that each list has one writer.
func (b *Buffer) encodeRows(
	encoder *rabitq.RowEncoder,
	vectors column.Vectors,
	firstRow int,
	lists []uint32,
	worker, workerCount int,
) {
	var buffer []float32
	for index, listNumber := range lists {
		if int(listNumber)%workerCount != worker {
			continue
		}
		entry := &b.lists[listNumber]
		list, count := entry.list.Load(), entry.rowCount.Load()
		if list == nil || int64(count) == list.capacity {
			list = b.growList(list)
			entry.list.Store(list)
		}
		encoder.EncodeRow(
			vectors.DecodeRow(firstRow+index, &buffer),
			listNumber,
			list.getCodes(int(list.codesSize)),
			count,
		)
		list.getRows()[count] = uint32(firstRow + index)
		entry.rowCount.Store(count + 1)
	}
}

// growList returns a larger copy of full, which may be nil.
func (b *Buffer) growList(full *bufferList) *bufferList {
	if full == nil {
		return b.arena.allocateList(initialListCapacity, b.codebook.Dimension())
	}
	list := b.arena.allocateList(2*int(full.capacity), b.codebook.Dimension())
	copy(list.getCodes(int(full.codesSize)), full.getCodes(int(full.codesSize)))
	copy(list.getRows(), full.getRows())
	return list
}

// CountListBytes returns the memory of the buffer's lists. It is safe to call during Append.
func (b *Buffer) CountListBytes() int { return int(b.arena.listBytes.Load()) }
