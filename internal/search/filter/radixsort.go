package filter

import (
	"math"
	"math/bits"
	"time"

	"github.com/segue-db/segue/internal/base/paging"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/model/column"
)

const (
	// maxDigitBits keeps the counters of a pass, and the cache lines that it writes, in the processor's cache.
	maxDigitBits = 11
	// The rows are divided by their highest digit in blocks of sortBlockRows, into partitions of about 1 << partitionBits.
	sortBlockRows, partitionBits = 1 << 16, 11
	// maxInsertionSortRows is the size up to which a partition needs no counters.
	maxInsertionSortRows = 32
)

// sortIntegerRows is a stable radix sort over the bits in which the values differ. Nulls come first. The result is
// invalid once checkpoint has stopped.
func sortIntegerRows(values *column.Column, checkpoint *preempt.Checkpoint) []uint32 {
	if values.RepeatCount > 0 {
		return sortRepeatedIntegerRows(values, checkpoint)
	}
	s := integerSorter{values: values, integers: column.Cast[int64](values.Data)}
	s.rows = paging.Allocate[uint32](len(s.integers))
	s.selectDigit(checkpoint)
	starts := s.partitionRows(checkpoint)
	if s.shift == 0 || checkpoint.Err() != nil {
		return s.rows
	}
	// Partition 0 has the nulls.
	idleSorters := make(chan *partitionSorter, len(starts))
	sortPartitions := func(first, end int, checkpoint *preempt.Checkpoint) {
		var sorter *partitionSorter
		select {
		case sorter = <-idleSorters:
		default:
			sorter = &partitionSorter{}
		}
		defer func() { idleSorters <- sorter }()
		for partition := first + 1; partition <= end && checkpoint.Err() == nil; partition++ {
			sorter.sortRows(s.rows[starts[partition]:starts[partition+1]], s.integers, checkpoint)
		}
	}
	if s.countBlocks() == 1 {
		// The scratch memory of more goroutines would cost more than they save.
		sortPartitions(0, len(starts)-2, checkpoint)
	} else {
		checkpoint.RunRanges(len(starts)-2, sortPartitions)
	}
	return s.rows
}

// sortRepeatedIntegerRows sorts the stored rows, and puts the repeated ones behind the first.
func sortRepeatedIntegerRows(values *column.Column, checkpoint *preempt.Checkpoint) []uint32 {
	stored := *values
	stored.RepeatCount = 0
	rows := paging.Allocate[uint32](values.Len())[:0]
	for _, storedRow := range sortIntegerRows(&stored, checkpoint) {
		if checkpoint.Err() != nil {
			break
		}
		for row := 0; storedRow == 0 && row < values.RepeatCount; row++ {
			rows = append(rows, uint32(row))
		}
		rows = append(rows, storedRow+uint32(values.RepeatCount))
	}
	return rows[:values.Len()]
}

// integerSorter divides the rows of a column into partitions by (value - minimum) >> shift.
type integerSorter struct {
	values                *column.Column
	integers              []int64
	rows                  []uint32
	minimum               int64
	shift, partitionCount int
}

func (s *integerSorter) countBlocks() int {
	return (len(s.integers) + sortBlockRows - 1) / sortBlockRows
}

func (s *integerSorter) visitBlocks(checkpoint *preempt.Checkpoint, visit func(block, firstRow, endRow int)) {
	checkpoint.RunRanges(s.countBlocks(), func(first, end int, checkpoint *preempt.Checkpoint) {
		for block := first; block < end; block++ {
			firstRow, endRow := block*sortBlockRows, min((block+1)*sortBlockRows, len(s.integers))
			if checkpoint.ShouldStop(time.Duration(endRow-firstRow) * radixRowTime) {
				return
			}
			visit(block, firstRow, endRow)
		}
	})
}

func (s *integerSorter) selectDigit(checkpoint *preempt.Checkpoint) {
	bounds := make([][2]int64, s.countBlocks())
	s.visitBlocks(checkpoint, func(block, firstRow, endRow int) {
		minimum, maximum := int64(math.MaxInt64), int64(math.MinInt64)
		for offset, integer := range s.integers[firstRow:endRow] {
			if !s.values.IsNull(firstRow + offset) {
				minimum, maximum = min(minimum, integer), max(maximum, integer)
			}
		}
		bounds[block] = [2]int64{minimum, maximum}
	})
	minimum, maximum := int64(math.MaxInt64), int64(math.MinInt64)
	for _, bound := range bounds {
		minimum, maximum = min(minimum, bound[0]), max(maximum, bound[1])
	}
	spread := uint64(max(maximum, minimum) - minimum)
	if spreadBits := bits.Len64(spread); spreadBits > maxDigitBits {
		s.shift = spreadBits - min(max(bits.Len(uint(len(s.integers)))-partitionBits, 1), maxDigitBits)
	}
	s.minimum, s.partitionCount = minimum, int(spread>>s.shift)+2
}

