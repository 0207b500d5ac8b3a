package shard

import (
	"math/bits"
	"sync/atomic"

	"github.com/segue-db/segue/internal/base/simd"
)

// deleteSet marks deleted rows. A copy of the struct is a snapshot, although it shares the slices:
// each delete is numbered, and a copy ignores the numbers above its count. One goroutine may delete
// through the original while others read copies. See journal/search/replica-views.md.
type deleteSet struct {
	bitmap []atomic.Uint64
	// ordinals[row] is the count just after the row's delete, or 0 if no snapshot precedes it. It is
	// written before the row's bit and read only after it.
	ordinals []uint32
	count    uint32
	// newestCount is the count of the original. It is stored before the bit of a delete.
	newestCount *atomic.Uint32
}

func newDeleteSet(capacity int) *deleteSet {
	return &deleteSet{
		bitmap:      make([]atomic.Uint64, (capacity+63)/64),
		ordinals:    make([]uint32, capacity),
		newestCount: new(atomic.Uint32),
	}
}

// isMarked reports whether row is deleted in the newest state. It does not read count.
func (d *deleteSet) isMarked(row uint32) bool { return d.bitmap[row/64].Load()>>(row%64)&1 != 0 }

// countMarked returns the number of deleted rows in the newest state. It may run concurrently with markDeleted.
func (d *deleteSet) countMarked() (rowCount int) {
	for index := range d.bitmap {
		rowCount += bits.OnesCount64(d.bitmap[index].Load())
	}
	return rowCount
}

// isDeleted reports whether row was deleted when this copy was made.
func (d *deleteSet) isDeleted(row uint32) bool {
	// Most copies are current, which saves the cache miss of the ordinal.
	return d.isMarked(row) && (d.newestCount.Load() == d.count || d.ordinals[row] <= d.count)
}

// prefetchRow starts loading what markDeleted writes.
func (d *deleteSet) prefetchRow(row uint32) {
	simd.PrefetchValue(&d.bitmap[row/64])
	simd.PrefetchValue(&d.ordinals[row])
}

func (d *deleteSet) markDeleted(row uint32) {
	if !d.isMarked(row) {
		d.count++
		d.ordinals[row] = d.count
		d.newestCount.Store(d.count)
		d.bitmap[row/64].Or(1 << (row % 64))
	}
}

// clone returns an independent set with every marked row. It may run concurrently with markDeleted.
func (d *deleteSet) clone(capacity int) *deleteSet {
	result := newDeleteSet(capacity)
	for index := range d.bitmap {
		word := d.bitmap[index].Load()
		result.bitmap[index].Store(word)
		result.count += uint32(bits.OnesCount64(word))
	}
	result.newestCount.Store(result.count)
	return result
}
