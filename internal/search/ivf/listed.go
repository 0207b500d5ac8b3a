package ivf

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/segue-db/segue/internal/base/simd"
)

// listing is the candidates of the filter in a scanListed source.
type listing struct {
	isListed bool
	// listedLists has the list of each of listedRows. They can alias OrderedCodes.
	listedRows, listedLists []uint32
	// scannedMasks has a bit for each candidate that needs no more scanning.
	scannedMasks []uint64
	// listedLevels has the level of each of listedLists as of levelRevision.
	listedLevels  []byte
	levelRevision int
}

// listedScratch is the scratch memory of scanListed.
type listedScratch struct {
	// These hold the elements of each listing.
	rowBuffer, listBuffer []uint32
	scannedBuffer         []uint64
	listedLevelBuffer     []byte
	// selectedIndexes has the candidates of one source and round.
	selectedIndexes []uint32
	selectedLists   []uint32
}

func (l *listedScratch) resetListings() {
	l.rowBuffer, l.listBuffer = l.rowBuffer[:0], l.listBuffer[:0]
	l.scannedBuffer, l.listedLevelBuffer = l.scannedBuffer[:0], l.listedLevelBuffer[:0]
}

// extendBuffer appends count arbitrary elements to buffer, and returns them.
func extendBuffer[Element any](buffer *[]Element, count int) []Element {
	start := len(*buffer)
	*buffer = slices.Grow(*buffer, count)[:start+count]
	return (*buffer)[start:]
}

// listCandidates lists the filter's candidates in one source. Those of the lists that it has probed count as scanned.
func (s *Searcher) listCandidates(p *plan, probed *probedSource) {
	switch selection := &probed.selection; {
	case selection.Codes == nil || !selection.HasRanks:
		s.lookUpCandidates(probed)
	case selection.FirstRank < selection.EndRank:
		probed.listedRows = selection.Codes.rankRows[selection.FirstRank:selection.EndRank]
		probed.listedLists = selection.Codes.rankLists[selection.FirstRank:selection.EndRank]
	default:
		s.gatherCandidates(probed)
	}
	wordCount := (len(probed.listedRows) + 63) / 64
	probed.isListed, probed.scannedMasks = true, extendBuffer(&s.scannedBuffer, wordCount)
	probed.listedLevels = extendBuffer(&s.listedLevelBuffer, 64*wordCount)
	if clear(probed.scannedMasks); wordCount == 0 {
		return
	}
	// The shift leaves the bits after the last candidate.
	probed.scannedMasks[wordCount-1] = math.MaxUint64 << (len(probed.listedRows) - 64*(wordCount-1))
	if p.probedCount > 0 {
		p.masks = resetBitmap(p.masks, p.codebook.ListCount())
		for _, probe := range p.probes[:p.nextProbe] {
			setBit(p.masks, probe.list)
		}
		for index, list := range probed.listedLists {
			probed.scannedMasks[index/64] |= p.masks[list/64] >> (list % 64) & 1 << (index % 64)
		}
	}
}

// gatherCandidates sets listedRows and listedLists from the ranks of the candidates.
func (s *Searcher) gatherCandidates(probed *probedSource) {
	start, codes := len(s.rowBuffer), probed.selection.Codes
	s.rowBuffer = probed.filter.(OrderedFilter).AppendCandidateRanks(s.rowBuffer)
	rows := s.rowBuffer[start:]
	lists := extendBuffer(&s.listBuffer, len(rows))
	for index, rank := range rows {
		rows[index], lists[index] = codes.rankRows[rank], codes.rankLists[rank]
	}
	probed.listedRows, probed.listedLists = rows, lists
}

// lookUpCandidates sets listedRows and listedLists without OrderedCodes.
func (s *Searcher) lookUpCandidates(probed *probedSource) {
	start := len(s.rowBuffer)
	s.rowBuffer = probed.filter.AppendCandidates(s.rowBuffer)
	probed.listedRows, probed.listedLists = s.rowBuffer[start:], extendBuffer(&s.listBuffer, len(s.rowBuffer)-start)
	copy(probed.listedLists, probed.listedRows)
	if index := s.sources[probed.source].Index; index != nil {
		index.prefetchLists(probed.listedLists)
		index.convertToLists(probed.listedLists)
	} else {
		probed.buffer.convertToLists(probed.listedLists)
	}
	s.query.Checkpoint.ShouldStop(time.Duration(listedRowCost * len(probed.listedRows)))
}

