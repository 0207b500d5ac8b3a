package rabitq

import (
	"fmt"
	"math"
	"slices"

	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/model/column"
)

// Layout is the rows of an index in list order. A position is an index into that order.
type Layout struct {
	FirstList uint32
	// List FirstList+i holds positions [Offsets[i], Offsets[i+1]).
	Offsets []uint32
	// Rows maps a position to its row. It is empty if the two are equal.
	Rows []uint32
	// Codes holds the positions in groups of simd.GroupRows, regardless of their lists.
	Codes []byte
}

// RowCount returns the number of positions.
func (l *Layout) RowCount() int { return int(l.Offsets[len(l.Offsets)-1]) }

// GetRow returns the row of a position.
func (l *Layout) GetRow(position uint32) uint32 {
	if len(l.Rows) == 0 {
		return position
	}
	return l.Rows[position]
}

// GetListRange returns the positions of a list, which may be outside the layout's range.
func (l *Layout) GetListRange(list uint32) (start, end uint32) {
	if index := list - l.FirstList; int(index) < len(l.Offsets)-1 {
		return l.Offsets[index], l.Offsets[index+1]
	}
	return 0, 0
}

// ListRange returns the lists [first, end) that hold the rows.
func (l *Layout) ListRange() (first, end uint32) {
	return l.FirstList, l.FirstList + uint32(len(l.Offsets)-1)
}

// AppendLists appends the list of each row, in row order.
func (l *Layout) AppendLists(lists []uint32) []uint32 {
	start := len(lists)
	lists = append(lists, make([]uint32, l.RowCount())...)
	for index, end := range l.Offsets[1:] {
		for position := l.Offsets[index]; position < end; position++ {
			lists[start+int(l.GetRow(position))] = l.FirstList + uint32(index)
		}
	}
	return lists
}

// GetCodesSize returns the length of Layout.Codes.
func GetCodesSize(rowCount, dimension int) int {
	return (rowCount + simd.GroupRows - 1) &^ (simd.GroupRows - 1) * GetCodeRowSize(dimension)
}

// BuildInput is the rows of one vector field of one segment.
type BuildInput struct {
	Codebook *Codebook
	Vectors  column.Vectors
	// Lists holds the list of each row. If it is not ascending, the index stores a row map.
	Lists []uint32
}

// PlanLayout validates input and returns its layout without Codes.
func PlanLayout(input BuildInput) (Layout, error) {
	if len(input.Lists) == 0 {
		return Layout{Offsets: []uint32{0}}, nil
	}
	valueCount := 0
	for _, page := range input.Vectors.Pages {
		valueCount += len(page) / input.Vectors.Encoding.GetComponentBytes()
	}
	dimension := input.Codebook.Dimension()
	if input.Vectors.Dimension != dimension || valueCount < len(input.Lists)*dimension ||
		len(input.Lists) > math.MaxInt32 {
		return Layout{}, fmt.Errorf(
			"%d values of dimension %d do not hold %d rows of dimension %d",
			valueCount,
			input.Vectors.Dimension,
			len(input.Lists),
			dimension,
		)
	}
	first, last := slices.Min(input.Lists), slices.Max(input.Lists)
	if int(last) >= input.Codebook.ListCount() {
		return Layout{}, fmt.Errorf("list %d is outside the codebook's %d lists", last, input.Codebook.ListCount())
	}
	layout := Layout{FirstList: first, Offsets: make([]uint32, last-first+2)}
	for _, list := range input.Lists {
		layout.Offsets[list-first+1]++
	}
	for index := range layout.Offsets[1:] {
		layout.Offsets[index+1] += layout.Offsets[index]
	}
	if !slices.IsSorted(input.Lists) {
		layout.Rows = make([]uint32, len(input.Lists))
		next := slices.Clone(layout.Offsets)
		for row, list := range input.Lists {
			layout.Rows[next[list-first]] = uint32(row)
			next[list-first]++
		}
	}
	return layout, nil
}

// EncodeCodes fills Codes, which the caller has allocated, for the input of PlanLayout. If visit is
// not nil, it receives each position's residual, which is valid during the call.
func (l *Layout) EncodeCodes(input BuildInput, visit func(position int, residual *Residual)) {
	encoder := NewRowEncoder(input.Codebook)
	var buffer []float32
	for index, end := range l.Offsets[1:] {
		for position := l.Offsets[index]; position < end; position++ {
			vector := input.Vectors.DecodeRow(int(l.GetRow(position)), &buffer)
			encoder.EncodeRow(vector, l.FirstList+uint32(index), l.Codes, position)
			if visit != nil {
				visit(int(position), &encoder.residual)
			}
		}
	}
}
