package milvusapi

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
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
	iterationIDCount = feature.IterationIDCount
	// maxIDAttempts bounds the IDs that one first page tries.
	maxIDAttempts = 16
	// float64FingerprintSalt is added to the fingerprint of a page with float64 distances, so that the handle records
	// the precision of the cursor.
	float64FingerprintSalt = 0x9e3779b9
)

var (
	errIterationExpired = newInvalidError("the search iterator has expired, and must be started again: " +
		"its view was idle for too long, or its query nodes have restarted or lacked memory, and matching rows have " +
		"changed since, or a node was rolled back to d58eb88")
	errIterationViewUnavailable = NewError(ErrUnavailable,
		"the query node with the rows of the search iterator has not answered; retry after a backoff")
)

// idRange is the IDs from which a first page draws its own.
type idRange struct{ first, count uint32 }

func (r idRange) drawID() uint32 { return r.first + rand.Uint32N(r.count) }

var (
	defaultIDs = idRange{0, firstUnboundedID}
	// fullFingerprintIDs are those of feature.HasFullFingerprint.
	fullFingerprintIDs = idRange{firstUnboundedID, feature.FullFingerprintIDCount}
)

func (h iterationHandle) isValid() bool { return h/handleMarker == 1 }

// iteration runs the searches of one page on the rows of the iterator's first page.
type iteration struct {
	backend    DataBackend
	collection *Collection
	// id is below iterationIDCount. The first page draws it from candidateIDs.
	id           uint32
	candidateIDs idRange
	// The handle stays 0 if a query node does not support iterations. Such a node searches its current rows.
	iterationToken
	// The handle has the fingerprint plus fingerprintOffset, which is at most maxFingerprintOffset. With an offset
	// above 0, it also includes the output fingerprints.
	fingerprintOffset, maxFingerprintOffset uint32
	// canRestart is set while the client has no rows, so that any view is right.
	canRestart bool
	// usesFloat32 is set once the first page is known to have float32 distances.
	usesFloat32 bool
	// mayDivideGroups is set if the client returns each token, and every proxy understands a last key in it.
	mayDivideGroups bool
	// acceptedResult is that of the latest search that has had the rows of the first page.
	acceptedResult SearchResult
	// catalog is the state for which the page was parsed.
	catalog catalogState
	// rowFilter selects the rows of the views. It lacks the conditions that belong to the cursor.
	rowFilter *seguepb.Expression
}

func newIteration(backend DataBackend, collection *Collection, token iterationToken) *iteration {
	id := uint32(token.handle>>fingerprintBits) % iterationIDCount
	return &iteration{backend: backend, collection: collection, id: id, candidateIDs: defaultIDs, iterationToken: token}
}

// runSearch fails instead of returning a page of other rows, which could repeat or skip a replaced one.
func (i *iteration) runSearch(ctx context.Context, search SearchRequest) (SearchResult, error) {
	if i.handle == 0 {
		return i.searchFirstPage(ctx, search)
	}
	result, err := i.searchAtFirstPagePrecision(ctx, search, nil)
	repeatSearch := func() {
		hasFailedCall := result.HasFailedCall
		result, err = i.searchAtFirstPagePrecision(ctx, search, i.views)
		result.HasFailedCall = result.HasFailedCall || hasFailedCall
	}
	if err == nil && !i.hasSameRows(result) && i.views != nil && result.Views != nil {
		repeatSearch()
	}
	if err == nil && !i.hasSameRows(result) &&
		slices.ContainsFunc(result.Views, (*seguepb.IterationView).GetIsRebuilt) {
		search.AvoidsRebuiltViews = true
		repeatSearch()
	}
	if err != nil || result.Fingerprint == nil {
		return result, err
	}
	switch {
	case i.canRestart:
		i.setToken(result)
	case i.hasSameRows(result):
		i.fingerprintOffset = i.computeFingerprintOffset(result)
	case result.HasFailedCall:
		return SearchResult{}, errIterationViewUnavailable
	default:
		return SearchResult{}, errIterationExpired
	}
	i.acceptedResult = result
	if i.views == nil {
		i.views, i.outputFingerprint = result.Views, sumOutputFingerprints(result.Views)
	}
	return result, nil
}

// finishPage tells the query nodes whether the iterator continues. Views with other rows must not replace the copy, so
// only an accepted search renews it.
func (i *iteration) finishPage(isLastPage bool) {
	if accepted := i.acceptedResult; isLastPage && accepted.FinishIteration != nil {
		accepted.FinishIteration()
	} else if accepted.RenewViewCopy != nil {
		accepted.RenewViewCopy()
	}
}

