package readcodec

import (
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/segue-db/segue/api/seguepb"
)

// filterArena holds the first nodes of a filter without allocation. Two comparisons fit. The library decodes
// whatever does not, so the recursion here is bounded too.
type filterArena struct {
	nodes               [7]seguepb.Expression
	operands            [7][2]*seguepb.Expression
	sets                [2]seguepb.ValueSet
	integers            [2][1]int64
	nodeCount, setCount int
}

// decodeFilter returns an expression whose nodes and integers are valid until the next call.
func (a *filterArena) decodeFilter(encoded []byte) (*seguepb.Expression, error) {
	a.nodeCount, a.setCount = 0, 0
	return a.decodeExpression(encoded)
}

func (a *filterArena) decodeExpression(encoded []byte) (*seguepb.Expression, error) {
	node := &a.nodes[a.nodeCount]
	*node = seguepb.Expression{Operands: a.operands[a.nodeCount][:0]}
	a.nodeCount++
	r := fieldReader{rest: encoded}
	for r.readField() {
		switch {
		case r.tag == 1<<3|varintType:
			node.Operator = seguepb.FilterOperator(r.value)
		case r.tag == 2<<3|bytesType && a.nodeCount < len(a.nodes):
			operand, err := a.decodeExpression(r.payload)
			node.Operands, r.err = append(node.Operands, operand), err
		case r.tag == 3<<3|varintType:
			node.FieldId = uint32(r.value)
		case r.tag == 5<<3|bytesType && a.setCount < len(a.sets) && node.Values == nil:
			node.Values, r.err = a.decodeValues(r.payload)
		default:
			r.mergeField(node)
		}
	}
	return node, r.err
}

func (a *filterArena) decodeValues(encoded []byte) (*seguepb.ValueSet, error) {
	set, integers := &a.sets[a.setCount], a.integers[a.setCount][:0]
	*set = seguepb.ValueSet{}
	a.setCount++
	r := fieldReader{rest: encoded}
	for r.readField() {
		if value, length := protowire.ConsumeVarint(
			r.payload,
		); r.tag == 1<<3|bytesType && length == len(r.payload) &&
			set.Integers == nil {
			set.Integers = append(integers, protowire.DecodeZigZag(value))
		} else {
			r.mergeField(set)
		}
	}
	return set, r.err
}
