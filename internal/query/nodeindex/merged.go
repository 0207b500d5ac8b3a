package nodeindex

import (
	"context"
	"math"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/base/paging"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/ivf"
)

// maxCopiedRowBytes is the mean value size above which a merged index does not copy a column.
const maxCopiedRowBytes = 32

// The memory for each row of a merged index: its origin, and a copied column without the values.
const originRowBytes, columnRowBytes = 5, 12

// Merged is a copy of the codes of one vector field from several segments, in which each list is contiguous. It
// omits the rows that were dead when it was built. It is immutable, and only Source.Members aliases files. See
// journal/search/merged-index.md.
type Merged struct {
	// Source has no Filter.
	Source ivf.Source
	// Table has the copiedColumns in the order of Source.Index. Its other columns are empty.
	Table         filter.Table
	copiedColumns filter.ColumnSet
	columnIndex   int
	// members is parallel to Source.Members.
	members []member
}

// member is a segment that has rows in a merged index. The zero member stands for the segments that have left.
type member struct {
	rowSet *shard.RowSet
	// rows is nil if the index has all live rows of the segment. Otherwise other indexes have the rest.
	rows rowBitmap
	// The index had rowCount live rows of the segment when the segment had segmentRowCount.
	rowCount, segmentRowCount int
}

func (m *Merged) getKey() indexKey { return indexKey{m.columnIndex, m.Source.Index.Codebook()} }

// EstimateLiveRows returns about how many live rows of a member, which is part, the index has. The sum over the
// members is Source.RowCount only if every row is live.
func (m *Merged) EstimateLiveRows(memberIndex int32, part *shard.Part) int {
	known := &m.members[memberIndex]
	if known.rows == nil {
		return part.CountLiveRows()
	}
	return known.rowCount * part.CountLiveRows() / known.segmentRowCount
}

// describeMembers sets Source.Members.
func (m *Merged) describeMembers() {
	m.Source.Members = make([]ivf.Member, len(m.members))
	for index, known := range m.members {
		if known.rowSet != nil {
			m.Source.Members[index] = ivf.NewMember(&known.rowSet.Vectors[m.columnIndex])
		}
	}
}

// selectColumns returns those of columns whose values in parts are small enough to copy.
func selectColumns(parts []*shard.Part, columns filter.ColumnSet) filter.ColumnSet {
	// The replicas of a group get an added field one after another.
	columnCount := math.MaxInt
	for _, part := range parts {
		columnCount = min(columnCount, len(part.Vectors))
	}
	// This also omits the last bit, which would include the columns that are added later.
	columns &= filter.GetColumnSet(columnCount) - 1
	for columnIndex, vectors := range parts[0].Vectors[:columnCount] {
		set := filter.GetColumnSet(columnIndex)
		if columns&set == 0 || vectors.Vectors.Dimension > 0 {
			continue
		}
		var byteCount, rowCount int
		for _, part := range parts {
			byteCount += part.Table.Columns[columnIndex].CountValueBytes()
			rowCount += part.RowCount
		}
		if byteCount > min(maxCopiedRowBytes*rowCount, math.MaxInt32) {
			columns &^= set
		}
	}
	return columns
}

// buildMerged returns an index of the first of pending, as many as fit into one.
func buildMerged(ctx context.Context, set *partSet, pending []pendingPart, needed *needs) (*Merged, error) {
	m := &Merged{columnIndex: set.key.columnIndex}
	var inputs []ivf.MergeInput
	for index, part := range pending {
		vectors := &part.Vectors[m.columnIndex]
		inputs = append(inputs, ivf.MergeInput{
			Index: vectors.Index, Vectors: vectors.Vectors,
			IsDeleted: pending[index].isExcluded, LiveRowCount: part.rowCount,
			HashRow: func(row uint32) uint64 { return xxhash.Sum64(part.GetKeys().Bytes(int(row))) },
		})
	}
	inputs = inputs[:ivf.CountMergeable(inputs)]
	rowCount := 0
	for _, part := range pending[:len(inputs)] {
		rowCount += part.rowCount
		m.members = append(m.members, member{part.GetOrigin(), part.rows, part.rowCount, part.CountLiveRows()})
	}
	m.describeMembers()
	checkpoint := preempt.NewCheckpoint(ctx)
	demandBytes := rabitq.GetCodesSize(rowCount, set.key.codebook.Dimension()) + rowCount*originRowBytes
	err := memory.RunAllocation(ctx, memory.Optional, demandBytes, func() error {
		m.Source.Index = ivf.MergeIndexes(inputs, &checkpoint)
		return checkpoint.Err()
	})
	if err != nil {
		return nil, err
	}
	if err := m.verifyInputs(&checkpoint); err != nil {
		return nil, err
	}
	m.Source.RowCount = m.Source.Index.RowCount()
	m.Table = filter.Table{Columns: make(column.Batch, len(pending[0].Vectors)), Indexes: &filter.Indexes{}}
	m, err = m.completeTable(ctx, set, needed)
	if err == nil && m.Source.RowCount >= shard.MinHugeHeapRows {
		m.Source.Index.VisitMemory(paging.RequestHugePages)
	}
	return m, err
}

