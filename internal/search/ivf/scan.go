package ivf

import (
	"math"
	"slices"
	"time"

	"github.com/segue-db/segue/internal/base/simd"
)

// A call of the kernel gets at most firstScanRows rows until there is a cutoff, because all of them pass.
const firstScanRows, laterScanRows = simd.MaxSliceRows, 4 * simd.MaxSliceRows

// sliceQueue holds the slices of one plan, and those of their rows that have passed the scan and await the rerank.
type sliceQueue struct {
	// The first scannedCount slices are scanned. usedCount is the highest length since the last clearSlices.
	slices                  []simd.CodeSlice
	scannedCount, usedCount int
	candidates              simd.ScanOutput
	// keptCount is the number of candidates that the last rerank has left.
	keptCount int
}

func (q *sliceQueue) resetSlices() {
	q.usedCount = max(q.usedCount, len(q.slices))
	q.slices, q.scannedCount, q.keptCount = q.slices[:0], 0, 0
	q.candidates.Bounds = q.candidates.Bounds[:0]
}

// clearSlices drops the references to the codes.
func (q *sliceQueue) clearSlices() {
	q.resetSlices()
	clear(q.slices[:q.usedCount])
	q.usedCount = 0
}

// addSlice queues the positions [start, end) of codes, at least one, which are in one list of one source. In a Buffer,
// a position is a row's offset in its list. finishSlices must follow the last call.
func (s *Searcher) addSlice(p *plan, codes []byte, source uint32, terms *simd.ListTerms, start, end uint32) {
	count := len(s.slices)
	if count == cap(s.slices) || count == simd.MaxSliceCount || end-start > simd.MaxSliceRows {
		s.addSliceInParts(p, codes, source, terms, start, end)
		return
	}
	s.slices = s.slices[:count+1]
	queued := &s.slices[count]
	queued.ListTerms, queued.Source = *terms, source
	queued.SetRows(codes, p.rowSize, start, end)
}

func (s *Searcher) addSliceInParts(p *plan, codes []byte, source uint32, terms *simd.ListTerms, start, end uint32) {
	for ; start < end; start += simd.MaxSliceRows {
		if len(s.slices) == simd.MaxSliceCount {
			s.finishSlices(p)
		}
		s.slices = slices.Grow(s.slices, 1)
		s.addSlice(p, codes, source, terms, start, min(end, start+simd.MaxSliceRows))
	}
}

// scanSlices turns the queued slices into candidates, and reranks the best ones whenever that can lower the cutoff.
func (s *Searcher) scanSlices(p *plan) {
	for s.scannedCount < len(s.slices) {
		maxRowCount := uint32(firstScanRows)
		if s.hasLimits(p) {
			maxRowCount = laterScanRows
		}
		first, rowCount := s.scannedCount, uint32(0)
		slices, next := s.slices, first
		for ; next < len(slices); next++ {
			start, end := slices[next].GetRange()
			if rowCount+end-start > maxRowCount {
				break
			}
			rowCount += end - start
		}
		s.scannedCount = next
		if s.query.Checkpoint.ShouldStop(time.Duration(int(rowCount) * p.codebook.CodeDimension / 64)) {
			s.resetSlices()
			return
		}
		s.statistics.ScannedCodes += int(rowCount)
		p.table.Scan(s.slices[:s.scannedCount], first, s.getCutoff(p), &s.candidates)
		s.recordSlices(p, s.slices[first:s.scannedCount])
		addedCount := len(s.candidates.Bounds) - s.keptCount
		if !s.hasLimits(p) || addedCount >= max(s.keptCount, candidatesPerRound, 4*s.getStepRowCount()) {
			s.rerankBestCandidates(p)
		}
	}
}

// finishSlices scans the queued slices, and reranks each candidate that can be a result.
func (s *Searcher) finishSlices(p *plan) {
	s.scanSlices(p)
	for len(s.candidates.Bounds) > 0 && !s.isStopped() {
		s.rerankBestCandidates(p)
	}
	s.resetSlices()
}

// getCutoff returns the highest bound that is not pruned, as a finite value of the estimate space.
func (s *Searcher) getCutoff(p *plan) float32 {
	if cutoff := p.intercept + p.slope*max(s.threshold, p.evidenceLimit); cutoff < math.MaxFloat32 {
		return cutoff
	}
	return math.MaxFloat32
}
