package ivf

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"github.com/segue-db/segue/internal/base/paging"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/model/column"
)

// Origins maps each row of a merged index to the member index and the row that it is a copy of.
type Origins struct {
	// An entry is member << shift | row.
	entries []uint32
	shift   uint32
}

// Locate returns the origin of a row of the merged index.
func (o *Origins) Locate(row uint32) (member, memberRow uint32) {
	entry := o.entries[row]
	return entry >> (o.shift % 32), entry & (1<<(o.shift%32) - 1)
}

// CanLocate reports whether Origins can refer to memberCount members of at most maxRowCount rows.
func CanLocate(memberCount, maxRowCount int) bool {
	return bits.Len(uint(memberCount-1))+bits.Len(uint(maxRowCount)) <= 31
}

// NewOrigins maps rowCount rows to row 0 of member 0.
func NewOrigins(rowCount, maxMemberRowCount int) Origins {
	return Origins{paging.Allocate[uint32](rowCount), uint32(bits.Len(uint(maxMemberRowCount)))}
}

// Set stores the origin of a row of the merged index.
func (o *Origins) Set(row, member, memberRow uint32) {
	o.entries[row] = member<<(o.shift%32) | memberRow
}

// Prefetch starts loading what Locate reads.
func (o *Origins) Prefetch(row uint32) { simd.PrefetchValue(&o.entries[row]) }

// Origins returns the origins of an index that MergeIndexes has built.
func (x *Index) Origins() *Origins { return &x.origins }

// ReplaceOrigins returns an index that shares everything else with x.
func (x *Index) ReplaceOrigins(origins Origins) *Index {
	result := *x
	result.origins, result.regions = origins, slices.Clone(x.regions)
	for index, derived := range result.regions {
		if derived.index != nil {
			result.regions[index].index = derived.index.ReplaceOrigins(origins)
		}
	}
	return &result
}

// GetLayout returns the lists and the codes, which the caller must not modify.
func (x *Index) GetLayout() *rabitq.Layout { return &x.layout }

// MergeInput is one member of a merged index.
type MergeInput struct {
	Index   *Index
	Vectors column.Vectors
	// IsDeleted is false for exactly LiveRowCount rows.
	IsDeleted    func(row uint32) bool
	LiveRowCount int
	// HashRow orders the rows of a list. It may be nil to keep the order of the inputs.
	HashRow func(row uint32) uint64
}

// mergedRow is a live row of a MergeInput.
type mergedRow struct {
	hash             uint64
	member, position uint32
}

// rowSorter has the scratch memory of sortRows.
type rowSorter struct {
	sorted []mergedRow
	ends   []uint32
}

// sortRows returns rows by ascending hash, valid until the next call. Estimates and regions sample rows by position, so
// the hits of a search depend on their order, which therefore must not depend on that of the inputs.
func (s *rowSorter) sortRows(rows []mergedRow) []mergedRow {
	// Hashes are uniform, so their high bits give most rows a bucket of their own.
	const maxInsertedRows = 16
	bucketBits := bits.Len(uint(len(rows)))
	s.sorted, s.ends = resize(s.sorted, len(rows)), resize(s.ends, 1<<bucketBits+1)
	sorted, ends, shift, maxBucketRows := s.sorted, s.ends, 64-bucketBits, uint32(0)
	clear(ends)
	for _, row := range rows {
		ends[row.hash>>shift+1]++
	}
	for bucket := range ends[1:] {
		maxBucketRows = max(maxBucketRows, ends[bucket+1])
		ends[bucket+1] += ends[bucket]
	}
	for _, row := range rows {
		sorted[ends[row.hash>>shift]] = row
		ends[row.hash>>shift]++
	}
	if maxBucketRows > maxInsertedRows {
		slices.SortFunc(sorted, func(left, right mergedRow) int { return cmp.Compare(left.hash, right.hash) })
	}
	for index, row := range sorted {
		for ; index > 0 && sorted[index-1].hash > row.hash; index-- {
			sorted[index], sorted[index-1] = sorted[index-1], row
		}
	}
	return sorted
}

