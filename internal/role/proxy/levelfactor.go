package proxy

import (
	"math"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/search/ivf"
)

// levelFactorTable predicts how many levels the nodes need for a filter. Two kinds of filters can share an entry, which
// changes the cost of their searches but no hit.
type levelFactorTable [4096]ivf.LevelFactorEstimate

// findEstimate returns the entry of the filters with the same structure and about the same range widths.
func (t *levelFactorTable) findEstimate(collectionID uint64, filter *seguepb.Expression) *ivf.LevelFactorEstimate {
	return &t[hashWords(collectionID, hashFilterStructure(filter), hashRangeWidths(filter))%uint64(len(t))]
}

// hashRangeWidths hashes, to half a power of two, the distance of each two consecutive bounds of one field, and each
// other bound.
func hashRangeWidths(filter *seguepb.Expression) (hash uint64) {
	const droppedBits = 51
	if _, bound, isBound := findBound(filter); isBound {
		return math.Float64bits(bound) >> droppedBits
	}
	for operands := filter.GetOperands(); len(operands) > 0; operands = operands[1:] {
		operandHash := hashRangeWidths(operands[0])
		if fieldID, bound, isBound := findBound(operands[0]); isBound && len(operands) > 1 {
			if nextFieldID, nextBound, isBound := findBound(operands[1]); isBound && nextFieldID == fieldID {
				operandHash, operands = math.Float64bits(math.Abs(nextBound-bound))>>droppedBits, operands[1:]
			}
		}
		hash = hash*0x9e3779b97f4a7c15 + operandHash
	}
	return hash
}

// findBound describes an expression that orders a field and a number.
func findBound(expression *seguepb.Expression) (fieldID uint32, bound float64, isBound bool) {
	if operator := expression.GetOperator(); operator != seguepb.FilterOperator_FILTER_OPERATOR_LESS &&
		operator != seguepb.FilterOperator_FILTER_OPERATOR_LESS_EQUAL {
		return 0, 0, false
	}
	for _, operand := range expression.GetOperands() {
		switch values := operand.GetValues(); {
		case len(values.GetIntegers()) > 0:
			bound, isBound = float64(values.GetIntegers()[0]), true
		case len(values.GetFloats()) > 0:
			bound, isBound = values.GetFloats()[0], true
		default:
			fieldID = operand.GetFieldId()
		}
	}
	return fieldID, bound, isBound
}

// recordLevelFactor reads one answer, since the shards of a collection are alike.
func (r *read) recordLevelFactor() {
	for _, c := range r.calls {
		if c.state != callAccepted {
			continue
		}
		if percent := c.getResponse().GetLevelFactorPercent(); r.levelFactor != nil && percent > 0 {
			r.levelFactor.AddFactor(float32(percent) / 100)
		}
		return
	}
}
