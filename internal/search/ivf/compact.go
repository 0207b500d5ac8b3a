package ivf

import (
	"math"
	"time"

	"github.com/segue-db/segue/internal/base/paging"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format/rabitq"
)

// A compact row is a row of a merged index in the estimate space, as a simd nibble row. It gives a lower bound of the
// distance without the row's list, origin, delete bit or segment. See journal/search/compact-rows.md.
//
// The row is x = scale * elements + error, where error is orthogonal to x. So the estimate-space distance is
// |q|^2 + bias - 2 * scale * <q, elements>, and its error depends only on the part of q that is orthogonal to x.
const (
	// The low errorBits of the scale hold the root mean square of error, in units of scale / errorUnits.
	errorBits, errorUnits = 8, 128
	// minParallelShare discounts the part of q that is parallel to the elements, whose norm varies by a few percent.
	minParallelShare = 0.85
)

// GetCompactBytes returns the memory that AddCompactRows adds.
func (x *Index) GetCompactBytes() int {
	return x.RowCount() * simd.GetNibbleRowSize(x.codebook.CodeDimension)
}

// HasCompactRows reports whether the index is a result of AddCompactRows.
func (x *Index) HasCompactRows() bool { return x.compactRows != nil }

// RemoveCompactRows returns an index that shares everything else with x.
func (x *Index) RemoveCompactRows() *Index {
	result := *x
	result.compactRows = nil
	return &result
}

// GetRefinedRows returns the refined rows that a merged index reads of the source, or nil if it reads the vectors.
func (s *Source) GetRefinedRows() []byte { return NewMember(s).refiner.Data }

// AddCompactRows returns the merged Index of s with compact rows, which change the cost of a search but not its plan.
// It reads the refined row of each row, or the vector of a row that has none. It returns nil if checkpoint stops.
func (s *Source) AddCompactRows(checkpoint *preempt.Checkpoint) *Index {
	result := *s.Index
	result.compactRows = make([]byte, result.GetCompactBytes())
	offsets, rowSize := result.layout.Offsets, simd.GetNibbleRowSize(result.codebook.CodeDimension)
	checkpoint.RunRanges(result.codebook.ListCount(), func(firstList, endList int, checkpoint *preempt.Checkpoint) {
		paging.PopulateHugePages(result.compactRows[int(offsets[firstList])*rowSize : int(offsets[endList])*rowSize])
		encoder := newCompactEncoder(s, result.compactRows)
		for list := firstList; list < endList && checkpoint.Err() == nil; list++ {
			encoder.encodeList(uint32(list), checkpoint)
		}
	})
	if checkpoint.Err() != nil {
		return nil
	}
	if len(result.compactRows) >= paging.HugePageBytes {
		// This covers the ranges of less than a huge page.
		paging.RequestHugePages(result.compactRows)
	}
	return &result
}

// compactEncoder writes the compact rows of a merged source.
type compactEncoder struct {
	source   *Source
	codebook *Codebook
	rows     []byte
	// values has the padding of a nibble row.
	values, centroid, decoded []float32
}

func newCompactEncoder(source *Source, rows []byte) *compactEncoder {
	c := source.Index.codebook
	return &compactEncoder{
		source:   source,
		codebook: c,
		rows:     rows,
		values: make(
			[]float32,
			simd.GetNibbleRowDimension(c.CodeDimension),
		),
		centroid: make([]float32, c.CodeDimension),
	}
}

func (e *compactEncoder) encodeList(list uint32, checkpoint *preempt.Checkpoint) {
	var pending [rerankPrefetchRows]storedRow
	start, end := e.source.Index.layout.GetListRange(list)
	e.codebook.DecodeCentroid(list, e.centroid)
	values, rowSize := e.values[:len(e.centroid)], simd.GetNibbleRowSize(len(e.values))
	squaredCentroidNorm := e.codebook.centroidFactors[list].squaredNorm
	for row, loadedEnd := start, start; row < end && !checkpoint.ShouldStop(time.Duration(len(values))); row++ {
		for ; loadedEnd < min(row+rerankPrefetchRows, end); loadedEnd++ {
			e.prefetchRow(&pending[loadedEnd%rerankPrefetchRows], loadedEnd)
		}
		encoded := e.rows[int(row)*rowSize:][:rowSize]
		switch stored := &pending[row%rerankPrefetchRows]; {
		case stored.data == nil:
			simd.SetNibbleRowHeader(encoded, -infinity, 0)
		case stored.isRefined:
			bias, deviation := rabitq.RefinedRow(stored.data).DecodeRow(e.centroid, values)
			margin := refinedDeviations * deviation * computeSqrt(squaredCentroidNorm)
			e.encodeRow(encoded, squaredCentroidNorm+bias-margin, squaredCentroidNorm+simd.Abs(bias), deviation/2)
		default:
			normTerm := e.codebook.TransformRow(e.source.decodeRow(row, &e.decoded), values)
			e.encodeRow(encoded, simd.Dot(values, values)-normTerm, normTerm, 0)
		}
	}
}

