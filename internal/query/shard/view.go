package shard

import (
	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/search/keyindex"
)

// rowSet is the immutable rows of a segment, or a prefix of the unflushed rows.
type rowSet struct {
	// table has the columns of schema.NewBatch. Its vector columns are empty.
	table filter.Table
	// vectors has the same indexes as the columns. Only the entries of vector fields are set, and
	// their RowCount and Filter are not.
	vectors  []ivf.Source
	keyIndex keyindex.Index
}

func (s *rowSet) getKeys() *column.Column { return s.table.Columns.Keys() }

// getValue returns the column encoding of one value.
func (s *rowSet) getValue(columnIndex, row int) []byte {
	// The test of Data saves a cache miss for most scalar columns.
	if values := &s.table.Columns[columnIndex]; len(values.Data) > 0 || s.vectors[columnIndex].Vectors.Dimension == 0 {
		return values.Bytes(row)
	}
	return column.Cast[byte](s.vectors[columnIndex].Vectors.Row(row))
}

// copyValue appends one value to destination.
func (s *rowSet) copyValue(destination *column.Column, columnIndex, row int) {
	if s.table.Columns[columnIndex].IsNull(row) {
		destination.AppendNull()
		return
	}
	destination.Append(s.getValue(columnIndex, row))
}

// part is a rowSet with its deletes as of one view.
type part struct {
	*rowSet
	rowCount int
	deletes  deleteSet
}

func (p *part) countLiveRows() int { return p.rowCount - int(p.deletes.count) }

// findLiveRow returns the live row of key, or -1.
func (p *part) findLiveRow(key []byte, hash keyindex.Hash) int {
	if row := p.keyIndex.Find(p.getKeys(), key, hash); row >= 0 && !p.deletes.isDeleted(uint32(row)) {
		return row
	}
	return -1
}

// version is what one LoadManifest installs.
type version struct {
	collection *seguepb.CollectionRecord
	manifest   *seguepb.Manifest
	files      *fileSet
	// codebookReferences holds, by ID, the codebooks in files.
	codebookReferences map[uint64]*seguepb.CodebookReference
	// segments is in the manifest's order. A view reads their deletes through its parts only.
	segments []liveSegment
	// merged has at most one index per vector field. MergeIndexes replaces it between loads.
	merged []*boundIndex
}

// state is the mutable form of a view. Replica.mutex guards it once it is installed.
type state struct {
	version
	tail *tail
	// Invariant: endSequence >= the manifest's flush sequence.
	endSequence uint64
}

// liveSegment is a segment with its mutable deletes. Consecutive states can share both.
type liveSegment struct {
	*openSegment
	deletes *deleteSet
}

// applyMutation deletes the older rows of the mutation's keys from segments and unflushed, and
// appends its rows to unflushed. It ignores keys outside hashRange. unflushed may be nil.
func applyMutation(hashRange *seguepb.HashRange, segments []liveSegment, unflushed *tail, sequence uint64, mutation record.Mutation) {
	keys := mutation.Rows.Keys()
	for row := range keys.Len() {
		key := keys.Bytes(row)
		if !schema.ContainsHash(hashRange, schema.HashKey(key)) {
			continue
		}
		hash := keyindex.HashKey(key)
		for _, segment := range segments {
			segment.keyIndex.Prefetch(hash)
		}
		// Segment rows are below the flush sequence, so no position is needed to know that they are older.
		for _, segment := range segments {
			if older := segment.keyIndex.Find(segment.getKeys(), key, hash); older >= 0 {
				segment.deletes.markDeleted(uint32(older))
			}
		}
		switch {
		case unflushed == nil:
		case mutation.Operation == record.Delete:
			unflushed.deleteKey(sequence, key, hash)
		default:
			unflushed.putRow(sequence, mutation.Rows, row, hash)
		}
	}
}

// takeSnapshot costs time proportional to the number of segments and fields, plus the indexing of
// the rows that were appended since the last call.
func (s *state) takeSnapshot(replica *Replica) *View {
	view := &View{
		replica: replica, version: s.version, endSequence: s.endSequence,
		parts: make([]part, 0, len(s.segments)+1), replaced: make(chan struct{}),
	}
	for _, segment := range s.segments {
		view.parts = append(view.parts, part{&segment.rowSet, segment.table.Columns.Len(), *segment.deletes})
	}
	view.parts = append(view.parts, s.tail.takeSnapshot())
	view.history = s.tail.history
	return view
}

// View is an immutable snapshot of a replica, in which a key has at most one live row.
type View struct {
	replica *Replica
	version
	endSequence uint64
	// parts has the manifest's segments in order, then the unflushed rows.
	parts   []part
	history history
	// replaced is closed when the view is no longer the replica's current one.
	replaced chan struct{}
}

// Release ends the use of an acquired view. Call it once for each AcquireView.
func (v *View) Release() { v.files.release() }

// GetEndSequence returns the first log sequence that the view does not reflect.
func (v *View) GetEndSequence() uint64 { return v.endSequence }

// GetRevision returns the revision of the view's manifest.
func (v *View) GetRevision() uint64 { return v.manifest.GetHeader().GetRevision() }

// CountLiveRows returns the number of rows that a read without a filter matches.
func (v *View) CountLiveRows() int {
	count := 0
	for index := range v.parts {
		count += v.parts[index].countLiveRows()
	}
	return count
}

func (v *View) getUnflushedPart() *part { return &v.parts[len(v.parts)-1] }

// listTables yields every table that can have scalar indexes.
func (v *View) listTables(yield func(*filter.Table) bool) {
	for index := range v.parts {
		if !yield(&v.parts[index].table) {
			return
		}
	}
	for _, bound := range v.merged {
		if !yield(&bound.table) {
			return
		}
	}
}
