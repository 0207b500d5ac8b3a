package ivf

import (
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/segue-db/segue/internal/base/paging"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/model/column"
)

const (
	// maxBucketCount bounds the buckets into which a scalar index divides the values of its field.
	maxBucketCount = 256
	// The masks of shorter lists cost no more than their lookup in OrderedCodes.
	minOrderedListRows = 4
	// maxStepsPerRow bounds OrderedCodes.starts to 6 bytes per row.
	maxStepsPerRow = 3
)

// OrderedCodes is a copy of the codes of a merged index in which each list is ordered by the buckets of one field. So
// a range of that field is one slice in each list. It is immutable. See journal/search/ordered-codes.md.
type OrderedCodes struct {
	// Each list has the positions that it has in the index. rows has the row of each position.
	codes []byte
	rows  []uint32
	// A step is 1 << stepShift buckets. starts[step*listCount+list] is the number of rows of list in lower steps, for
	// each step up to stepCount. A list with more rows than an entry can count is scanned whole.
	starts               []uint16
	stepShift, stepCount int
	// rankRows has the rows in the order of the field's values, and rankLists their lists. That saves scanListed two
	// cache misses per row.
	rankRows, rankLists []uint32
}

// BucketSelection is a set of the buckets of one field, which has every matching row.
type BucketSelection struct {
	Buckets [maxBucketCount / 64]uint64
	// RowCount is the number of rows in Buckets.
	RowCount int
	// HasRanks permits AppendCandidateRanks. Unless [FirstRank, EndRank) is empty, that appends these ranks.
	HasRanks           bool
	FirstRank, EndRank int
	// Codes is ordered by the field. It may be nil, which changes the cost of a search but not its plan.
	Codes *OrderedCodes
}

// OrderedFilter is an IndexedFilter that can use OrderedCodes.
type OrderedFilter interface {
	IndexedFilter
	// SelectBuckets describes the most selective condition that MaskRows tests, if there is one.
	SelectBuckets() (selection BucketSelection, isFound bool)
	// AppendCandidateRanks appends, for each row that AppendCandidates appends, its rank in the field of SelectBuckets.
	AppendCandidateRanks(ranks []uint32) []uint32
}

// CanOrderCodes reports whether OrderCodes can make searches of the index cheaper.
func (x *Index) CanOrderCodes() bool {
	return len(x.origins.entries) >= minOrderedListRows*x.codebook.ListCount()
}

func (x *Index) getStepShift(bucketCount int) int {
	return bits.Len(uint((bucketCount - 1) / (maxStepsPerRow * x.RowCount() / x.codebook.ListCount())))
}

// GetOrderedBytes returns the memory of a result of OrderCodes.
func (x *Index) GetOrderedBytes(bucketCount int) int {
	stepCount := (bucketCount-1)>>x.getStepShift(bucketCount) + 1
	return len(x.layout.Codes) + 8*x.RowCount() + 2*(stepCount+1)*x.codebook.ListCount()
}

// OrderCodes needs CanOrderCodes. buckets has a value below bucketCount for each row, and sortedRows the row of each
// rank. The result retains sortedRows, and is nil if checkpoint stops.
func (x *Index) OrderCodes(
	buckets []byte,
	bucketCount int,
	sortedRows []uint32,
	checkpoint *preempt.Checkpoint,
) *OrderedCodes {
	const rowsPerCheck = 1024
	listCount, shift := x.codebook.ListCount(), x.getStepShift(bucketCount)
	o := &OrderedCodes{
		codes: paging.Allocate[byte](len(x.layout.Codes)), rows: paging.Allocate[uint32](x.RowCount()),
		stepShift: shift, stepCount: (bucketCount-1)>>shift + 1,
	}
	o.starts = column.Cast[uint16](paging.Allocate[byte](2 * (o.stepCount + 1) * listCount))
	rowWords := rabitq.GetCodeRowSize(x.codebook.Dimension()) / 4
	checkpoint.RunRanges(listCount, func(firstList, endList int, checkpoint *preempt.Checkpoint) {
		for list := firstList; list < endList; list++ {
			start, end := x.layout.GetListRange(uint32(list))
			var nextOffsets [maxBucketCount + 1]uint32
			for _, bucket := range buckets[start:end] {
				nextOffsets[int(bucket)>>shift+1]++
			}
			for step := 1; step <= o.stepCount; step++ {
				nextOffsets[step] += nextOffsets[step-1]
				o.starts[step*listCount+list] = uint16(nextOffsets[step])
			}
			for row := start; row < end; row++ {
				if checkpoint.ShouldStop(time.Duration(2 * rowWords)) {
					return
				}
				offset := &nextOffsets[buckets[row]>>shift]
				copyCode(o.codes, start+*offset, x.layout.Codes, row, rowWords)
				o.rows[start+*offset] = row
				*offset++
			}
		}
	})
	o.rankRows, o.rankLists = sortedRows, paging.Allocate[uint32](len(sortedRows))
	copy(o.rankLists, sortedRows)
	checkpoint.RunRanges(len(o.rankLists), func(start, end int, checkpoint *preempt.Checkpoint) {
		for lists := range slices.Chunk(o.rankLists[start:end], rowsPerCheck) {
			if checkpoint.ShouldStop(listedRowCost * rowsPerCheck) {
				return
			}
			x.convertToLists(lists)
		}
	})
	if checkpoint.Err() != nil {
		return nil
	}
	return o
}

// stepRun is consecutive steps, as two rows of OrderedCodes.starts.
type stepRun struct{ starts, ends []uint16 }

// appendStepRuns appends the disjoint runs of the steps that hold one of buckets.
func (o *OrderedCodes) appendStepRuns(runs []stepRun, buckets []uint64) []stepRun {
	listCount, endStep := len(o.starts)/(o.stepCount+1), -1
	for bucket := range iterateBits(buckets) {
		step := bucket >> o.stepShift
		if step > endStep {
			runs = append(runs, stepRun{starts: o.starts[step*listCount:]})
		}
		endStep = step + 1
		runs[len(runs)-1].ends = o.starts[endStep*listCount:]
	}
	return runs
}

// countRuns returns the number of runs of consecutive buckets.
func (b *BucketSelection) countRuns() (runCount int) {
	var carry uint64
	for _, word := range b.Buckets {
		runCount, carry = runCount+bits.OnesCount64(word&^(word<<1|carry)), word>>63
	}
	return runCount
}

// collectOrderedRows queues the rows of the lists of terms that are in the selected steps.
func (s *Searcher) collectOrderedRows(p *plan, probed *probedSource, terms []simd.ListTerms) {
	lists, runRanges, codes := s.listRanges[:len(terms)], s.runRanges[:len(terms)], probed.selection.Codes.codes
	probed.locateLists(terms, lists)
	for runIndex, run := range probed.stepRuns {
		for index := range terms {
			list := terms[index].List
			runRanges[index] = positionRange{uint32(run.starts[list]), uint32(run.ends[list])}
		}
		for index, list := range lists {
			// The limit makes the run of a replaced list empty.
			rowCount, run := list.end-list.start, runRanges[index]
			runRanges[index] = positionRange{list.start + min(run.start, rowCount), list.start + min(run.end, rowCount)}
			if rowCount > math.MaxUint16 {
				if runRanges[index] = list; runIndex > 0 {
					runRanges[index] = positionRange{}
				}
			}
		}
		s.addRanges(p, codes, probed.source, runRanges)
	}
}
