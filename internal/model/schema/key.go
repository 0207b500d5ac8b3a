package schema

import (
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/segue-db/segue/api/seguepb"
)

// HashSpace is the exclusive upper bound of key hashes.
const HashSpace = 1 << 32

// HashKey returns the hash of a primary key's column encoding. Stored data depends on this function.
func HashKey(key []byte) uint64 { return xxhash.Sum64(key) >> 32 }

// ContainsHash reports whether hash is in hashRange.
func ContainsHash(hashRange *seguepb.HashRange, hash uint64) bool {
	return hashRange.GetStart() <= hash && hash < hashRange.GetEnd()
}

// ContainsRange reports whether every hash of inner is in outer.
func ContainsRange(outer, inner *seguepb.HashRange) bool {
	return outer.GetStart() <= inner.GetStart() && inner.GetEnd() <= outer.GetEnd()
}

// OverlapsRange reports whether left and right share a hash.
func OverlapsRange(left, right *seguepb.HashRange) bool {
	return left.GetStart() < right.GetEnd() && right.GetStart() < left.GetEnd()
}

// BisectRange returns, in ascending order, the ranges that depth splits of a shard with hashRange give. A range of one
// hash is not split.
func BisectRange(hashRange *seguepb.HashRange, depth uint32) []*seguepb.HashRange {
	start, end := hashRange.GetStart(), hashRange.GetEnd()
	if depth == 0 || end-start < 2 {
		return []*seguepb.HashRange{hashRange}
	}
	middle := (start + end) / 2
	return append(
		BisectRange(&seguepb.HashRange{Start: start, End: middle}, depth-1),
		BisectRange(&seguepb.HashRange{Start: middle, End: end}, depth-1)...,
	)
}

// Position orders the writes of one log: the chunk's sequence, then the row's index in the chunk.
// A tombstone at position p covers the rows of its key with a position below p.
type Position uint64

// MaxChunkRows bounds the row index of a Position.
const MaxChunkRows = 1 << 24

// MakePosition returns the position of row index in the chunk at sequence.
func MakePosition(sequence uint64, index int) Position {
	return Position(sequence*MaxChunkRows + uint64(index))
}

// Sequence returns the sequence of the position's chunk.
func (p Position) Sequence() uint64 { return uint64(p) / MaxChunkRows }

// CoversHashSpace reports whether the ranges of shards, in their order, partition the hash space.
func CoversHashSpace(shards []*seguepb.Shard) bool {
	var end uint64
	for _, shard := range shards {
		if shard.GetRange().GetStart() != end || shard.GetRange().GetEnd() <= end {
			return false
		}
		end = shard.GetRange().GetEnd()
	}
	return end == HashSpace
}

// FindShardIndex returns the index of the shard that owns key. The shards cover the hash space.
func FindShardIndex(shards []*seguepb.Shard, key []byte) int {
	hash := HashKey(key)
	return sort.Search(len(shards), func(index int) bool { return hash < shards[index].GetRange().GetEnd() })
}
