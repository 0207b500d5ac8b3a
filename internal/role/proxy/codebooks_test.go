package proxy

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/codebook"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/search/recall"
	"github.com/segue-db/segue/internal/storage/filecache"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func trainCodebook(t *testing.T) *ivf.Codebook {
	random, sample := rand.New(rand.NewPCG(7, 8)), make([]float32, 2000)
	for index := range sample {
		sample[index] = 40 * random.Float32()
	}
	trained, err := ivf.Train(
		t.Context(),
		sample,
		ivf.TrainConfig{Dimension: 1, Metric: seguepb.Metric_METRIC_L2, CollectionRowCount: len(sample)},
	)
	require.NoError(t, err)
	return trained
}

func TestProbesOfALargeBatchAreBounded(t *testing.T) {
	// The vector count compensates for a codebook whose probes are small.
	const queryCount = 300_000
	entry := &codebookEntry{reference: &seguepb.CodebookReference{Id: 9}}
	entry.loaded.Store(trainCodebook(t))
	search := &seguepb.Search{Metric: seguepb.Metric_METRIC_L2, Vectors: make([]byte, 4*queryCount)}
	r := &read{readPlan: readPlan{search: search, queryCount: queryCount}}
	r.rankCentroids(t.Context(), &route{codebooks: []*codebookEntry{entry}})
	require.Equal(t, queryCount, len(search.Probes))
	require.InDelta(t, maxProbeBytes, len(slices.Concat(search.Probes...)), float64(len(search.Probes[0])))
	require.Empty(t, search.Probes[queryCount-1])
}

func TestWeightOfABatchCoversItsVectorsAndProbes(t *testing.T) {
	entry := &codebookEntry{reference: &seguepb.CodebookReference{Id: 9}}
	entry.loaded.Store(trainCodebook(t))
	for _, queryCount := range []int{1, 100, 10_000} {
		r := &read{readPlan: planSearch(makeCollection(nil), &milvusapi.SearchRequest{
			ReadOptions: milvusapi.ReadOptions{Limit: 1}, Field: &seguepb.Field{Dimension: 1},
			Metric: seguepb.Metric_METRIC_L2, Vectors: make([]float32, queryCount),
		})}
		r.rankCentroids(t.Context(), &route{codebooks: []*codebookEntry{entry}})
		probeBytes := len(slices.Concat(r.search.Probes...))
		require.Positive(t, probeBytes)
		require.LessOrEqual(t, len(r.search.Vectors)+probeBytes, r.getWeight()*bytesPerReadWeight)
		require.Less(t, probeBytes, maxBacklogBytes/256)
	}
}

func TestSearchCarriesProbesOnceTheCodebookIsLoadedAndNeverWaitsForIt(t *testing.T) {
	trained := trainCodebook(t)
	data, store := codebook.Encode(trained.Codebook), objstore.NewMemory()
	nodes := startNodes(t, 2)
	r := newTestReader(t, Config{}, makeCollection(nodes[:1], nodes[1:]))
	files, err := filecache.New(t.TempDir(), store, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	r.router.codebooks.files = files
	// The requests of an audit would replace lastRequest.
	r.auditor.budget.TryAcquire(&recall.Account{}, nil, 1, 0)
	collection := makeCollection(nodes[:1], nodes[1:])
	collection.Collection.Codebooks = []*seguepb.CodebookReference{
		{Id: 9, FieldId: 101, Active: true, File: &seguepb.FileReference{
			Key:       "codebook",
			Kind:      uint32(format.KindCodebook),
			Version:   codebook.Version,
			SizeBytes: uint64(len(data)),
			Checksum:  format.Checksum(data),
		}},
	}
	r.router.applyRouting(&seguepb.Routing{Collections: []*milvusapi.Collection{collection}}, 1)

	_, err = r.Search(t.Context(), collection, makeSearch(0, 5, 3))
	require.NoError(t, err)
	assert.Empty(t, nodes[0].lastRequest.Load().Search.Probes)

	require.NoError(t, objstore.Create(t.Context(), store, "codebook", data, nil))
	entry := r.router.table.Load().byID[1].codebooks[0]
	require.Eventually(t, func() bool { return entry.loaded.Load() != nil }, testTimeout, time.Millisecond)
	_, err = r.Search(t.Context(), collection, makeSearch(0, 5, 3))
	require.NoError(t, err)
	for _, mock := range nodes {
		search := mock.lastRequest.Load().Search
		assert.EqualValues(t, 9, search.CodebookId)
		assert.Equal(t, [][]byte{trained.Rank(nil, []float32{3}, ivf.RankOptions{K: 5})}, search.Probes)
	}
}

func TestSearchRanksAnInactiveCodebookWhileNodesReportIt(t *testing.T) {
	trained := trainCodebook(t)
	reference := &seguepb.CodebookReference{Id: 9, File: &seguepb.FileReference{Key: "inactive"}}
	active, inactive := &codebookEntry{}, &codebookEntry{reference: reference}
	active.loaded.Store(trained)
	inactive.loaded.Store(trained)
	cache := &codebookCache{entries: map[string]*codebookEntry{"inactive": inactive}}
	record := &seguepb.CollectionRecord{Codebooks: []*seguepb.CodebookReference{
		reference, {Id: 8, File: &seguepb.FileReference{Key: "never loaded"}},
	}}
	cache.retainActive(&seguepb.Routing{Collections: []*seguepb.CollectionRoute{{Collection: record}}})
	target := &route{codebooks: []*codebookEntry{active}, inactiveCodebooks: cache.listEntries(record, false)}
	require.Equal(t, []*codebookEntry{inactive}, target.inactiveCodebooks)

	requireRanking := func(others ...*ivf.Codebook) {
		search := &seguepb.Search{Metric: seguepb.Metric_METRIC_L2, Vectors: make([]byte, 4)}
		r := &read{readPlan: readPlan{search: search, queryCount: 1}}
		r.options.Limit = 5
		r.rankCentroids(t.Context(), target)
		expected := ivf.RankCodebooks(nil, trained, others, []float32{0}, ivf.RankOptions{K: 5})
		require.Equal(t, [][]byte{expected}, search.Probes)
	}
	calls := []*call{{state: callAccepted}, {state: callAccepted}}
	target.recordCodebookUses(calls)
	requireRanking()
	calls[1].getResponse().OtherCodebookFingerprint = trained.Fingerprint()
	reportTime := readClock()
	target.recordCodebookUses(calls)
	require.GreaterOrEqual(t, inactive.useEndTime.Load(), int64(reportTime+inactiveUseTimeout))
	// The offset keeps a slow test from reaching the timeout.
	inactive.useEndTime.Add(int64(time.Hour))
	requireRanking(trained)
	inactive.useEndTime.Add(-int64(time.Hour + inactiveUseTimeout))
	requireRanking()
}
