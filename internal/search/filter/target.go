package filter

import (
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
)

// NewIndexTarget returns the target of a path in a field, or of the elements of the array at that path. It copies
// path. Its error is ErrInvalidExpression.
func NewIndexTarget(
	collection *seguepb.Schema, fieldID uint32, path []*seguepb.PathStep, isElements bool,
) (IndexTarget, error) {
	var copiedPath []*seguepb.PathStep
	for _, step := range path {
		copiedPath = append(copiedPath, proto.CloneOf(step))
	}
	c := compiler{schema: collection}
	source := c.compileReference(fieldID, copiedPath)
	source.key.isElements = isElements
	return IndexTarget{source}, c.err
}

// GetParameters returns the arguments of NewIndexTarget. The path of a Program's target aliases its Expression.
func (t IndexTarget) GetParameters() (fieldID uint32, path []*seguepb.PathStep, isElements bool) {
	return t.source.key.fieldID, t.source.path, t.source.key.isElements
}

// GetColumns returns the set of the target's column.
func (t IndexTarget) GetColumns() ColumnSet { return GetColumnSet(t.source.columnIndex) }