// appendListRows appends the live rows of one list.
func appendListRows(rows []mergedRow, inputs []MergeInput, list uint32, checkpoint *preempt.Checkpoint) []mergedRow {
	const rowTime = 100 * time.Nanosecond
	for member, input := range inputs {
		source := &input.Index.layout
		start, end := source.GetListRange(list)
		if checkpoint.ShouldStop(1 + time.Duration(end-start)*rowTime) {
			return nil
		}
		for position := start; position < end; position++ {
			if row := source.GetRow(position); !input.IsDeleted(row) {
				rows = append(rows, mergedRow{uint64(len(rows)), uint32(member), position})
				if input.HashRow != nil {
					rows[len(rows)-1].hash = input.HashRow(row)
				}
			}
		}
	}
	return rows
}

// CountMergeable returns how many of the first inputs fit into one merged index.
func CountMergeable(inputs []MergeInput) int {
	maxRowCount := 0
	for count, input := range inputs {
		maxRowCount = max(maxRowCount, input.Index.RowCount())
		if !CanLocate(count+1, maxRowCount) {
			return count
		}
	}
	return len(inputs)
}

// MergeIndexes copies the codes of the live rows of inputs into one index, in which each list is
// contiguous. The inputs share a codebook and pass CountMergeable. The result aliases none of them.
// It is nil if checkpoint stops.
func MergeIndexes(inputs []MergeInput, checkpoint *preempt.Checkpoint) *Index {
	codebook, rowCount, shift := inputs[0].Index.codebook, 0, 0
	for _, input := range inputs {
		rowCount, shift = rowCount+input.LiveRowCount, max(shift, bits.Len(uint(input.Index.RowCount())))
	}
	layout := rabitq.Layout{
		Offsets: make([]uint32, codebook.ListCount()+1),
		Codes:   paging.Allocate[byte](rabitq.GetCodesSize(rowCount, codebook.Dimension())),
	}
	origins := Origins{paging.Allocate[uint32](rowCount), uint32(shift)}
	if countListRows(layout.Offsets, inputs, checkpoint); checkpoint.Err() != nil {
		return nil
	}
	rowWords := rabitq.GetCodeRowSize(codebook.Dimension()) / 4
	checkpoint.RunRanges(codebook.ListCount(), func(firstList, endList int, checkpoint *preempt.Checkpoint) {
		var rows []mergedRow
		var sorter rowSorter
		for list := uint32(firstList); list < uint32(endList) && checkpoint.Err() == nil; list++ {
			rows = appendListRows(rows[:0], inputs, list, checkpoint)
			for index, row := range sorter.sortRows(rows) {
				if checkpoint.ShouldStop(time.Duration(2 * rowWords)) {
					return
				}
				source, position := &inputs[row.member].Index.layout, layout.Offsets[list]+uint32(index)
				copyCode(layout.Codes, position, source.Codes, row.position, rowWords)
				origins.Set(position, row.member, source.GetRow(row.position))
			}
		}
	})
	if checkpoint.Err() != nil {
		return nil
	}
	merged := newIndex(codebook, layout, rabitq.Refiner{})
	merged.origins = origins
	if slices.ContainsFunc(inputs, func(input MergeInput) bool { return input.Index.CountRegionRows() > 0 }) {
		merged.mergeRegions(inputs)
	}
	return merged
}

// countListRows sets offsets to those of the lists of the live rows of inputs.
func countListRows(offsets []uint32, inputs []MergeInput, checkpoint *preempt.Checkpoint) {
	const rowTime = 3 * time.Nanosecond
	checkpoint.RunRanges(len(offsets)-1, func(firstList, endList int, checkpoint *preempt.Checkpoint) {
		for _, input := range inputs {
			source := &input.Index.layout
			for list := uint32(firstList); list < uint32(endList); list++ {
				start, end := source.GetListRange(list)
				if checkpoint.ShouldStop(1 + time.Duration(end-start)*rowTime) {
					return
				}
				for position := start; position < end; position++ {
					if !input.IsDeleted(source.GetRow(position)) {
						offsets[list+1]++
					}
				}
			}
		}
	})
	for list := range len(offsets) - 1 {
		offsets[list+1] += offsets[list]
	}
}

