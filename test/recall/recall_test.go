package recall

import (
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/codebook"
	"github.com/segue-db/segue/internal/search/ivf"
)

// These tests use only a replica's public methods, and count work instead of time, so they hold for any search loop.

const (
	rowCount   = 100_000
	queryCount = 150
	dimension  = 32
	// maxCostRatio bounds the bytes that a search of unusual rows reads, as a multiple of those for ordinary rows.
	// Most of the difference is the unflushed rows, which can all be read as float32.
	maxCostRatio = 5
)

// drawRows returns the same ordinary rows, their clusters and the queries in each call.
func drawRows(centerCount int) (vectors [][]float32, centers []int64, queries [][]float32) {
	generator := newClusteredRows(dimension, centerCount, 0.5)
	vectors, centers = generator.drawVectors(rowCount)
	queries, _ = generator.drawVectors(queryCount)
	return vectors, centers, queries
}

func assertRecall(t *testing.T, result measurement, name string) {
	t.Helper()
	t.Logf("%s: recall %.3f, lowest %.1f, %.0f kB; %.3f at the base effort",
		name, result.recall, result.minRecall, result.readBytes/1000, result.baseRecall)
	assert.GreaterOrEqual(t, result.baseRecall, 0.95, "%s, at the base effort", name)
	assert.GreaterOrEqual(t, result.recall, 0.95, name)
	assert.Positive(t, result.minRecall, name)
}

// ordinaryCodebooks caches the codebooks of drawRows, because training takes most of a test's time.
var ordinaryCodebooks sync.Map

func newOrdinaryConfig(
	t *testing.T, metric seguepb.Metric, centerCount, shardCount int,
) (collectionConfig, [][]float32) {
	vectors, centers, queries := drawRows(centerCount)
	train := sync.OnceValue(func() *ivf.Codebook { return trainCodebook(t, metric, vectors, shardCount) })
	cached, _ := ordinaryCodebooks.LoadOrStore(fmt.Sprint(metric, centerCount, shardCount), train)
	config := collectionConfig{metric: metric, vectors: vectors, tags: centers, shardCount: shardCount}
	config.codebook = cached.(func() *ivf.Codebook)()
	return config, queries
}

func measureOrdinaryRows(t *testing.T, metric seguepb.Metric) measurement {
	config, queries := newOrdinaryConfig(t, metric, 1000, 1)
	return newCollection(t, config).measureSearches(queries, searchCase{})
}

// scaleRows multiplies count rows, which are spread over the segments and the unflushed rows.
func scaleRows(vectors [][]float32, count int, factor float64) {
	for index := range count {
		scaleVector(vectors[len(vectors)-1-index*len(vectors)/count], factor)
	}
}

func TestInnerProductFindsLargeRows(t *testing.T) {
	t.Parallel()
	ordinary := measureOrdinaryRows(t, metricInnerProduct)
	for _, test := range []struct {
		name                  string
		scale                 func(vectors [][]float32)
		isScaledAfterTraining bool
		config                collectionConfig
	}{
		{name: "20 rows times 30", scale: func(vectors [][]float32) { scaleRows(vectors, 20, 30) }},
		{name: "20 rows times 1e9", scale: func(vectors [][]float32) { scaleRows(vectors, 20, 1e9) }},
		{
			name: "1,000 rows times 3 after training", scale: func(vectors [][]float32) { scaleRows(vectors, 1000, 3) },
			isScaledAfterTraining: true, config: collectionConfig{version: 1},
		},
		{name: "log-normal norms", config: collectionConfig{shardCount: 3}, scale: func(vectors [][]float32) {
			generator := newClusteredRows(0, 0, 0)
			for _, vector := range vectors {
				scaleVector(vector, math.Exp(generator.NormFloat64()))
			}
		}},
	} {
		config := test.config
		vectors, centers, queries := drawRows(1000)
		if test.isScaledAfterTraining {
			ordinaryConfig, _ := newOrdinaryConfig(t, metricInnerProduct, 1000, 1)
			config.codebook = ordinaryConfig.codebook
		}
		test.scale(vectors)
		config.metric, config.vectors, config.tags = metricInnerProduct, vectors, centers
		config.isDeleted = func(row int) bool { return row%23 == 0 }
		c := newCollection(t, config)
		result := c.measureSearches(queries, searchCase{})
		assertRecall(t, result, test.name)
		assert.Less(t, result.readBytes, maxCostRatio*ordinary.readBytes, test.name)
		assertRecall(t, c.measureSearches(queries, selectTagsBelow(500)), test.name+", filtered")
	}
}

func selectTagsBelow(limit int64) searchCase {
	return searchCase{filter: fmt.Sprint("tag < ", limit), matchesTag: func(tag int64) bool { return tag < limit }}
}