// isSmallTenant reports whether the candidates are few, and occupy clearly fewer lists than random rows would. The
// candidates of the nearest lists then say nothing about those of the next. It lists the candidates if they are few.
func (s *Searcher) isSmallTenant(p *plan) bool {
	const maxOccupancy = 0.65
	var candidateCount float32
	for index := range p.sources {
		if probed := &p.sources[index]; probed.filter != nil {
			candidateCount += probed.candidateCount
		} else if probed.layout != nil {
			candidateCount += probed.rowCount
		}
	}
	if candidateCount > smallTenantRows*s.query.HashFraction {
		return false
	}
	p.masks = resetBitmap(p.masks, p.codebook.ListCount())
	var rowCount float64
	for index := range p.sources {
		probed := &p.sources[index]
		if probed.filter == nil {
			continue
		}
		s.setMethod(probed, scanListed)
		s.listCandidates(p, probed)
		for _, list := range probed.listedLists {
			setBit(p.masks, list)
		}
		rowCount += float64(len(probed.listedLists))
	}
	listCount := float64(p.codebook.ListCount())
	return float64(countBits(p.masks)) < maxOccupancy*listCount*(1-math.Exp(-rowCount/listCount))
}

// selectCandidates sets selectedIndexes to the candidates that are not scanned, and whose lists have at most level.
func (s *Searcher) selectCandidates(p *plan, probed *probedSource, level byte) {
	if level < maxLevel && probed.levelRevision < p.levelRevision {
		gatherLevels(probed.listedLevels, p.levels, probed.listedLists)
		probed.levelRevision = p.levelRevision
		s.query.Checkpoint.ShouldStop(time.Duration(len(probed.listedLists)))
	}
	p.masks = resize(p.masks, len(probed.scannedMasks))
	simd.MaskRange(probed.listedLevels, p.masks, 0, level)
	s.selectedIndexes = takeNewBits(s.selectedIndexes[:0], p.masks, probed.scannedMasks)
}

func gatherLevels(gathered, levels []byte, lists []uint32) {
	const stepRows, prefetchRows = 512, 1024
	simd.PrefetchValues(lists[:min(len(lists), prefetchRows)])
	for ; len(lists) >= stepRows; lists, gathered = lists[stepRows:], gathered[stepRows:] {
		simd.PrefetchValues(lists[min(len(lists), prefetchRows):min(len(lists), prefetchRows+stepRows)])
		from, to := (*[stepRows]uint32)(lists), (*[stepRows]byte)(gathered)
		for index := 0; index < stepRows-3; index += 4 {
			to[index], to[index+1] = levels[from[index]], levels[from[index+1]]
			to[index+2], to[index+3] = levels[from[index+2]], levels[from[index+3]]
		}
	}
	for index, list := range lists {
		gathered[index] = levels[list]
	}
}

// scanListedRows scans the remaining listed candidates of the best p.targetCount lists.
func (s *Searcher) scanListedRows(p *plan) {
	level := byte(maxLevel)
	// A first round of all lists needs no levels.
	if p.prepareMeasures(); len(p.levels) > 0 || p.targetCount < p.codebook.ListCount() {
		level = p.findLevel(p.targetCount)
	}
	for index := range p.sources {
		probed := &p.sources[index]
		if probed.method != scanListed || len(probed.listedRows) == 0 {
			continue
		}
		s.selectCandidates(p, probed, level)
		if probed.buffer != nil {
			s.queueBufferedRows(probed)
			continue
		}
		for indexes := range slices.Chunk(s.selectedIndexes, listsPerBatch) {
			s.collectListedRows(p, probed, indexes)
		}
	}
	s.scanSlices(p)
	s.scoreQueuedRows()
}

// queueBufferedRows has the selected unflushed rows scored exactly, because a row does not locate its code.
func (s *Searcher) queueBufferedRows(probed *probedSource) {
	s.rows = s.rows[:0]
	for rows := range slices.Chunk(s.selectedIndexes, batchRows) {
		for offset, index := range rows {
			rows[offset] = probed.listedRows[index]
		}
		for mask := probed.filter.MatchCandidates(rows); mask != 0; mask &= mask - 1 {
			s.rows = append(s.rows, rows[bits.TrailingZeros64(mask)])
		}
	}
	s.queueRows(probed.source)
}

// collectListedRows queues at most listsPerBatch candidates.
func (s *Searcher) collectListedRows(p *plan, probed *probedSource, indexes []uint32) {
	lists, distances := s.lists[:len(indexes)], s.distances[:len(indexes)]
	simd.PrefetchElements(probed.listedRows, indexes)
	for offset, index := range indexes {
		lists[offset] = probed.listedLists[index]
	}
	p.estimateListDistances(lists, distances)
	for offset, list := range lists {
		terms, row := p.makeTerms(list, p.getSortedRank(list), distances[offset]), probed.listedRows[indexes[offset]]
		s.addSlice(p, probed.layout.Codes, probed.source, &terms, row, row+1)
	}
}
