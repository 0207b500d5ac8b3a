package executor

import (
	"context"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/query/shard"
)

// executePinned answers one read of a call that has several, from the views of its first one.
func executePinned(ctx context.Context, current []*shard.View, request *seguepb.ReadRequest) *seguepb.ReadResponse {
	pin, timeout := request.GetViewPin(), time.Duration(request.GetTimeoutMs())*time.Millisecond
	views, descriptions := make([]*shard.View, len(current)), make([]*seguepb.IterationView, len(current))
	for index, view := range current {
		pinned := view.AcquirePinnedView(pin.GetId(), timeout)
		defer pinned.Release()
		views[index], descriptions[index] = pinned, &seguepb.IterationView{
			HashStart: view.GetShard().GetRange().GetStart(), EndSequence: pinned.GetEndSequence(),
			RemovalRevision: pinned.GetRemovalRevision(),
		}
	}
	response := executeOnViews(ctx, views, current, request)
	response.IterationViews = descriptions
	// The node repeats an execution that has lacked result memory.
	if pin.GetIsLastRead() && response.GetError() == seguepb.ReadError_READ_ERROR_NONE {
		for _, view := range current {
			view.RemovePin(pin.GetId())
		}
	}
	return response
}
