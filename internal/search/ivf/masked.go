package ivf

import "math/bits"

// denseRatio is the number of consecutive codes that cost as much as a single one.
const denseRatio = 12

// getMaskBuffer returns a word for each 64 rows of a source, with arbitrary contents.
func (s *Searcher) getMaskBuffer(source uint32) []uint64 {
	for int(source) >= len(s.maskBuffers) {
		s.maskBuffers = append(s.maskBuffers, nil)
	}
	s.maskBuffers[source] = resize(s.maskBuffers[source], s.sources[source].RowCount/64+1)
	return s.maskBuffers[source]
}

func (r *probedSource) prefetchMasks(probes []probe) {
	for _, probe := range probes {
		if first, end := r.layout.GetListRange(probe.list); first < end {
			r.filter.PrefetchMasks(first, min(end, first+MaxMaskedRows))
		}
	}
}

// collectMaskedRows queues the rows of slice that the filter's masks pass. Where those are dense, it queues the rows
// between them too, and addCandidates discards these.
func (s *Searcher) collectMaskedRows(p *plan, probed *probedSource, slice *listSlice) {
	rowCount := uint32(s.sources[slice.source].RowCount)
	for start, listEnd := slice.start, min(slice.end, rowCount); start < listEnd; {
		// Whole words stay valid for the neighboring lists.
		first := start &^ 63
		end := min(first+MaxMaskedRows, listEnd)
		masks := probed.filter.MaskRows(first, min((end+63)&^63, rowCount))
		copy(s.states[slice.source].masks[first/64:], masks)
		masks[0] &= ^uint64(0) << (start % 64)
		masks[len(masks)-1] &= ^uint64(0) >> (-end % 64)
		if denseRatio*countBits(masks) >= int(end-start) {
			slice.start, slice.end = start, end
			s.addSlice(p, slice)
		} else {
			s.addSingleRows(p, slice, first, masks)
		}
		start = end
	}
}

func (s *Searcher) addSingleRows(p *plan, slice *listSlice, first uint32, masks []uint64) {
	for word, mask := range masks {
		for ; mask != 0; mask &= mask - 1 {
			slice.start = first + uint32(64*word+bits.TrailingZeros64(mask))
			slice.end = slice.start + 1
			s.addSlice(p, slice)
		}
	}
}
