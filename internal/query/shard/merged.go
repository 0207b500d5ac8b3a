package shard

import (
	"math"
	"slices"

	"github.com/segue-db/segue/internal/base/paging"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/ivf"
)

// maxCopiedRowBytes is the mean value size above which a merged index does not copy a column.
const maxCopiedRowBytes = 32

// mergedIndex is a copy of the codes of one vector field from several segments, in which each list
// is contiguous. It only locates rows: their deletes, keys and vectors are those of the segments.
// It is immutable, and aliases no file. See journal/merged-index.md.
type mergedIndex struct {
	columnIndex int
	index       *ivf.Index
	// segments are the members of index. It omits the rows that were dead when it was built.
	segments []*openSegment
	// table has the copiedColumns in the order of index. Its other columns are empty.
	table filter.Table
	// copiedColumns is the part of requestedColumns that is small enough.
	requestedColumns, copiedColumns filter.ColumnSet
}

// boundIndex is a mergedIndex with the segments of one manifest, which may lack some of its members.
type boundIndex struct {
	*mergedIndex
	// partIndexes holds each member's index in View.parts, or -1.
	partIndexes []int32
	// isMember has an entry for each of View.parts.
	isMember []bool
	// source has no Filter.
	source ivf.Source
}

// selectMembers returns the indexes of the parts whose codes a merged index of a column holds: those
// of the codebook that has the most rows.
func (v *View) selectMembers(columnIndex int) (partIndexes []int32, inputs []ivf.MergeInput) {
	var largest *ivf.Codebook
	rowCounts := map[*ivf.Codebook]int{}
	for _, part := range v.parts {
		if index := part.vectors[columnIndex].Index; index != nil {
			if rowCounts[index.Codebook()] += part.countLiveRows(); rowCounts[index.Codebook()] > rowCounts[largest] {
				largest = index.Codebook()
			}
		}
	}
	for partIndex := range v.parts {
		part := &v.parts[partIndex]
		if index := part.vectors[columnIndex].Index; index != nil && index.Codebook() == largest {
			partIndexes = append(partIndexes, int32(partIndex))
			inputs = append(inputs, ivf.MergeInput{
				Index: index, Vectors: part.vectors[columnIndex].Vectors,
				IsDeleted: part.deletes.isDeleted, LiveRowCount: part.countLiveRows(),
			})
		}
	}
	count := ivf.CountMergeable(inputs)
	return partIndexes[:count], inputs[:count]
}

// copyColumns returns a copy of m with the given columns. parts has the part of each member.
func (m *mergedIndex) copyColumns(parts []*part, columns filter.ColumnSet) *mergedIndex {
	result := *m
	result.requestedColumns, result.copiedColumns, result.table.Columns = columns, columns, slices.Clone(m.table.Columns)
	for columnIndex := range result.table.Columns {
		set := filter.GetColumnSet(columnIndex)
		if columns&set == 0 || result.table.Columns[columnIndex].Len() > 0 {
			continue
		}
		var sources []*column.Column
		var byteCount, rowCount int
		for _, part := range parts {
			values := &part.table.Columns[columnIndex]
			sources, byteCount, rowCount = append(sources, values), byteCount+values.CountValueBytes(), rowCount+values.Len()
		}
		if rowCount == 0 || byteCount > min(maxCopiedRowBytes*rowCount, math.MaxInt32) {
			result.copiedColumns &^= set
			continue
		}
		result.table.Columns[columnIndex] = gatherColumn(sources, m.index, byteCount)
	}
	return &result
}

// gatherColumn returns the values of the rows of a merged index, which take at most maxBytes.
func gatherColumn(sources []*column.Column, index *ivf.Index, maxBytes int) column.Column {
	origins, result := index.Origins(), column.Column{FieldID: sources[0].FieldID, Width: sources[0].Width}
	if result.Width == 8 && !slices.ContainsFunc(sources, func(values *column.Column) bool { return len(values.Nulls) > 0 }) {
		numbers := paging.Allocate[int64](index.RowCount())
		for row := range numbers {
			member, memberRow := origins.Locate(uint32(row))
			numbers[row] = sources[member].Int64(int(memberRow))
		}
		result.Data = column.Cast[byte](numbers)
		return result
	}
	result.Data = paging.Allocate[byte](maxBytes)[:0]
	for row := range uint32(index.RowCount()) {
		member, memberRow := origins.Locate(row)
		result.AppendRow(sources[member], int(memberRow))
	}
	return result
}

// bindIndexes returns those of indexes that still serve segments better than their own indexes do.
func bindIndexes(indexes []*mergedIndex, segments []liveSegment) (bound []*boundIndex) {
	partIndexes := make(map[*openSegment]int32, len(segments))
	for index, segment := range segments {
		partIndexes[segment.openSegment] = int32(index)
	}
	for _, merged := range indexes {
		b := &boundIndex{mergedIndex: merged, isMember: make([]bool, len(segments)+1)}
		b.source = ivf.Source{Index: merged.index, RowCount: merged.index.RowCount(), Members: make([]ivf.Member, len(merged.segments))}
		// balance is the rows of the remaining members, less those of the removed ones.
		balance := 0
		for member, segment := range merged.segments {
			partIndex, isFound := partIndexes[segment]
			if !isFound {
				b.partIndexes, balance = append(b.partIndexes, -1), balance-int(segment.metadata.GetRowCount())
				continue
			}
			b.partIndexes, balance = append(b.partIndexes, partIndex), balance+int(segment.metadata.GetRowCount())
			b.isMember[partIndex], b.source.Members[member] = true, ivf.NewMember(&segment.vectors[merged.columnIndex])
		}
		if balance > 0 {
			bound = append(bound, b)
		}
	}
	return bound
}

// listMergedIndexes returns the version's merged indexes, other than that of skippedColumn.
func (v *version) listMergedIndexes(skippedColumn int) (indexes []*mergedIndex) {
	for _, bound := range v.merged {
		if bound.columnIndex != skippedColumn {
			indexes = append(indexes, bound.mergedIndex)
		}
	}
	return indexes
}

// findMergedIndex returns the merged index of a column, or nil.
func (v *version) findMergedIndex(columnIndex int) *boundIndex {
	for _, bound := range v.merged {
		if bound.columnIndex == columnIndex {
			return bound
		}
	}
	return nil
}
