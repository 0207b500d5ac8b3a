package ivf

import (
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/model/column"
)

// prefetchGroups is how many groups are loading while one is scored.
const prefetchGroups = 2

// scoreBlock is the range of lists from a block's first row to the end of its group.
type scoreBlock struct{ start, end uint32 }

// listScorer scores the lists of the best groups for one vector.
type listScorer struct {
	table  *groupTable
	biases *scoreBiases
	vector simd.NibbleQuery
	// centerScores is empty until the centers are scored.
	centerScores   []float32
	minCenterScore float32

	// coveredGroups is the bitmap of the groups that need no more scoring. It has coveredGroupCount
	// groups with coveredListCount lists.
	coveredGroups                       []uint64
	coveredGroupCount, coveredListCount int
	// scores holds the rows of groups, in that order, and blocks has their lists.
	groups   []int
	blocks   []scoreBlock
	scores   []float32
	minScore float32
	masks    []uint64
}

// resetScorer must be followed by setCodes before any scoring.
func (s *listScorer) resetScorer(table *groupTable, biases *scoreBiases) {
	s.table, s.biases, s.minScore, s.minCenterScore = table, biases, infinity, infinity
	s.centerScores, s.groups, s.blocks, s.scores = s.centerScores[:0], s.groups[:0], s.blocks[:0], s.scores[:0]
	s.coveredGroups, s.coveredGroupCount, s.coveredListCount = resetBitmap(s.coveredGroups, len(biases.groups)), 0, 0
}

// setCodes retains codes. The vector is scale times codes.
func (s *listScorer) setCodes(codes []int8, scale float32) {
	var sum int32
	for _, code := range codes {
		sum += int32(code)
	}
	s.vector = simd.NibbleQuery{Codes: codes, Sum: float32(sum), Multiplier: -2 * scale}
	s.centerScores = resize(s.centerScores, len(s.biases.centerTiles)*simd.TileRows)
}

func (s *listScorer) scoreCenterTile(tile int) {
	scores := (*[simd.TileRows]float32)(s.centerScores[tile*simd.TileRows:])
	s.minCenterScore = min(
		s.minCenterScore,
		s.biases.centerTiles[tile].Score(s.vector.Codes, s.vector.Multiplier, scores),
	)
}

func (s *listScorer) coverGroup(group int) {
	start, end := s.table.getGroupLists(group)
	setBit(s.coveredGroups, uint32(group))
	s.coveredGroupCount, s.coveredListCount = s.coveredGroupCount+1, s.coveredListCount+int(end-start)
}

// scoreGroups covers at least the groupCount best groups. The centers must be scored.
func (s *listScorer) scoreGroups(groupCount int) {
	firstIndex := len(s.groups)
	s.selectLowest(s.centerScores[:len(s.biases.groups)], s.minCenterScore, groupCount)
	for word, mask := range s.masks {
		for mask &^= s.coveredGroups[word]; mask != 0; mask &= mask - 1 {
			group := 64*word + bits.TrailingZeros64(mask)
			s.coverGroup(group)
			s.groups = append(s.groups, group)
		}
	}
	s.appendScores(s.groups[firstIndex:])
}

// rescoreGroups replaces scores with the rows of groups, which ends the ranking of the lists.
func (s *listScorer) rescoreGroups(groups []int) {
	s.blocks, s.scores = s.blocks[:0], s.scores[:0]
	s.appendScores(groups)
}

func (s *listScorer) appendScores(added []int) {
	for index := range min(prefetchGroups, len(added)) {
		s.prefetchGroup(added[index])
	}
	for index, group := range added {
		if index+prefetchGroups < len(added) {
			s.prefetchGroup(added[index+prefetchGroups])
		}
		for start, end := s.table.getGroupLists(group); start < end; start += simd.NibbleBlockRows {
			s.blocks = append(s.blocks, scoreBlock{start, end})
		}
		firstRow, rowCount := s.table.getGroupRows(group)
		offset := len(s.scores)
		s.scores = slices.Grow(s.scores, rowCount+64)[:offset+rowCount]
		base := s.centerScores[group] - s.biases.groups[group]
		s.minScore = min(
			s.minScore,
			s.table.offsets.Score(firstRow, &s.vector, base, s.biases.rows[firstRow:], s.scores[offset:]),
		)
	}
}

func (s *listScorer) prefetchGroup(group int) {
	firstRow, rowCount := s.table.getGroupRows(group)
	s.table.offsets.PrefetchRows(firstRow, rowCount)
	simd.Prefetch(column.Cast[byte](s.biases.rows[firstRow : firstRow+rowCount]))
}

// getList returns the list of scores[index], unless that is padding.
func (s *listScorer) getList(index int) (list uint32, isList bool) {
	block := s.blocks[uint(index)/simd.NibbleBlockRows]
	list = block.start + uint32(index)%simd.NibbleBlockRows
	return list, list < block.end
}

// maskAtMost sets masks to the values that are not greater than threshold, and returns their count.
// The capacity of values reaches a multiple of 64.
func (s *listScorer) maskAtMost(values []float32, threshold float32) int {
	s.masks = resize(s.masks, (len(values)+63)/64)
	count := simd.MaskAtMost(values[:64*len(s.masks)], s.masks, threshold)
	last := &s.masks[len(s.masks)-1]
	excess := *last &^ (math.MaxUint64 >> (64*len(s.masks) - len(values)))
	*last ^= excess
	return count - bits.OnesCount64(excess)
}

// selectLowest sets masks to at least the count lowest values, and usually under an eighth more. low is
// the lowest value. A bisection pass costs under 1 ns per 32 values.
func (s *listScorer) selectLowest(values []float32, low float32, count int) {
	high := findHighValue(values, low)
	if !simd.IsFinite(high-low) || s.maskAtMost(values, high) < count {
		s.maskAtMost(values, infinity)
		return
	}
	for range 20 {
		middle := low + (high-low)/2
		switch selected := s.maskAtMost(values, middle); {
		case selected < count:
			low = middle
		case selected <= count+count/8:
			return
		default:
			high = middle
		}
	}
	s.maskAtMost(values, high)
}

// findHighValue returns the highest of low and a sample of values, which is robust against one outlier.
func findHighValue(values []float32, low float32) float32 {
	for index := 0; index < len(values); index += len(values)/24 + 1 {
		if value := values[index]; value > low && value != infinity {
			low = value
		}
	}
	return low
}

// findBestList returns the scored list with the lowest score.
func (s *listScorer) findBestList() uint32 {
	s.maskAtMost(s.scores, s.minScore)
	for index := range iterateBits(s.masks) {
		if list, isList := s.getList(index); isList {
			return list
		}
	}
	// The scores have overflowed.
	return 0
}

func iterateBits(bitmap []uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		for word, mask := range bitmap {
			for ; mask != 0; mask &= mask - 1 {
				if !yield(64*word + bits.TrailingZeros64(mask)) {
					return
				}
			}
		}
	}
}
