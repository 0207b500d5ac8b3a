package recall

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
)

// drawGroupedRows returns rows in groups of about groupSize, their groups, and queries that are in no group.
func drawGroupedRows(
	rowCount, queryCount, groupSize int, deviation float32,
) (vectors [][]float32, groups []int64, queries [][]float32) {
	const groupedDimension = 128
	generator := newClusteredRows(groupedDimension, rowCount/groupSize, deviation)
	vectors, groups = generator.drawVectors(rowCount)
	for range queryCount {
		queries = append(queries, generator.drawNear(make([]float32, groupedDimension), 1))
	}
	scaleElements(slices.Concat(vectors, queries), -0.3)
	return vectors, groups, queries
}

// scaleElements multiplies element i of each vector by (i+1)^exponent.
func scaleElements(vectors [][]float32, exponent float64) {
	scales := make([]float32, len(vectors[0]))
	for element := range scales {
		scales[element] = float32(math.Pow(float64(element+1), exponent))
	}
	for _, vector := range vectors {
		for element, scale := range scales {
			vector[element] *= scale
		}
	}
}

// getNormPercentiles returns the percentile of each vector's norm.
func getNormPercentiles(vectors [][]float32) (percentiles []int64) {
	var squaredNorms []float32
	for _, vector := range vectors {
		squaredNorms = append(squaredNorms, simd.Dot(vector, vector))
	}
	sorted := slices.Sorted(slices.Values(squaredNorms))
	for _, squaredNorm := range squaredNorms {
		rank, _ := slices.BinarySearch(sorted, squaredNorm)
		percentiles = append(percentiles, int64(100*rank/len(sorted)))
	}
	return percentiles
}

func TestRecallHoldsForQueriesOutsideGroupsOfSimilarRows(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		groupSize int
		deviation float32
		config    collectionConfig
	}{
		"near duplicates":             {50, 0.1, collectionConfig{metric: metricL2, version: 1}},
		"near duplicates in 4 shards": {50, 0.02, collectionConfig{metric: metricCosine, shardCount: 4}},
		"loose groups in 4 shards":    {200, 0.8, collectionConfig{metric: metricL2, shardCount: 4}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			vectors, groups, queries := drawGroupedRows(rowCount, queryCount, test.groupSize, test.deviation)
			test.config.vectors, test.config.tags = vectors, groups
			c, groupCount := newCollection(t, test.config), int64(rowCount/test.groupSize)
			for _, s := range []searchCase{{}, selectTagsBelow(groupCount / 2), selectTagsBelow(groupCount / 15)} {
				assertRecall(t, c.measureSearches(queries, s), fmt.Sprintf("filter %q", s.filter))
			}
		})
	}
}

func TestRecallHoldsForNewTopicsOfEmbeddings(t *testing.T) {
	t.Parallel()
	const embeddingDimension, topicSize = 384, 100
	generator := newClusteredRows(embeddingDimension, rowCount/topicSize, 0.6)
	vectors, _ := generator.drawVectors(rowCount)
	var queries [][]float32
	for range queryCount {
		queries = append(queries, generator.drawNear(make([]float32, embeddingDimension), 1.2))
	}
	scaleElements(slices.Concat(vectors, queries), -0.4)
	c := newCollection(t, collectionConfig{metric: metricCosine, vectors: vectors})
	assertRecall(t, c.measureSearches(queries, searchCase{}), "new topics")
}

func TestRecallHoldsForSparseRowsWithACorrelatedFilter(t *testing.T) {
	t.Parallel()
	var densities [256]float64
	for element := range densities {
		densities[element] = math.Pow(float64(element+2), -0.8)
	}
	random, vectors, tags := newClusteredRows(0, 0, 0), [][]float32{}, []int64{}
	for range rowCount + queryCount {
		vector := make([]float32, len(densities))
		for element, density := range &densities {
			if random.Float64() < density {
				vector[element] = float32(random.ExpFloat64())
			}
		}
		vectors = append(vectors, vector)
		tags = append(tags, 29-int64(slices.Index(vector, slices.Max(vector))%30))
	}
	c := newCollection(t, collectionConfig{metric: metricL2, vectors: vectors[:rowCount], tags: tags[:rowCount]})
	for _, s := range []searchCase{selectTagsBelow(3), selectTagsBelow(15)} {
		assertRecall(t, c.measureSearches(vectors[rowCount:], s), s.filter)
	}
}

func TestInnerProductRecallHoldsForSmallRowsAndTinyQueries(t *testing.T) {
	t.Parallel()
	generator := newClusteredRows(64, 200, 0.7)
	vectors, _ := generator.drawVectors(rowCount)
	queries, _ := generator.drawVectors(queryCount)
	for _, vector := range vectors {
		scaleVector(vector, math.Exp(generator.NormFloat64()))
	}
	tags := getNormPercentiles(vectors)
	c := newCollection(t, collectionConfig{metric: metricInnerProduct, vectors: vectors, tags: tags})
	for _, percentile := range []int64{30, 50, 70} {
		s := selectTagsBelow(percentile)
		result := c.measureSearches(queries, s)
		assertRecall(t, result, s.filter)
		assert.Greater(t, result.minRecall, 0.5, s.filter)
	}
	tinyQueries, _ := generator.drawVectors(queryCount)
	for _, query := range tinyQueries {
		scaleVector(query, 1e-25)
	}
	assertRecall(t, c.measureSearches(tinyQueries, searchCase{}), "queries times 1e-25")
}

// drawOffsetRows returns the rows and the queries of drawRows, each moved by offset times one of groupCount vectors.
func drawOffsetRows(groupCount int, offset float32) (vectors, queries [][]float32) {
	vectors, _, queries = drawRows(1000)
	addOffsets(slices.Concat(vectors, queries), groupCount, offset)
	return vectors, queries
}

func TestInnerProductRecallHoldsWithALargeCommonComponent(t *testing.T) {
	t.Parallel()
	vectors, queries := drawOffsetRows(1, 30)
	tags := getNormPercentiles(vectors)
	c := newCollection(t, collectionConfig{metric: metricInnerProduct, vectors: vectors, tags: tags})
	for _, s := range []searchCase{{}, selectTagsBelow(30), selectTagsBelow(90)} {
		assertRecall(t, c.measureSearches(queries, s), fmt.Sprintf("filter %q", s.filter))
	}
}

func TestRangeSearchFindsTheRowsOfSeveralGroups(t *testing.T) {
	t.Parallel()
	const rangeRowCount = 8
	vectors, _, queries := drawGroupedRows(rowCount, queryCount, 50, 0.1)
	c, foundCount := newCollection(t, collectionConfig{metric: metricL2, vectors: vectors}), 0
	for _, query := range queries {
		nearestRows := c.searchShards(query, nil, func(search *seguepb.Search) { search.Exact = true })
		radius := float32(c.computeDistance(query, vectors[nearestRows[rangeRowCount]]))
		foundCount += len(c.searchShards(query, nil, func(search *seguepb.Search) { search.MaxDistance = &radius }))
	}
	assert.GreaterOrEqual(t, float64(foundCount)/(rangeRowCount*queryCount), 0.95)
}

// The cosines of these rows differ by a few float32 steps.
func TestAlmostParallelRowsAreOrderedByCosine(t *testing.T) {
	t.Parallel()
	vectors, queries := drawOffsetRows(3, 1000)
	c := newCollection(t, collectionConfig{metric: metricCosine, vectors: vectors})
	assertRecall(t, c.measureSearches(queries[:30], searchCase{}), "against float64 cosines")
}
