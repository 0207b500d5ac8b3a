package executor

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
)

// A round fetches a multiple of the rows that its open groups can hold. The multiple affects only the cost; see
// journal/search/grouped-and-hybrid-search.md.
const firstFetchFactor, maxFetchFactor = 2, 16

// groupSet is the groups of one query vector. A group is full if it has size hits, and otherwise open.
type groupSet struct {
	field       *seguepb.Field
	limit, size int
	// keys and hits are parallel, and indexes has the index of each key.
	keys      []column.GroupKey
	hits      [][]locatedHit
	indexes   map[column.GroupKey]int
	fullCount int
}

func newGroupSet(field *seguepb.Field, limit, size int) *groupSet {
	return &groupSet{field: field, limit: limit, size: size, indexes: map[column.GroupKey]int{}}
}

// findGroup adds the group of key if fewer than limit exist.
func (g *groupSet) findGroup(key column.GroupKey) (index int, isFound bool) {
	if index, isFound = g.indexes[key]; isFound || len(g.keys) == g.limit {
		return index, isFound
	}
	g.indexes[key] = len(g.keys)
	g.keys, g.hits = append(g.keys, key), append(g.hits, nil)
	return len(g.keys) - 1, true
}

// matchOpenGroups returns the filter of the rows that can be added.
func (g *groupSet) matchOpenGroups() *seguepb.Expression {
	hasAllGroups, values := len(g.keys) == g.limit, schema.NewColumn(g.field)
	for index, key := range g.keys {
		if isOpen := len(g.hits[index]) < g.size; isOpen == hasAllGroups {
			values.AppendGroupKey(key)
		}
	}
	switch {
	case hasAllGroups:
		return filter.MatchGroups(g.field, &values)
	case g.fullCount > 0:
		return filter.ExcludeGroups(g.field, &values)
	}
	return nil
}

// addRound adds the sorted hits of a search with matchOpenGroups. They replace the earlier hits of their groups, which
// that search has found again.
func (g *groupSet) addRound(hits []locatedHit) {
	isReplaced := make([]bool, g.limit)
	for _, hit := range hits {
		index, isFound := g.findGroup(hit.group)
		if !isFound || len(g.hits[index]) == g.size {
			continue
		}
		if !isReplaced[index] {
			isReplaced[index], g.hits[index] = true, g.hits[index][:0]
		}
		if g.hits[index] = append(g.hits[index], hit); len(g.hits[index]) == g.size {
			g.fullCount++
		}
	}
}

// executeGrouped adds the groups of each query vector of sub to the result.
func (e *executor) executeGrouped(ctx context.Context, sub *seguepb.SubSearch) error {
	queries, err := e.splitQueries(sub.GetSearch())
	if err != nil {
		return err
	}
	grouping := sub.GetGrouping()
	field, values := schema.FindField(e.schema, grouping.GetFieldId()), column.FromProto(grouping.GetValues())
	if err := validateGrouping(sub, field, &values, len(queries)); err != nil {
		return err
	}
	valueRow := 0
	for queryIndex, query := range queries {
		groups := newGroupSet(field, int(sub.GetLimit()), int(grouping.GetSize()))
		if valueCounts := grouping.GetValueCounts(); len(valueCounts) > 0 {
			for range valueCounts[queryIndex] {
				groups.findGroup(values.GetGroupKey(valueRow))
				valueRow++
			}
			groups.limit = len(groups.keys)
		}
		var hits []locatedHit
		for _, class := range e.splitBySize(groups, query, sub.GetFilter()) {
			if err := e.fillGroups(ctx, class, query, sub.GetFilter()); err != nil {
				return err
			}
			hits = append(hits, slices.Concat(class.hits...)...)
		}
		slices.SortFunc(hits, compareLocatedHits)
		if err := e.addHits(hits, uint32(len(hits))); err != nil {
			return err
		}
	}
	return nil
}

func compareLocatedHits(left, right locatedHit) int {
	if order := cmp.Or(
		cmp.Compare(left.distance, right.distance),
		cmp.Compare(left.residual, right.residual),
	); order != 0 {
		return order
	}
	return column.CompareKeys(left.part.GetKeys(), left.row, right.part.GetKeys(), right.row)
}

// fillGroups repeats query without the full groups, until every group is full or no row remains. A round that is not
// the last has more hits than the open groups can hold, so it fills a group or completes the set of groups. Each round
// is a plain search, which ends by the stopping rule.
func (e *executor) fillGroups(
	ctx context.Context, groups *groupSet, query *seguepb.Search, rowFilter *seguepb.Expression,
) error {
	for fetchFactor := firstFetchFactor; groups.fullCount < groups.limit; {
		earlierFullCount := groups.fullCount
		hitLimit := min(fetchFactor*(groups.limit-groups.fullCount)*groups.size, MaxSearchLimit)
		hits, _, err := e.findHits(ctx, &seguepb.ReadRequest{
			Search: query, Filter: filter.And(rowFilter, groups.matchOpenGroups()), Limit: uint32(hitLimit),
			OutputFieldIds: []uint32{groups.field.GetId()},
		})
		if groups.addRound(hits); err != nil || len(hits) < hitLimit {
			return err
		}
		fetchFactor = min(2*hitLimit/(max(groups.fullCount-earlierFullCount, 1)*groups.size), maxFetchFactor)
	}
	return nil
}

// splitQueries returns a search for each query vector of search.
func (e *executor) splitQueries(search *seguepb.Search) ([]*seguepb.Search, error) {
	if len(search.GetSparseQueries()) > 1 {
		return splitSparseQueries(search), nil
	}
	vectorBytes := 4 * int(schema.FindField(e.schema, search.GetFieldId()).GetDimension())
	if len(search.GetVectors()) <= vectorBytes || vectorBytes == 0 {
		return []*seguepb.Search{search}, nil
	}
	if vectorCount := len(search.GetVectors()) / vectorBytes; vectorCount > MaxQueryVectors {
		return nil, newInvalidError("%d query vectors exceed the limit of %d", vectorCount, MaxQueryVectors)
	}
	settings := proto.CloneOf(search)
	settings.Vectors, settings.Probes = nil, nil
	var queries []*seguepb.Search
	for vector := range slices.Chunk(search.GetVectors(), vectorBytes) {
		query := proto.CloneOf(settings)
		if query.Vectors = vector; len(queries) < len(search.GetProbes()) {
			query.Probes = search.GetProbes()[len(queries):][:1]
		}
		queries = append(queries, query)
	}
	return queries, nil
}

func validateGrouping(sub *seguepb.SubSearch, field *seguepb.Field, values *column.Column, queryCount int) error {
	grouping := sub.GetGrouping()
	rowCount, valueCounts := uint64(sub.GetLimit())*uint64(grouping.GetSize()), grouping.GetValueCounts()
	switch {
	case !filter.CanGroupBy(field):
		return newInvalidError("field %d cannot define groups", grouping.GetFieldId())
	case rowCount == 0 || rowCount > MaxSearchLimit:
		return newInvalidError("limit * grouping.size is %d, outside [1, %d]", rowCount, MaxSearchLimit)
	case sub.GetSearch().GetReturnsShare():
		return newInvalidError("grouping and returns_share are both set")
	case len(valueCounts) == 0:
		return nil
	}
	valueCount := 0
	for _, count := range valueCounts {
		valueCount += int(count)
	}
	if len(valueCounts) != queryCount || values.Width != schema.NewColumn(field).Width ||
		values.Validate(valueCount) != nil {
		return newInvalidError("grouping.values and value_counts do not match field %d and %d query vectors",
			field.GetId(), queryCount)
	}
	return nil
}
