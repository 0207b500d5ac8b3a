package ivf

import (
	"math/bits"
	"unsafe"

	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/model/column"
)

// Index is an open index file, or a merged copy of several. It is immutable and safe for concurrent use.
type Index struct {
	codebook *Codebook
	layout   rabitq.Layout
	refiner  rabitq.Refiner
	// origins is empty unless the index is merged.
	origins Origins
	// compactRows has a simd nibble row for each row of a merged index, or is nil.
	compactRows []byte
	// groups and filledLists map a position to its list. filledLists has the lists that hold a row.
	groups      []positionGroup
	filledLists []uint32
	regionSet
}

// positionGroup describes 32 positions.
type positionGroup struct {
	// starts has a bit for each position that is the first of its list.
	starts uint32
	// previousCount is the number of lists that start before the group.
	previousCount uint32
}

// NewIndex prepares stored, which was opened with codebook, for searches. It retains the slices of stored.
// vectors holds its rows.
func NewIndex(codebook *Codebook, stored *rabitq.Index, vectors column.Vectors) *Index {
	x := newIndex(codebook, stored.Layout, stored.Refiner)
	builder := regionBuilder{source: Source{Index: x, Vectors: vectors}}
	builder.buildRegions(x)
	builder.buildLargeRegions(new(largeRowFinder).appendLargeRows(nil, codebook, vectors, x.RowCount()))
	return x
}

func newIndex(codebook *Codebook, layout rabitq.Layout, refiner rabitq.Refiner) *Index {
	x := &Index{
		codebook: codebook,
		layout:   layout,
		refiner:  refiner,
		groups:   make([]positionGroup, layout.RowCount()/32+1),
	}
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
func (x *Index) HasRefiner() bool { return x.refiner.HasRows() }

// VisitMemory visits the heap memory that a filtered search reads at random.
func (x *Index) VisitMemory(visit func([]byte)) {
	visit(unsafe.Slice((*byte)(unsafe.Pointer(&x.groups[0])), len(x.groups)*int(unsafe.Sizeof(x.groups[0]))))
	visit(column.Cast[byte](x.filledLists))
	visit(column.Cast[byte](x.origins.entries))
	visit(x.compactRows)
}

// RowCount returns the number of indexed rows.
func (x *Index) RowCount() int { return x.layout.RowCount() }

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
