package proxy

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/ivf"
)

func TestFilteredSearchCarriesTheLevelsThatNodesNeedForItsRangeWidth(t *testing.T) {
	const dimension = 4
	random, sample := rand.New(rand.NewPCG(7, 8)), make([]float32, 20_000*dimension)
	for index := range sample {
		sample[index] = random.Float32()
	}
	trained, err := ivf.Train(t.Context(), sample, ivf.TrainConfig{
		Dimension: dimension, Metric: seguepb.Metric_METRIC_L2, CollectionRowCount: 1_000_000, QueryCount: 50,
	})
	require.NoError(t, err)
	entry, shared := &codebookEntry{reference: &seguepb.CodebookReference{Id: 9}}, &reader{}
	entry.loaded.Store(trained)
	collectionSchema := &seguepb.Schema{Fields: []*seguepb.Field{
		{Id: 100, Name: "id", Type: seguepb.DataType_DATA_TYPE_INT64, PrimaryKey: true},
	}}
	// measureProbes returns the size of the probes of a search, whose node then reports levelFactorPercent.
	measureProbes := func(text string, levelFactorPercent uint32) int {
		search := &seguepb.Search{Metric: seguepb.Metric_METRIC_L2, Vectors: column.Cast[byte](sample[:dimension])}
		r := &read{reader: shared, readPlan: readPlan{search: search, queryCount: 1}}
		r.options.Limit = 10
		r.options.Filter, err = filter.Parse(collectionSchema, text, nil)
		require.NoError(t, err)
		r.rankCentroids(t.Context(), &route{codebooks: []*codebookEntry{entry}})
		r.calls = []*call{{state: callFailed}, {state: callAccepted}}
		r.calls[1].getResponse().LevelFactorPercent = levelFactorPercent
		r.recordLevelFactor()
		return len(search.Probes[0])
	}
	defaultBytes := measureProbes("id >= 0 and id < 500000", 0)
	require.Equal(t, defaultBytes, measureProbes("id >= 0 and id < 500000", 1), "a node without a report")
	require.Equal(t, defaultBytes, measureProbes("id >= 0 and id < 1000", 100_000))
	require.Less(t, measureProbes("id >= 300000 and id < 801000", 1), defaultBytes/2)
	require.Greater(t, measureProbes("700000 <= id < 701000", 0), defaultBytes)
}
