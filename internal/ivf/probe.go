package ivf

import (
	"math"
	"math/bits"

	"github.com/segue-db/segue/internal/simd"
)

const (
	// A row is a candidate if its estimate, less this many standard deviations, passes the threshold.
	codeDeviations = 2
	// These shape getCodeDeviations.
	minCodeDeviations, maxCodeDeviations = 1.4, 2.4
	difficultyDeviations                 = 0.4
	// codeErrorVariance is the variance of RaBitQ's error in <signs, query - centroid> for a unit
	// query - centroid: 1 - 2/pi.
	codeErrorVariance = 1 - 2/math.Pi
	// prefetchBytes is how far the prefetch runs ahead of the scan, across slices.
	prefetchBytes = 6144
	// listsPerBatch bounds the slices that are collected at once.
	listsPerBatch  = 128
	blocksPerBatch = 256
	// maxHeldSlices bounds the slices that deferred candidates refer to.
	maxHeldSlices = 1 << 14
	// Candidates are reranked, best first, when this many are pending.
	candidatesPerBatch = 192
	// rerankPrefetchRows is how many rows are loading while one is scored.
	rerankPrefetchRows = 8
	filterPrefetchRows = 24
	sortBuckets        = 32
)

// listSlice is the part of one list in one source, or one block of that part.
type listSlice struct {
	codes []byte
	// rows is empty if a row equals its position.
	rows       []uint32
	rowCount   uint32
	lastStride uint16
	// excluded has a bit for each row of a block that is not a candidate of the filter.
	excluded                    uint16
	source, firstPosition, list uint32
	listDistance, listError     float32
}

// candidate is a row whose code passed the threshold.
type candidate struct {
	// bound is a probable lower bound of the metric's distance, and bound + margin its estimate.
	bound, margin float32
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
		if p.probedCount >= p.targetCount {
			continue
		}
		if p.hasMethod(scanSlices) || p.hasMethod(scanSketch) {
			s.scanProbes(p)
		}
		if p.hasMethod(scanListed) {
			if level := int(p.findLevel(p.targetCount)); level >= p.nextLevel {
				s.scanListedRows(p, level)
				p.nextLevel = level + 1
			}
		}
		s.finishSlices(p)
		s.statistics.ProbedLists += p.targetCount - p.probedCount
		p.probedCount = p.targetCount
	}
	return isProbing
}

func (s *Searcher) scanProbes(p *plan) {
	end := p.targetCount
	if len(p.probes) < end {
		p.extendProbes(end)
		end = len(p.probes)
	}
	for ; p.nextProbe < end; p.nextProbe = min(p.nextProbe+listsPerBatch, end) {
		s.collectSlices(p, p.probes[p.nextProbe:min(p.nextProbe+listsPerBatch, end)])
		s.scanSlices(p)
	}
}

// finishSlices reranks the remaining candidates and drops the slices.
func (s *Searcher) finishSlices(p *plan) {
	s.rerankCandidates(p, true)
	clear(s.slices)
	clear(s.collected[:cap(s.collected)])
	s.slices, s.scannedSlices = s.slices[:0], 0
}

// getCodeDeviations lowers codeDeviations for a share of a collection. The threshold of a share is
// that of more than k global neighbors, so the results have a margin already. It raises them
// for a difficult query, whose results are all about as near as the threshold.
func getCodeDeviations(k int, hashFraction, difficulty float32) float32 {
	depthRatio := float64(getPruneCount(k, hashFraction)) / (float64(k) * float64(hashFraction))
	return min(max(codeDeviations-0.4*float32(math.Log(depthRatio)), minCodeDeviations)+difficultyDeviations*float32(math.Log(float64(max(difficulty/highDifficulty, 1)))), maxCodeDeviations)
}

func (p *plan) getListError(distance float32) float32 {
	return p.deviations * computeSqrt(codeErrorVariance*distance+p.tableVariance)
}

