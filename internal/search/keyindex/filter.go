package keyindex

import (
	"math/bits"
	"sync/atomic"

	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format/tombstone"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// keysPerFilterWord gives 16 bits per key, and about 0.5% of false positives.
const keysPerFilterWord = 4

// KeyFilter is a Bloom filter that reads one word per key. It is safe for concurrent use.
type KeyFilter struct{ words []atomic.Uint64 }

// NewKeyFilter returns an empty filter for about keyCount keys.
func NewKeyFilter(keyCount int) KeyFilter {
	return KeyFilter{make([]atomic.Uint64, keyCount/keysPerFilterWord+1)}
}

// locateKey takes the word from the high bits of the hash, and the mask from the low ones.
func (f KeyFilter) locateKey(key []byte) (word *atomic.Uint64, mask uint64) {
	return f.locateHash(HashKey(key))
}

func (f KeyFilter) locateHash(hash Hash) (word *atomic.Uint64, mask uint64) {
	index, _ := bits.Mul64(uint64(hash), uint64(len(f.words)))
	return &f.words[index], 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64) | 1<<(hash>>18%64)
}

func (f KeyFilter) prefetchHash(hash Hash) {
	word, _ := f.locateHash(hash)
	simd.PrefetchValue(word)
}

// AddKeys adds each row of keys.
func (f KeyFilter) AddKeys(keys *column.Column) {
	for row := range keys.Len() {
		word, mask := f.locateKey(keys.Bytes(row))
		word.Or(mask)
	}
}

// SelectTombstones returns those of stream whose keys were added, and a few others. It visits stream once.
func (f KeyFilter) SelectTombstones(stream tombstone.Stream) tombstone.Stream {
	selected, isSelected, index := tombstone.Stream{Layout: stream.Layout}, make([]uint64, stream.Count/64+1), 0
	stream.Visit(func(key []byte, _ schema.Position) {
		if word, mask := f.locateKey(key); word.Load()&mask == mask {
			isSelected[index/64] |= 1 << (index % 64)
			selected.Count, selected.KeyBytes = selected.Count+1, selected.KeyBytes+len(key)
		}
		index++
	})
	selected.Visit = func(visit func([]byte, schema.Position)) {
		index := 0
		stream.Visit(func(key []byte, position schema.Position) {
			if isSelected[index/64]&(1<<(index%64)) != 0 {
				visit(key, position)
			}
			index++
		})
	}
	return selected
}