// completeTable returns m with the columns and scalar indexes that it lacks, as far as memory allows. set has all
// members of m.
func (m *Merged) completeTable(ctx context.Context, set *partSet, needed *needs) (*Merged, error) {
	missing := selectColumns(set.parts, needed.copiedColumns) &^ m.copiedColumns
	if missing == 0 {
		return m, m.prepare(ctx, needed)
	}
	result, checkpoint := *m, preempt.NewCheckpoint(ctx)
	result.copiedColumns = m.copiedColumns | missing
	result.Table.Columns = make(column.Batch, max(len(m.Table.Columns), len(set.parts[0].Vectors)))
	copy(result.Table.Columns, m.Table.Columns)
	for columnIndex, vectors := range set.parts[0].Vectors {
		if missing&filter.GetColumnSet(columnIndex) != 0 && vectors.Vectors.Dimension == 0 {
			sources := m.listMemberColumns(set, columnIndex)
			demandBytes := countValueBytes(sources) + m.Source.RowCount*columnRowBytes
			err := memory.RunAllocation(ctx, memory.Optional, demandBytes, func() error {
				result.Table.Columns[columnIndex] = gatherColumn(sources, m.Source.Index, &checkpoint)
				return nil
			})
			if err != nil {
				return m, ignoreExhaustion(err)
			}
			m.verifyColumn(columnIndex, &checkpoint)
		}
	}
	if err := checkpoint.Err(); err != nil {
		return nil, err
	}
	if err := result.prepare(ctx, needed); err != nil {
		return nil, err
	}
	if m.Source.RowCount >= shard.MinHugeHeapRows {
		result.Table.VisitIndexMemory(paging.RequestHugePages)
	}
	return &result, nil
}

// verifyInputs fails the replica of each member in which ivf.MergeIndexes has read damaged codes or vectors.
func (m *Merged) verifyInputs(checkpoint *preempt.Checkpoint) error {
	m.visitMembers(checkpoint, func(rows *shard.RowSet, checkpoint *preempt.Checkpoint) {
		rows.VerifyIndex(m.columnIndex, checkpoint)
	})
	if m.Source.Index.CountRegionRows() > 0 {
		m.verifyColumn(m.columnIndex, checkpoint)
	}
	return checkpoint.Err()
}

// verifyColumn fails the replica of each member whose values of a column are damaged.
func (m *Merged) verifyColumn(columnIndex int, checkpoint *preempt.Checkpoint) {
	m.visitMembers(checkpoint, func(rows *shard.RowSet, checkpoint *preempt.Checkpoint) {
		rows.VerifyColumn(columnIndex, checkpoint)
	})
}

// visitMembers calls visit, possibly concurrently, for each member that has not left.
func (m *Merged) visitMembers(checkpoint *preempt.Checkpoint, visit func(*shard.RowSet, *preempt.Checkpoint)) {
	checkpoint.RunRanges(len(m.members), func(start, end int, checkpoint *preempt.Checkpoint) {
		for _, known := range m.members[start:end] {
			if known.rowSet != nil {
				visit(known.rowSet, checkpoint)
			}
		}
	})
}

// prepare builds the missing scalar indexes of Table, and their ordered codes. It may run while searches use m.
func (m *Merged) prepare(ctx context.Context, needed *needs) error {
	if err := buildScalarIndexes(ctx, &m.Table, needed); err != nil {
		return ignoreExhaustion(err)
	}
	checkpoint := preempt.NewCheckpoint(ctx)
	err := memory.RunAllocation(ctx, memory.Optional, m.Table.EstimateCoverBytes(needed.scalarTargets), func() error {
		m.Table.CoverIndexes(needed.scalarTargets, &checkpoint)
		return checkpoint.Err()
	})
	if err == nil {
		err = m.orderCodes(ctx, needed)
	}
	return ignoreExhaustion(err)
}

// listMemberColumns returns a column of each member. That of the zero member is one null in the column's form.
func (m *Merged) listMemberColumns(set *partSet, columnIndex int) (sources []*column.Column) {
	layout := &set.parts[0].Table.Columns[columnIndex]
	null := &column.Column{FieldID: layout.FieldID, Width: layout.Width}
	null.AppendNull()
	for _, known := range m.members {
		if known.rowSet == nil {
			sources = append(sources, null)
		} else {
			sources = append(sources, &set.byRowSet[known.rowSet].Table.Columns[columnIndex])
		}
	}
	return sources
}

func countValueBytes(sources []*column.Column) (byteCount int) {
	for _, values := range sources {
		byteCount += values.CountValueBytes()
	}
	return byteCount
}

// gatherColumn returns the values of the rows of a merged index.
func gatherColumn(sources []*column.Column, index *ivf.Index, checkpoint *preempt.Checkpoint) column.Column {
	origins, result := index.Origins(), column.Column{FieldID: sources[0].FieldID, Width: sources[0].Width}
	hasNulls := slices.ContainsFunc(sources, func(values *column.Column) bool { return len(values.Nulls) > 0 })
	if result.Width == 8 && !hasNulls {
		numbers := paging.Allocate[int64](index.RowCount())
		checkpoint.RunRanges(len(numbers), func(start, end int, checkpoint *preempt.Checkpoint) {
			for row := start; row < end && !checkpoint.ShouldStop(5); row++ {
				member, memberRow := origins.Locate(uint32(row))
				numbers[row] = sources[member].Int64(int(memberRow))
			}
		})
		result.Data = column.Cast[byte](numbers)
		return result
	}
	result.Data = paging.Allocate[byte](countValueBytes(sources))[:0]
	for row := 0; row < index.RowCount() && !checkpoint.ShouldStop(20); row++ {
		member, memberRow := origins.Locate(uint32(row))
		result.AppendRow(sources[member], int(memberRow))
	}
	return result
}
