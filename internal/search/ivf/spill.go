package ivf

import (
	"slices"

	"github.com/segue-db/segue/internal/base/paging"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format/rabitq"
)

const (
	// A row is spilled into one of its spillCandidates best lists, which are in its spillGroups best groups.
	spillCandidates, spillGroups = 8, 8
	// spillWeight penalizes a second residual that is parallel to the first, because a query misses both of those.
	spillWeight = 1
)

// SpillRows returns the merged Index of s with a second code of each row in another list. Its row map leaves a filter
// no method but scanSlices.
func (s *Source) SpillRows() *Index {
	x, c := s.Index, s.Index.codebook
	rowCount, lists := x.RowCount(), x.layout.AppendLists(nil)
	var r ranker
	var decoded []float32
	residual, other := make([]float32, c.CodeDimension), make([]float32, c.CodeDimension)
	for row, first := range lists[:rowCount] {
		r.resetRanker(c)
		c.TransformRow(s.decodeRow(uint32(row), &decoded), r.query)
		r.squaredNorm = simd.Dot(r.query, r.query)
		r.sortLists(min(spillGroups, c.getGroupCount()), spillCandidates)
		c.DecodeCentroid(first, other)
		for index, value := range r.query {
			residual[index] = value - other[index]
		}
		second, lowestLoss := first, infinity
		rowDot, squaredNorm := simd.Dot(residual, r.query), simd.Dot(residual, residual)
		for _, key := range r.keys[:min(len(r.keys), spillCandidates)] {
			list := uint32(key)
			parallel := rowDot - c.centroidFactors[list].scale*simd.DotInt8(residual, c.GetCentroidCodes(list))
			loss := r.computeListDistance(list) + spillWeight*parallel*parallel/squaredNorm
			if list != first && loss < lowestLoss {
				second, lowestLoss = list, loss
			}
		}
		lists = append(lists, second)
	}
	layout := rabitq.Layout{
		Offsets: make([]uint32, c.ListCount()+1), Rows: paging.Allocate[uint32](len(lists)),
		Codes: paging.Allocate[byte](rabitq.GetCodesSize(len(lists), c.Dimension())),
	}
	for _, list := range lists {
		layout.Offsets[list+1]++
	}
	for list := range c.ListCount() {
		layout.Offsets[list+1] += layout.Offsets[list]
	}
	next, encoder := slices.Clone(layout.Offsets), rabitq.NewRowEncoder(c.Codebook)
	for index, list := range lists {
		row := uint32(index % rowCount)
		layout.Rows[next[list]] = row
		encoder.EncodeRow(s.decodeRow(row, &decoded), list, layout.Codes, next[list])
		next[list]++
	}
	result := *x
	result.spilled = &layout
	return &result
}

// isRepeated reports whether the search has had the row of entry as a candidate before.
func (s *Searcher) isRepeated(entry *candidate) bool {
	const slotCount = 1 << 14
	if s.seenRows == nil {
		s.seenRows = make([]uint64, slotCount)
	}
	key := uint64(s.searchNumber)<<40 | uint64(entry.source)<<32 | uint64(entry.row)
	slot := (entry.row + entry.source) * 0x9e3779b1 >> 18
	for range slotCount {
		if uint32(s.seenRows[slot]>>40) != s.searchNumber {
			s.seenRows[slot] = key
			return false
		}
		if s.seenRows[slot] == key {
			break
		}
		slot = (slot + 1) % slotCount
	}
	return true
}

// UsesSpilledRows selects the spilled layout of each index that has one.
var UsesSpilledRows bool

func (x *Index) getSearchedLayout() *rabitq.Layout {
	if x.spilled != nil && UsesSpilledRows {
		return x.spilled
	}
	return &x.layout
}
