package shard

import (
	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/keyindex"
)

// mutationTarget is the rows that log records change.
type mutationTarget struct {
	hashRange *seguepb.HashRange
	// segments are the members of segmentKeys. A zero entry is left unchanged.
	segments    []liveSegment
	segmentKeys *keyindex.Set
	// unflushed may be nil.
	unflushed *tail
}

// hashedRow is a row of a mutation.
type hashedRow struct {
	row  int
	hash keyindex.Hash
}

// applyMutation deletes the older rows of the mutation's keys, and appends its rows to the unflushed ones. It
// ignores keys outside the hash range.
func (t *mutationTarget) applyMutation(sequence uint64, mutation record.Mutation) {
	keys, batch := mutation.Rows.Keys(), make([]hashedRow, 0, keyindex.BatchSize)
	for row := range keys.Len() {
		if key := keys.Bytes(row); schema.ContainsHash(t.hashRange, schema.HashKey(key)) {
			hash := keyindex.HashKey(key)
			t.segmentKeys.Prefetch(hash)
			if t.unflushed != nil {
				t.unflushed.keyIndex.Prefetch(hash)
			}
			batch = append(batch, hashedRow{row, hash})
		}
		if len(batch) == cap(batch) || row == keys.Len()-1 {
			t.deleteSegmentRows(keys, batch)
			t.updateUnflushedRows(sequence, mutation, batch)
			batch = batch[:0]
		}
	}
}

// deleteSegmentRows needs no position, because each row of a segment is below the flush sequence.
func (t *mutationTarget) deleteSegmentRows(keys *column.Column, batch []hashedRow) {
	candidates := make([]keyindex.Location, 0, 2*keyindex.BatchSize)
	keyRows := make([]int, 0, 2*keyindex.BatchSize)
	for _, hashed := range batch {
		candidates = t.segmentKeys.AppendCandidates(candidates, hashed.hash)
		for _, location := range candidates[len(keyRows):] {
			keyRows = append(keyRows, hashed.row)
			if segment := t.segments[location.Member]; segment.deletes != nil {
				simd.Prefetch(segment.GetKeys().Bytes(int(location.Row)))
				segment.deletes.prefetchRow(location.Row)
			}
		}
	}
	for index, location := range candidates {
		segment, key := t.segments[location.Member], keys.Bytes(keyRows[index])
		if segment.deletes != nil && segment.hasKey(location.Row, key) {
			segment.deletes.markDeleted(location.Row)
		}
	}
}

func (t *mutationTarget) updateUnflushedRows(sequence uint64, mutation record.Mutation, batch []hashedRow) {
	if t.unflushed == nil {
		return
	}
	for _, hashed := range batch {
		if mutation.Operation == record.Delete {
			t.unflushed.deleteKey(sequence, mutation.Rows.Keys().Bytes(hashed.row), hashed.hash)
		} else {
			t.unflushed.putRow(sequence, mutation.Rows, hashed.row, hashed.hash)
		}
	}
}
