package executor

import (
	"context"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
)

// executeIteration answers a page of a search iterator from the views that answered its earlier pages. A replica
// that has no such view retains its current one.
func executeIteration(ctx context.Context, current []*shard.View, request *seguepb.ReadRequest) *seguepb.ReadResponse {
	views := make([]*shard.View, len(current))
	var fingerprint uint32
	for index, view := range current {
		iterationID := request.GetIteration().GetId()
		retained, viewFingerprint, err := view.AcquireIterationView(iterationID, func() (uint32, error) {
			return computeFingerprint(ctx, view, request.GetSearch().GetFieldId(), request.GetIteration().GetFilter())
		})
		if err != nil {
			return newErrorResponse(request, err)
		}
		defer retained.Release()
		views[index] = retained
		fingerprint += viewFingerprint
	}
	response := executeOnViews(ctx, views, current, request)
	response.Fingerprint = &fingerprint
	return response
}

// computeFingerprint returns the sum of the hashes of the keys and vectors that match expression. The sum over
// all shards does not depend on segments, formats or splits.
func computeFingerprint(
	ctx context.Context, view *shard.View, fieldID uint32, expression *seguepb.Expression,
) (fingerprint uint32, err error) {
	collectionSchema := view.GetSchema()
	if !schema.IsVector(schema.FindField(collectionSchema, fieldID)) {
		return 0, newInvalidError("field %d is not a vector field", fieldID)
	}
	program, err := filter.Compile(collectionSchema, expression)
	if err != nil {
		return 0, err
	}
	columnIndex := filter.GetColumnIndex(collectionSchema, fieldID)
	hasher, checkpoint := xxhash.New(), preempt.NewCheckpoint(ctx)
	for index := range view.Parts {
		part := &view.Parts[index]
		rows := source{part: part, rowCount: part.RowCount, liveRowCount: part.CountLiveRows()}
		rows.hasDeadRows = rows.liveRowCount < rows.rowCount
		rows.selection.Bind(program, &part.Table, part.RowCount, &checkpoint)
		for _, row := range rows.findRows() {
			vector := part.GetValue(columnIndex, int(row))
			if checkpoint.ShouldStop(time.Duration(len(vector) / 4)) {
				return 0, checkpoint.Err()
			}
			hasher.Reset()
			_, _ = hasher.Write(vector)
			_, _ = hasher.Write(part.GetKeys().Bytes(int(row)))
			fingerprint += uint32(hasher.Sum64())
		}
	}
	return fingerprint, checkpoint.Err()
}
