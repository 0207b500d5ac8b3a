package recall

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/query/executor"
	"github.com/segue-db/segue/internal/query/shard"
)

// searchGroups returns the rows of a grouped search by the field "tag" in the first shard. tags restricts the groups
// unless it is nil.
func (c *collection) searchGroups(query []float32, size int, tags []int64, isExact bool) (rows []int) {
	search := &seguepb.Search{
		FieldId: vectorFieldID,
		Metric:  c.metric,
		Vectors: column.Cast[byte](query),
		Exact:   isExact,
	}
	grouping := &seguepb.Grouping{FieldId: 101, Size: uint32(size)}
	if tags != nil {
		grouping.Values = &seguepb.ColumnData{Width: 8, Data: column.Cast[byte](tags)}
		grouping.ValueCounts = []uint32{uint32(len(tags))}
	}
	view, _ := c.replicas[0].AcquireView()
	defer view.Release()
	response := executor.Execute(c.t.Context(), []*shard.View{view}, &seguepb.ReadRequest{
		Search: &seguepb.Search{}, RequiredFeatures: uint64(feature.Float64Ranking),
		SubSearches: []*seguepb.SubSearch{{Search: search, Limit: resultCount, Grouping: grouping}},
	})
	require.Empty(c.t, response.GetErrorMessage())
	for _, key := range column.Cast[int64](response.GetColumns()[0].GetData()) {
		rows = append(rows, int(key))
	}
	return rows
}

// findExactGroups returns the tags of the best groups, their best rows, and the size best rows of each.
func (c *collection) findExactGroups(query []float32, size int) (tags []int64, firstRows, allRows []int) {
	var rows []int
	distances := make([]float64, len(c.vectors))
	for row, vector := range c.vectors {
		if !c.isDeleted(row) {
			rows, distances[row] = append(rows, row), c.computeDistance(query, vector)
		}
	}
	slices.SortFunc(rows, func(left, right int) int { return cmp.Compare(distances[left], distances[right]) })
	counts := map[int64]int{}
	for _, row := range rows {
		tag := c.tags[row]
		if counts[tag] == 0 && len(tags) < resultCount {
			tags, firstRows = append(tags, tag), append(firstRows, row)
		}
		if counts[tag] < size && slices.Contains(tags, tag) {
			counts[tag], allRows = counts[tag]+1, append(allRows, row)
		}
	}
	return tags, firstRows, allRows
}

// measureGroups runs both reads of a grouped search for groups of 3 rows. It requires the right number of hits, and the
// right hits from an exact search.
func (c *collection) measureGroups(queries [][]float32) (result measurement) {
	const size = 3
	c.searchGroups(queries[0], 1, nil, false)
	require.NoError(c.t, c.indexes[0].Update(c.t.Context(), c.replicas[0]))
	var foundCount, expectedCount, byteCount int
	for index, query := range queries {
		tags, firstRows, allRows := c.findExactGroups(query, size)
		if index < 3 {
			require.Equal(c.t, firstRows, c.searchGroups(query, 1, nil, true))
			require.Equal(c.t, allRows, c.searchGroups(query, size, tags, true))
		}
		byteCount -= c.countReadBytes()
		for _, pair := range [][2][]int{
			{firstRows, c.searchGroups(query, 1, nil, false)}, {allRows, c.searchGroups(query, size, tags, false)},
		} {
			require.Len(c.t, pair[1], len(pair[0]))
			expectedCount += len(pair[0])
			for _, row := range pair[0] {
				if slices.Contains(pair[1], row) {
					foundCount++
				}
			}
		}
		byteCount += c.countReadBytes()
	}
	return measurement{
		recall: float64(foundCount) / float64(expectedCount), readBytes: float64(byteCount) / float64(len(queries)),
	}
}

func getCenterTag(_ int, center int64) int64 { return center }

// getHalvingTag gives each group half the rows of the previous one.
func getHalvingTag(row int, _ int64) int64 { return int64(bits.TrailingZeros(uint(row + 1))) }

func isSparselyDeleted(row int) bool { return row%23 == 5 }

func measureTaggedGroups(
	t *testing.T,
	getTag func(row int, center int64) int64,
	isDeleted func(row int) bool,
) measurement {
	config, queries := newOrdinaryConfig(t, metricL2, 1000, 1)
	config.tags, config.isDeleted = slices.Clone(config.tags), isDeleted
	for row, center := range config.tags {
		config.tags[row] = getTag(row, center)
	}
	return newCollection(t, config).measureGroups(queries[:20])
}

func TestKnownBugGroupedSearchExceedsItsReadTargets(t *testing.T) {
	t.Parallel()
	checkReadBytes := func(readBytes, maxReadBytes float64) {
		var violation error
		if readBytes >= maxReadBytes {
			violation = fmt.Errorf("a grouped search read %.0f bytes, expected under %.0f", readBytes, maxReadBytes)
		}
		knownbug.ExpectFailure(t, "BUG-2842", violation)
	}
	checkReadBytes(measureTaggedGroups(t, getCenterTag, isSparselyDeleted).readBytes, 1.7e6)
	checkReadBytes(measureTaggedGroups(t, getHalvingTag, nil).readBytes, 1e6)
}

func TestGroupsThatAreRegionsOfTheSpaceKeepTheirRecall(t *testing.T) {
	t.Parallel()
	const clusterCase = "a group for each cluster"
	for name, getTag := range map[string]func(row int, center int64) int64{
		clusterCase:                   getCenterTag,
		"fewer groups than the limit": func(_ int, center int64) int64 { return center % 7 },
		"groups of one or two rows": func(row int, center int64) int64 {
			if row%20_000 < 2 {
				return -1 - int64(row/10_001)
			}
			return center % 5
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			result := measureTaggedGroups(t, getTag, isSparselyDeleted)
			assert.GreaterOrEqual(t, result.recall, 0.95)
			if name == clusterCase {
				assert.Less(t, result.readBytes, 2.6e6)
			}
		})
	}
}

// The lists of one category are consecutive in the ranking, so a round can fall within the known categories.
func TestCategoriesThatSpanManyListsKeepTheirRecall(t *testing.T) {
	t.Parallel()
	const dimension, categoryCount, rowCount, queryCount = 128, 200, 200_000, 40
	generator := newClusteredRows(dimension, categoryCount, 0.7)
	vectors, categories := generator.drawVectors(rowCount)
	queries, _ := generator.drawVectors(queryCount)
	c := newCollection(t, collectionConfig{metric: metricCosine, vectors: vectors, tags: categories})
	c.searchGroups(queries[0], 1, nil, false)
	require.NoError(t, c.indexes[0].Update(t.Context(), c.replicas[0]))
	missedCount := 0
	for _, query := range queries {
		_, firstRows, _ := c.findExactGroups(query, 1)
		rows := c.searchGroups(query, 1, nil, false)
		missedCount += len(slices.DeleteFunc(firstRows, func(row int) bool { return slices.Contains(rows, row) }))
	}
	groupRecall := 1 - float64(missedCount)/(queryCount*resultCount)
	t.Logf("recall %.3f", groupRecall)
	require.GreaterOrEqual(t, groupRecall, 0.95)
}

func TestGroupsOfVeryDifferentSizesAreFilledSeparately(t *testing.T) {
	t.Parallel()
	result := measureTaggedGroups(t, getHalvingTag, nil)
	assert.GreaterOrEqual(t, result.recall, 0.95)
	// One search for all groups reads 1.26 MB.
	assert.Less(t, result.readBytes, 1.15e6)
}
