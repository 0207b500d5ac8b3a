package filter

import (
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
	// Verifier is nil for rows on the heap.
	Verifier Verifier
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
	case *textMatch:
		return typed.elements
	case *patternMatch:
		if !typed.negated && getPatternPrefix(typed.pattern) != "" {
			subject = typed.subject
		}
	}
	source, _ := subject.(*reference)
	return source
}

// scalarIndex is a permutation of a prefix of the rows, which uses 5.6 bytes per row, or at most 7.3 with a
// dictionary. An element index lists a row once for each distinct scalar element of its array instead.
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
	// The last of keyLevels holds getSortKey of each fence, and each other one every keyStride-th key of the next.
	keyLevels [][]uint64
	// commonPrefix starts every string in fences. The keys omit it.
	commonPrefix string
	// The fences of an index with a dictionary are its entries. The rows of dictionary[i] are rows[starts[i]:starts[i+1]].
	// An element index always has one, and no fences.
	dictionary []value
	starts     []uint32
	sketch
}

// CountIndexedRows returns the number of rows that the index of target covers.
func (t *Table) CountIndexedRows(target IndexTarget) int {
	if index := t.Indexes.find(target.source.key); index != nil {
		return index.rowCount
	}
	return 0
}

// CountRows returns the number of rows in the column of target.
func (t *Table) CountRows(target IndexTarget) int {
	if target.source.columnIndex >= len(t.Columns) {
		// The field was added after the table was made.
		return 0
	}
	return t.Columns[target.source.columnIndex].Len()
}

// VisitIndexMemory visits the memory that a search of the scalar indexes reads at random.
func (t *Table) VisitIndexMemory(visit func([]byte)) {
	if list := t.Indexes.list.Load(); list != nil {
		for _, entry := range *list {
			for _, data := range [][]byte{entry.index.values.Data, entry.index.buckets, column.Cast[byte](entry.index.rows), column.Cast[byte](entry.index.getFenceKeys())} {
				visit(data)
			}
		}
	}
}

func (x *scalarIndex) load(rank int) value { return x.source.load(&x.values, int(x.rows[rank])) }

// findElementSpan returns the rows whose array contains element.
func (x *scalarIndex) findElementSpan(element value) span {
	entry, found := slices.BinarySearchFunc(x.dictionary, element, compareValues)
	if !found {
		return span{index: x}
	}
	return span{x, int(x.starts[entry]), int(x.starts[entry+1])}
}
