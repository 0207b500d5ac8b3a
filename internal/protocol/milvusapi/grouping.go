package milvusapi

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
)

const groupFieldKey, groupSizeKey, strictGroupSizeKey = "group_by_field", "group_size", "strict_group_size"

// groupingParameters holds the texts of a request, which have no effect without fieldName.
type groupingParameters struct{ fieldName, size, isStrict string }

// setValue accepts a repeated parameter, since the SDKs copy those of a hybrid search into its searches.
func (p *groupingParameters) setValue(key, value string) error {
	target := &p.fieldName
	switch key {
	case groupSizeKey:
		target = &p.size
	case strictGroupSizeKey:
		target = &p.isStrict
	}
	if *target != "" && value != "" && *target != value {
		return newInvalidError("%s is given twice, as %.255q and %.255q", key, *target, value)
	}
	*target = cmp.Or(value, *target)
	return nil
}

// grouping is valid groupingParameters. field is nil if the search has no groups.
type grouping struct {
	field *seguepb.Field
	size  int
	// combineDistances returns the distance that orders a group.
	combineDistances func(hits []rankedHit) float64
}

// groupScorers has the values of rank_group_scorer. The hits are sorted.
var groupScorers = map[string]func(hits []rankedHit) float64{
	"max": func(hits []rankedHit) float64 { return float64(hits[0].distance) },
	"sum": sumDistances,
	"avg": func(hits []rankedHit) float64 { return sumDistances(hits) / float64(len(hits)) },
}

func sumDistances(hits []rankedHit) (sum float64) {
	for _, hit := range hits {
		sum += float64(hit.distance)
	}
	return sum
}

// resolveGrouping only checks strict_group_size, because every group is filled.
func (p *groupingParameters) resolveGrouping(collection *Collection) (resolved grouping, err error) {
	resolved = grouping{size: 1, combineDistances: groupScorers["max"]}
	if p.fieldName == "" {
		return resolved, nil
	}
	resolved.field = schema.FindFieldByName(getSchema(collection), p.fieldName)
	if !filter.CanGroupBy(resolved.field) {
		return resolved, newInvalidError(
			"%s is %.255q, expected a declared field of type Bool, Int8 to Int64 or VarChar",
			groupFieldKey,
			p.fieldName,
		)
	}
	if _, err := strconv.ParseBool(cmp.Or(p.isStrict, "false")); err != nil {
		return resolved, newInvalidError("%s is %.64q, expected true or false", strictGroupSizeKey, p.isStrict)
	}
	resolved.size, err = parseInteger(groupSizeKey, cmp.Or(p.size, "1"), 1, maxWindowRows)
	return resolved, err
}

// searchGroups answers a search with group_by_field.
func (s *Server) searchGroups(ctx context.Context, plan *searchPlan) (*milvuspb.SearchResults, error) {
	if plan.parameters.iterator.isIterator {
		return nil, newInvalidError("a search iterator cannot have %s", groupFieldKey)
	}
	groups, err := plan.parameters.grouping.resolveGrouping(plan.collection)
	if err != nil {
		return nil, err
	}
	search := plan.search
	search.Offset, search.Limit = 0, search.Offset+search.Limit
	return s.searchCompound(ctx, plan, []SearchRequest{search}, groups, nil)
}

// searchCompound answers plan with the hits of searches, which fusion combines unless it is nil.
func (s *Server) searchCompound(
	ctx context.Context, plan *searchPlan, searches []SearchRequest, groups grouping, fusion *ranker,
) (*milvuspb.SearchResults, error) {
	request, err := plan.buildCompoundRequest(searches, groups)
	if err != nil {
		return nil, err
	}
	readPage := func(pin *ViewPin, outputFieldIDs []uint32, isLastRead bool) (SearchResult, error) {
		request.OutputFieldIDs = groups.addOutputField(outputFieldIDs)
		result, err := s.readCompound(ctx, plan.collection, request, groups, pin, isLastRead)
		if err != nil {
			return result, err
		}
		return plan.cutRanking(result, groups, fusion), nil
	}
	page, err := runPinned(func(pin *ViewPin) (SearchResult, error) {
		if !groups.needsTwoReads() {
			pin = nil
		}
		return readPage(pin, plan.output.listFieldIDs(), true)
	})
	if refusal := err; isAnswerTooLarge(refusal) {
		// The nodes have returned the whole dynamic field, also for the hits that are not on the page.
		page, err = runPinned(func(pin *ViewPin) (SearchResult, error) {
			page, err := readPage(pin, nil, false)
			if err != nil {
				return page, err
			}
			// Only a pin guarantees that the rows of the keys are those of the hits.
			if pin.IsIgnored {
				return page, refusal
			}
			rows, err := s.queryKeys(ctx, plan, page.Rows.Keys(), pin)
			page.Rows = append(rows, page.Rows[1:]...)
			return page, err
		})
	}
	if err != nil {
		return nil, err
	}
	response, err := plan.encodeResult(page)
	if err == nil && groups.field != nil {
		response.Results.GroupByFieldValue, err = encodeColumn(groups.field, page.Rows.Find(groups.field.GetId()))
	}
	return response, err
}

