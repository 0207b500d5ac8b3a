package ivf

import (
	"math"
	"math/bits"

	"github.com/segue-db/segue/internal/simd"
)

const (
	// A row is a candidate if its estimate, less this many standard deviations, passes the threshold.
	codeDeviations = 1.9
	// codeErrorVariance is the variance of RaBitQ's error in <signs, query - centroid> for a unit
	// query - centroid: 1 - 2/pi.
	codeErrorVariance = 1 - 2/math.Pi
	// prefetchBytes is how far the prefetch runs ahead of the scan, across slices.
	prefetchBytes = 6144
	// listsPerBatch bounds the slices that are collected at once.
	listsPerBatch = 128
	// Candidates are reranked, best first, when this many are pending.
	candidatesPerBatch = 192
	// rerankPrefetchRows is how many rows are loading while one is scored.
	rerankPrefetchRows = 8
	sortBuckets        = 32
)

// listSlice is the part of one list in one source.
type listSlice struct {
	codes []byte
	// rows is empty if a row equals its position.
	rows                    []uint32
	rowCount, lastStride    uint32
	source, firstPosition   uint32
	listDistance, listError float32
}

// candidate is a row whose code passed the threshold.
type candidate struct {
	// bound is a probable lower bound of the metric's distance.
	bound         float32
	slice, offset uint32
}

// probeLists scans each plan's lists up to its target count, and reports whether any plan has
// sources to probe.
func (s *Searcher) probeLists() (isProbing bool) {
	for index := range s.plans {
		p := &s.plans[index]
		if len(p.sources) == 0 {
			continue
		}
		isProbing = true
		if len(p.probes) < p.targetCount {
			p.rankLists(float32(p.targetCount), false)
		}
		probes := p.probes[:min(p.targetCount, len(p.probes))]
		for start := 0; start < len(probes); start += listsPerBatch {
			s.collectSlices(p, probes[start:min(start+listsPerBatch, len(probes))])
			s.scanSlices(p)
			clear(s.slices)
		}
		p.probedCount = max(p.probedCount, p.targetCount)
	}
	return isProbing
}

// prefetchLookups overlaps the cache misses of collectSlices, whose branches would serialize them.
func (p *plan) prefetchLookups(probes []probe) {
	for index := range p.sources {
		probed := &p.sources[index]
		for _, probe := range probes {
			if list := probe.list - probed.firstList; probed.layout == nil {
				simd.PrefetchValue(&probed.buffer.lists[list])
			} else if list < probed.listCount {
				simd.PrefetchValue(&probed.layout.Offsets[list])
			}
		}
	}
	for index := range p.sources {
		if buffer := p.sources[index].buffer; buffer != nil {
			for _, probe := range probes {
				if list := buffer.lists[probe.list].Load(); list != nil {
					simd.PrefetchValue(list)
				}
			}
		}
	}
}

func (s *Searcher) collectSlices(p *plan, probes []probe) {
	s.slices = s.slices[:0]
	p.prefetchLookups(probes)
	rowSize, tableVariance := GetCodeRowSize(p.codebook.codeDimension), p.table.GetErrorVariance()
	for _, probe := range probes {
		// A later round repeats the earlier lists, possibly in another order than the proxy's.
		if p.probedLists[probe.list/64]>>(probe.list%64)&1 != 0 {
			continue
		}
		p.probedLists[probe.list/64] |= 1 << (probe.list % 64)
		s.statistics.ProbedLists++
		listError := codeDeviations * computeSqrt(codeErrorVariance*probe.distance+tableVariance)
		for index := range p.sources {
			probed := &p.sources[index]
			list := probe.list - probed.firstList
			if list >= probed.listCount {
				continue
			}
			var codes []byte
			var rows []uint32
			var start, rowCount, lastStride uint32
			if layout := probed.layout; layout != nil {
				start = layout.Offsets[list]
				rowCount = layout.Offsets[list+1] - start
				codes, lastStride = layout.Codes[int(start)*rowSize:][:int(rowCount)*rowSize], rowCount%simd.BlockRows
				if len(layout.Rows) > 0 {
					rows = layout.Rows[start:]
				}
			} else if buffered := probed.buffer.lists[list].Load(); buffered != nil {
				rowCount, lastStride = buffered.rowCount.Load(), uint32(min(len(buffered.rows), simd.BlockRows))
				codes, rows = buffered.codes[:min(len(buffered.rows), int(rowCount+15)&^15)*rowSize], buffered.rows
			}
			if rowCount > 0 {
				s.slices = append(s.slices, listSlice{codes, rows, rowCount, lastStride, probed.source, start, probe.distance, listError})
			}
		}
	}
}

