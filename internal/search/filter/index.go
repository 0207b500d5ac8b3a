package filter

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
)

// Table is the rows of one segment, or a prefix of the append-only unflushed rows.
type Table struct {
	// Columns are in the order of schema.NewBatch. Vector columns are not read.
	Columns column.Batch
	// Indexes is shared by all the prefixes of one set of rows.
	Indexes *Indexes
}

// Indexes holds the scalar indexes of a set of rows. The zero value is empty. Reads are lock-free.
type Indexes struct {
	list atomic.Pointer[[]keyedIndex]
}

// keyedIndex repeats the key, so that find reads no other index.
type keyedIndex struct {
	key   referenceKey
	index *scalarIndex
}

func (x *Indexes) find(key referenceKey) *scalarIndex {
	if list := x.list.Load(); list != nil {
		for _, entry := range *list {
			if entry.key == key {
				return entry.index
			}
		}
	}
	return nil
}

// update replaces the list with a modified copy.
func (x *Indexes) update(modify func([]keyedIndex) []keyedIndex) {
	for {
		var next []keyedIndex
		current := x.list.Load()
		if current != nil {
			next = slices.Clone(*current)
		}
		if next = modify(next); x.list.CompareAndSwap(current, &next) {
			return
		}
	}
}

// Retain drops the indexes of every target that is not in targets.
func (x *Indexes) Retain(targets []IndexTarget) {
	x.update(func(list []keyedIndex) []keyedIndex {
		return slices.DeleteFunc(list, func(entry keyedIndex) bool {
			return !slices.ContainsFunc(targets, IndexTarget{entry.index.source}.Equal)
		})
	})
}

// IndexTarget names a field, or a path in a field, that can have a scalar index.
type IndexTarget struct{ source *reference }

// GetFieldTarget returns the target of a scalar field of the collection.
func GetFieldTarget(collection *seguepb.Schema, fieldID uint32) IndexTarget {
	c := compiler{schema: collection}
	return IndexTarget{c.compileReference(fieldID, nil)}
}

// Equal reports whether both name the same field and path.
func (t IndexTarget) Equal(other IndexTarget) bool { return t.source.key == other.source.key }

// AppendIndexTargets appends the targets whose indexes the program can use. They may repeat.
func (p *Program) AppendIndexTargets(targets []IndexTarget) []IndexTarget {
	if p == nil {
		return targets
	}
	return appendIndexTargets(targets, p.root)
}

func appendIndexTargets(targets []IndexTarget, root predicate) []IndexTarget {
	if source := findIndexedReference(root); source != nil {
		return append(targets, IndexTarget{source})
	}
	for _, child := range getChildren(root) {
		targets = appendIndexTargets(targets, child)
	}
	return targets
}

// findIndexedReference returns the reference whose index narrows leaf, or nil.
func findIndexedReference(leaf predicate) *reference {
	var subject term
	switch typed := leaf.(type) {
	case *interval:
		subject = typed.subject
	case *integerInterval:
		subject = typed.subject
	case *nullTest:
		subject = typed.subject
	case *membership:
		if len(typed.set.arrays) == 0 {
			subject = typed.subject
		}
	case *containment:
		return typed.elements
	case *patternMatch:
		if !typed.negated && getPatternPrefix(typed.pattern) != "" {
			subject = typed.subject
		}
	}
	source, _ := subject.(*reference)
	return source
}

// scalarIndex is a permutation of a prefix of the rows, which uses 5.6 bytes per row. An element
// index lists a row once for each distinct scalar element of its array instead.
type scalarIndex struct {
	source   *reference
	rowCount int
	// values holds the indexed rows, even if the Table that uses the index has fewer.
	values column.Column
	// rows is sorted by compareValues, with arrays and objects in any order, and then by row.
	rows []uint32
	// fences[i] is the value of rows[i*fenceStride]. A search finds its block here, without the two
	// dependent cache misses of each step in rows.
	fences []value
	// fenceKeys holds getSortKey of each fence, and topKeys every topStride-th of those.
	fenceKeys, topKeys []uint64
	// commonPrefix starts every string in fences. The keys omit it.
	commonPrefix string
	// sketch holds, for each row, which 256th of rows it is in.
	sketch []byte
	// An element index has no fences. The rows that contain elements[i] are rows[starts[i]:starts[i+1]].
	elements []value
	starts   []uint32
}

// CountIndexedRows returns the number of rows that the index of target covers.
func (t *Table) CountIndexedRows(target IndexTarget) int {
	if index := t.Indexes.find(target.source.key); index != nil {
		return index.rowCount
	}
	return 0
}

// CountRows returns the number of rows in the column of target.
func (t *Table) CountRows(target IndexTarget) int { return t.Columns[target.source.columnIndex].Len() }

// VisitIndexMemory visits the memory that a search of the scalar indexes reads at random.
func (t *Table) VisitIndexMemory(visit func([]byte)) {
	if list := t.Indexes.list.Load(); list != nil {
		for _, entry := range *list {
			for _, data := range [][]byte{entry.index.values.Data, entry.index.sketch, column.Cast[byte](entry.index.rows), column.Cast[byte](entry.index.fenceKeys)} {
				visit(data)
			}
		}
	}
}

