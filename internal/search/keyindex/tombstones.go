package keyindex

import (
	"github.com/segue-db/segue/internal/format/tombstone"
	"github.com/segue-db/segue/internal/model/schema"
)

// Tombstones holds the highest tombstone position of each key. It is immutable.
type Tombstones struct {
	merged tombstone.Set
	index  Index
}

// MergeTombstones indexes sets, whose key columns must have one layout. The result aliases none of
// them, and does not depend on their order.
func MergeTombstones(sets ...tombstone.Set) *Tombstones {
	streams := make([]tombstone.Stream, len(sets))
	for index, set := range sets {
		streams[index] = tombstone.NewStream(set)
	}
	return MergeStreams(streams)
}

// MergeStreams is MergeTombstones for sets that are not in memory.
func MergeStreams(streams []tombstone.Stream) *Tombstones {
	t := &Tombstones{}
	count, size := 0, 0
	for _, stream := range streams {
		if count == 0 {
			t.merged.Keys = stream.Layout
		}
		count += stream.Count
		size += stream.KeyBytes
	}
	t.index = New(count)
	t.merged.Keys.Data = make([]byte, 0, size)
	t.merged.Positions = make([]schema.Position, 0, count)
	for _, stream := range streams {
		stream.Visit(func(key []byte, position schema.Position) {
			hash := HashKey(key)
			if existing := t.index.Find(&t.merged.Keys, key, hash); existing >= 0 {
				t.merged.Positions[existing] = max(t.merged.Positions[existing], position)
				return
			}
			t.merged.Keys.Append(key)
			t.index.Insert(&t.merged.Keys, len(t.merged.Positions), hash)
			t.merged.Positions = append(t.merged.Positions, position)
		})
	}
	return t
}

// CoversRow reports whether a tombstone covers the row that has key and position.
func (t *Tombstones) CoversRow(key []byte, position schema.Position) bool {
	row := t.index.Find(&t.merged.Keys, key, HashKey(key))
	return row >= 0 && position < t.merged.Positions[row]
}

// GetSet returns one tombstone per key, with its highest position. The caller must not modify it.
func (t *Tombstones) GetSet() tombstone.Set { return t.merged }
