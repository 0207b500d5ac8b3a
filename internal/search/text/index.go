package text

import (
	"encoding/binary"
	"iter"
	"math"
	"math/bits"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

const (
	// blockPostings is the number of postings that share one bound.
	blockPostings = 64
	// byteTime is the work of indexing one byte of a value, for a Checkpoint.
	byteTime = 10 * time.Nanosecond
)

// Posting states that a row has a term.
type Posting struct {
	Row uint32
	// payload is the bits of a sparse vector's value. For a text, its low half is the term's frequency, and its high half
	// the row's length. A text has at most 65,535 bytes, so both fit.
	payload uint32
}

// postingBlock describes blockPostings consecutive postings of a term, or its last ones.
type postingBlock struct {
	lastRow   uint32
	maxImpact float32
}

// postingList is the postings of one term, by ascending row.
type postingList struct {
	postings []Posting
	// blocks is empty for a growing index.
	blocks []postingBlock
	// maxImpact is at least the impact of each posting.
	maxImpact float32
}

// Index is the inverted index of a column of texts or of sparse vectors. That of BuildIndex is immutable. That of
// NewGrowingIndex gains rows through one goroutine's AppendRows, while others read any prefix of its rows.
type Index struct {
	isText bool
	// mutex guards the fields below if reader is set.
	mutex sync.RWMutex
	// termIDs is nil in an immutable index.
	termIDs map[string]uint32
	// lengthSums[row] is the number of terms in the texts before row. It has an entry more than the index has rows.
	lengthSums []uint64

	// These are set in a growing index. lists is indexed by term ID.
	reader *rowReader
	lists  []postingList
	// grownBytes is about the memory of lists, of the dictionary and of lengthSums.
	grownBytes atomic.Int64

	// These are set in an immutable index. terms is indexed by term ID, and has a last entry for the ends.
	terms    []termEntry
	postings []Posting
	blocks   []postingBlock
	// names has the terms in the order of their IDs. slots is a hash table of term ID + 1, with linear probing.
	names []byte
	slots []uint32
	// verifyBytes is set by MoveArrays.
	verifyBytes func(data []byte)
	// averageLength is the one to which the impacts of texts refer.
	averageLength float32
}

type termEntry struct {
	firstPosting, firstNameByte int
	firstBlock                  uint32
	maxImpact                   float32
}

// termPosting is a posting without its row.
type termPosting struct{ termID, payload uint32 }

// rowReader converts values to postings, and adds their terms to an index.
type rowReader struct {
	// analyzer is nil for sparse vectors.
	analyzer *Analyzer
	// slots[termID] is the index of the term in the result of readRow, if that entry has the term.
	slots []uint32
	// recentTokens is a direct-mapped cache that saves the filters and the dictionary for frequent short tokens.
	recentTokens []tokenEntry
}

type tokenEntry struct {
	// key has the bytes of a token, and their count in its last byte.
	key [2]uint64
	// termID is removedTerm if a filter removes the token.
	termID       uint32
	hasFragments bool
}

const (
	removedTerm = math.MaxUint32
	// The sizes of rowReader.recentTokens.
	growingTokenEntries, maxTokenEntries = 1 << 11, 1 << 15
)

// findTermID adds the term of token to x if it is new.
func (r *rowReader) findTermID(x *Index, token []byte) (termID uint32, hasFragments bool) {
	var entry *tokenEntry
	var padded [16]byte
	if len(token) < len(padded) {
		padded[len(padded)-1] = byte(copy(padded[:], token))
		key := [2]uint64{binary.LittleEndian.Uint64(padded[:]), binary.LittleEndian.Uint64(padded[8:])}
		slot, _ := bits.Mul64((key[0]^key[1]>>32^key[1]<<32)*0x9e3779b97f4a7c15, uint64(len(r.recentTokens)))
		if entry = &r.recentTokens[slot]; entry.key == key {
			return entry.termID, entry.hasFragments
		}
		entry.key = key
	}
	termID, hasFragments = removedTerm, r.analyzer.hasFragments(token)
	if term := r.analyzer.filterToken(token); len(term) > 0 {
		termID = x.ensureTermID(term)
	}
	if entry != nil {
		entry.termID, entry.hasFragments = termID, hasFragments
	}
	return termID, hasFragments
}

func newIndex(analyzer *seguepb.Analyzer, tokenEntryCount int) (*Index, *rowReader) {
	reader := &rowReader{}
	if analyzer != nil {
		reader.analyzer, reader.recentTokens = NewAnalyzer(analyzer), make([]tokenEntry, tokenEntryCount)
	}
	return &Index{isText: analyzer != nil, termIDs: map[string]uint32{}, lengthSums: []uint64{0}}, reader
}

func (x *Index) ensureTermID(term []byte) uint32 {
	termID, isKnown := x.termIDs[string(term)]
	if !isKnown {
		termID = uint32(len(x.termIDs))
		x.termIDs[string(term)] = termID
	}
	return termID
}

// readRow sets postings to those of the next row of x. A null has an empty value.
func (r *rowReader) readRow(postings []termPosting, x *Index, value []byte) []termPosting {
	postings = postings[:0]
	length := uint32(0)
	if r.analyzer == nil {
		for index, element := range schema.ListSparseElements(value) {
			if term := encodeSparseIndex(index); element > 0 {
				postings = append(postings, termPosting{x.ensureTermID(term[:]), math.Float32bits(element)})
			}
		}
	} else {
		for token := range r.analyzer.listTokens(value) {
			termID, hasFragments := r.findTermID(x, token)
			if termID != removedTerm {
				postings = r.countTerm(postings, termID)
				length++
			}
			if hasFragments {
				postings = r.countFragments(postings, x, token)
			}
		}
		for index := range postings {
			postings[index].payload |= length << 16
		}
	}
	x.lengthSums = append(x.lengthSums, x.lengthSums[len(x.lengthSums)-1]+uint64(length))
	return postings
}

// countTerm adds one occurrence to the postings of a row.
func (r *rowReader) countTerm(postings []termPosting, termID uint32) []termPosting {
	if int(termID) == len(r.slots) {
		r.slots = append(r.slots, 0)
	}
	if slot := int(r.slots[termID]); slot >= len(postings) || postings[slot].termID != termID {
		r.slots[termID], postings = uint32(len(postings)), append(postings, termPosting{termID, 0})
	}
	postings[r.slots[termID]].payload++
	return postings
}

// countFragments adds the fragments of token to the postings of its row. They do not count in its length.
func (r *rowReader) countFragments(postings []termPosting, x *Index, token []byte) []termPosting {
	for term := range r.analyzer.listFragmentTerms(token) {
		postings = r.countTerm(postings, x.ensureTermID(GetFragmentTerm(term)))
	}
	return postings
}

func encodeSparseIndex(index uint32) (term [4]byte) {
	binary.LittleEndian.PutUint32(term[:], index)
	return term
}

// ConvertSparseVector returns the query of a valid sparse vector.
func ConvertSparseVector(vector []byte) *seguepb.SparseQuery {
	query := &seguepb.SparseQuery{}
	for index, value := range schema.ListSparseElements(vector) {
		if term := encodeSparseIndex(index); value > 0 {
			query.Terms, query.Weights = append(query.Terms, term[:]), append(query.Weights, value)
		}
	}
	return query
}

// BuildIndex indexes the texts of values with analyzer, or their sparse vectors if that is nil. The index does not alias
// values. It is nil if checkpoint has stopped.
func BuildIndex(analyzer *seguepb.Analyzer, values *column.Column, checkpoint *preempt.Checkpoint) *Index {
	// Chunks avoid the copies of one growing slice.
	const chunkPostings = 1 << 16
	x, reader := newIndex(analyzer, min(1+len(values.Data)/8, maxTokenEntries))
	x.lengthSums = slices.Grow(x.lengthSums, values.Len())
	var rowPostings []termPosting
	var termCounts []int
	chunks, rowCounts := [][]termPosting{nil}, make([]uint32, values.Len())
	for row := range rowCounts {
		if checkpoint.ShouldStop(byteTime * time.Duration(1+len(values.Bytes(row)))) {
			return nil
		}
		rowPostings = reader.readRow(rowPostings, x, values.Bytes(row))
		if len(chunks[len(chunks)-1]) >= chunkPostings {
			chunks = append(chunks, make([]termPosting, 0, chunkPostings+chunkPostings/16))
		}
		chunks[len(chunks)-1], rowCounts[row] = append(chunks[len(chunks)-1], rowPostings...), uint32(len(rowPostings))
		termCounts = append(termCounts, make([]int, len(x.termIDs)-len(termCounts))...)
		for _, posting := range rowPostings {
			termCounts[posting.termID]++
		}
	}
	x.terms = make([]termEntry, len(termCounts)+1)
	nextPostings := termCounts
	for termID, count := range termCounts {
		entry, blockCount := x.terms[termID], uint32((count+blockPostings-1)/blockPostings)
		x.terms[termID+1] = termEntry{
			firstPosting: entry.firstPosting + count,
			firstBlock:   entry.firstBlock + blockCount,
		}
		nextPostings[termID] = entry.firstPosting
	}
	if !x.buildDictionary(checkpoint) {
		return nil
	}
	x.postings = make([]Posting, x.terms[len(termCounts)].firstPosting)
	for row, count := range rowCounts {
		if checkpoint.ShouldStop(byteTime * time.Duration(1+count)) {
			return nil
		}
		if len(chunks[0]) == 0 && count > 0 {
			chunks = chunks[1:]
		}
		for _, posting := range chunks[0][:count] {
			x.postings[nextPostings[posting.termID]] = Posting{uint32(row), posting.payload}
			nextPostings[posting.termID]++
		}
		chunks[0] = chunks[0][count:]
	}
	x.averageLength = ComputeAverageLength(x.lengthSums[values.Len()], uint64(values.Len()))
	return x.computeImpacts(checkpoint)
}

// computeImpacts returns x, or nil if checkpoint has stopped.
func (x *Index) computeImpacts(checkpoint *preempt.Checkpoint) *Index {
	termCount := len(x.terms) - 1
	x.blocks = make([]postingBlock, 0, x.terms[termCount].firstBlock)
	for termID := range termCount {
		entry := &x.terms[termID]
		for block := range slices.Chunk(x.postings[entry.firstPosting:x.terms[termID+1].firstPosting], blockPostings) {
			if checkpoint.ShouldStop(2 * time.Duration(len(block))) {
				return nil
			}
			impact := float32(0)
			for _, posting := range block {
				impact = max(impact, x.computeImpact(posting.payload))
			}
			x.blocks = append(x.blocks, postingBlock{block[len(block)-1].Row, impact})
			entry.maxImpact = max(entry.maxImpact, impact)
		}
	}
	return x
}

// computeImpact returns a number by which the postings of a term are ordered: the value of a sparse vector, or a
// text's frequency divided by its length normalization under DefaultB.
func (x *Index) computeImpact(payload uint32) float32 {
	if !x.isText {
		return math.Float32frombits(payload)
	}
	return float32(payload&math.MaxUint16) / (1 - DefaultB + DefaultB*float32(payload>>16)/x.averageLength)
}

// NewGrowingIndex returns an index without rows. analyzer is nil for sparse vectors.
func NewGrowingIndex(analyzer *seguepb.Analyzer) *Index {
	// The mean length is not known yet. Any value gives valid bounds.
	const assumedLength = 16
	x, reader := newIndex(analyzer, 1)
	x.reader, x.averageLength = reader, assumedLength
	return x
}

// AppendRows indexes the rows of values that a growing index lacks.
func (x *Index) AppendRows(values *column.Column) {
	var postings []termPosting
	for row := len(x.lengthSums) - 1; row < values.Len(); row++ {
		x.mutex.Lock()
		postings = x.reader.readRow(postings, x, values.Bytes(row))
		newTermCount := len(x.termIDs) - len(x.lists)
		x.lists = append(x.lists, make([]postingList, newTermCount)...)
		x.grownBytes.Add(int64(newTermCount*growingTermBytes + len(postings)*growingPostingBytes + rowBytes))
		for _, posting := range postings {
			list := &x.lists[posting.termID]
			list.postings = append(list.postings, Posting{uint32(row), posting.payload})
			list.maxImpact = max(list.maxImpact, x.computeImpact(posting.payload))
		}
		x.mutex.Unlock()
		x.reader.growTokenCache(len(x.lists))
	}
}

// growTokenCache keeps the cache of a growing index proportional to its terms, because a node can have thousands of them.
func (r *rowReader) growTokenCache(termCount int) {
	if r.analyzer != nil && len(r.recentTokens) < min(termCount, growingTokenEntries) {
		r.recentTokens = make([]tokenEntry, min(2*termCount, growingTokenEntries))
	}
}

// CountGrownBytes returns about the memory of a growing index. The index may be nil.
func (x *Index) CountGrownBytes() int {
	if x == nil {
		return 0
	}
	return int(x.grownBytes.Load())
}

// findList returns the postings of term in the first rowCount rows.
func (x *Index) findList(term []byte, rowCount int) postingList {
	if x.reader == nil {
		return x.findStoredList(term)
	}
	var list postingList
	x.mutex.RLock()
	if termID, isKnown := x.termIDs[string(term)]; isKnown {
		list = x.lists[termID]
	}
	x.mutex.RUnlock()
	list.postings = list.postings[:sort.Search(len(list.postings), func(index int) bool {
		return int(list.postings[index].Row) >= rowCount
	})]
	return list
}

func (x *Index) getList(termID uint32) postingList {
	entry, next := &x.terms[termID], &x.terms[termID+1]
	return postingList{
		x.postings[entry.firstPosting:next.firstPosting],
		x.blocks[entry.firstBlock:next.firstBlock],
		entry.maxImpact,
	}
}

// FindPostings returns the postings of term in the first rowCount rows, by ascending row. VerifyPostings must follow
// a read of them.
func (x *Index) FindPostings(term []byte, rowCount int) []Posting {
	return x.findList(term, rowCount).postings
}

// ListTerms returns the terms of a result of BuildIndex with their postings, in no particular order.
func (x *Index) ListTerms() iter.Seq2[string, []Posting] {
	return func(yield func(string, []Posting) bool) {
		for termID := range uint32(len(x.terms) - 1) {
			if !yield(string(x.getName(termID)), x.getList(termID).postings) {
				return
			}
		}
	}
}

// GetLengthSums returns, for each row of the index and for its end, the number of terms in the texts before it.
func (x *Index) GetLengthSums() []uint64 {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	return x.lengthSums
}
