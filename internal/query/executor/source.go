package executor

import (
	"math/bits"
	"slices"

	"github.com/segue-db/segue/internal/query/nodeindex"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/ivf"
)

// source is the live rows of one part, or of one merged index, that match one request.
type source struct {
	executor *executor
	// Either part is set, or merged, its origins, and the part of each of its members that the request reads.
	part        *shard.Part
	merged      *nodeindex.Merged
	origins     *ivf.Origins
	memberParts []*shard.Part
	// liveRowCount is an estimate for a merged index.
	rowCount, liveRowCount int
	hasDeadRows            bool

	selection filter.Selection
	// rows caches the matching rows if hasRows is set. They are in ascending order if hasKeys is set.
	rows    []uint32
	hasRows bool
	// hasKeys is set if the request lists its keys. Then rows is the only complete form of the filter.
	hasKeys bool
	// estimate caches EstimateCount, or is -1.
	estimate int
}

var (
	_ ivf.ScanningFilter = (*source)(nil)
	_ ivf.OrderedFilter  = (*source)(nil)
)

// maxPooledRows bounds the scratch memory that a pooled executor keeps per source.
const maxPooledRows = 1 << 14

// maxPrefetchedRows keeps prefetched lines in the cache until they are read.
const maxPrefetchedRows = 4096

func (s *source) reset() {
	s.selection.Reset()
	if cap(s.rows) > maxPooledRows {
		s.rows = nil
	}
	clear(s.memberParts)
	*s = source{selection: s.selection, rows: s.rows[:0], memberParts: s.memberParts[:0]}
}

// locateRow returns the part that stores row, and the row in it. The part is nil if the row's
// segment is in no view of the request.
func (s *source) locateRow(row uint32) (*shard.Part, uint32) {
	if s.part != nil {
		return s.part, row
	}
	member, memberRow := s.origins.Locate(row)
	return s.memberParts[member], memberRow
}

func (s *source) getVectors(columnIndex int) *ivf.Source {
	if s.merged != nil {
		return &s.merged.Source
	}
	return &s.part.Vectors[columnIndex]
}

func (s *source) isLive(row uint32) bool {
	part, partRow := s.locateRow(row)
	return part != nil && !part.IsDeleted(partRow)
}

// Matches reports whether row is live and matches the filter.
func (s *source) Matches(row uint32) bool {
	return int(row) < s.rowCount && s.isLive(row) && s.matchesLiveRow(row)
}

func (s *source) matchesLiveRow(row uint32) bool {
	if s.hasKeys {
		_, found := slices.BinarySearch(s.rows, row)
		return found
	}
	return s.selection.Matches(row)
}

// MatchRows implements ivf.IndexedFilter. Each loop leaves the cache misses of its rows independent of each other.
func (s *source) MatchRows(rows []uint32) (mask uint64) {
	if !s.hasKeys && s.executor.program == nil {
		return s.maskLiveRows(rows)
	}
	for _, row := range rows {
		s.selection.PrefetchRow(row)
	}
	mask = s.maskLiveRows(rows)
	for rest := mask; rest != 0; rest &= rest - 1 {
		if index := bits.TrailingZeros64(rest); !s.matchesLiveRow(rows[index]) {
			mask &^= 1 << index
		}
	}
	return mask
}

// MatchCandidates implements ivf.IndexedFilter.
func (s *source) MatchCandidates(rows []uint32) uint64 {
	if s.hasKeys || s.selection.AreCandidatesExact() {
		return s.maskLiveRows(rows)
	}
	return s.MatchRows(rows)
}

func (s *source) maskLiveRows(rows []uint32) (mask uint64) {
	for index, row := range rows {
		if s.isLive(row) {
			mask |= 1 << (index % 64)
		}
	}
	return mask
}

// PrefetchRow starts loading what Matches reads.
func (s *source) PrefetchRow(row uint32) {
	s.prefetchDelete(row)
	s.selection.PrefetchRow(row)
}