// prefetchLookups overlaps the cache misses of collectSlices, whose branches would serialize them.
func (p *plan) prefetchLookups(probes []probe) {
	for index := range p.sources {
		probed := &p.sources[index]
		if probed.method == scanListed {
			continue
		}
		for _, probe := range probes {
			if list := probe.list - probed.firstList; probed.layout == nil {
				simd.PrefetchValue(&probed.buffer.lists[list])
			} else if list < probed.listCount {
				simd.PrefetchValue(&probed.layout.Offsets[list])
			}
		}
	}
	for index := range p.sources {
		if buffer := p.sources[index].buffer; buffer != nil && p.sources[index].method != scanListed {
			for _, probe := range probes {
				if list := buffer.lists[probe.list].Load(); list != nil {
					simd.PrefetchValue(list)
				}
			}
		}
	}
}

func (s *Searcher) collectSlices(p *plan, probes []probe) {
	p.prefetchLookups(probes)
	rowSize := GetCodeRowSize(p.codebook.codeDimension)
	s.collected = s.collected[:0]
	for _, probe := range probes {
		// Received probes could repeat a list.
		if testBit(p.probedLists, probe.list) {
			continue
		}
		setBit(p.probedLists, probe.list)
		listError := p.getListError(probe.distance)
		for index := range p.sources {
			probed := &p.sources[index]
			list := probe.list - probed.firstList
			if list >= probed.listCount || probed.method == scanListed {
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
			if rowCount == 0 {
				continue
			}
			slice := listSlice{codes, rows, rowCount, uint16(lastStride), 0, probed.source, start, probe.list, probe.distance, listError}
			if probed.method == scanSketch {
				probed.sketch.prefetchRows(start, rowCount)
				s.collected = append(s.collected, slice)
			} else {
				s.slices = append(s.slices, slice)
			}
		}
	}
	for index := range s.collected {
		s.narrowSlice(&s.collected[index], &s.states[s.collected[index].source].sketch, uint32(rowSize))
	}
}

// scanSlices scans the slices that were appended since its last call.
func (s *Searcher) scanSlices(p *plan) {
	rowSize, batchSize := GetCodeRowSize(p.codebook.codeDimension), max(candidatesPerBatch, s.query.K)
	scan := simd.CodeScan{Threshold: p.intercept + p.slope*s.threshold}
	var upcoming []byte
	nextSlice, credit, candidateLimit, isExceeded := s.scannedSlices, prefetchBytes, 2*len(s.candidates)+batchSize, false
	for ; s.scannedSlices < len(s.slices); s.scannedSlices++ {
		slice := &s.slices[s.scannedSlices]
		scan.Base, scan.Margin = slice.listDistance-p.roundingError, slice.listError
		s.statistics.ScannedCodes += int(slice.rowCount)
		for first := 0; first < int(slice.rowCount); first += simd.ScanRows {
			for credit > 0 && (len(upcoming) > 0 || nextSlice < len(s.slices)) {
				if len(upcoming) == 0 {
					next := &s.slices[nextSlice]
					if upcoming = next.codes; p.testsSketches && len(next.rows) == 0 {
						s.states[next.source].sketch.prefetchRows(next.firstPosition, next.rowCount)
					}
					nextSlice++
				}
				length := min(len(upcoming), max(credit, 512))
				simd.Prefetch(upcoming[:length])
				upcoming, credit = upcoming[length:], credit-length
			}
			codes, rowCount := slice.codes[first*rowSize:], min(simd.ScanRows, int(slice.rowCount)-first)
			credit += min(len(codes), simd.ScanRows*rowSize)
			mask := p.table.Scan(codes, rowCount, int(slice.lastStride), &scan, &s.bounds)
			isExceeded = isExceeded || s.hasMaxDistance && mask|uint64(slice.excluded)&(1<<rowCount-1) != 1<<rowCount-1
			if mask &^= uint64(slice.excluded); mask == 0 {
				continue
			}
			if s.addCandidates(p, slice, first, mask); len(s.candidates) >= candidateLimit {
				s.rerankCandidates(p, false)
				scan.Threshold, candidateLimit = p.intercept+p.slope*s.threshold, 2*len(s.candidates)+batchSize
			}
		}
	}
	s.isRangeExceeded = s.isRangeExceeded || isExceeded
	if len(s.slices) > maxHeldSlices {
		s.finishSlices(p)
	}
}

// addCandidates adds the rows in mask of the last Scan, which started at row first of slice.
func (s *Searcher) addCandidates(p *plan, slice *listSlice, first int, mask uint64) {
	inverseSlope := 1 / p.slope
	if sketch := &s.states[slice.source].sketch; p.testsSketches && len(sketch.Values) > 0 && len(slice.rows) == 0 {
		rejected := mask &^ sketch.maskRows(slice.firstPosition+uint32(first))
		for mask ^= rejected; rejected != 0; rejected &= rejected - 1 {
			s.rejectedBounds = append(s.rejectedBounds, (s.bounds[bits.TrailingZeros64(rejected)%simd.ScanRows]-p.intercept)*inverseSlope)
		}
	}
	for ; mask != 0; mask &= mask - 1 {
		offset := bits.TrailingZeros64(mask)
		margin := slice.listError * inverseSlope * p.table.GetScale(slice.codes, first+offset, int(slice.rowCount), int(slice.lastStride))
		s.candidates = append(s.candidates, candidate{(s.bounds[offset%simd.ScanRows] - p.intercept) * inverseSlope, margin, uint32(s.scannedSlices), uint32(first + offset)})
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
	position, list uint32
	refiner        Refiner
}

func (s *Searcher) prefetchFilter(entry candidate) {
	slice := &s.slices[entry.slice]
	if len(slice.rows) > 0 {
		simd.PrefetchValue(&slice.rows[entry.offset])
	} else if filter := s.states[slice.source].filter; filter != nil {
		filter.PrefetchRow(slice.firstPosition + entry.offset)
	}
}

// rerankCandidates scores the candidates that can be results. Unless isFinal is set, it scores only
// those that will probably lower the threshold, and keeps the others until it is lower.
func (s *Searcher) rerankCandidates(p *plan, isFinal bool) {
	var queue [rerankPrefetchRows]pendingRow
	var head, tail uint
	sorted := s.sortCandidates()
	s.candidates = s.candidates[:0]
	nextPrefetched := 0
	for index, entry := range sorted {
		for ; nextPrefetched < min(index+filterPrefetchRows, len(sorted)); nextPrefetched++ {
			if next := sorted[nextPrefetched]; next.bound <= s.threshold && (isFinal || next.bound+next.margin <= s.threshold) {
				s.prefetchFilter(next)
			}
		}
		if entry.bound > s.threshold {
			continue
		}
		if !isFinal && entry.bound+entry.margin > s.threshold {
			s.candidates = append(s.candidates, entry)
			continue
		}
		state := &s.states[s.slices[entry.slice].source]
		slice := &s.slices[entry.slice]
		source, position := &s.sources[slice.source], slice.firstPosition+entry.offset
		hit := hitEntry{Hit{Source: slice.source, Row: position}, entry.bound}
		if len(slice.rows) > 0 {
			hit.Row = slice.rows[entry.offset]
		}
		if int(hit.Row) >= source.RowCount || s.isLosingDuplicate(hit) {
			continue
		}
		if source.Filter != nil && (len(slice.rows) > 0 && !state.sketch.mayMatch(hit.Row) || !source.Filter.Matches(hit.Row)) {
			if state.isObserved {
				s.rejectedBounds = append(s.rejectedBounds, entry.bound)
			}
			continue
		}
		if state.isObserved {
			s.acceptedBounds = append(s.acceptedBounds, entry.bound)
		}
		p.accepted = append(p.accepted, acceptedRow{entry.bound, slice.list})
		if tail-head == rerankPrefetchRows {
			s.rerankRow(p, &queue[head%rerankPrefetchRows])
			head++
		}
		pending := &queue[tail%rerankPrefetchRows]
		*pending = pendingRow{hitEntry: hit, position: position, list: slice.list}
		tail++
		if source.Index != nil && source.Index.refiner != nil {
			pending.refiner = source.Index.refiner
			pending.refiner.Prefetch(position)
			p.prefetchListDistance(slice.list)
		} else {
			prefetchVector(source.Vectors.Row(int(hit.Row)))
		}
	}
	for ; head < tail; head++ {
		s.rerankRow(p, &queue[head%rerankPrefetchRows])
	}
}
