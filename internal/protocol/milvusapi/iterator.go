package milvusapi

import (
	"cmp"
	"context"
	"math"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/feature"
)

// maxTieRows bounds the rows of equal distance that one page of a search iterator can hold.
const maxTieRows = 1<<18 - 1

// iteratorParameters marks a request as a page of an iterator. Proxies keep no iterator state.
type iteratorParameters struct {
	isIterator bool
	// hasBoundCursor selects the second protocol, in which the server returns the cursor.
	hasBoundCursor bool
	// lastBound is the score of the last row of the previous page.
	lastBound *float32
	// collectionID is the collection that the iteration began on, or empty.
	collectionID string
	// token is that of an earlier page, or empty.
	token string
}

// setValue decodes an iterator parameter, and passes any other to checkReadParameter.
func (p *iteratorParameters) setValue(key, value string) (err error) {
	switch key {
	case "iterator":
		isIterator, _ := strconv.ParseBool(value)
		p.isIterator = p.isIterator || isIterator
	case "search_iter_v2":
		p.hasBoundCursor, _ = strconv.ParseBool(value)
		p.isIterator = p.isIterator || p.hasBoundCursor
	case "search_iter_last_bound":
		p.lastBound, err = parseBound(key, value)
	case "search_iter_id":
		p.token = value
	case "collection_id":
		p.collectionID = value
	default:
		err = checkReadParameter(key, value)
	}
	return err
}

// hasRangeCursor reports whether the request is a page of the first protocol.
func (p *iteratorParameters) hasRangeCursor() bool { return p.isIterator && !p.hasBoundCursor }

// checkCollection refuses to continue an iteration after its name or alias has moved.
func (p *iteratorParameters) checkCollection(collection *Collection) error {
	if p.collectionID != "" && p.collectionID != "0" && p.collectionID != strconv.FormatInt(getCollectionID(collection), 10) {
		return NewError(ErrCollectionNotFound, "the iterator began on collection ID %.64s, but the name now has ID %d", p.collectionID, getCollectionID(collection))
	}
	return nil
}

// getSessionTimestamp returns the session_ts of a response. The SDKs need one; no guarantee depends on it.
func (p *iteratorParameters) getSessionTimestamp() uint64 {
	if !p.isIterator {
		return 0
	}
	return getCurrentTimestamp()
}

// convertScore converts a distance to a score, or a score to a distance.
func convertScore(value float32, metric seguepb.Metric) float32 {
	if metric == seguepb.Metric_METRIC_L2 {
		return value
	}
	return 0 - value
}

func getNextDistance(distance float32) float32 {
	return math.Nextafter32(distance, float32(math.Inf(1)))
}