// partitionRows fills rows, and returns the start of each partition and the end of the last.
func (s *integerSorter) partitionRows(checkpoint *preempt.Checkpoint) (starts []uint32) {
	minimum, shift, partitionCount := s.minimum, uint(s.shift)%64, s.partitionCount
	getPartition := func(row int, integer int64) uint64 {
		if s.values.IsNull(row) {
			return 0
		}
		// A file that changes between two passes is found by its checksums.
		return min(uint64(integer-minimum)>>shift+1, uint64(partitionCount-1))
	}
	nextRanks := make([]uint32, s.countBlocks()*partitionCount)
	s.visitBlocks(checkpoint, func(block, firstRow, endRow int) {
		counts := nextRanks[block*partitionCount:]
		for offset, integer := range s.integers[firstRow:endRow] {
			counts[getPartition(firstRow+offset, integer)]++
		}
	})
	starts = make([]uint32, partitionCount+1)
	for partition := range partitionCount {
		rank := starts[partition]
		for index := partition; index < len(nextRanks); index += partitionCount {
			nextRanks[index], rank = rank, rank+nextRanks[index]
		}
		starts[partition+1] = rank
	}
	s.visitBlocks(checkpoint, func(block, firstRow, endRow int) {
		ranks, rows := nextRanks[block*partitionCount:], s.rows
		for offset, integer := range s.integers[firstRow:endRow] {
			rank := &ranks[getPartition(firstRow+offset, integer)]
			rows[*rank] = uint32(firstRow + offset)
			*rank++
		}
	})
	return starts
}

// partitionSorter has the scratch memory of sortRows, which is 20 bytes for each row of its largest partition.
type partitionSorter struct {
	keys, otherKeys []int64
	otherRows       []uint32
}

// sortRows is a stable sort of rows by their integers.
func (p *partitionSorter) sortRows(rows []uint32, integers []int64, checkpoint *preempt.Checkpoint) {
	if len(rows) > len(p.keys) {
		capacity := min(len(rows)+len(rows)/8, len(rows)+sortBlockRows)
		*p = partitionSorter{make([]int64, capacity), make([]int64, capacity), make([]uint32, capacity)}
	}
	keys, minimum, maximum := p.keys[:len(rows)], int64(math.MaxInt64), int64(math.MinInt64)
	visitSteps(len(rows), checkpoint, func(start, end int) {
		for index, row := range rows[start:end] {
			keys[start+index] = integers[row]
		}
		for _, key := range keys[start:end] {
			minimum, maximum = min(minimum, key), max(maximum, key)
		}
	})
	if len(rows) <= maxInsertionSortRows {
		for index := range keys {
			for ; index > 0 && keys[index-1] > keys[index]; index-- {
				keys[index-1], keys[index], rows[index-1], rows[index] = keys[index], keys[index-1], rows[index], rows[index-1]
			}
		}
		return
	}
	spreadBits, allowedBits := bits.Len64(uint64(maximum-minimum)), min(bits.Len(uint(len(rows))), maxDigitBits)
	passCount := (spreadBits + allowedBits - 1) / allowedBits
	source, target := sortedRun{keys, rows}, sortedRun{p.otherKeys[:len(rows)], p.otherRows[:len(rows)]}
	for pass := 0; pass < passCount && checkpoint.Err() == nil; pass++ {
		shift := spreadBits * pass / passCount
		source.distribute(target, minimum, shift, spreadBits*(pass+1)/passCount-shift, checkpoint)
		source, target = target, source
	}
	copy(rows, source.rows)
}

// sortedRun has the key of each row beside it.
type sortedRun struct {
	keys []int64
	rows []uint32
}

// distribute copies r to target in the order of the digitBits from shift on of key - minimum.
func (r sortedRun) distribute(target sortedRun, minimum int64, shift, digitBits int, checkpoint *preempt.Checkpoint) {
	var ranks [1 << maxDigitBits]uint32
	mask := uint64(1)<<digitBits - 1
	visitSteps(len(r.keys), checkpoint, func(start, end int) {
		for _, key := range r.keys[start:end] {
			ranks[uint64(key-minimum)>>(uint(shift)%64)&mask%(1<<maxDigitBits)]++
		}
	})
	var total uint32
	for digit, count := range ranks[:mask+1] {
		ranks[digit], total = total, total+count
	}
	visitSteps(len(r.keys), checkpoint, func(start, end int) {
		rows, targetKeys, targetRows := r.rows[start:end], target.keys, target.rows
		for index, key := range r.keys[start:end] {
			digit := uint64(key-minimum) >> (uint(shift) % 64) & mask % (1 << maxDigitBits)
			rank := ranks[digit]
			targetKeys[rank], targetRows[rank], ranks[digit] = key, rows[index], rank+1
		}
	})
}

// visitSteps calls visit for consecutive ranges that cover [0, count), unless checkpoint stops.
func visitSteps(count int, checkpoint *preempt.Checkpoint, visit func(start, end int)) {
	const stepRows = 8 << 10
	for start := 0; start < count; start += stepRows {
		end := min(start+stepRows, count)
		if checkpoint.ShouldStop(time.Duration(end-start) * radixRowTime) {
			return
		}
		visit(start, end)
	}
}
