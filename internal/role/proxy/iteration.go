package proxy

import (
	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/search/filter"
)

// planExpiry makes a page of a search iterator omit the rows that had expired at its first page, and returns that
// bound as far as the proxy knows it. A view has the write times of that moment, so a later bound would omit the rows
// that have been refreshed since.
func (r *reader) planExpiry(collection *milvusapi.Collection, plan *readPlan) (boundUnixMs int64) {
	requested := plan.iteration
	if boundUnixMs = requested.GetExpiryBoundUnixMs(); requested.ExpiryBoundUnixMs == nil {
		boundUnixMs = computeExpiryBound(collection)
	}
	plan.iteration = &seguepb.Iteration{
		Id: requested.GetId(), Filter: requested.GetFilter(), Views: listViewPositions(requested.GetViews()),
	}
	if r.hasRetainedViews(collection) {
		plan.iteration.ExpiryBoundUnixMs = &boundUnixMs
		plan.requiredFeatures |= feature.RetainedViews
	} else {
		plan.options.Filter = filter.ApplyExpiryBound(
			collection.GetCollection().GetSchema(),
			plan.options.Filter,
			boundUnixMs,
		)
		plan.keyRemainder = filter.ApplyExpiryBound(
			collection.GetCollection().GetSchema(),
			plan.keyRemainder,
			boundUnixMs,
		)
	}
	return boundUnixMs
}

// listViewPositions returns views with only the fields of a request.
func listViewPositions(views []*seguepb.IterationView) (positions []*seguepb.IterationView) {
	for _, view := range views {
		positions = append(positions,
			&seguepb.IterationView{HashStart: view.GetHashStart(), EndSequence: view.GetEndSequence()})
	}
	return positions
}

// completeExpiryBounds gives boundUnixMs to the views that have not retained one.
func completeExpiryBounds(views []*seguepb.IterationView, boundUnixMs int64) {
	for _, view := range views {
		if view.ExpiryBoundUnixMs == nil {
			view.ExpiryBoundUnixMs = &boundUnixMs
		}
	}
}
