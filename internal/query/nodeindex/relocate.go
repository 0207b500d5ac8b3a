package nodeindex

import (
	"bytes"
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/search/keyindex"
)

// identifiedPart has the key and the log position of each row, which a compaction or a conversion preserves.
type identifiedPart struct {
	*shard.Part
	positions column.Column
}

func newIdentifiedPart(part *shard.Part) (*identifiedPart, error) {
	positions, err := part.ReadPositions()
	return &identifiedPart{part, positions}, err
}

// relocator points the rows of a merged index from retired segments to their copies in new segments. The codes and
// the copied columns stay as they are.
type relocator struct {
	previous *Merged
	result   Merged
	origins  ivf.Origins
	// nextMembers holds the index in result.members of each previous member. Member 0 has the dead rows.
	nextMembers []uint32
	// retired is parallel to previous.members. An entry is nil unless that segment has left and is still readable.
	retired []*identifiedPart
	// added is parallel to the last members of result.
	added   []*identifiedPart
	pending []pendingPart

	// retiredRows has the index's live rows of retired segments in the current list. slots is their hash table, in
	// which an entry is 1 + an index in retiredRows.
	retiredRows []retiredRow
	slots       []uint32
}

type retiredRow struct {
	part           *identifiedPart
	row, mergedRow uint32
}

// relocateRows returns m for the segments of next. previous has the segments that are still readable, and pending
// the rows that no merged index has. The result is nil if the members do not fit into one index.
func (m *Merged) relocateRows(
	ctx context.Context, previous, next partsByRowSet, pending []pendingPart,
) (*Merged, error) {
	isRetired := func(known member) bool { return known.rowSet != nil && next[known.rowSet] == nil }
	if !slices.ContainsFunc(m.members, isRetired) {
		return m, nil
	}
	r := &relocator{previous: m, result: *m, pending: pending}
	if err := r.listMembers(previous, next); err != nil {
		return nil, err
	}
	maxRowCount := 0
	for _, known := range r.result.members[1:] {
		maxRowCount = max(maxRowCount, known.rowSet.GetKeys().Len())
	}
	if !ivf.CanLocate(len(r.result.members), maxRowCount) {
		return nil, nil
	}
	err := memory.RunAllocation(ctx, memory.Optional, m.Source.RowCount*originRowBytes, func() error {
		r.origins = ivf.NewOrigins(m.Source.RowCount, maxRowCount)
		return nil
	})
	if err != nil {
		return nil, err
	}
	checkpoint := preempt.NewCheckpoint(ctx)
	for list := range uint32(m.getKey().codebook.ListCount()) {
		start, end := m.Source.Index.GetLayout().GetListRange(list)
		if checkpoint.ShouldStop(time.Duration(end-start) * 20) {
			return nil, checkpoint.Err()
		}
		r.copyOrigins(start, end)
		if len(r.retiredRows) > 0 {
			r.hashRetiredRows()
			r.matchAddedRows(list)
		}
	}
	for index, part := range r.added {
		r.getAddedMember(index).finishRows(part.Part)
	}
	r.result.Source.Index = m.Source.Index.ReplaceOrigins(r.origins)
	r.result.describeMembers()
	// A pointer into r would retain m and the retired segments, and through m those of each earlier call.
	return new(r.result), nil
}

func (r *relocator) listMembers(previous, next partsByRowSet) (err error) {
	r.result.members = make([]member, 1)
	r.nextMembers, r.retired = make([]uint32, len(r.previous.members)), make([]*identifiedPart, len(r.previous.members))
	for index, known := range r.previous.members {
		if next[known.rowSet] != nil {
			r.nextMembers[index] = uint32(len(r.result.members))
			r.result.members = append(r.result.members, known)
		} else if part := previous[known.rowSet]; part != nil {
			r.retired[index], err = newIdentifiedPart(part)
		}
		if err != nil {
			return err
		}
	}
	for _, part := range r.pending {
		added, err := newIdentifiedPart(part.Part)
		if err != nil {
			return err
		}
		r.added = append(r.added, added)
		r.result.members = append(r.result.members, member{rowSet: part.GetOrigin(), rows: newRowBitmap(part.RowCount)})
	}
	return nil
}

func (r *relocator) getAddedMember(index int) *member {
	return &r.result.members[len(r.result.members)-len(r.added)+index]
}

// finishRows completes a member whose rows and rowCount are set.
func (m *member) finishRows(part *shard.Part) {
	m.segmentRowCount = part.CountLiveRows()
	switch m.rowCount {
	case 0:
		*m = member{}
	case m.segmentRowCount:
		m.rows = nil
	}
}

// copyOrigins sets the origins in [start, end) whose segment remains, and lists the other live rows.
func (r *relocator) copyOrigins(start, end uint32) {
	r.retiredRows = r.retiredRows[:0]
	origins := r.previous.Source.Index.Origins()
	for mergedRow := start; mergedRow < end; mergedRow++ {
		memberIndex, row := origins.Locate(mergedRow)
		if nextMember := r.nextMembers[memberIndex]; nextMember != 0 {
			r.origins.Set(mergedRow, nextMember, row)
		} else if part := r.retired[memberIndex]; part != nil && !part.IsDeleted(row) {
			r.retiredRows = append(r.retiredRows, retiredRow{part, row, mergedRow})
		}
	}
}

func (r *relocator) locateSlot(key []byte) int {
	return int(keyindex.HashKey(key)) & (len(r.slots) - 1)
}

func (r *relocator) hashRetiredRows() {
	slotCount := 2 << bits.Len(uint(len(r.retiredRows)))
	r.slots = slices.Grow(r.slots[:0], slotCount)[:slotCount]
	clear(r.slots)
	for index, retired := range r.retiredRows {
		slot := r.locateSlot(retired.part.GetKeys().Bytes(int(retired.row)))
		for r.slots[slot] != 0 {
			slot = (slot + 1) & (slotCount - 1)
		}
		r.slots[slot] = uint32(index + 1)
	}
}

// takeRetiredRow returns the row of the index that is a copy of row of part. It returns each at most once.
func (r *relocator) takeRetiredRow(part *identifiedPart, row uint32) (mergedRow uint32, isFound bool) {
	key, position := part.GetKeys().Bytes(int(row)), part.positions.Int64(int(row))
	for slot := r.locateSlot(key); r.slots[slot] != 0; slot = (slot + 1) & (len(r.slots) - 1) {
		retired := &r.retiredRows[r.slots[slot]-1]
		if retired.part == nil || retired.part.positions.Int64(int(retired.row)) != position {
			continue
		}
		if bytes.Equal(retired.part.GetKeys().Bytes(int(retired.row)), key) {
			retired.part = nil
			return retired.mergedRow, true
		}
	}
	return 0, false
}

// matchAddedRows matches within one list, because a code is relative to its list's centroid.
func (r *relocator) matchAddedRows(list uint32) {
	for index, part := range r.added {
		layout := part.Vectors[r.previous.columnIndex].Index.GetLayout()
		start, end := layout.GetListRange(list)
		added, memberIndex := r.getAddedMember(index), uint32(len(r.result.members)-len(r.added)+index)
		for position := start; position < end; position++ {
			row := layout.GetRow(position)
			if r.pending[index].isExcluded(row) {
				continue
			}
			if mergedRow, isFound := r.takeRetiredRow(part, row); isFound {
				r.origins.Set(mergedRow, memberIndex, row)
				added.rows.addRow(row)
				added.rowCount++
			}
		}
	}
}