// searchPage returns the next page of a search iterator, and the cursor if the protocol has one. The search is
// exact, because a row that an approximate page missed would be behind the cursor for good.
func (i *iteration) searchPage(
	ctx context.Context, search SearchRequest, parameters *searchParameters, maxRowCount int,
) (SearchResult, *schemapb.SearchIteratorV2Results, error) {
	if search.GetQueryCount() != 1 || search.Offset != 0 {
		return SearchResult{}, nil, newInvalidError("a search iterator needs nq 1 and offset 0, not %d and %d", search.GetQueryCount(), search.Offset)
	}
	iterator := parameters.iterator
	if err := iterator.checkCollection(i.collection); err != nil {
		return SearchResult{}, nil, err
	}
	minDistance := float32(math.Inf(-1))
	if search.MinDistance != nil {
		minDistance = *search.MinDistance
	}
	// An exact search uses no quantized distance, so its pages do not depend on the format version.
	search.Strong, search.Exact, search.MinDistance = true, true, &minDistance
	if !iterator.hasBoundCursor {
		page, err := i.searchRangePage(ctx, search, parameters.roundDecimal)
		return page, nil, err
	}
	cursor := &schemapb.SearchIteratorV2Results{LastBound: convertScore(-math.MaxFloat32, search.Metric)}
	if iterator.lastBound != nil {
		cursor.LastBound = *iterator.lastBound
		lastDistance := convertScore(cursor.LastBound, search.Metric)
		if minDistance = max(minDistance, getNextDistance(lastDistance)); minDistance == lastDistance {
			// No distance follows infinity, so this range is empty.
			search.MaxDistance = &minDistance
		}
	}
	i.canRestart = iterator.lastBound == nil && iterator.token == ""
	// Released proxies cannot parse a token with views. They use the timestamp instead, which the Go SDK omits.
	omitsViews := strings.Contains(getHeader(ctx, userAgentHeader), "grpc-go")
	if omitsViews {
		// The Go SDK stores the cursor in the caller's option, and begins each iterator with a search for one row.
		if i.hasMultirowPages && search.Limit == 1 {
			return SearchResult{}, nil, newInvalidError("the search iterator's option has the cursor of an earlier " +
				"iterator; create a new option for each iterator, and do not lower its batch size to 1")
		}
		i.candidateIDs, i.hasMultirowPages = fullFingerprintIDs, search.Limit > 1
	}
	// Node omits it too. It takes an expiry for the end, so it gets the views whenever every proxy can parse them.
	if isNodeSDK(getHeader(ctx, userAgentHeader)) && !i.proxyFeatures.Contains(feature.IterationRestore) {
		omitsViews = true
	}
	page, nextDistance, err := i.searchWholeTies(ctx, search, min(maxRowCount, maxTieRows))
	if omitsViews {
		i.views = nil
	}
	cursor.Token = i.formatToken()
	if len(page.Distances) > 0 {
		distance := page.Distances[len(page.Distances)-1]
		if page.HasFloat64Distances {
			distance = computeCursorDistance(distance, nextDistance)
		}
		cursor.LastBound = convertScore(distance, search.Metric)
	}
	return page, cursor, err
}

// searchWholeTies never ends a page between two rows of equal distance, since the cursor has no key. The page
// ends before such a group, or consists of the whole group if that exceeds search.Limit. It also returns a lower bound
// of the distances of the later pages.
func (i *iteration) searchWholeTies(
	ctx context.Context, search SearchRequest, maxRowCount int,
) (SearchResult, float32, error) {
	for {
		// One more row shows whether the last group continues.
		extended := search
		extended.Limit++
		page, err := i.runSearch(ctx, extended)
		if err != nil || len(page.Distances) <= search.Limit {
			return page, *cmp.Or(search.MaxDistance, new(float32(math.MaxFloat32))), err
		}
		rowCount, tiedDistance := search.Limit, page.Distances[search.Limit]
		for rowCount > 0 && page.Distances[rowCount-1] == tiedDistance {
			rowCount--
		}
		if rowCount > 0 {
			return truncateResult(page, rowCount), tiedDistance, nil
		}
		if search.Limit >= maxRowCount {
			return SearchResult{}, 0, newInvalidError("search iterator: more than %d rows have the score %v; narrow the filter or name fewer output_fields",
				maxRowCount, convertScore(tiedDistance, search.Metric))
		}
		group := search
		group.Limit = min(max(16*search.Limit, 1024), maxRowCount)
		if nextDistance := getNextDistance(tiedDistance); nextDistance > tiedDistance {
			group.MaxDistance = &nextDistance
		}
		search = group
	}
}

// truncateResult keeps the first rowCount hits of a search for one vector.
func truncateResult(result SearchResult, rowCount int) SearchResult {
	rowIndexes := listRowIndexes(rowCount)
	rows := make(column.Batch, len(result.Rows))
	for index := range rows {
		rows[index] = result.Rows[index].Select(rowIndexes)
	}
	return SearchResult{
		Rows: rows, Distances: result.Distances[:rowCount], HitCounts: []uint32{uint32(rowCount)},
		HasFloat64Distances: result.HasFloat64Distances,
	}
}

func listRowIndexes(rowCount int) []uint32 {
	rowIndexes := make([]uint32, rowCount)
	for row := range rowIndexes {
		rowIndexes[row] = uint32(row)
	}
	return rowIndexes
}
