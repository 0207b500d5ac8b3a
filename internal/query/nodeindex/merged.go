package nodeindex

import (
	"context"
	"math"
	"slices"

	"github.com/segue-db/segue/internal/base/paging"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/ivf"
)

// maxCopiedRowBytes is the mean value size above which a merged index does not copy a column.
const maxCopiedRowBytes = 32

// Merged is a copy of the codes of one vector field from several segments, in which each list is contiguous. It
// omits the rows that were dead when it was built. It is immutable, and only Source.Members aliases files. See
// journal/merged-index.md.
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

// member is a segment that has rows in a merged index.
type member struct {
	rowSet *shard.RowSet
}

// indexKey identifies the segments that one merged index can hold.
type indexKey struct {
	columnIndex int
	codebook    *ivf.Codebook
}

func (m *Merged) getKey() indexKey { return indexKey{m.columnIndex, m.Source.Index.Codebook()} }

// listIndexedParts returns the parts of views that have live rows and an index file, by key.
func listIndexedParts(views []*shard.View) map[indexKey][]*shard.Part {
	parts := map[indexKey][]*shard.Part{}
	for _, view := range views {
		for index := range view.Parts {
			part := &view.Parts[index]
			for columnIndex, vectors := range part.Vectors {
				if vectors.Index != nil && part.CountLiveRows() > 0 {
					key := indexKey{columnIndex, vectors.Index.Codebook()}
					parts[key] = append(parts[key], part)
				}
			}
		}
	}
	return parts
}

// selectColumns returns those of columns whose values in parts are small enough to copy.
func selectColumns(parts []*shard.Part, columns filter.ColumnSet) filter.ColumnSet {
	for columnIndex, vectors := range parts[0].Vectors {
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

// buildMerged returns an index of the live rows of parts, as far as they fit into one.
func buildMerged(ctx context.Context, columnIndex int, parts []*shard.Part, needed *needs) (*Merged, error) {
	m := &Merged{columnIndex: columnIndex, copiedColumns: selectColumns(parts, needed.copiedColumns)}
	var inputs []ivf.MergeInput
	for _, part := range parts {
		vectors := &part.Vectors[columnIndex]
		inputs = append(inputs, ivf.MergeInput{
			Index: vectors.Index, Vectors: vectors.Vectors, IsDeleted: part.IsDeleted, LiveRowCount: part.CountLiveRows(),
		})
	}
	parts = parts[:ivf.CountMergeable(inputs)]
	for _, part := range parts {
		m.members = append(m.members, member{rowSet: part.RowSet})
		m.Source.Members = append(m.Source.Members, ivf.NewMember(&part.Vectors[columnIndex]))
	}
	checkpoint := preempt.NewCheckpoint(ctx)
	m.Source.Index = ivf.MergeIndexes(inputs[:len(parts)], &checkpoint)
	if err := checkpoint.Err(); err != nil {
		return nil, err
	}
	m.Source.RowCount = m.Source.Index.RowCount()
	m.copyColumns(&checkpoint)
	if err := checkpoint.Err(); err != nil {
		return nil, err
	}
	return m, m.prepare(ctx, needed)
}

// prepare builds what is derived from the codes and the columns of a new index.
func (m *Merged) prepare(ctx context.Context, needed *needs) error {
	if err := buildScalarIndexes(ctx, &m.Table, needed); err != nil {
		return err
	}
	if m.Source.RowCount >= shard.MinHugeHeapRows {
		m.Source.Index.VisitMemory(paging.RequestHugePages)
		m.Table.VisitIndexMemory(paging.RequestHugePages)
	}
	return nil
}

func (m *Merged) copyColumns(checkpoint *preempt.Checkpoint) {
	first := m.members[0].rowSet
	m.Table = filter.Table{Columns: make(column.Batch, len(first.Vectors)), Indexes: &filter.Indexes{}}
	for columnIndex, vectors := range first.Vectors {
		if m.copiedColumns&filter.GetColumnSet(columnIndex) == 0 || vectors.Vectors.Dimension > 0 {
			continue
		}
		var sources []*column.Column
		for _, member := range m.members {
			sources = append(sources, &member.rowSet.Table.Columns[columnIndex])
		}
		m.Table.Columns[columnIndex] = gatherColumn(sources, m.Source.Index, checkpoint)
	}
}

// gatherColumn returns the values of the rows of a merged index.
func gatherColumn(sources []*column.Column, index *ivf.Index, checkpoint *preempt.Checkpoint) column.Column {
	origins, result := index.Origins(), column.Column{FieldID: sources[0].FieldID, Width: sources[0].Width}
	hasNulls := slices.ContainsFunc(sources, func(values *column.Column) bool { return len(values.Nulls) > 0 })
	if result.Width == 8 && !hasNulls {
		numbers := paging.Allocate[int64](index.RowCount())
		for row := 0; row < len(numbers) && !checkpoint.ShouldStop(5); row++ {
			member, memberRow := origins.Locate(uint32(row))
			numbers[row] = sources[member].Int64(int(memberRow))
		}
		result.Data = column.Cast[byte](numbers)
		return result
	}
	byteCount := 0
	for _, values := range sources {
		byteCount += values.CountValueBytes()
	}
	result.Data = paging.Allocate[byte](byteCount)[:0]
	for row := 0; row < index.RowCount() && !checkpoint.ShouldStop(20); row++ {
		member, memberRow := origins.Locate(uint32(row))
		result.AppendRow(sources[member], int(memberRow))
	}
	return result
}
