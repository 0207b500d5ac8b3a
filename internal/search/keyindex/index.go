// Package keyindex finds rows by primary key and matches tombstones against rows. Its structures
// contain no pointers, so the garbage collector does not scan them.
package keyindex

import (
	"bytes"
	"math/bits"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/model/column"
)

// Hash is the hash of a key's column encoding. One Hash serves lookups in any number of indexes.
type Hash uint64

// HashKey returns the hash that Insert and Find expect for key.
func HashKey(key []byte) Hash { return Hash(xxhash.Sum64(key)) }

// Index is a hash table of fixed capacity from a key to its highest row in a key column. It does
// not store the keys. Copies of an Index share their storage.
type Index struct {
	// A used slot holds row+1 in the bits of rowMask and a part of the hash in the other bits, so
	// that a probe rarely reads the key of another row.
	slots   []uint32
	rowMask uint32
	// previous[row] is 1 + the next lower row with the same key, or 0. It is nil unless versioned.
	previous []uint32
}

// New returns an index for rows below capacity. It uses 5.3 bytes per row. Insert must not run
// concurrently with Find.
func New(capacity int) Index {
	return Index{slots: make([]uint32, capacity+capacity/3+1), rowMask: 1<<bits.Len(uint(capacity)) - 1}
}

// NewVersioned returns an index for an append-only key column. One goroutine may call Insert while
// others call Find with a prefix of the column, and they see only the rows of that prefix.
func NewVersioned(capacity int) Index {
	index := New(capacity)
	index.previous = make([]uint32, capacity)
	return index
}

func (x *Index) locateSlot(hash Hash) (slot int, tag uint32) {
	return int(uint64(uint32(hash)) * uint64(len(x.slots)) >> 32), bits.Reverse32(uint32(hash>>32)) &^ x.rowMask
}

func (x *Index) getNextSlot(slot int) int {
	if slot+1 == len(x.slots) {
		return 0
	}
	return slot + 1
}

// Insert adds row of keys, which must exceed every row inserted before. It returns the row that
// the key had until now, or -1.
func (x *Index) Insert(keys *column.Column, row int, hash Hash) int {
	slot, tag := x.locateSlot(hash)
	replaced := -1
	for entry := x.slots[slot]; entry != 0; entry = x.slots[slot] {
		if other := int(
			entry&x.rowMask,
		) - 1; entry&^x.rowMask == tag &&
			bytes.Equal(keys.Bytes(other), keys.Bytes(row)) {
			replaced = other
			break
		}
		slot = x.getNextSlot(slot)
	}
	if x.previous == nil {
		x.slots[slot] = tag | uint32(row+1)
		return replaced
	}
	x.previous[row] = uint32(replaced + 1)
	atomic.StoreUint32(&x.slots[slot], tag|uint32(row+1))
	return replaced
}

// Prefetch starts loading what Find reads first.
func (x *Index) Prefetch(hash Hash) {
	if slot, _ := x.locateSlot(hash); slot < len(x.slots) {
		simd.PrefetchValue(&x.slots[slot])
	}
}

// Find returns the highest inserted row of keys that equals key, or -1.
func (x *Index) Find(keys *column.Column, key []byte, hash Hash) int {
	if len(x.slots) == 0 {
		return -1
	}
	slot, tag := x.locateSlot(hash)
	for {
		entry := atomic.LoadUint32(&x.slots[slot])
		if entry == 0 {
			return -1
		}
		if entry&^x.rowMask == tag {
			row := int(entry&x.rowMask) - 1
			for rowCount := keys.Len(); row >= rowCount; {
				row = int(x.previous[row]) - 1
			}
			if row >= 0 && bytes.Equal(keys.Bytes(row), key) {
				return row
			}
		}
		slot = x.getNextSlot(slot)
	}
}
