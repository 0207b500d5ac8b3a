package milvusapi

import (
	"context"
	"math/rand/v2"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/search/filter"
)

// iterationHandle is what every client of a search iterator keeps for the server, apart from its last score. It
// has handleMarker, an ID and the fingerprint of the rows of the first page's views. It travels both as the
// session timestamp and in the token, because each SDK returns at least one of them. It is 0 before the first page.
type iterationHandle uint64

const (
	// handleMarker is above every timestamp that a clock produces, and below the sign bit of Java's long.
	handleMarker    = 1 << 62
	fingerprintBits = 32
	// iterationIDCount is the number of IDs that fit between the marker and the fingerprint.
	iterationIDCount = handleMarker >> fingerprintBits
)

func (h iterationHandle) isValid() bool { return h/handleMarker == 1 }

// iteration runs the searches of one page on the rows of the iterator's first page.
type iteration struct {
	backend    DataBackend
	collection *Collection
	// id is below iterationIDCount.
	id uint32
	// The handle stays 0 if a query node does not support iterations. Such a node searches its current rows.
	iterationToken
	// The handle has the fingerprint plus fingerprintOffset, which is at most maxFingerprintOffset.
	fingerprintOffset, maxFingerprintOffset uint32
	// canRestart is set while the client has no rows, so that any view is right.
	canRestart bool
}

func newIteration(backend DataBackend, collection *Collection, token iterationToken) *iteration {
	id := uint32(token.handle>>fingerprintBits) % iterationIDCount
	if token.handle == 0 {
		id = rand.Uint32N(firstUnboundedID)
	}
	return &iteration{backend: backend, collection: collection, id: id, iterationToken: token}
}

// runSearch fails instead of returning a page of other rows, which could repeat or skip a replaced one.
func (i *iteration) runSearch(ctx context.Context, search SearchRequest) (SearchResult, error) {
	result, err := i.searchViews(ctx, search, nil)
	if err == nil && i.handle != 0 && !i.hasSameRows(result) && i.views != nil && result.Views != nil {
		hasFailedCall := result.HasFailedCall
		result, err = i.searchViews(ctx, search, i.views)
		result.HasFailedCall = result.HasFailedCall || hasFailedCall
	}
	if err != nil || result.Fingerprint == nil {
		return result, err
	}
	switch {
	case i.handle == 0 || i.canRestart:
		fingerprint := *result.Fingerprint + i.fingerprintOffset
		i.handle, i.views = handleMarker|iterationHandle(i.id)<<fingerprintBits|iterationHandle(fingerprint), nil
	case i.hasSameRows(result):
		i.fingerprintOffset = uint32(i.handle) - *result.Fingerprint
	case result.HasFailedCall:
		return SearchResult{}, NewError(ErrUnavailable,
			"the query node with the rows of the search iterator has not answered; retry after a backoff")
	default:
		return SearchResult{}, newInvalidError("the search iterator has expired, and must be started again: " +
			"its view was idle for too long or its query node has restarted, and matching rows have changed since")
	}
	if i.views == nil {
		i.views, i.outputFingerprint = result.Views, sumOutputFingerprints(result.Views)
	}
	i.canRestart = false
	return result, nil
}

// searchViews makes the query nodes restore views, unless that is nil.
func (i *iteration) searchViews(
	ctx context.Context, search SearchRequest, views []*seguepb.IterationView,
) (SearchResult, error) {
	// The first protocol adds the keys that it has returned to the filter of each page.
	rowFilter := filter.RemoveKeyExclusions(getSchema(i.collection), search.Filter)
	search.Iteration = &seguepb.Iteration{Id: iterationIDCount + uint64(i.id), Filter: rowFilter, Views: views}
	search.IsContinuation = i.handle != 0
	return i.backend.Search(ctx, i.collection, &search)
}

// hasSameRows reports whether the views of result have the rows of the first page.
func (i *iteration) hasSameRows(result SearchResult) bool {
	if i.views != nil && result.Views != nil && i.outputFingerprint != sumOutputFingerprints(result.Views) {
		return false
	}
	return result.Fingerprint != nil && uint32(i.handle)-*result.Fingerprint <= i.maxFingerprintOffset
}

func sumOutputFingerprints(views []*seguepb.IterationView) (sum uint32) {
	for _, view := range views {
		sum += view.GetOutputFingerprint()
	}
	return sum
}
