package filter

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/text"
)

const (
	// An index has a dictionary if its values have at least minDictionaryRows rows on average.
	minDictionaryRows = 16
	// The work of one step, for a Checkpoint.
	radixRowTime, comparisonTime = 3 * time.Nanosecond, 30 * time.Nanosecond
)

// EstimateBuildBytes returns about the most memory that BuildIndex takes at a time.
func (t *Table) EstimateBuildBytes(target IndexTarget) int {
	// A sorted row or element has an indexEntry. The entries and the dictionary of elements grow by copying.
	const numberRowBytes, sortedRowBytes, elementBytes, sampleRowCount = 25, 56, 128, 256
	values, source := &t.Columns[target.source.columnIndex], target.source
	switch {
	case source.key.isElements && source.analyzer != nil:
		return text.EstimateBuildBytes(source.analyzer, values, nil)
	case source.key.isElements:
		stride, elementCount := values.Len()/sampleRowCount+1, 0
		for row := 0; row < values.Len(); row += stride {
			if array := source.load(values, row); array.kind == kindArray {
				array.forEachElement(func(value) bool {
					elementCount += stride
					return true
				})
			}
		}
		return elementCount * elementBytes
	case source.dataType < schema.TypeString:
		return values.Len() * numberRowBytes
	}
	return values.Len() * sortedRowBytes
}

// BuildIndex indexes all rows of the table, unless checkpoint stops. It may run concurrently with any other method.
func (t *Table) BuildIndex(target IndexTarget, checkpoint *preempt.Checkpoint) {
	index := &scalarIndex{source: target.source, values: t.Columns[target.source.columnIndex]}
	index.rowCount = index.values.Len()
	builder := indexBuilder{index, checkpoint}
	switch {
	case index.source.key.isElements && index.source.analyzer != nil:
		builder.indexTerms()
	case index.source.key.isElements:
		builder.indexElements()
	default:
		builder.indexValues()
	}
	if t.Verifier != nil {
		t.Verifier.VerifyColumn(index.source.columnIndex, checkpoint)
	}
	if checkpoint.Err() != nil {
		return
	}
	t.Indexes.update(func(list []keyedIndex) []keyedIndex {
		list = slices.DeleteFunc(list, func(other keyedIndex) bool { return other.key == index.source.key })
		return append(list, keyedIndex{index.source.key, index})
	})
}

// indexBuilder fills an index. The index is invalid once checkpoint has stopped.
type indexBuilder struct {
	*scalarIndex
	checkpoint *preempt.Checkpoint
}

// loadRow returns null once checkpoint has stopped.
func (b *indexBuilder) loadRow(row int) value {
	if b.checkpoint.ShouldStop(estimateLoadTime(&b.values, row)) {
		return value{}
	}
	return b.source.load(&b.values, row)
}

// getSortValue returns the value by which an index orders v. All arrays have one, and so have all objects.
func getSortValue(v value) value {
	if v.kind > kindString {
		return value{kind: v.kind}
	}
	return v.normalize()
}

func (b *indexBuilder) indexValues() {
	switch dataType := b.source.dataType; {
	case b.source.isInteger():
		b.rows = sortIntegerRows(&b.values, b.checkpoint)
	case dataType == schema.TypeFloat || dataType == schema.TypeDouble:
		b.rows = sortIntegerRows(b.convertFloats(), b.checkpoint)
	case !b.buildDictionary():
		b.sortRows()
	}
	if b.checkpoint.Err() != nil {
		return
	}
	if b.fences = b.dictionary; b.starts == nil {
		b.fences = make([]value, 0, len(b.rows)/fenceStride+1)
		for rank := 0; rank < len(b.rows); rank += fenceStride {
			b.fences = append(b.fences, b.loadRow(int(b.rows[rank])))
		}
	}
	b.indexFences()
	if b.checkpoint.Err() == nil {
		b.buildSketch()
	}
}