// prefetchRow leaves stored without data if the member of row has left the index.
func (e *compactEncoder) prefetchRow(stored *storedRow, row uint32) {
	if member, _ := e.source.Index.origins.Locate(row); len(e.source.Members[member].vectors.Pages) == 0 {
		stored.data = nil
		return
	}
	e.source.prefetchRow(stored, row, row)
}

// encodeRow stores values, each of which has an error of elementDeviation already. magnitude is that of the terms of
// bias, other than the squared norm of values.
func (e *compactEncoder) encodeRow(encoded []byte, bias, magnitude, elementDeviation float32) {
	dimension, squaredNorm := float32(e.codebook.CodeDimension), simd.Dot(e.values, e.values)
	inverseStep := 1 / (simd.NibbleStep * computeSqrt(squaredNorm/dimension))
	dot, squaredElementNorm := simd.QuantizeNibbles(e.values, inverseStep, encoded)
	scale := squaredNorm / dot
	// Each padding element is 0.5, and the query is 0 there.
	squaredError := squaredElementNorm - 0.25*(float32(len(e.values))-dimension) - dot/scale
	earlierError := elementDeviation / scale
	errorSteps := errorUnits * computeSqrt(squaredError/dimension+earlierError*earlierError/(1-minParallelShare))
	if !(errorSteps < 1<<errorBits-1) || !simd.IsWellScaled(squaredNorm) {
		simd.SetNibbleRowHeader(encoded, -infinity, 0)
		return
	}
	simd.SetNibbleRowHeader(
		encoded, bias-4e-6*(squaredNorm+magnitude), math.Float32bits(scale)>>errorBits<<errorBits|uint32(errorSteps+1),
	)
}

// compactQuery is the query of a plan for compact rows. codes is empty before prepareCompactQuery.
type compactQuery struct {
	codes []int8
	sum   int32
	// step is the value of one unit of codes.
	step float32
}

func (p *plan) prepareCompactQuery() {
	q := &p.compactQuery
	if len(q.codes) > 0 {
		return
	}
	q.codes, q.sum = resize(q.codes, simd.GetNibbleRowDimension(len(p.query))), 0
	clear(q.codes[len(p.query):])
	q.step = rabitq.QuantizeVector(p.query, q.codes)
	for _, code := range q.codes {
		q.sum += int32(code)
	}
}

// selectCompactRows sets compactRows for the sources of p. The rejections of a filter without an index steer the
// search, so its candidates must not depend on whether a replica has compact rows.
func (s *Searcher) selectCompactRows(p *plan) {
	for index := range p.sources {
		probed := &p.sources[index]
		if source := &s.sources[probed.source]; source.Index != nil &&
			(probed.method != scanSlices || 2*probed.matchCount > probed.rowCount) {
			s.compactRows[probed.source] = source.Index.compactRows
		}
	}
}

// tightenBounds raises the rowBound of each candidate that has a compact row.
func (s *Searcher) tightenBounds(p *plan, batch []candidate) {
	rowSize, count := simd.GetNibbleRowSize(len(p.query)), 0
	for index := range batch {
		if rows := s.compactRows[batch[index].source]; rows != nil {
			s.compactQueue.AddRow(rows[int(batch[index].row)*rowSize:][:rowSize])
			s.compactIndexes[uint8(count)] = uint8(index)
			count++
		}
	}
	if count == 0 {
		return
	}
	p.prepareCompactQuery()
	q, inverseSlope := &p.compactQuery, 1/p.slope
	squaredElementNorm := float32(len(p.query)) / (simd.NibbleStep * simd.NibbleStep)
	base, parallelFactor := p.squaredNorm-p.roundingError-p.intercept, minParallelShare/(4*squaredElementNorm)
	queryVariance := squaredElementNorm * q.step * q.step / 12
	for index, score := range s.compactQueue.ScoreRows(q.codes, q.sum) {
		doubledDot, errorSize := q.step*float32(score.DoubledDot), float32(uint8(score.Factors))*(1.0/errorUnits)
		orthogonalNorm := p.squaredNorm - parallelFactor*doubledDot*doubledDot
		margin := 2 * refinedDeviations * computeSqrt(errorSize*errorSize*orthogonalNorm+queryVariance)
		bound := (base + score.Bias - math.Float32frombits(score.Factors)*(doubledDot+margin)) * inverseSlope
		// This also ignores an estimate that has overflowed.
		if entry := &batch[s.compactIndexes[uint8(index)]]; bound > entry.rowBound && bound < infinity {
			entry.rowBound = bound
		}
	}
}