func copyCode(target []byte, targetPosition uint32, source []byte, sourcePosition uint32, rowWords int) {
	to := column.Cast[uint32](target)[simd.GetRowOffset(targetPosition, rowWords):]
	from := column.Cast[uint32](source)[simd.GetRowOffset(sourcePosition, rowWords):]
	for word := 0; word < rowWords*simd.GroupRows; word += simd.GroupRows {
		to[word] = from[word]
	}
}

// mergeRegions builds the regions of a merged index. It reads only the vectors of their rows.
func (x *Index) mergeRegions(inputs []MergeInput) {
	builder := regionBuilder{source: Source{Index: x}, trainsLists: true}
	for _, input := range inputs {
		builder.source.Members = append(builder.source.Members, Member{vectors: input.Vectors})
	}
	builder.buildRegions(x)
	var largeRows []uint32
	for row := range uint32(x.RowCount()) {
		member, memberRow := x.origins.Locate(row)
		if bitmap := inputs[member].Index.largeRows; bitmap != nil && testBit(bitmap, memberRow) {
			largeRows = append(largeRows, row)
		}
	}
	builder.buildLargeRegions(largeRows)
}

// Member is what a search reads of the source that a merged index has copied.
type Member struct {
	// refiner has no rows unless it can be addressed by row.
	refiner rabitq.Refiner
	vectors column.Vectors
	// page is the only page of vectors, or nil. It saves a cache miss for each member.
	page []byte
}

// NewMember describes a source with an Index.
func NewMember(source *Source) Member {
	member := Member{vectors: source.Vectors}
	if len(source.Vectors.Pages) == 1 {
		member.page = source.Vectors.Pages[0]
	}
	if source.isRefinable() {
		member.refiner = source.Index.refiner
	}
	return member
}

func (m *Member) getStoredVector(row uint32) []byte {
	if m.page == nil {
		return m.vectors.Bytes(int(row))
	}
	return m.page[int(row)*int(m.vectors.RowBytes):][:m.vectors.RowBytes]
}

// maxPrefetchedMembers bounds the work of prefetchMembers.
const maxPrefetchedMembers = 32

// prefetchMembers overlaps the cache misses that the first use of each member would have.
func (s *Source) prefetchMembers() {
	simd.PrefetchValues(s.Members[:min(len(s.Members), maxPrefetchedMembers)])
}

func (s *Source) prefetchOrigin(row uint32) {
	if s.Members != nil {
		s.Index.origins.Prefetch(row)
	}
}

func (s *Source) getStoredVector(row uint32) []byte {
	if s.Members == nil {
		return s.Vectors.Bytes(int(row))
	}
	member, memberRow := s.Index.origins.Locate(row)
	return s.Members[member].getStoredVector(memberRow)
}

// decodeRow returns the components of a row, as column.Encoding.Decode does.
func (s *Source) decodeRow(row uint32, buffer *[]float32) []float32 {
	if s.Members == nil {
		return s.Vectors.DecodeRow(int(row), buffer)
	}
	member, memberRow := s.Index.origins.Locate(row)
	return s.Members[member].vectors.DecodeRow(int(memberRow), buffer)
}

// prefetchRow sets stored to the refined form of a row if it has one, or else to its vector, and starts loading that.
// position matters only for an Index that is not merged.
func (s *Source) prefetchRow(stored *storedRow, row, position uint32) {
	var refiner *rabitq.Refiner
	switch {
	case s.regionRows != nil || s.Index == nil:
	case s.Members != nil:
		member, memberRow := s.Index.origins.Locate(row)
		refiner, position = &s.Members[member].refiner, memberRow
	default:
		refiner = &s.Index.refiner
	}
	if stored.isRefined = refiner != nil && refiner.HasRows(); stored.isRefined {
		stored.data = refiner.GetRow(position)
	} else {
		stored.data = s.getStoredVector(row)
	}
	prefetchData(stored.data)
}

// isRefinable reports whether prefetchRow can take a row as its position, and finds a refined form for some.
func (s *Source) isRefinable() bool {
	if s.regionRows != nil {
		return false
	}
	if s.Members != nil {
		return slices.ContainsFunc(s.Members, func(member Member) bool { return member.refiner.HasRows() })
	}
	return s.Index != nil && s.Index.refiner.HasRows() && len(s.Index.layout.Rows) == 0
}