// searchFirstPage draws an ID under which no query node has another iterator's rows for the same query.
func (i *iteration) searchFirstPage(ctx context.Context, search SearchRequest) (SearchResult, error) {
	var views []*seguepb.IterationView
	i.id = i.candidateIDs.drawID()
	for attemptCount := 1; ; attemptCount++ {
		result, err := i.searchViews(ctx, search, views)
		if err != nil || result.Fingerprint == nil {
			return result, err
		}
		isIDInUse := slices.ContainsFunc(result.Views, (*seguepb.IterationView).GetIsIdInUse)
		isIDValid := i.fingerprintOffset == 0 || i.matchesRadiusID(result)
		if (isIDInUse || !isIDValid) && attemptCount < maxIDAttempts {
			if i.id = i.candidateIDs.drawID(); i.fingerprintOffset > 0 {
				// The same views give the same fingerprint, also if rows have been written since.
				i.id, views = i.drawRadiusID(result), result.Views
			}
			continue
		}
		if !isIDValid {
			return SearchResult{}, NewError(ErrUnavailable,
				"no query node has restored the view of the search iterator's first page; retry after a backoff")
		}
		i.setToken(result)
		i.acceptedResult.FinishIteration = result.FinishIteration
		if isIDInUse {
			// No client reports its end, so the other iterator has probably finished. This replaces its views.
			_, err = i.searchViews(ctx, search, i.views)
		}
		return result, err
	}
}

// setToken makes result the first page.
func (i *iteration) setToken(result SearchResult) {
	i.views, i.outputFingerprint = result.Views, sumOutputFingerprints(result.Views)
	i.settings = &firstPageSettings{i.catalog, FindExpiryBound(result.Views)}
	fingerprint := *result.Fingerprint
	if i.fingerprintOffset > 0 {
		fingerprint += i.outputFingerprint + i.fingerprintOffset
	}
	i.handle = handleMarker | iterationHandle(i.id)<<fingerprintBits | iterationHandle(fingerprint)
	i.canRestart = false
}

// computeFingerprintOffset returns the offset with which setToken would derive the handle from result.
func (i *iteration) computeFingerprintOffset(result SearchResult) uint32 {
	if uint32(i.handle) == *result.Fingerprint {
		return 0
	}
	return uint32(i.handle) - sumAllFingerprints(result)
}

// searchViews makes the query nodes restore views, unless that is nil.
func (i *iteration) searchViews(
	ctx context.Context, search SearchRequest, views []*seguepb.IterationView,
) (SearchResult, error) {
	search.Iteration = &seguepb.Iteration{Id: iterationIDCount + uint64(i.id), Filter: i.rowFilter, Views: views}
	if i.settings != nil {
		search.Iteration.ExpiryBoundUnixMs = new(i.settings.expiryBoundUnixMs)
	} else if i.handle == 0 && views != nil {
		search.Iteration.ExpiryBoundUnixMs = new(FindExpiryBound(views))
	}
	search.IsContinuation, search.UsesFloat32 = i.handle != 0, i.usesFloat32
	result, err := i.backend.Search(ctx, i.collection, &search)
	if result.HasFloat64Distances && result.Fingerprint != nil {
		result.Fingerprint = new(*result.Fingerprint + float64FingerprintSalt)
	}
	return result, err
}

// searchAtFirstPagePrecision is searchViews, which it repeats in float32 if the handle matches only without
// float64FingerprintSalt. A proxy of d58eb88 begins Node's iterators in float32, and Node takes an expiry for the end.
func (i *iteration) searchAtFirstPagePrecision(
	ctx context.Context, search SearchRequest, views []*seguepb.IterationView,
) (SearchResult, error) {
	result, err := i.searchViews(ctx, search, views)
	if err != nil || result.Fingerprint == nil || !result.HasFloat64Distances {
		return result, err
	}
	if !i.hasSameRows(
		SearchResult{Fingerprint: new(*result.Fingerprint - float64FingerprintSalt), Views: result.Views},
	) {
		return result, nil
	}
	i.usesFloat32 = true
	return i.searchViews(ctx, search, views)
}

// hasSameRows reports whether the views of result have the rows of the first page.
func (i *iteration) hasSameRows(result SearchResult) bool {
	if i.views != nil && result.Views != nil && i.outputFingerprint != sumOutputFingerprints(result.Views) {
		return false
	}
	if result.Fingerprint == nil {
		return false
	}
	offset := i.computeFingerprintOffset(result)
	return offset == 0 || offset <= i.maxFingerprintOffset && i.matchesRadiusID(result)
}

func sumOutputFingerprints(views []*seguepb.IterationView) (sum uint32) {
	for _, view := range views {
		sum += view.GetOutputFingerprint()
	}
	return sum
}