func (s *source) prefetchDelete(row uint32) {
	if part, partRow := s.locateRow(row); part != nil {
		part.PrefetchDelete(partRow)
	}
}

// EstimateCount assumes that deletes are independent of the filter.
func (s *source) EstimateCount() int {
	if s.hasRows {
		return len(s.rows)
	}
	if s.estimate < 0 {
		s.estimate = (s.selection.EstimateCount()*s.liveRowCount + s.rowCount - 1) / s.rowCount
	}
	return s.estimate
}

// EstimateScannedRows returns the number of rows that AppendRows evaluates the filter on.
func (s *source) EstimateScannedRows() int {
	if s.hasRows {
		return 0
	}
	return s.selection.EstimateScannedRows()
}

// EstimateCandidateCount implements ivf.IndexedFilter.
func (s *source) EstimateCandidateCount() int {
	if s.hasKeys {
		return len(s.rows)
	}
	return s.selection.EstimateCandidateCount()
}

// AppendCandidates implements ivf.IndexedFilter. The candidates include deleted rows.
func (s *source) AppendCandidates(rows []uint32) []uint32 {
	if s.hasKeys {
		return append(rows, s.rows...)
	}
	return s.selection.AppendCandidates(rows)
}

// EstimateListedRows implements ivf.IndexedFilter.
func (s *source) EstimateListedRows() int {
	if s.hasKeys {
		return len(s.rows)
	}
	return s.selection.EstimateListedRows()
}

// EstimateMaskedCount implements ivf.IndexedFilter.
func (s *source) EstimateMaskedCount() int {
	if s.hasKeys {
		return -1
	}
	return s.selection.EstimateMaskedCount()
}

// MaskRows implements ivf.IndexedFilter. The masks include deleted rows.
func (s *source) MaskRows(first, end uint32) []uint64 { return s.selection.MaskRows(first, end) }

// PrefetchMasks implements ivf.IndexedFilter.
func (s *source) PrefetchMasks(first, end uint32) { s.selection.PrefetchMasks(first, end) }

// SelectBuckets implements ivf.OrderedFilter.
func (s *source) SelectBuckets() (selection ivf.BucketSelection, isFound bool) {
	sketch, buckets, rowCount := s.selection.FindLeadingBuckets()
	if sketch == nil {
		return selection, false
	}
	selection = ivf.BucketSelection{Buckets: buckets, RowCount: rowCount, Codes: nodeindex.GetOrderedCodes(sketch)}
	if selection.HasRanks = s.selection.HasCandidateRanks(); selection.HasRanks {
		selection.FirstRank, selection.EndRank = s.selection.FindCandidateRanks()
	}
	return selection, true
}

// AppendCandidateRanks implements ivf.OrderedFilter.
func (s *source) AppendCandidateRanks(ranks []uint32) []uint32 {
	return s.selection.AppendCandidateRanks(ranks)
}

// AppendRows appends the matching rows.
func (s *source) AppendRows(rows []uint32) []uint32 { return append(rows, s.findRows()...) }

func (s *source) findRows() []uint32 {
	if !s.hasRows {
		s.rows, s.hasRows = s.appendLiveRows(s.rows), true
	}
	return s.rows
}

// appendLiveRows evaluates the filter into buffer, which is empty.
func (s *source) appendLiveRows(buffer []uint32) []uint32 {
	rows, liveCount := s.selection.AppendRows(buffer), 0
	s.selection.VerifyReads()
	if !s.hasDeadRows {
		return rows
	}
	if s.merged != nil && len(rows) <= maxPrefetchedRows {
		// The loop below would wait for each of these in turn.
		for _, row := range rows {
			s.origins.Prefetch(row)
		}
		for _, row := range rows {
			s.prefetchDelete(row)
		}
	}
	for _, row := range rows {
		if rows[liveCount] = row; s.isLive(row) {
			liveCount++
		}
	}
	return rows[:liveCount]
}
