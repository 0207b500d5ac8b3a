package ivf

import (
	"fmt"
	"math"
	"math/bits"
	"slices"
	"unsafe"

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

func (l *Layout) getRow(position uint32) uint32 {
	if len(l.Rows) == 0 {
		return position
	}
	return l.Rows[position]
}

// GetCodesSize returns the length of Layout.Codes.
func GetCodesSize(rowCount, dimension int) int {
	return (rowCount + simd.GroupRows - 1) &^ (simd.GroupRows - 1) * GetCodeRowSize(dimension)
}

// PlanLayout validates input and returns its layout without Codes.
func PlanLayout(input BuildInput) (Layout, error) {
	if len(input.Lists) == 0 {
		return Layout{Offsets: []uint32{0}}, nil
	}
	valueCount := 0
	for _, page := range input.Vectors.Pages {
		valueCount += len(page)
	}
	dimension := input.Codebook.Dimension()
	if input.Vectors.Dimension != dimension || valueCount < len(input.Lists)*dimension || len(input.Lists) > math.MaxInt32 {
		return Layout{}, fmt.Errorf("%d values of dimension %d do not hold %d rows of dimension %d", valueCount, input.Vectors.Dimension, len(input.Lists), dimension)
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
	encoder := newRowEncoder(input.Codebook)
	for index, end := range l.Offsets[1:] {
		for position := l.Offsets[index]; position < end; position++ {
			vector := input.Vectors.Row(int(l.getRow(position)))
			encoder.encodeRow(vector, l.FirstList+uint32(index), l.Codes, position)
			if visit != nil {
				visit(int(position), &encoder.residual)
			}
		}
	}
}

// Refiner gives estimates that are accurate enough to leave only the final results to float32.
type Refiner interface {
	// Prefetch starts loading what EstimateDistance reads.
	Prefetch(position uint32)
	// EstimateDistance returns the estimate-space distance minus |query - centroid|^2, and its
	// standard deviation divided by |query - centroid|.
	EstimateDistance(query []float32, position uint32) (term, deviation float32)
}

// Index is an open index file, or a merged copy of several. It is immutable and safe for concurrent use.
type Index struct {
	codebook *Codebook
	layout   Layout
	refiner  Refiner
	// origins is empty unless the index is merged.
	origins Origins
	// groups and filledLists map a position to its list. filledLists has the lists that hold a row.
	groups      []positionGroup
	filledLists []uint32
}

// positionGroup describes 32 positions.
type positionGroup struct {
	// starts has a bit for each position that is the first of its list.
	starts uint32
	// previousCount is the number of lists that start before the group.
	previousCount uint32
}

// NewIndex validates layout and retains its slices. refiner may be nil.
func NewIndex(codebook *Codebook, layout Layout, refiner Refiner) (*Index, error) {
	if len(layout.Offsets) == 0 || layout.Offsets[0] != 0 || !slices.IsSorted(layout.Offsets) {
		return nil, fmt.Errorf("the %d list offsets do not ascend from 0", len(layout.Offsets))
	}
	if end := int(layout.FirstList) + len(layout.Offsets) - 1; end > codebook.ListCount() {
		return nil, fmt.Errorf("lists [%d, %d) exceed the codebook's %d lists", layout.FirstList, end, codebook.ListCount())
	}
	rowCount := layout.RowCount()
	if len(layout.Codes) != GetCodesSize(rowCount, codebook.Dimension()) || len(layout.Rows) != 0 && len(layout.Rows) != rowCount {
		return nil, fmt.Errorf("%d code bytes and %d row map entries do not fit %d rows", len(layout.Codes), len(layout.Rows), rowCount)
	}
	seen := make([]bool, len(layout.Rows))
	for _, row := range layout.Rows {
		if int(row) >= rowCount || seen[row] {
			return nil, fmt.Errorf("row map entry %d is repeated or exceeds %d rows", row, rowCount)
		}
		seen[row] = true
	}
	return newIndex(codebook, layout, refiner), nil
}

func newIndex(codebook *Codebook, layout Layout, refiner Refiner) *Index {
	x := &Index{codebook: codebook, layout: layout, refiner: refiner, groups: make([]positionGroup, layout.RowCount()/32+1)}
	for index, end := range layout.Offsets[1:] {
		if start := layout.Offsets[index]; start < end {
			x.groups[start/32].starts |= 1 << (start % 32)
			x.filledLists = append(x.filledLists, layout.FirstList+uint32(index))
		}
	}
	for index, group := range x.groups[:len(x.groups)-1] {
		x.groups[index+1].previousCount = group.previousCount + uint32(bits.OnesCount32(group.starts))
	}
	return x
}

// Codebook returns the codebook that the index was built with.
func (x *Index) Codebook() *Codebook { return x.codebook }

// HasRefiner reports whether a search reads float32 vectors only for its results.
func (x *Index) HasRefiner() bool { return x.refiner != nil }

// VisitMemory visits the heap memory that a filtered search reads at random.
func (x *Index) VisitMemory(visit func([]byte)) {
	visit(unsafe.Slice((*byte)(unsafe.Pointer(&x.groups[0])), len(x.groups)*int(unsafe.Sizeof(x.groups[0]))))
	visit(column.Cast[byte](x.filledLists))
	visit(column.Cast[byte](x.origins.entries))
}

// RowCount returns the number of indexed rows.
func (x *Index) RowCount() int { return x.layout.RowCount() }

// ListRange returns the lists [first, end) that hold the rows.
func (x *Index) ListRange() (first, end uint32) {
	return x.layout.FirstList, x.layout.FirstList + uint32(len(x.layout.Offsets)-1)
}

// AppendLists appends the list of each row, in row order.
func (x *Index) AppendLists(lists []uint32) []uint32 {
	start := len(lists)
	lists = append(lists, make([]uint32, x.RowCount())...)
	for index, end := range x.layout.Offsets[1:] {
		for position := x.layout.Offsets[index]; position < end; position++ {
			lists[start+int(x.layout.getRow(position))] = x.layout.FirstList + uint32(index)
		}
	}
	return lists
}

func (x *Index) findList(position uint32) uint32 {
	group := x.groups[position/32]
	return x.filledLists[group.previousCount+uint32(bits.OnesCount32(group.starts<<(31-position%32)))-1]
}

// prefetchLists starts loading what finds the lists of positions and their blocks.
func (x *Index) prefetchLists(positions []uint32) {
	const groupsPerLine, listsPerLine = 8, 16
	if len(positions) < len(x.groups)/groupsPerLine {
		for _, position := range positions {
			simd.PrefetchValue(&x.groups[position/32])
		}
	}
	if len(positions) > len(x.filledLists)/(4*listsPerLine) {
		simd.Prefetch(column.Cast[byte](x.filledLists))
	}
}

// convertToLists replaces each position with its list.
func (x *Index) convertToLists(positions []uint32) {
	for index, position := range positions {
		positions[index] = x.findList(position)
	}
}
