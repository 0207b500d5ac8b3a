package filecache

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/format"
)

// journal/search/cold-reads.md has the design of this file.

const (
	// MaxColdValues bounds the values of a ColdBatch, and thus its concurrent disk reads.
	MaxColdValues = 32
	// directAlignment is a multiple of every block of a BlockVerifier, and of the sector of every common disk.
	directAlignment = 1 << largeBlockShift
	// A larger value is read through the page cache, which bounds the buffer of a batch.
	maxDirectBytes = 32 << 10
	// recentMissCount is the number of direct reads within which a second read of a value marks it as frequent.
	recentMissCount = 1 << 13
)

// readMode is how the values that the page cache lacks are read.
type readMode uint32

const (
	// faultMode leaves them to page faults: the files fit into memory.
	faultMode readMode = iota
	// bufferedMode loads them into the page cache, which holds many of them.
	bufferedMode
	// directMode keeps them out of the page cache, where they would displace an index before their next use.
	directMode
)

// coldState is the part of a Cache that its ColdBatches share.
type coldState struct {
	mode atomic.Uint32
	// recentMisses is a direct-mapped set of page numbers.
	recentMisses    [recentMissCount]atomic.Uint32
	directReadCount atomic.Uint64
}

// updateReadMode compares the open files with the memory limit, which can change.
func (c *Cache) updateReadMode() readMode {
	mode, openBytes, limitBytes := faultMode, uint64(c.openBytes.Load()), c.GetMemoryUsage().LimitBytes
	if openBytes/2 > limitBytes {
		mode = directMode
	} else if openBytes > limitBytes/4*3 {
		mode = bufferedMode
	}
	c.cold.mode.Store(uint32(mode))
	return mode
}

// GetDirectReadCount returns the number of values that were read from the disk without the page cache.
func (c *Cache) GetDirectReadCount() uint64 { return c.cold.directReadCount.Load() }

// HasColdValues reports whether the cache's files exceed its memory, so that wide values need a ColdBatch.
func (g *Group) HasColdValues() bool {
	state := g.cold.Load()
	return state != nil && readMode(state.mode.Load()) != faultMode
}

// shouldReadDirectly records a miss of the page cache.
func (s *coldState) shouldReadDirectly(data []byte) bool {
	if readMode(s.mode.Load()) != directMode || len(data) > maxDirectBytes {
		return false
	}
	page := uint32(getAddress(data) / directAlignment)
	return s.recentMisses[page%recentMissCount].Swap(page) != page
}

// coldRead is a value that the page cache lacks.
type coldRead struct {
	mapped *verifiedMapping
	// index is that of the value in its batch. The value is the bytes [offset, end) of the file.
	index, offset, end int
	isDirect           bool
	// buffer has the bytes from getAlignedRange after a successful direct read, and is otherwise nil.
	buffer []byte
}

// getAlignedRange returns the range that covers the value. Its end can exceed the file.
func (r *coldRead) getAlignedRange() (offset, end int) {
	return r.offset &^ (directAlignment - 1), (r.end + directAlignment - 1) &^ (directAlignment - 1)
}

// ColdBatch reads up to MaxColdValues values from the disk concurrently, while other work has the caller's processor.
// A page fault would read one at a time, and keep the processor. The zero value is empty.
type ColdBatch struct {
	reads  []coldRead
	copies [][]byte
	reader *diskReader
}

// AddValue appends data, which aliases a file of verifier or the heap. verifier may be nil for the heap. A value
// of IndexPriority is always read through the page cache, because its page holds many others.
func (b *ColdBatch) AddValue(verifier *BlockVerifier, data []byte, priority Priority) {
	b.copies = append(b.copies, nil)
	if verifier == nil {
		return
	}
	blocks := verifier.findBlocks(data)
	if blocks.mapped == nil || blocks.mapped.source.file == nil || blocks.isResident() || isInPageCache(data) {
		return
	}
	offset := int(getAddress(data) - getAddress(blocks.mapped.data))
	b.reads = append(b.reads, coldRead{
		mapped: blocks.mapped, index: len(b.copies) - 1, offset: offset, end: offset + len(data),
		isDirect: priority < IndexPriority && blocks.mapped.entry.cache.cold.shouldReadDirectly(data),
	})
}

// ReadValues returns an entry for each added value, which is valid until Reset: a verified copy, or nil if the caller
// must read and verify the mapped bytes. A damaged value fails its group.
func (b *ColdBatch) ReadValues(ctx context.Context) [][]byte {
	if len(b.reads) == 0 {
		return b.copies
	}
	b.reader = acquireDiskReader()
	preempt.RunBlocking(ctx, func() { b.reader.executeReads(b.reads) })
	for index := range b.reads {
		if read := &b.reads[index]; read.buffer != nil {
			b.copies[read.index] = read.verifyBuffer()
		}
	}
	return b.copies
}

// verifyBuffer returns the value also if it is damaged, because the group's failure discards the result.
func (r *coldRead) verifyBuffer() []byte {
	mapped := r.mapped
	bufferOffset, _ := r.getAlignedRange()
	first, end := r.offset>>mapped.shift, (r.end-1)>>mapped.shift+1
	blocks := r.buffer[first<<mapped.shift-bufferOffset : min(end<<mapped.shift, len(mapped.data))-bufferOffset]
	if format.UpdateChecksum(mapped.prefixes[first], blocks) != mapped.prefixes[end] {
		cause := fmt.Errorf("the %d bytes at offset %d have another checksum", len(blocks), first<<mapped.shift)
		mapped.group.recordDamage(mapped.entry.markDamaged(cause))
	}
	mapped.entry.cache.cold.directReadCount.Add(1)
	return r.buffer[r.offset-bufferOffset : r.end-bufferOffset]
}

// Reset empties the batch.
func (b *ColdBatch) Reset() {
	if b.reader != nil {
		b.reader.release()
	}
	clear(b.reads)
	clear(b.copies)
	*b = ColdBatch{reads: b.reads[:0], copies: b.copies[:0]}
}
