package cluster

import (
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/ops/admin"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/search/recall"
)

const variantDimension, variantGroupCount, variantRowCount, variantDeviation = 64, 2000, 100_000, 0.1

// makeVariant returns a vector near the center of group. The neighbors of a group without rows are hard to find.
func makeVariant(group, seed int) []float32 {
	center, noise := rand.New(rand.NewPCG(uint64(group), 1)), rand.New(rand.NewPCG(uint64(seed), 2))
	vector := make([]float32, variantDimension)
	for index := range vector {
		scale := math.Pow(float64(index+1), -0.3)
		vector[index] = float32(scale * (center.NormFloat64() + variantDeviation*noise.NormFloat64()))
	}
	return vector
}

// insertVariants returns the vector of each key once all are indexed.
func (c *collection) insertVariants() map[int64][]float32 {
	const batchRowCount = 10_000
	vectors := map[int64][]float32{}
	for firstKey := 0; firstKey < variantRowCount; firstKey += batchRowCount {
		var keys []int64
		var elements []float32
		for key := firstKey; key < firstKey+batchRowCount; key++ {
			vectors[int64(key)] = makeVariant(key%variantGroupCount, key)
			keys, elements = append(keys, int64(key)), append(elements, vectors[int64(key)]...)
		}
		field := makeVectorField(elements)
		field.GetVectors().Dim = variantDimension
		result, err := c.client.Insert(c.ctx, &milvuspb.InsertRequest{
			CollectionName: c.name, NumRows: batchRowCount,
			FieldsData: []*schemapb.FieldData{makeInt64Field("id", keys), makeInt64Field("version", keys), field},
		})
		c.requireSuccess(result.GetStatus(), err)
	}
	c.flush()
	c.waitUntil("the collection has a codebook", func() bool { return len(c.readRecord().GetCodebooks()) > 0 })
	c.waitForStatus(func(cluster *seguepb.ClusterStatus) bool {
		return cluster.GetStorage().GetPendingIndexRowCount() == 0
	})
	return vectors
}

func TestAuditsLowerTheEffortAndRecallSurvivesAShiftOfTheQueries(t *testing.T) {
	t.Parallel()
	c := startCluster(t, makeMinimalConfig())
	items := c.createCollectionWithDimension("items", 2, variantDimension)
	vectors := items.insertVariants()
	queryCount := 0
	getMeasurement := func() admin.RecallReport {
		var report admin.Report
		require.NoError(t, json.Unmarshal([]byte(c.runSeguectl("status", "--json")), &report))
		return report.Recalls["items"]
	}
	c.waitUntil("most searches have the lowest effort", func() bool {
		// An effort falls only with a write.
		result, err := items.client.Delete(items.ctx, &milvuspb.DeleteRequest{
			CollectionName: items.name, Expr: fmt.Sprintf("id in [%d]", queryCount/500),
		})
		items.requireSuccess(result.GetStatus(), err)
		delete(vectors, int64(queryCount/500))
		for range 500 {
			queryCount++
			items.searchKeys(makeVariant(queryCount%variantGroupCount, variantRowCount+queryCount), "", recallLimit)
		}
		measured := getMeasurement()
		return measured.AuditCount > 0 && measured.MeanEffort < float64(recall.MinEffort+ivf.DefaultEffort)/2
	})
	require.GreaterOrEqual(t, getMeasurement().Recall, minRecall)
	require.Regexp(t, `\nrecall +items: [01]\.\d+ at effort \d`, c.runSeguectl("status"))
	exported := c.getMetrics(c.findLeader())
	require.Regexp(t, `\nsegue_search_effort{collection="items"} [5-7]`, exported)
	require.Regexp(t, `\nsegue_search_recall{collection="items"} (0\.9|1)`, exported)

	const shiftedCount = 300
	var results [shiftedCount][]int64
	for index := range results {
		results[index] = items.searchKeys(makeVariant(variantGroupCount+index, index), "", recallLimit)
	}
	foundCount := 0
	for index, keys := range results {
		expected := listExactNeighbors(vectors, makeVariant(variantGroupCount+index, index))
		foundCount += len(slices.DeleteFunc(keys, func(key int64) bool { return !slices.Contains(expected, key) }))
	}
	t.Logf("found %d of %d rows after the shift", foundCount, shiftedCount*recallLimit)
	require.GreaterOrEqual(t, float64(foundCount)/(shiftedCount*recallLimit), minRecall)
}
