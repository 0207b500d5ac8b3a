package milvusapi

import (
	"context"

	"github.com/segue-db/segue/api/seguepb"
)

// The cursor of a search iterator is a distance, so every page needs the precision of the first: float64 like a search,
// or the float32 of the first two releases. The handle records it, because float64FingerprintSalt is added to the
// fingerprint of a float64 page. A proxy of the second release therefore refuses to continue such an iterator.
const float64FingerprintSalt = 0x9e3779b9

// hasEarlierPageWithoutHandle reports whether a request without a valid handle follows a page of the first release.
func (p *iteratorParameters) hasEarlierPageWithoutHandle(timestamp uint64) bool {
	return p.token != "" || timestamp > boundedTimestamp
}

// searchAtFirstPagePrecision is searchViews, which it repeats if the handle matches only in the other precision.
func (i *iteration) searchAtFirstPagePrecision(
	ctx context.Context, search SearchRequest, views []*seguepb.IterationView,
) (SearchResult, error) {
	result, err := i.searchViews(ctx, search, views)
	if err != nil || result.Fingerprint == nil {
		return result, err
	}
	otherFingerprint := *result.Fingerprint + float64FingerprintSalt
	if result.HasFloat64Distances {
		otherFingerprint = *result.Fingerprint - float64FingerprintSalt
	}
	if !i.hasSameRows(SearchResult{Fingerprint: &otherFingerprint, Views: result.Views}) {
		return result, nil
	}
	i.usesFloat32 = result.HasFloat64Distances
	return i.searchViews(ctx, search, views)
}

// computeCursorDistance returns a distance in [lastDistance, nextDistance) that is as far as possible from both. A
// proxy that ignores the handle compares its float32 distances with the cursor.
func computeCursorDistance(lastDistance, nextDistance float32) float32 {
	if middle := lastDistance/2 + nextDistance/2; middle > lastDistance && middle < nextDistance {
		return middle
	}
	return lastDistance
}