func TestOutliersDoNotRaiseTheCost(t *testing.T) {
	t.Parallel()
	ordinary := measureOrdinaryRows(t, metricL2)
	// Commit fe14de3 trained this codebook on these rows. The outliers have moved its mean.
	data, err := os.ReadFile("testdata/outliers.codebook")
	require.NoError(t, err)
	released, err := codebook.Decode(data)
	require.NoError(t, err)
	vectors, _, queries := drawRows(1000)
	scaleRows(vectors, 20, 1e7)
	queries = append(queries, vectors[rowCount-1], vectors[rowCount/2-1])
	for name, trained := range map[string]*ivf.Codebook{"new": nil, "released": ivf.NewCodebook(released)} {
		c := newCollection(t, collectionConfig{metric: metricL2, vectors: vectors, codebook: trained})
		result := c.measureSearches(queries[:queryCount], searchCase{})
		assertRecall(t, result, name)
		assert.Less(t, result.readBytes, maxCostRatio*ordinary.readBytes, name)
		assertRecall(t, c.measureSearches(queries[queryCount:], searchCase{}), name+", at the outliers")
	}
}

// addOffsets moves each vector by scale times one of groupCount Gaussian vectors.
func addOffsets(vectors [][]float32, groupCount int, scale float32) {
	offsets := newClusteredRows(dimension, groupCount, 0).centers
	for index, vector := range vectors {
		for element, offset := range offsets[index%groupCount] {
			vector[element] += scale * offset
		}
	}
}

func TestDistantGroupsDoNotRaiseTheCost(t *testing.T) {
	t.Parallel()
	ordinary := measureOrdinaryRows(t, metricL2)
	type level struct {
		groupCount int
		offset     float32
	}
	for _, test := range []struct {
		metric  seguepb.Metric
		version format.Version
		levels  []level
	}{
		{metricL2, 2, []level{{3, 100}}},
		{metricL2, 1, []level{{3, 1000}}},
		{metricL2, 2, []level{{20, 1000}}},
		{metricL2, 2, []level{{3, 100_000}, {2, 300}}},
		{metricCosine, 2, []level{{3, 60}}},
		{metricInnerProduct, 2, []level{{3, 1000}}},
	} {
		vectors, centers, queries := drawRows(1000)
		for _, level := range test.levels {
			addOffsets(slices.Concat(vectors, queries), level.groupCount, level.offset)
		}
		c := newCollection(t, collectionConfig{
			metric: test.metric, version: test.version, vectors: vectors, tags: centers,
			isDeleted: func(row int) bool { return row%23 == 0 },
		})
		name, result := fmt.Sprint(test), c.measureSearches(queries, searchCase{})
		assertRecall(t, result, name)
		assert.Less(t, result.readBytes, maxCostRatio*ordinary.readBytes, name)
		for _, limit := range []int64{5, 300} {
			assertRecall(t, c.measureSearches(queries[:50], selectTagsBelow(limit)), fmt.Sprint(name, " tag < ", limit))
		}
	}
}

func TestAGroupThatTrainingHasNotSeenDoesNotRaiseTheCost(t *testing.T) {
	t.Parallel()
	ordinary := measureOrdinaryRows(t, metricL2)
	config, queries := newOrdinaryConfig(t, metricL2, 1000, 1)
	for index, vector := range slices.Concat(config.vectors, queries) {
		vector[0] += float32(index%2) * 1000
	}
	result := newCollection(t, config).measureSearches(queries, searchCase{})
	assertRecall(t, result, "half of the rows have moved")
	assert.Less(t, result.readBytes, maxCostRatio*ordinary.readBytes)
}

func TestCopiesOfAVectorDoNotRaiseTheCostOfOtherSearches(t *testing.T) {
	t.Parallel()
	ordinary := measureOrdinaryRows(t, metricL2)
	config, queries := newOrdinaryConfig(t, metricL2, 1000, 1)
	for row := 10; row < rowCount; row += 3 {
		config.vectors[row] = config.vectors[row%10]
	}
	result := newCollection(t, config).measureSearches(queries, searchCase{})
	assertRecall(t, result, "a third of the rows are copies")
	assert.Less(t, result.readBytes, 1.5*ordinary.readBytes)
}

// runForClusterSizes calls test for clusters that span many lists, and for clusters that share a list.
func runForClusterSizes(t *testing.T, test func(t *testing.T, config collectionConfig, queries [][]float32)) {
	t.Parallel()
	for centerCount, shardCount := range map[int]int{50: 1, 100: 4, 1000: 4} {
		t.Run(fmt.Sprintf("%d clusters in %d shards", centerCount, shardCount), func(t *testing.T) {
			config, queries := newOrdinaryConfig(t, metricL2, centerCount, shardCount)
			test(t, config, queries)
		})
	}
}

func TestRecallHoldsAfterBulkDeletes(t *testing.T) {
	runForClusterSizes(t, func(t *testing.T, config collectionConfig, queries [][]float32) {
		for name, isDeleted := range map[string]func(row int) bool{
			"random rows":          func(row int) bool { return row%10 != 0 },
			"whole clusters":       func(row int) bool { return config.tags[row]%10 != 0 },
			"most clusters":        func(row int) bool { return config.tags[row]%3 != 0 },
			"half of the clusters": func(row int) bool { return config.tags[row]%2 != 0 },
			"a half-space":         func(row int) bool { return config.vectors[row][0] < 1 },
		} {
			for _, config.isCompacted = range []bool{false, true} {
				config.isDeleted = isDeleted
				result := newCollection(t, config).measureSearches(queries, searchCase{})
				assertRecall(t, result, fmt.Sprintf("%s, isCompacted = %v", name, config.isCompacted))
			}
		}
	})
}