// buildCompoundRequest returns the request for searches with the consistency of the plan, and without output fields.
func (p *searchPlan) buildCompoundRequest(searches []SearchRequest, groups grouping) (CompoundRequest, error) {
	request := CompoundRequest{Strong: p.search.Strong, Searches: searches}
	rowCount := 0
	for index := range searches {
		search := &searches[index]
		search.Strong, search.OutputFieldIDs = false, nil
		if groups.field != nil && (search.MinDistance != nil || search.MaxDistance != nil) {
			return request, newInvalidError("a search with radius or range_filter cannot have %s", groupFieldKey)
		}
		if search.Limit*groups.size > maxWindowRows {
			return request, newInvalidError("(offset + limit) * %s is %d, and the limit is %d",
				groupSizeKey, search.Limit*groups.size, maxWindowRows)
		}
		rowCount += search.GetQueryCount() * search.Limit * groups.size
	}
	if rowCount > p.maxRowCount {
		return request, newInvalidError("the sum of nq * (offset + limit) * %s over the searches is %d, "+
			"and the limit for these output_fields is %d", groupSizeKey, rowCount, p.maxRowCount)
	}
	if groups.field != nil {
		request.Groupings = slices.Repeat([]*seguepb.Grouping{{FieldId: groups.field.GetId(), Size: 1}}, len(searches))
	}
	return request, nil
}

// addOutputField returns fieldIDs with the field of the groups.
func (g grouping) addOutputField(fieldIDs []uint32) []uint32 {
	if g.field == nil || g.field.GetPrimaryKey() || slices.Contains(fieldIDs, g.field.GetId()) {
		return fieldIDs
	}
	return append(fieldIDs, g.field.GetId())
}

// needsTwoReads reports whether a group can have later rows, which may be on a node where it is not among the best.
func (g grouping) needsTwoReads() bool { return g.size > 1 && !g.field.GetPrimaryKey() }

// readCompound returns the hits of request. With needsTwoReads, the first read selects the groups, the second one
// returns every row of the result, and pin must be set.
func (s *Server) readCompound(
	ctx context.Context,
	collection *Collection,
	request CompoundRequest,
	groups grouping,
	pin *ViewPin,
	isLastRead bool,
) (SearchResult, error) {
	for index := range request.Searches {
		request.Searches[index].Pin = pin
	}
	if !groups.needsTwoReads() {
		return s.backend.SearchCompound(ctx, collection, &request)
	}
	selection := request
	selection.OutputFieldIDs = []uint32{groups.field.GetId()}
	winners, err := s.backend.SearchCompound(ctx, collection, &selection)
	if err != nil {
		return SearchResult{}, err
	}
	request.Groupings, pin.IsLastRead = groups.listGroupings(winners, len(request.Searches)), isLastRead
	result, err := s.backend.SearchCompound(ctx, collection, &request)
	if err == nil && groups.countGroups(result) != winners.Rows.Len() {
		// The pin is ignored, and a write has removed a group.
		err = ErrViewChanged
	}
	return result, err
}

