package ivf

import (
	"math"
	"math/bits"

	"github.com/segue-db/segue/internal/base/simd"
)

// A sparse search reads only the code blocks that hold a candidate of the filter. It finds them by
// one of two methods per source; see journal/filtered-search.md.
type scanMethod uint8

const (
	// scanSlices reads every code of the probed lists.
	scanSlices scanMethod = iota
	// scanSketch reads the filter's sketch for the probed lists.
	scanSketch
	// scanListed looks up the list of each candidate of the filter.
	scanListed
)

const (
	// maxSparseShare is the share of candidates above which a sparse scan saves too little.
	maxSparseShare = 0.07
	// Up to smallTenantRows candidates in the collection are scanned exactly if they occupy under minOccupiedShare
	// of the lists that random rows would.
	smallTenantRows, minOccupiedShare = 2048, 0.65
)

// maskRows returns a bit for each of rows [first, end) that may match. Those are 1 to 64 rows.
func (k *Sketch) maskRows(first, end uint32) uint64 {
	var mask [1]uint64
	if end >= 64 && int(end) <= len(k.Values) {
		// The bytes before first are more likely in the cache than those after end.
		simd.MaskRange(k.Values[end-64:end], mask[:], k.Low, k.High)
		return mask[0] >> ((64 - (end - first)) % 64)
	}
	for row := first; row < end; row++ {
		if k.mayMatch(row) {
			mask[0] |= 1 << (row - first)
		}
	}
	return mask[0]
}

func (k *Sketch) mayMatch(row uint32) bool {
	return int(row) >= len(k.Values) || k.Values[row]-k.Low <= k.High-k.Low
}

// prefetchRows starts loading what maskRows reads.
func (k *Sketch) prefetchRows(first, end uint32) {
	if int(end) <= len(k.Values) && first < end {
		simd.Prefetch(k.Values[min(first&^(simd.GroupRows-1), max(end, 64)-64):end])
	}
}

// getShare returns the share of the rows that the sketch passes.
func (k *Sketch) getShare() float32 { return (float32(k.High-k.Low) + 1) / 256 }

// collectSketchedRows queues the rows of slice that sketch passes.
func (s *Searcher) collectSketchedRows(p *plan, slice *listSlice, sketch *Sketch) {
	run := *slice
	for first := slice.start; first < slice.end; first += 64 {
		for mask := sketch.maskRows(first, min(first+64, slice.end)); mask != 0; {
			// Adding the lowest set bit clears its run of rows, and sets the bit after it.
			carried := mask + mask&-mask
			run.start, run.end = first+uint32(bits.TrailingZeros64(mask)), first+uint32(bits.TrailingZeros64(carried))
			s.addSlice(p, &run)
			mask &= carried
		}
	}
}

// listCandidates fills listed with the filter's candidates in each scanListed source of p.
func (s *Searcher) listCandidates(p *plan) {
	for index := range p.sources {
		probed := &p.sources[index]
		if probed.method != scanListed {
			continue
		}
		probed.listedStart = len(s.listedRows)
		s.listedRows = probed.filter.AppendCandidates(s.listedRows)
		probed.listedEnd = len(s.listedRows)
		if probed.layout != nil {
			s.sources[probed.source].Index.prefetchLists(s.listedRows[probed.listedStart:])
		}
	}
	s.listedLists = append(s.listedLists, s.listedRows[len(s.listedLists):]...)
	for index := range p.sources {
		probed := &p.sources[index]
		if probed.method != scanListed {
			continue
		}
		if lists := s.listedLists[probed.listedStart:probed.listedEnd]; probed.buffer != nil {
			probed.buffer.convertToLists(lists)
		} else {
			s.sources[probed.source].Index.convertToLists(lists)
		}
	}
}

// areCandidatesClustered reports whether the listed candidates occupy clearly fewer lists than random rows would.
// The candidates of the nearest lists then say nothing about those of the next.
func (s *Searcher) areCandidatesClustered(p *plan) bool {
	p.masks = resetBitmap(p.masks, p.codebook.ListCount())
	var rowCount, occupiedCount float64
	for index := range p.sources {
		if probed := &p.sources[index]; probed.method == scanListed {
			for _, list := range s.listedLists[probed.listedStart:probed.listedEnd] {
				setBit(p.masks, list)
			}
			rowCount += float64(probed.listedEnd - probed.listedStart)
		}
	}
	for _, mask := range p.masks {
		occupiedCount += float64(bits.OnesCount64(mask))
	}
	listCount := float64(p.codebook.ListCount())
	return occupiedCount < minOccupiedShare*listCount*(1-math.Exp(-rowCount/listCount))
}

// scanListedRows scans the listed candidates whose lists have a level in [p.nextLevel, level].
func (s *Searcher) scanListedRows(p *plan, level int) {
	levels, low, width := p.levels, p.nextLevel, uint(level-p.nextLevel)
	for index := range p.sources {
		probed := &p.sources[index]
		if probed.method != scanListed {
			continue
		}
		lists, count := s.listedLists[probed.listedStart:probed.listedEnd], 0
		s.rows = resize(s.rows, len(lists))
		selected := s.rows
		for offset, list := range lists {
			// The increment compiles without a branch.
			selected[count] = uint32(offset)
			if uint(int(levels[list])-low) <= width {
				count++
			}
		}
		if rows := s.listedRows[probed.listedStart:]; probed.buffer != nil {
			s.scanBufferedRows(probed.source, rows, selected[:count])
		} else {
			s.collectListedRows(p, probed, rows, lists, selected[:count])
		}
	}
	s.scanSlices(p)
	s.scoreQueuedRows()
}

// scanBufferedRows scores the selected unflushed rows exactly, because a row does not locate its code.
func (s *Searcher) scanBufferedRows(sourceIndex uint32, rows, selected []uint32) {
	source := &s.sources[sourceIndex]
	for _, offset := range selected {
		s.states[sourceIndex].filter.PrefetchRow(rows[offset])
	}
	s.rows = selected[:0]
	for _, offset := range selected {
		if row := rows[offset]; source.Filter.Matches(row) {
			s.rows = append(s.rows, row)
		}
	}
	s.queueRows(sourceIndex)
}

// collectListedRows queues each selected row.
func (s *Searcher) collectListedRows(p *plan, probed *probedSource, rows, lists, selected []uint32) {
	for _, offset := range selected {
		p.prefetchEstimate(lists[offset])
	}
	slice := listSlice{codes: probed.layout.Codes, source: probed.source}
	for _, offset := range selected {
		row, list := rows[offset], lists[offset]
		p.startSlice(&slice, list, p.estimateListDistance(list))
		slice.start, slice.end = row, row+1
		s.addSlice(p, &slice)
	}
}
