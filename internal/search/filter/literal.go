package filter

import (
	"bytes"
	"math/bits"
	"time"

	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/model/schema"
)

// literalScanRatio is the number of rows that a literalTest scans in the time of one call of Matches.
const literalScanRatio = 8

// literalTest passes the rows of a string column that contain a part of a like pattern. It searches the bytes of
// consecutive rows at once.
type literalTest struct {
	columnIndex int
	literal     []byte
}

// findLiteralTest returns the test of the first conjunct of root that has one, or nil.
func findLiteralTest(root predicate) *literalTest {
	for _, conjunct := range getConjuncts(root) {
		match, isMatch := conjunct.(*patternMatch)
		if !isMatch || match.negated {
			continue
		}
		source, isReference := match.subject.(*reference)
		literal := findLongestLiteral(match.pattern)
		if isReference && source.dataType == schema.TypeString && len(literal) > 0 {
			return &literalTest{source.columnIndex, literal}
		}
	}
	return nil
}

// findLongestLiteral returns the longest run of pattern that has no wildcard, without its escapes.
func findLongestLiteral(pattern string) (longest []byte) {
	var literal []byte
	for offset := 0; offset < len(pattern); offset++ {
		if pattern[offset] == '%' || pattern[offset] == '_' {
			literal = nil
			continue
		}
		if pattern[offset] == '\\' && offset+1 < len(pattern) {
			offset++
		}
		if literal = append(literal, pattern[offset]); len(literal) > len(longest) {
			longest = literal
		}
	}
	return longest
}

// narrowMasks clears the bits of the rows [first, end) that do not contain the literal.
func (t *literalTest) narrowMasks(e *evaluator, first, end int, masks []uint64, scratch *maskScratch) {
	values := &e.columns[t.columnIndex]
	if first < values.RepeatCount {
		// The repeated rows are not in Data, so each row stays a candidate.
		return
	}
	e.reads.addRows(t.columnIndex, first, end)
	var found [MaxMaskCount]uint64
	offsets, row := values.Offsets[values.GetStoredRow(first):], 0
	data := values.Data[:offsets[end-first]]
	// foundEnd is the end of the last row that has the literal.
	for start, foundEnd := int(offsets[0]), 0; start+len(t.literal) <= len(data); start = max(start+chunkRows, foundEnd) {
		if e.checkpoint.ShouldStop(time.Duration(chunkRows / 8 * len(t.literal))) {
			return
		}
		simd.Prefetch(data[min(start+2*chunkRows, len(data)):min(start+3*chunkRows, len(data))])
		for word, mask := range t.maskStarts(data[start:], scratch) {
			for ; mask != 0; mask &= mask - 1 {
				offset := start + maskRows*word + bits.TrailingZeros64(mask)
				if offset < foundEnd || !bytes.HasPrefix(data[offset:], t.literal) {
					continue
				}
				for int(offsets[row+1]) <= offset {
					row++
				}
				found[row/maskRows] |= 1 << (row % maskRows)
				foundEnd = int(offsets[row+1])
			}
		}
	}
	for word := range masks {
		masks[word] &= found[word]
	}
}

// maskStarts returns a bit for each of the first chunkRows offsets of data at which the literal can start. data is at
// least as long as the literal.
func (t *literalTest) maskStarts(data []byte, scratch *maskScratch) []uint64 {
	last := len(t.literal) - 1
	offsetCount := min(len(data)-last, chunkRows)
	masks := fillMasks(scratch.union[:], offsetCount)
	// The offsets after the last whole mask all pass.
	single := scratch.single[:offsetCount/maskRows]
	for _, offset := range [...]int{0, last / 2, last} {
		if len(single) > 0 {
			simd.MaskRange(data[offset:][:maskRows*len(single)], single, t.literal[offset], t.literal[offset])
		}
		for word, mask := range single {
			masks[word] &= mask
		}
	}
	return masks
}