func (s *Searcher) scanSlices(p *plan) {
	rowSize, inverseSlope := GetCodeRowSize(p.codebook.codeDimension), 1/p.slope
	batchSize := max(candidatesPerBatch, s.query.K)
	scan := simd.CodeScan{Threshold: p.intercept + p.slope*s.threshold}
	var upcoming []byte
	nextSlice, credit, passedCount, scannedCount := 0, prefetchBytes, 0, 0
	for sliceIndex := range s.slices {
		slice := &s.slices[sliceIndex]
		scan.Base, scan.Margin = slice.listDistance-p.roundingError, slice.listError
		scannedCount += int(slice.rowCount)
		for first := 0; first < int(slice.rowCount); first += simd.ScanRows {
			for credit > 0 && (len(upcoming) > 0 || nextSlice < len(s.slices)) {
				if len(upcoming) == 0 {
					upcoming = s.slices[nextSlice].codes
					nextSlice++
				}
				length := min(len(upcoming), max(credit, 512))
				simd.Prefetch(upcoming[:length])
				upcoming, credit = upcoming[length:], credit-length
			}
			codes := slice.codes[first*rowSize:]
			credit += min(len(codes), simd.ScanRows*rowSize)
			mask := p.table.Scan(codes, min(simd.ScanRows, int(slice.rowCount)-first), int(slice.lastStride), &scan, &s.bounds)
			if mask == 0 {
				continue
			}
			passedCount += bits.OnesCount64(mask)
			for ; mask != 0; mask &= mask - 1 {
				offset := bits.TrailingZeros64(mask)
				s.candidates = append(s.candidates, candidate{(s.bounds[offset%simd.ScanRows] - p.intercept) * inverseSlope, uint32(sliceIndex), uint32(first + offset)})
			}
			if len(s.candidates) >= batchSize {
				s.rerankCandidates(p)
				scan.Threshold = p.intercept + p.slope*s.threshold
			}
		}
	}
	s.rerankCandidates(p)
	s.statistics.ScannedCodes += scannedCount
	if passedCount < scannedCount && s.hasMaxDistance {
		s.isRangeExceeded = true
	}
}

// sortCandidates orders the candidates roughly by bound, with one counting pass.
func (s *Searcher) sortCandidates() []candidate {
	low, high := infinity, -infinity
	for _, entry := range s.candidates {
		if entry.bound < low {
			low = entry.bound
		}
		if entry.bound > high {
			high = entry.bound
		}
	}
	scale := (sortBuckets - 0.5) / (high - low)
	// The modulus keeps a bound that is not finite in range.
	findBucket := func(bound float32) uint32 { return uint32(int32((bound-low)*scale)) % sortBuckets }
	var starts [sortBuckets]uint32
	for _, entry := range s.candidates {
		starts[findBucket(entry.bound)]++
	}
	total := uint32(0)
	for bucket, count := range starts {
		starts[bucket], total = total, total+count
	}
	s.reordered = resize(s.reordered, len(s.candidates))
	for _, entry := range s.candidates {
		bucket := findBucket(entry.bound)
		s.reordered[starts[bucket]] = entry
		starts[bucket]++
	}
	return s.reordered
}

// pendingRow is a matching candidate whose vector is being prefetched.
type pendingRow struct {
	hitEntry
	position     uint32
	listDistance float32
	refiner      Refiner
}

func (s *Searcher) rerankCandidates(p *plan) {
	var queue [rerankPrefetchRows]pendingRow
	var head, tail uint
	for _, entry := range s.sortCandidates() {
		if entry.bound > s.threshold {
			continue
		}
		slice := &s.slices[entry.slice]
		source, position := &s.sources[slice.source], slice.firstPosition+entry.offset
		hit := hitEntry{Hit{Source: slice.source, Row: position}, entry.bound}
		if len(slice.rows) > 0 {
			hit.Row = slice.rows[entry.offset]
		}
		if int(hit.Row) >= source.RowCount || s.isLosingDuplicate(hit) {
			continue
		}
		if source.Filter != nil && !source.Filter.Matches(hit.Row) {
			s.rejectedBounds = append(s.rejectedBounds, entry.bound)
			continue
		}
		s.acceptedBounds = append(s.acceptedBounds, entry.bound)
		if tail-head == rerankPrefetchRows {
			s.rerankRow(p, &queue[head%rerankPrefetchRows])
			head++
		}
		pending := &queue[tail%rerankPrefetchRows]
		*pending = pendingRow{hitEntry: hit, position: position, listDistance: slice.listDistance}
		tail++
		if source.Index != nil && source.Index.refiner != nil {
			pending.refiner = source.Index.refiner
			pending.refiner.Prefetch(position)
		} else {
			prefetchVector(source.Vectors.Row(int(hit.Row)))
		}
	}
	for ; head < tail; head++ {
		s.rerankRow(p, &queue[head%rerankPrefetchRows])
	}
	s.candidates = s.candidates[:0]
}
