package ivf

import (
	"math"
	"math/bits"
	"time"

	"github.com/segue-db/segue/internal/base/simd"
)

// slicesPerBatch keeps the slices of one scan in the first-level cache.
const slicesPerBatch = 256

// sliceBatch holds the slices that await a scan, and then the rows that have passed it.
type sliceBatch struct {
	slices                 [slicesPerBatch]simd.CodeSlice
	sliceCount, queuedRows int
	output                 simd.ScanOutput
	// outputMasks selects rows of output.
	outputMasks [simd.MaxScanRows / 64]uint64
}

// listSlice is the positions [start, end) of codes, which are in one list of one source. In a Buffer, a position
// is a row's offset in its list.
type listSlice struct {
	codes                    []byte
	rowSize                  int
	source, list, start, end uint32
	// base and margin are those of simd.CodeSlice.
	base, margin float32
}

// addSlice queues the rows of slice, which may be empty. scanSlices must follow the last call.
func (s *Searcher) addSlice(p *plan, slice *listSlice) {
	s.statistics.ScannedCodes += int(slice.end - slice.start)
	for start := slice.start; start < slice.end; {
		if s.sliceCount == slicesPerBatch || s.queuedRows == simd.MaxScanRows {
			s.scanSlices(p)
		}
		end := min(slice.end, start+uint32(simd.MaxScanRows-s.queuedRows))
		queued := &s.slices[s.sliceCount]
		queued.SetRows(slice.codes, slice.rowSize, start, end)
		queued.Base, queued.Margin, queued.Source, queued.List = slice.base, slice.margin, slice.source, slice.list
		s.sliceCount++
		s.queuedRows += int(end - start)
		start = end
	}
}

// scanSlices turns the queued slices into candidates.
func (s *Searcher) scanSlices(p *plan) {
	scanTime := time.Duration(s.queuedRows * p.codebook.CodeDimension / 64)
	if s.sliceCount > 0 && !s.query.Checkpoint.ShouldStop(scanTime) {
		s.scanBatch(p)
		s.recordSlices(p)
	}
	clear(s.slices[:s.sliceCount])
	s.sliceCount, s.queuedRows = 0, 0
}

func (s *Searcher) scanBatch(p *plan) {
	count := p.table.Scan(s.slices[:s.sliceCount], s.getCutoff(p), &s.output)
	if count == 0 {
		return
	}
	for index := count; index%64 != 0; index++ {
		s.output.Bounds[index] = infinity
	}
	roundSize := 2*s.upperBounds.capacity + s.hitCount
	if !s.hasLimits(p) {
		// The best rows give a threshold that keeps most of the others from becoming candidates.
		s.addCandidates(p, count, s.findCutoff(count, float32(max(roundSize, p.bestRows.capacity))*p.rowsPerMatch))
		s.rerankCandidates(p, roundSize)
	}
	s.addCandidates(p, count, s.getCutoff(p))
	if len(s.candidates) >= s.keptCount+max(s.keptCount, candidatesPerRound, 4*roundSize) {
		s.rerankCandidates(p, roundSize)
	}
}

// getCutoff returns the highest bound that is not pruned, as a finite value of the estimate space.
func (s *Searcher) getCutoff(p *plan) float32 {
	if cutoff := p.intercept + p.slope*max(s.threshold, p.evidenceLimit); cutoff < math.MaxFloat32 {
		return cutoff
	}
	return math.MaxFloat32
}

// addCandidates moves those of the count scanned rows whose bound is at most cutoff to the candidates.
func (s *Searcher) addCandidates(p *plan, count int, cutoff float32) {
	s.maskOutput(count, cutoff)
	inverseSlope, firstAdded := 1/p.slope, len(s.candidates)
	for word, mask := range s.outputMasks[:(count+63)/64] {
		for ; mask != 0; mask &= mask - 1 {
			index := 64*word + bits.TrailingZeros64(mask)
			slice, position := s.output.LocateRow(s.slices[:], index)
			bound := (s.output.Bounds[index] - p.intercept) * inverseSlope
			if s.output.Bounds[index] == -math.MaxFloat32 {
				// The estimate has overflowed.
				bound = -infinity
			}
			s.output.Bounds[index] = infinity
			state := &s.states[slice.Source]
			if state.orderedRows != nil {
				simd.PrefetchValue(&state.orderedRows[position])
			}
			if state.masks == nil || testBit(state.masks, position) {
				s.candidates = append(s.candidates, candidate{bound, slice.Source, slice.List, position})
			}
		}
	}
	for index := firstAdded; len(s.stepRuns) > 0 && index < len(s.candidates); index++ {
		if added := &s.candidates[index]; s.states[added.source].orderedRows != nil {
			added.position = s.states[added.source].orderedRows[added.position]
		}
	}
}

// maskOutput sets outputMasks to those of the count scanned rows whose bound is at most cutoff, and counts them.
func (b *sliceBatch) maskOutput(count int, cutoff float32) int {
	maskCount := (count + 63) / 64
	return simd.MaskAtMost(b.output.Bounds[:64*maskCount], b.outputMasks[:maskCount], cutoff)
}

// findCutoff returns a bound that about rowCount to twice as many of the count scanned rows do not exceed.
func (b *sliceBatch) findCutoff(count int, rowCount float32) float32 {
	const sampleCount, maxPasses = 16, 10
	lowest, high := infinity, -infinity
	for index := 0; index < count; index += count/sampleCount + 1 {
		lowest, high = min(lowest, b.output.Bounds[index]), max(high, b.output.Bounds[index])
	}
	// The best rows are below the sample, by less than its range.
	low := max(lowest-(high-lowest), -math.MaxFloat32)
	for range maxPasses {
		middle := low/2 + high/2
		passedCount := float32(b.maskOutput(count, middle))
		if passedCount < rowCount {
			low = middle
			continue
		}
		high = middle
		if passedCount <= 2*rowCount {
			break
		}
	}
	return high
}
