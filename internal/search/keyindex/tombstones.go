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
		batch := tombstone.Set{Keys: stream.Layout}
		batch.Keys.Data, batch.Keys.Offsets = nil, nil
		mergeBatch := func() {
			var hashes [BatchSize]Hash
			for row := range batch.Positions {
				hashes[row] = HashKey(batch.Keys.Bytes(row))
				t.filter.prefetchHash(hashes[row])
				t.prefetchSlots(hashes[row])
			}
			for batchRow, position := range batch.Positions {
				key, hash := batch.Keys.Bytes(batchRow), hashes[batchRow]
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
			}
			batch.Keys.Data, batch.Keys.Offsets = batch.Keys.Data[:0], batch.Keys.Offsets[:0]
			batch.Positions = batch.Positions[:0]
		}
		stream.Visit(func(key []byte, position schema.Position) {
			batch.Keys.Append(key)
			if batch.Positions = append(batch.Positions, position); len(batch.Positions) == BatchSize {
				mergeBatch()
			}
		})
		mergeBatch()
	}
	return t
}

func (t *Tombstones) prefetchSlots(hash Hash) {
	for index := range t.parts {
		t.parts[index].index.Prefetch(hash)
	}
}

// VisitCoveredRows is CoversRow for the rows from firstRow on, at most BatchSize, whose cache misses it overlaps.
func (t *Tombstones) VisitCoveredRows(keys, positions *column.Column, firstRow int, visit func(row uint32)) {
	if len(t.parts) == 0 {
		return
	}
	var hashes [BatchSize]Hash
	rowCount := min(BatchSize, keys.Len()-firstRow)
	for offset := range rowCount {
		hashes[offset] = HashKey(keys.Bytes(firstRow + offset))
		t.filter.prefetchHash(hashes[offset])
	}
	var offsets [BatchSize]uint8
	passedOffsets := offsets[:0]
	for offset, hash := range hashes[:rowCount] {
		if word, mask := t.filter.locateHash(hash); word.Load()&mask == mask {
			passedOffsets = append(passedOffsets, uint8(offset))
			t.prefetchSlots(hash)
		}
	}
	for _, offset := range passedOffsets {
		row := firstRow + int(offset)
		part, partRow := t.findKey(keys.Bytes(row), hashes[offset])
		if part != nil && schema.Position(positions.Int64(row)) < part.Positions[partRow] {
			visit(uint32(row))
		}
	}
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
