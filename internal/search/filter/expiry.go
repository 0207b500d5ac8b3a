package filter

import (
	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

// ApplyExpiryBound restricts rowFilter to the rows with a write time above boundUnixMs, unless that is 0.
func ApplyExpiryBound(
	collection *seguepb.Schema, rowFilter *seguepb.Expression, boundUnixMs int64,
) *seguepb.Expression {
	if boundUnixMs == 0 {
		return rowFilter
	}
	field := schema.FindHiddenField(collection, schema.WriteTimeField)
	if field == nil {
		return rowFilter
	}
	return And(rowFilter, MatchGreater(field, schema.EncodeInt64(boundUnixMs)))
}
