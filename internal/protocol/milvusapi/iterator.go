package milvusapi

import (
	"context"
	"math"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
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
	if p.collectionID != "" && p.collectionID != "0" &&
		p.collectionID != strconv.FormatInt(getCollectionID(collection), 10) {
		return NewError(
			ErrCollectionNotFound,
			"the iterator began on collection ID %.64s, but the name now has ID %d",
			p.collectionID,
			getCollectionID(collection),
		)
	}
	return nil
}

// getSessionTimestamp returns the session_ts of a response. The SDKs need one; no guarantee depends on its time.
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
		return SearchResult{}, nil, newInvalidError(
			"a search iterator needs nq 1 and offset 0, not %d and %d",
			search.GetQueryCount(),
			search.Offset,
		)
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
	// The first protocol adds the keys that it has returned to the filter of each page.
	i.rowFilter = filter.RemoveKeyExclusions(getSchema(i.collection), search.Filter)
	if !iterator.hasBoundCursor {
		page, err := i.searchRangePage(ctx, search, parameters.roundDecimal)
		return page, nil, err
	}
	i.canRestart = iterator.lastBound == nil && iterator.token == ""
	if strings.Contains(getHeader(ctx, userAgentHeader), "grpc-go") {
		// The Go SDK stores the cursor in the caller's option, and begins each iterator with a search for one row.
		if i.hasMultirowPages && search.Limit == 1 {
			return SearchResult{}, nil, newInvalidError("the search iterator's option has the cursor of an earlier " +
				"iterator; create a new option for each iterator, and do not lower its batch size to 1")
		}
		// A proxy of d58eb88 removes the output fingerprint from the tokens of Go, so the handle must include it.
		i.candidateIDs, i.hasMultirowPages = fullFingerprintIDs, search.Limit > 1
	}
	cursor := &schemapb.SearchIteratorV2Results{LastBound: convertScore(-math.MaxFloat32, search.Metric)}
	var page SearchResult
	var err error
	if iterator.lastBound == nil {
		page, err = i.searchNextGroups(ctx, search, maxRowCount)
	} else {
		cursor.LastBound = *iterator.lastBound
		page, err = i.searchAfterCursor(ctx, search, convertScore(cursor.LastBound, search.Metric), maxRowCount)
	}
	cursor.Token = i.formatToken()
	if len(page.Distances) > 0 {
		cursor.LastBound = convertScore(page.Distances[len(page.Distances)-1], search.Metric)
	}
	return page, cursor, err
}

// searchAfterCursor returns the rows that follow lastDistance and lastKey.
func (i *iteration) searchAfterCursor(
	ctx context.Context, search SearchRequest, lastDistance float32, maxRowCount int,
) (SearchResult, error) {
	if i.lastKey != nil {
		if page, err := i.searchRestOfGroup(
			ctx,
			search,
			lastDistance,
			maxRowCount,
		); err != nil ||
			len(page.Distances) > 0 {
			return page, err
		}
	}
	search.MinDistance = new(max(*search.MinDistance, getNextDistance(lastDistance)))
	if *search.MinDistance == lastDistance {
		// No distance follows infinity, so this range is empty.
		search.MaxDistance = search.MinDistance
	}
	return i.searchNextGroups(ctx, search, maxRowCount)
}

// searchRestOfGroup returns the next rows of distance whose keys follow lastKey. Without mayDivideGroups it returns as
// many as a page holds, so that a rollback's next proxy can continue the iterator.
func (i *iteration) searchRestOfGroup(
	ctx context.Context, search SearchRequest, distance float32, maxRowCount int,
) (SearchResult, error) {
	if !i.mayDivideGroups {
		search.Limit = max(search.Limit, min(maxRowCount, maxTieRows))
	}
	keyField := schema.FindPrimaryKey(getSchema(i.collection))
	if width := schema.NewColumn(keyField).Width; width != 0 && width != len(i.lastKey) {
		return SearchResult{}, newInvalidError(
			"the key in search_iter_id has %d bytes, expected %d",
			len(i.lastKey),
			width,
		)
	}
	rest := restrictToDistance(search, distance)
	rest.Filter, rest.Limit = filter.And(search.Filter, filter.MatchGreater(keyField, i.lastKey)), search.Limit+1
	page, err := i.runSearch(ctx, rest)
	if i.lastKey = nil; err != nil || len(page.Distances) <= search.Limit {
		return page, err
	}
	return i.divideGroup(page, search.Limit), nil
}

// divideGroup keeps the first rowCount rows of page, and makes the last one's key a part of the cursor.
func (i *iteration) divideGroup(page SearchResult, rowCount int) SearchResult {
	i.lastKey = append([]byte{}, page.Rows.Keys().Bytes(rowCount-1)...)
	return truncateResult(page, rowCount)
}

// searchNextGroups ends a page before a group of rows of equal distance that it cannot hold. If that is its first
// group, the page has all of it, since most SDKs return only the first token. Node returns each one, and discards a
// page that exceeds the iterator's limit, so it has mayDivideGroups.
func (i *iteration) searchNextGroups(ctx context.Context, search SearchRequest, maxRowCount int) (SearchResult, error) {
	maxRowCount, i.lastKey = min(maxRowCount, maxTieRows), nil
	for {
		// One more row shows whether the last group continues.
		extended := search
		extended.Limit++
		page, err := i.runSearch(ctx, extended)
		if err != nil || len(page.Distances) <= search.Limit {
			return page, err
		}
		rowCount, tiedDistance := search.Limit, page.Distances[search.Limit]
		for rowCount > 0 && page.Distances[rowCount-1] == tiedDistance {
			rowCount--
		}
		switch {
		case rowCount > 0:
			return truncateResult(page, rowCount), nil
		case i.mayDivideGroups:
			return i.divideGroup(page, search.Limit), nil
		case search.Limit >= maxRowCount:
			return SearchResult{}, newInvalidError(
				"search iterator: more than %d rows have the score %v; narrow the filter or name fewer output_fields",
				maxRowCount,
				convertScore(tiedDistance, search.Metric),
			)
		}
		search = restrictToDistance(search, tiedDistance)
		search.Limit = min(max(16*search.Limit, 1024), maxRowCount)
	}
}

// restrictToDistance returns search for only the rows of distance, which is within its range.
func restrictToDistance(search SearchRequest, distance float32) SearchRequest {
	search.MinDistance = &distance
	if nextDistance := getNextDistance(distance); nextDistance > distance {
		search.MaxDistance = &nextDistance
	}
	return search
}

// truncateResult keeps the first rowCount hits of a search for one vector.
func truncateResult(result SearchResult, rowCount int) SearchResult {
	rowIndexes := listRowIndexes(rowCount)
	rows := make(column.Batch, len(result.Rows))
	for index := range rows {
		rows[index] = result.Rows[index].Select(rowIndexes)
	}
	return SearchResult{Rows: rows, Distances: result.Distances[:rowCount], HitCounts: []uint32{uint32(rowCount)}}
}

func listRowIndexes(rowCount int) []uint32 {
	rowIndexes := make([]uint32, rowCount)
	for row := range rowIndexes {
		rowIndexes[row] = uint32(row)
	}
	return rowIndexes
}