// convertFloats returns integers in the order of the floats.
func (b *indexBuilder) convertFloats() *column.Column {
	// The low mantissa bits of a float32 are zero, and would cost passes of the sort.
	const float32Shift = 52 - 23
	integers, nulls := make([]int64, b.rowCount), make([]byte, b.rowCount)
	for row := range integers {
		v := b.loadRow(row)
		if v.kind == kindNull {
			nulls[row] = 1
			continue
		}
		magnitude := int64(math.Float64bits(math.Abs(v.toFloat())))
		if b.source.dataType == schema.TypeFloat {
			magnitude >>= float32Shift
		}
		integers[row] = magnitude * int64(cmp.Compare(v.toFloat(), 0))
	}
	return &column.Column{Width: 8, Data: column.Cast[byte](integers), Nulls: nulls}
}

// buildDictionary sorts the rows by counting. It returns false if they have too many distinct values.
func (b *indexBuilder) buildDictionary() bool {
	numbers, rowNumbers := map[value]uint32{}, make([]uint32, b.rowCount)
	var dictionary []value
	var rowCounts []uint32
	for row := range rowNumbers {
		v := getSortValue(b.loadRow(row))
		number, isKnown := numbers[v]
		if !isKnown {
			if len(dictionary) >= b.rowCount/minDictionaryRows {
				return false
			}
			// The copies are close together in memory, unlike the rows.
			v.text = strings.Clone(v.text)
			number = uint32(len(dictionary))
			numbers[v], dictionary, rowCounts = number, append(dictionary, v), append(rowCounts, 0)
		}
		rowNumbers[row] = number
		rowCounts[number]++
	}
	slices.SortFunc(dictionary, b.compareValues)
	nextRanks := make([]uint32, len(dictionary))
	b.dictionary, b.starts, b.rows = dictionary, make([]uint32, len(dictionary)+1), make([]uint32, b.rowCount)
	for entry, v := range dictionary {
		nextRanks[numbers[v]] = b.starts[entry]
		b.starts[entry+1] = b.starts[entry] + rowCounts[numbers[v]]
	}
	for row, number := range rowNumbers {
		b.checkpoint.ShouldStop(radixRowTime)
		b.rows[nextRanks[number]] = uint32(row)
		nextRanks[number]++
	}
	return true
}

// compareValues ends a sort early, by returning 0, once checkpoint has stopped.
func (b *indexBuilder) compareValues(left, right value) int {
	if b.checkpoint.ShouldStop(comparisonTime) {
		return 0
	}
	return compareValues(left, right)
}

type indexEntry struct {
	value value
	row   uint32
}

func (b *indexBuilder) compareEntries(left, right indexEntry) int {
	return cmp.Or(b.compareValues(left.value, right.value), cmp.Compare(left.row, right.row))
}

func (b *indexBuilder) sortRows() {
	entries := make([]indexEntry, b.rowCount)
	for row := range entries {
		entries[row] = indexEntry{getSortValue(b.loadRow(row)), uint32(row)}
	}
	slices.SortFunc(entries, b.compareEntries)
	b.rows = make([]uint32, len(entries))
	for rank := range b.rows {
		b.rows[rank] = entries[rank].row
	}
}

func (b *indexBuilder) indexElements() {
	var entries []indexEntry
	for row := range b.rowCount {
		if array := b.loadRow(row); array.kind == kindArray {
			array.forEachElement(func(element value) bool {
				if element.kind != kindNull && element.kind <= kindString {
					entries = append(entries, indexEntry{element.normalize(), uint32(row)})
				}
				return true
			})
		}
	}
	slices.SortFunc(entries, b.compareEntries)
	entries = slices.Compact(entries)
	b.rows = make([]uint32, len(entries))
	for rank, entry := range entries {
		b.rows[rank] = entry.row
		if rank == 0 || entry.value != entries[rank-1].value {
			// No search verifies a dictionary, so it must not alias a file.
			entry.value.text = strings.Clone(entry.value.text)
			b.dictionary, b.starts = append(b.dictionary, entry.value), append(b.starts, uint32(rank))
		}
	}
	b.starts = append(b.starts, uint32(len(entries)))
}
