package keyindex

import (
	"github.com/segue-db/segue/internal/format/tombstone"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// Tombstones holds the highest tombstone position of each key. It is immutable.
type Tombstones struct {
	// Each key is in one part. There are several if the keys exceed the size limit of a column.
	parts []tombstonePart
	// filter rejects most other keys without the mispredicted branches of a probe.
	filter KeyFilter
}

type tombstonePart struct {
	tombstone.Set
	index Index
	// firstNumber is the count of the tombstones in the earlier parts.
	firstNumber int
}

// MergeTombstones indexes sets, whose key columns must have one layout. The result aliases none of
// them, and does not depend on their order. maxKeyBytes, at most column.MaxDataBytes, bounds each of its key columns.
func MergeTombstones(sets []tombstone.Set, maxKeyBytes int) *Tombstones {
	streams := make([]tombstone.Stream, len(sets))
	for index, set := range sets {
		streams[index] = tombstone.NewStream(set)
	}
	return MergeStreams(streams, maxKeyBytes)
}

// EstimateMergeBytes returns the memory that MergeStreams takes.
func EstimateMergeBytes(streams []tombstone.Stream) (byteCount int) {
	// A key has a position, an offset, 4/3 slots and 2 bytes of the filter.
	const entryBytes = 20
	for _, stream := range streams {
		byteCount += stream.KeyBytes + stream.Count*entryBytes
	}
	return byteCount
}

// MergeStreams is MergeTombstones for sets that are not in memory.
func MergeStreams(streams []tombstone.Stream, maxKeyBytes int) *Tombstones {
	t := &Tombstones{}
	remainingCount, remainingBytes := 0, 0
	for _, stream := range streams {
		remainingCount += stream.Count
		remainingBytes += stream.KeyBytes
	}
	var last *tombstonePart
	t.filter = NewKeyFilter(remainingCount)
	for _, stream := range streams {
		stream.Visit(func(key []byte, position schema.Position) {
			hash := HashKey(key)
			if part, row := t.findKey(key, hash); part != nil {
				part.Positions[row] = max(part.Positions[row], position)
			} else {
				if last == nil || len(last.Keys.Data)+len(key) > maxKeyBytes {
					last = t.addPart(stream.Layout, remainingCount, min(remainingBytes, maxKeyBytes))
				}
				word, mask := t.filter.locateHash(hash)
				word.Or(mask)
				last.Keys.Append(key)
				last.index.Insert(&last.Keys, len(last.Positions), hash)
				last.Positions = append(last.Positions, position)
			}
			remainingCount--
			remainingBytes -= len(key)
		})
	}
	return t
}

func (t *Tombstones) addPart(layout column.Column, capacity, capacityBytes int) *tombstonePart {
	layout.Data = make([]byte, 0, capacityBytes)
	set := tombstone.Set{Keys: layout, Positions: make([]schema.Position, 0, capacity)}
	t.parts = append(t.parts, tombstonePart{Set: set, index: New(capacity), firstNumber: t.CountKeys()})
	return &t.parts[len(t.parts)-1]
}

// findKey returns a nil part for an absent key.
func (t *Tombstones) findKey(key []byte, hash Hash) (part *tombstonePart, row int) {
	if len(t.parts) == 0 {
		return nil, 0
	}
	if word, mask := t.filter.locateHash(hash); word.Load()&mask != mask {
		return nil, 0
	}
	for index := range t.parts {
		part := &t.parts[index]
		if row := part.index.Find(&part.Keys, key, hash); row >= 0 {
			return part, row
		}
	}
	return nil, 0
}

// CountKeys returns the number of distinct keys.
func (t *Tombstones) CountKeys() (count int) {
	for index := range t.parts {
		count += len(t.parts[index].Positions)
	}
	return count
}

// FindCovering returns the number of the tombstone that covers the row that has key and position, or -1. The numbers
// count through ListSets.
func (t *Tombstones) FindCovering(key []byte, position schema.Position) int {
	if part, row := t.findKey(key, HashKey(key)); part != nil && position < part.Positions[row] {
		return part.firstNumber + row
	}
	return -1
}

// CoversRow reports whether a tombstone covers the row that has key and position.
func (t *Tombstones) CoversRow(key []byte, position schema.Position) bool {
	return t.FindCovering(key, position) >= 0
}

// ListSets returns one tombstone per key, with its highest position. No set is empty. The caller must not modify them.
func (t *Tombstones) ListSets() (sets []tombstone.Set) {
	for index := range t.parts {
		sets = append(sets, t.parts[index].Set)
	}
	return sets
}
