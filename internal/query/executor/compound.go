package executor

import (
	"context"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/search/ivf"
)

// locatedHit is a hit that stays valid after the sources of its search are reset.
type locatedHit struct {
	storedRow
	distance, residual float32
	// group is set in a grouped search.
	group column.GroupKey
}

// executeCompound answers ReadRequest.sub_searches. Each is one or more plain searches of the same views, and the
// output fields are copied once, for the hits that remain.
func (e *executor) executeCompound(ctx context.Context) error {
	if e.request.GetSearch() == nil || e.request.GetIteration() != nil || e.request.GetFilter() != nil {
		return newInvalidError("sub_searches requires search, and excludes iteration and filter")
	}
	e.findResidentColumns()
	e.startColdReads(ctx)
	for _, sub := range e.request.GetSubSearches() {
		if sub.GetSearch() == nil {
			return newInvalidError("an element of sub_searches has no search")
		}
		if sub.Search.HashFraction = 1; sub.Search.GetReturnsShare() {
			sub.Search.HashFraction = e.request.GetSearch().GetHashFraction()
		}
		executeSubSearch := e.executeUngrouped
		if sub.GetGrouping() != nil {
			executeSubSearch = e.executeGrouped
		}
		if err := executeSubSearch(ctx, sub); err != nil {
			return err
		}
	}
	return e.copyOutputs(ctx)
}

func (e *executor) executeUngrouped(ctx context.Context, sub *seguepb.SubSearch) error {
	hits, hitCounts, err := e.findHits(ctx, &seguepb.ReadRequest{
		Search: sub.GetSearch(), Filter: sub.GetFilter(), Limit: sub.GetLimit(),
	})
	if err != nil {
		return err
	}
	return e.addHits(hits, hitCounts...)
}

// findHits runs a plain search on the views of e. The output field of request, if it has one, defines the groups.
func (e *executor) findHits(
	ctx context.Context, request *seguepb.ReadRequest,
) (hits []locatedHit, hitCounts []uint32, err error) {
	request.RequiredFeatures = e.request.GetRequiredFeatures()
	child := e.acquireChild(request)
	child.response = responsePool.Get().(*seguepb.ReadResponse)
	if err = child.execute(ctx); err == nil {
		hits, hitCounts = make([]locatedHit, len(child.hits)), append(hitCounts, child.response.HitCounts...)
		for index, hit := range child.hits {
			part, row := child.locateHit(hit)
			hits[index] = locatedHit{storedRow: storedRow{part, row}, distance: hit.Distance, residual: hit.Residual}
			if len(request.GetOutputFieldIds()) > 0 {
				hits[index].group = child.columns[len(child.columns)-1].GetGroupKey(index)
			}
		}
		ReleaseResponse(child.response)
	}
	e.releaseChild(child)
	return hits, hitCounts, err
}

// acquireChild returns an executor of request on the views of e, which must not run until releaseChild.
func (e *executor) acquireChild(request *seguepb.ReadRequest) *executor {
	child := executorPool.Get().(*executor)
	child.views, child.request, child.binding, child.checkpoint = e.views, request, e.binding, e.checkpoint
	child.residency.isDisabled, child.subSearchCount = e.residency.isDisabled, len(e.request.GetSubSearches())
	return child
}

func (e *executor) releaseChild(child *executor) {
	e.checkpoint = child.checkpoint
	child.reset()
	executorPool.Put(child)
}

// addHits appends the hits of one or more query vectors to the result.
func (e *executor) addHits(hits []locatedHit, hitCounts ...uint32) error {
	if rowCount := len(e.hits) + len(hits); rowCount > maxResultRows {
		return newTooLargeError(rowCount)
	}
	e.response.HitCounts = append(e.response.HitCounts, hitCounts...)
	for _, hit := range hits {
		sourceIndex, isBound := e.partSources[hit.part]
		if !isBound {
			sourceIndex, e.partSources[hit.part] = len(e.sources), len(e.sources)
			e.addPart(hit.part)
		}
		e.hits = append(e.hits, ivf.Hit{Source: uint32(sourceIndex), Row: uint32(hit.row)})
		e.response.Distances = append(e.response.Distances, hit.distance)
		e.response.DistanceResiduals = append(e.response.DistanceResiduals, hit.residual)
	}
	return nil
}