// BuildIndex indexes all rows of the table. It may run concurrently with any other method.
func (t *Table) BuildIndex(target IndexTarget) {
	index := &scalarIndex{source: target.source, values: t.Columns[target.source.columnIndex]}
	index.rowCount = index.values.Len()
	if index.source.key.isElements {
		index.indexElements()
	} else {
		index.indexValues()
	}
	t.Indexes.update(func(list []keyedIndex) []keyedIndex {
		return append(slices.DeleteFunc(list, func(other keyedIndex) bool { return other.key == index.source.key }), keyedIndex{index.source.key, index})
	})
}

func (x *scalarIndex) load(rank int) value { return x.source.load(&x.values, int(x.rows[rank])) }

func (x *scalarIndex) indexValues() {
	if x.source.isInteger() {
		x.rows = sortIntegerRows(&x.values)
	} else {
		x.rows = x.sortRows()
	}
	x.fences = make([]value, 0, len(x.rows)/fenceStride+1)
	for rank := 0; rank < len(x.rows); rank += fenceStride {
		x.fences = append(x.fences, x.load(rank))
	}
	x.indexFences()
	x.sketch = make([]byte, len(x.rows))
	for value, rank := 0, 0; rank < len(x.rows); value++ {
		// getSketchValue is value for the ranks below end.
		for end := ((value+1)*len(x.rows) + 255) / 256; rank < end; rank++ {
			x.sketch[x.rows[rank]] = byte(value)
		}
	}
}

type indexEntry struct {
	value value
	row   uint32
}

func compareEntries(left, right indexEntry) int {
	if order := compareValues(left.value, right.value); order != 0 {
		return order
	}
	return cmp.Compare(left.row, right.row)
}

func (x *scalarIndex) indexElements() {
	var entries []indexEntry
	for row := range x.rowCount {
		if array := x.source.load(&x.values, row); array.kind == kindArray {
			array.forEachElement(func(element value) bool {
				if element.kind != kindNull && element.kind <= kindString {
					entries = append(entries, indexEntry{element.normalize(), uint32(row)})
				}
				return true
			})
		}
	}
	slices.SortFunc(entries, compareEntries)
	entries = slices.Compact(entries)
	x.rows = make([]uint32, len(entries))
	for rank, entry := range entries {
		if x.rows[rank] = entry.row; rank == 0 || entry.value != entries[rank-1].value {
			x.elements, x.starts = append(x.elements, entry.value), append(x.starts, uint32(rank))
		}
	}
	x.starts = append(x.starts, uint32(len(entries)))
}

// findElementRows returns the rows whose array contains element.
func (x *scalarIndex) findElementRows(element value) []uint32 {
	index, found := slices.BinarySearchFunc(x.elements, element, compareValues)
	if !found {
		return nil
	}
	return x.rows[x.starts[index]:x.starts[index+1]]
}

func (x *scalarIndex) sortRows() []uint32 {
	entries := make([]indexEntry, x.rowCount)
	for row := range entries {
		entries[row] = indexEntry{x.source.load(&x.values, row), uint32(row)}
		if entries[row].value.kind > kindString {
			entries[row].value.text = ""
		}
	}
	slices.SortFunc(entries, compareEntries)
	rows := make([]uint32, len(entries))
	for rank := range rows {
		rows[rank] = entries[rank].row
	}
	return rows
}

// sortIntegerRows is a stable radix sort over the bits in which the values differ. Nulls come first.
func sortIntegerRows(values *column.Column) []uint32 {
	const digitBits = 11
	integers := column.Cast[int64](values.Data)
	var result []uint32
	rows := make([]uint32, 0, len(integers))
	for row := range integers {
		if values.IsNull(row) {
			result = append(result, uint32(row))
		} else {
			rows = append(rows, uint32(row))
		}
	}
	if len(rows) == 0 {
		return result
	}
	minimum := slices.Min(integers)
	spread := uint64(slices.Max(integers) - minimum)
	// The pass of a low digit stores the next digit beside the rows, which saves a random read per row.
	const chunkBits = 2 * digitBits
	scratch := make([]uint32, len(rows))
	highDigits := make([]uint16, len(rows))
	for shift := 0; spread>>shift != 0; shift += chunkBits {
		var lowStarts, highStarts [1<<digitBits + 1]uint32
		for _, row := range rows {
			chunk := uint64(integers[row]-minimum) >> shift
			lowStarts[chunk%(1<<digitBits)+1]++
			highStarts[chunk>>digitBits%(1<<digitBits)+1]++
		}
		for digit := range 1 << digitBits {
			lowStarts[digit+1] += lowStarts[digit]
			highStarts[digit+1] += highStarts[digit]
		}
		for _, row := range rows {
			chunk := uint64(integers[row]-minimum) >> shift
			start := &lowStarts[chunk%(1<<digitBits)]
			scratch[*start], highDigits[*start] = row, uint16(chunk>>digitBits%(1<<digitBits))
			*start++
		}
		for index, digit := range highDigits {
			rows[highStarts[digit]] = scratch[index]
			highStarts[digit]++
		}
	}
	if len(result) == 0 {
		return rows
	}
	return append(result, rows...)
}