// listGroupings restricts each of searchCount searches to its groups in winners, which has one hit per group.
func (g grouping) listGroupings(winners SearchResult, searchCount int) (groupings []*seguepb.Grouping) {
	rows := listRowIndexes(winners.Rows.Len())
	for valueCounts := range slices.Chunk(winners.HitCounts, len(winners.HitCounts)/searchCount) {
		valueCount := 0
		for _, count := range valueCounts {
			valueCount += int(count)
		}
		values := winners.Rows.Find(g.field.GetId()).Select(rows[:valueCount])
		rows = rows[valueCount:]
		groupings = append(groupings, &seguepb.Grouping{
			FieldId: g.field.GetId(), Size: uint32(g.size), ValueCounts: valueCounts,
			Values: &seguepb.ColumnData{
				Width: uint32(values.Width), Data: values.Data, Offsets: values.Offsets, Nulls: values.Nulls,
			},
		})
	}
	return groupings
}

// countGroups returns the sum of the numbers of groups of all query vectors.
func (g grouping) countGroups(result SearchResult) (groupCount int) {
	for _, hits := range listRankedHits(result) {
		groupCount += len(g.splitHits(result.Rows, hits))
	}
	return groupCount
}

// splitHits returns the groups of sorted hits, the best first, each with at most size hits.
func (g grouping) splitHits(rows column.Batch, hits []rankedHit) (groups [][]rankedHit) {
	if g.field == nil {
		return slices.Collect(slices.Chunk(hits, 1))
	}
	values, indexes := rows.Find(g.field.GetId()), map[column.GroupKey]int{}
	for _, hit := range hits {
		key := values.GetGroupKey(int(hit.row))
		if index, isKnown := indexes[key]; !isKnown {
			indexes[key], groups = len(groups), append(groups, []rankedHit{hit})
		} else if len(groups[index]) < g.size {
			groups[index] = append(groups[index], hit)
		}
	}
	slices.SortStableFunc(groups, func(left, right []rankedHit) int {
		return cmp.Compare(g.combineDistances(left), g.combineDistances(right))
	})
	return groups
}

// rankedHit is a row of a SearchResult. Lower distances rank first.
type rankedHit struct {
	row      uint32
	distance float32
}

func compareRankedHits(keys *column.Column, left, right rankedHit) int {
	if order := cmp.Compare(left.distance, right.distance); order != 0 {
		return order
	}
	return column.CompareKeys(keys, int(left.row), keys, int(right.row))
}

func sortRankedHits(keys *column.Column, hits []rankedHit) {
	slices.SortFunc(hits, func(left, right rankedHit) int { return compareRankedHits(keys, left, right) })
}

// listRankedHits returns the hits of each query vector.
func listRankedHits(result SearchResult) [][]rankedHit {
	hits, lists := make([]rankedHit, len(result.Distances)), make([][]rankedHit, len(result.HitCounts))
	for row, distance := range result.Distances {
		hits[row] = rankedHit{uint32(row), distance}
	}
	for index, hitCount := range result.HitCounts {
		lists[index], hits = hits[:hitCount], hits[hitCount:]
	}
	return lists
}

// cutRanking applies the offset and the limit to the groups of each query vector. fusion may be nil.
func (p *searchPlan) cutRanking(result SearchResult, groups grouping, fusion *ranker) SearchResult {
	keys := result.Rows.Keys()
	lists := listRankedHits(result)
	if fusion != nil {
		for _, hits := range lists {
			sortRankedHits(keys, hits)
		}
		lists = fusion.fuseHits(keys, lists)
	}
	page := SearchResult{HitCounts: make([]uint32, len(lists))}
	var pageRows []uint32
	for index, hits := range lists {
		ranking := groups.splitHits(result.Rows, hits)
		ranking = ranking[min(p.search.Offset, len(ranking)):min(p.search.Offset+p.search.Limit, len(ranking))]
		// A client sees float32 scores, so the float64 distances decide only which groups a page has.
		if fusion == nil {
			for _, group := range ranking {
				sortRankedHits(keys, group)
			}
			slices.SortFunc(
				ranking,
				func(left, right []rankedHit) int { return compareRankedHits(keys, left[0], right[0]) },
			)
		}
		for _, hit := range slices.Concat(ranking...) {
			pageRows, page.Distances = append(pageRows, hit.row), append(page.Distances, hit.distance)
			page.HitCounts[index]++
		}
	}
	page.Rows = result.Rows.Select(pageRows)
	return page
}
