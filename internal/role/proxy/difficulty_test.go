package proxy

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/search/recall"
)

// easyQuery is among the rows of newRankingReader, and difficultQuery is far from them.
const easyQuery, difficultQuery = 20, 1000

func newRankingReader(t *testing.T, mock *mockNode, proxyFeatures feature.Set) (*reader, *milvusapi.Collection) {
	r, collection := newAuditedReader(t, mock)
	r.router.applyRouting(&seguepb.Routing{
		Collections: []*milvusapi.Collection{collection}, ProxyFeatures: uint64(proxyFeatures),
	}, 2)
	sample := make([]float32, 20_000)
	for index := range sample {
		sample[index] = 40 * float32(index) / float32(len(sample))
	}
	rand.New(rand.NewPCG(7, 8)).Shuffle(len(sample), reflect.Swapper(sample))
	trained, err := ivf.Train(t.Context(), sample,
		ivf.TrainConfig{Dimension: 1, Metric: seguepb.Metric_METRIC_L2, CollectionRowCount: len(sample)})
	require.NoError(t, err)
	require.Zero(t, ivf.GetDifficultyRange(trained.MeasureDifficulty([]float32{easyQuery}, nil)))
	require.Equal(t, 2, ivf.GetDifficultyRange(trained.MeasureDifficulty([]float32{difficultQuery}, nil)))
	r.router.table.Load().byID[1].codebooks[0].loaded.Store(trained)
	return r, collection
}

func TestDifficultQueriesGetTheEffortOfTheirOwnAuditsOnceAllProxiesHaveTheFeature(t *testing.T) {
	mock := startNodes(t, 1)[0]
	r, collection := newRankingReader(t, mock, feature.GetSupported())
	classIDs := map[uint32]uint64{}
	for _, query := range []float32{easyQuery, difficultQuery} {
		_, err := r.Search(t.Context(), collection, makeSearch(0, 10, query))
		require.NoError(t, err)
		var audits []*seguepb.RecallAudit
		require.Eventually(t, func() bool {
			report := &seguepb.NodeReport{DirectiveRevision: 1}
			r.auditor.fillReport(report, readClock()+time.Hour)
			if audits = append(audits, report.GetRecallAudits()...); len(audits) == 0 {
				return false
			}
			// The last grant is kept, which prevents further audits.
			grant, isIdle := r.auditor.budget.TryAcquire(&recall.Account{}, nil, 1, readClock())
			if isIdle && query == easyQuery {
				r.auditor.budget.Release(grant, 0, readClock())
			}
			return isIdle
		}, testTimeout, time.Millisecond)
		classIDs[audits[0].GetDifficultyRange()] = audits[0].GetClassId()
	}
	require.Len(t, classIDs, 2)
	require.NotEqual(t, classIDs[0], classIDs[2])

	calibration := &seguepb.EffortCalibration{
		Classes: []*seguepb.ClassEffort{{ClassId: classIDs[0], Effort: 5}, {ClassId: classIDs[2], Effort: 11}},
	}
	r.auditor.applyCalibration(calibration, readClock())
	for revision, testCase := range []struct {
		proxyFeatures   feature.Set
		expectedEfforts []byte
	}{
		{feature.GetSupported(), []byte{byte(ivf.DefaultEffort), 11}},
		{feature.GetSupported() &^ feature.DifficultEfforts, nil},
	} {
		r.router.applyRouting(&seguepb.Routing{
			Collections: []*milvusapi.Collection{collection}, ProxyFeatures: uint64(testCase.proxyFeatures),
		}, uint64(3+revision))
		_, err := r.Search(t.Context(), collection, makeSearch(0, 10, easyQuery, difficultQuery))
		require.NoError(t, err)
		search := mock.lastRequest.Load().GetSearch()
		assert.EqualValues(t, 5, search.GetEffort())
		assert.Equal(t, testCase.expectedEfforts, search.GetDifficultEfforts())
	}
}

func TestAuditsOfABatchSelectTheVectorsOfTheirDifficultyRange(t *testing.T) {
	// The last vectors exceed maxProbeBytes.
	const queryCount = 30_000
	r, collection := newRankingReader(t, startNodes(t, 1)[0], feature.GetSupported())
	queries := slices.Repeat([]float32{easyQuery}, queryCount)
	queries[7], queries[500], queries[queryCount-1] = difficultQuery, difficultQuery+1, difficultQuery+2
	search := &read{reader: r, readPlan: planSearch(collection, makeSearch(0, 10, queries...))}
	search.admittedRoute = r.router.table.Load().byID[1]
	search.prepareCalls(t.Context())
	require.Empty(t, search.search.GetProbes()[queryCount-1])

	var audited []float32
	for _, query := range search.copyQueries(search.locateQueries(2, []int{0, 2})) {
		audited = append(audited, column.Cast[float32](query.request.Vectors)...)
	}
	assert.Equal(t, []float32{difficultQuery, difficultQuery + 2}, audited)
	assert.Equal(t, []int{6, 8}, search.locateQueries(0, []int{6, 7}))
	assert.Equal(t, []int{7, 7, 500, 500}, search.locateQueries(2, []int{0, 0, 1, 1}),
		"two windows of the sampler can select one vector")
}