func TestRecallHoldsWithUnindexedFilters(t *testing.T) {
	runForClusterSizes(t, func(t *testing.T, config collectionConfig, queries [][]float32) {
		c := newCollection(t, config)
		for _, modulus := range []int64{3, 10, 30} {
			text := fmt.Sprintf("tag %% %d == 1", modulus)
			matchesTag := func(tag int64) bool { return tag%modulus == 1 }
			assertRecall(t, c.measureSearches(queries, searchCase{filter: text, matchesTag: matchesTag}), text)
		}
	})
}

func TestRecallHoldsForSmallTenants(t *testing.T) {
	runForClusterSizes(t, func(t *testing.T, config collectionConfig, queries [][]float32) {
		// A tenant has rows in the first clusterCount clusters, and strayCount rows anywhere.
		tenants := []struct{ rowCount, clusterCount, strayCount int }{
			{500, 0, 500}, {900, 0, 900}, {700, 10, 0}, {600, 25, 0}, {800, 30, 80}, {900, 40, 300},
		}
		centers := config.tags
		config.tags = slices.Repeat([]int64{-1}, rowCount)
		order := newClusteredRows(0, 0, 0).Perm(rowCount)
		for tag, tenant := range tenants {
			assignedCount := 0
			for _, row := range order {
				isEligible := assignedCount < tenant.strayCount || centers[row] < int64(tenant.clusterCount)
				if config.tags[row] < 0 && isEligible && assignedCount < tenant.rowCount {
					config.tags[row] = int64(tag)
					assignedCount++
				}
			}
			require.Equal(t, tenant.rowCount, assignedCount)
		}
		c := newCollection(t, config)
		for tag, tenant := range tenants {
			for _, text := range []string{"tag == %d", "tag + 0 == %d"} {
				matchesTag := func(other int64) bool { return other == int64(tag) }
				result := c.measureSearches(queries, searchCase{filter: fmt.Sprintf(text, tag), matchesTag: matchesTag})
				assertRecall(t, result, fmt.Sprintf(text+" %+v", tag, tenant))
			}
		}
	})
}

func TestRecallHoldsForTenantsOfAFewTightClusters(t *testing.T) {
	t.Parallel()
	generator := newClusteredRows(16, 1000, 0.3)
	vectors, tags := generator.drawVectors(rowCount)
	queries, _ := generator.drawVectors(2 * queryCount)
	for row := range tags {
		tags[row] /= 8
	}
	c := newCollection(t, collectionConfig{metric: metricL2, vectors: vectors, tags: tags, shardCount: 2})
	for tenant := range int64(10) {
		s := searchCase{
			filter:     fmt.Sprint("tag == ", tenant),
			matchesTag: func(tag int64) bool { return tag == tenant },
		}
		assertRecall(t, c.measureSearches(queries, s), s.filter)
	}
}

func TestOnlyAFixedProbeCountLowersRecall(t *testing.T) {
	t.Parallel()
	config, queries := newOrdinaryConfig(t, metricL2, 50, 1)
	c := newCollection(t, config)
	measure := func(adjust func(*seguepb.Search)) measurement {
		return c.measureOneEffort(queries, searchCase{adjust: adjust})
	}
	calibrated := measure(nil)
	assert.Equal(t, calibrated, measure(func(search *seguepb.Search) { search.MinProbeCount = 2 }))

	raised := measure(func(search *seguepb.Search) { search.MinProbeCount = math.MaxInt32 })
	assert.GreaterOrEqual(t, raised.recall, calibrated.recall)
	assert.Greater(t, raised.readBytes, 4*calibrated.readBytes)
	fixed := measure(func(search *seguepb.Search) { search.ProbeCount, search.IsProbeCountFixed = 2, true })
	assert.Less(t, fixed.recall, 0.9)
	assert.Less(t, fixed.readBytes, calibrated.readBytes/2)
}

func TestAHigherEffortReadsMoreAndFindsMore(t *testing.T) {
	t.Parallel()
	config, queries := newOrdinaryConfig(t, metricL2, 50, 1)
	c := newCollection(t, config)
	measureEffort := func(effort ivf.Effort) measurement {
		return c.measureOneEffort(queries, searchCase{effort: effort})
	}
	assert.Equal(t, measureEffort(ivf.DefaultEffort), measureEffort(0))
	var previous measurement
	for _, effort := range []ivf.Effort{ivf.MinEffort, ivf.DefaultEffort, ivf.MaxEffort, ivf.ReferenceEffort} {
		result := measureEffort(effort)
		assert.GreaterOrEqual(t, result.recall, previous.recall, "effort %d", effort)
		assert.Greater(t, result.readBytes, previous.readBytes, "effort %d", effort)
		previous = result
	}
	assert.Greater(t, previous.recall, 0.998)
}
