package ivf

import (
	"slices"

	"github.com/segue-db/segue/internal/column"
	"github.com/segue-db/segue/internal/simd"
)

const (
	// spillCandidates nearest lists are considered for a row's second list.
	spillCandidates = 16
	// spillPenalty weighs the part of the second residual that is parallel to the first (SOAR's lambda).
	spillPenalty = 1
)

// AssignSpills sets spills[i] to a second list for row firstRow+i, whose first list is lists[i]. A query
// that is far from the first centroid in the row's direction is not far from the second one.
func (c *Codebook) AssignSpills(vectors column.Vectors, firstRow int, lists, spills []uint32) {
	var r ranker
	residual := make([]float32, c.codeDimension)
	for index, list := range lists {
		r.resetRanker(c)
		r.biases = &c.nearest
		c.transformRow(vectors.Row(firstRow+index), r.query)
		r.squaredNorm = simd.Dot(r.query, r.query)
		copy(residual, r.query)
		addScaledCodes(residual, -c.parameters.CentroidScales[list], c.getCentroidCodes(list))
		squaredNorm, rowProduct, bestLoss := simd.Dot(residual, residual), simd.Dot(residual, r.query), infinity
		r.sortLists(min(assignGroupCount, c.getGroupCount()), spillCandidates)
		spills[index] = list
		for _, key := range r.keys {
			other := uint32(key)
			parallel := rowProduct - c.parameters.CentroidScales[other]*simd.DotInt8(residual, c.getCentroidCodes(other))
			if loss := r.computeListDistance(other) + spillPenalty*parallel*parallel/squaredNorm; other != list && loss < bestLoss {
				spills[index], bestLoss = other, loss
			}
		}
	}
}

// NewSpilledIndex returns an index that holds each row in input.Lists and in spills.
func NewSpilledIndex(input BuildInput, spills []uint32) *Index {
	lists := slices.Concat(input.Lists, spills)
	layout := Layout{Offsets: []uint32{0}, Codes: make([]byte, GetCodesSize(len(lists), input.Codebook.Dimension()))}
	for _, entries := range groupIndexes(lists, input.Codebook.ListCount()) {
		for _, entry := range entries {
			layout.Rows = append(layout.Rows, entry%uint32(len(input.Lists)))
		}
		layout.Offsets = append(layout.Offsets, uint32(len(layout.Rows)))
	}
	layout.EncodeCodes(input, nil)
	index := newIndex(input.Codebook, layout, nil)
	index.isSpilled = len(spills) > 0
	return index
}

// hitSet holds the rows of spilled indexes that a search has tested. It is an open-addressed table.
type hitSet struct {
	slots []uint64
	count int
}

func (h *hitSet) reset() {
	h.slots, h.count = resize(h.slots, 1024), 0
	clear(h.slots)
}

// insertKey reports whether key, which is not 0, was absent.
func (h *hitSet) insertKey(key uint64) bool {
	if 2*h.count >= len(h.slots) {
		previous := h.slots
		h.slots, h.count = make([]uint64, 2*len(previous)), 0
		for _, other := range previous {
			if other != 0 {
				h.insertKey(other)
			}
		}
	}
	for slot := key * 0x9e3779b97f4a7c15 >> 32; ; slot++ {
		switch entry := &h.slots[slot&uint64(len(h.slots)-1)]; *entry {
		case key:
			return false
		case 0:
			*entry, h.count = key, h.count+1
			return true
		}
	}
}

// isRepeated reports whether the search has seen the other copy of a spilled row.
func (s *Searcher) isRepeated(hit Hit) bool {
	index := s.sources[hit.Source].Index
	return index != nil && index.isSpilled && !s.testedRows.insertKey(uint64(hit.Source+1)<<32|uint64(hit.Row))
}
