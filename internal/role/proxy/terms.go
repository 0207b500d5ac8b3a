package proxy

import (
	"context"
	"sync"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/search/text"
)

const (
	// termStatisticsTimeout is the time for which searches that are not strong share statistics.
	termStatisticsTimeout = time.Second
	// maxCachedTermBytes bounds the frequencies of all collections, of which each costs cachedTermBytes beside its term.
	maxCachedTermBytes = 8 << 20
	cachedTermBytes    = 64
)

// fieldStatistics describes the live rows of all shards for one BM25 function. Every node gets the weights that follow
// from it, so that scores do not depend on shards or segments (journal/search/keyword-search.md).
type fieldStatistics struct {
	// startTime precedes the reads.
	startTime             time.Duration
	rowCount, totalLength uint64
	documentFrequencies   map[string]uint64
}

type fieldKey struct {
	collectionID uint64
	fieldID      uint32
}

// statisticsCache holds the recent statistics of terms. The zero value is empty.
type statisticsCache struct {
	mutex     sync.Mutex
	fields    map[fieldKey]*fieldStatistics
	byteCount int
}

// copyStatistics adds the cached totals and the cached frequencies of queries to target, unless they have expired.
func (c *statisticsCache) copyStatistics(target *fieldStatistics, key fieldKey, queries []*seguepb.SparseQuery) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached := c.fields[key]
	if cached == nil || target.startTime-cached.startTime > termStatisticsTimeout {
		return false
	}
	target.startTime, target.rowCount, target.totalLength = cached.startTime, cached.rowCount, cached.totalLength
	for _, query := range queries {
		for _, term := range query.GetTerms() {
			if frequency, isCached := cached.documentFrequencies[string(term)]; isCached {
				target.documentFrequencies[string(term)] = frequency
			}
		}
	}
	return true
}

// storeStatistics replaces older statistics, and extends those of the same startTime.
func (c *statisticsCache) storeStatistics(source *fieldStatistics, key fieldKey) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.fields == nil || c.byteCount > maxCachedTermBytes {
		c.fields, c.byteCount = map[fieldKey]*fieldStatistics{}, 0
	}
	cached := c.fields[key]
	if cached == nil || cached.startTime < source.startTime {
		cached = &fieldStatistics{source.startTime, source.rowCount, source.totalLength, map[string]uint64{}}
		c.fields[key] = cached
	}
	if cached.startTime == source.startTime {
		for term, frequency := range source.documentFrequencies {
			cached.documentFrequencies[term] = frequency
			c.byteCount += len(term) + cachedTermBytes
		}
	}
}

// weighTerms replaces the term counts in the queries of a BM25 search by weights. It leaves any other search as it is.
func (r *reader) weighTerms(
	ctx context.Context,
	collection *milvusapi.Collection,
	search *seguepb.Search,
	options milvusapi.ReadOptions,
) (err error) {
	if search.GetBm25() == nil {
		return nil
	}
	statistics := findPinnedStatistics(options.Pin, search)
	if statistics == nil {
		if statistics, err = r.findStatistics(ctx, collection, search, options.Strong); err != nil {
			return err
		}
		if options.Pin != nil {
			state := getPinState(options.Pin)
			state.statistics = append(state.statistics, pinnedStatistics{search.GetFieldId(), statistics})
		}
	}
	// The messages belong to the caller's request, which may be sent again.
	queries := make([]*seguepb.SparseQuery, len(search.SparseQueries))
	for index, counted := range search.SparseQueries {
		queries[index] = &seguepb.SparseQuery{Terms: counted.Terms, Weights: make([]float32, len(counted.Terms))}
		for termIndex, term := range counted.Terms {
			idf := text.ComputeIDF(statistics.documentFrequencies[string(term)], statistics.rowCount)
			queries[index].Weights[termIndex] = float32(idf * float64(counted.Weights[termIndex]))
		}
	}
	search.SparseQueries, search.Bm25 = queries, &seguepb.Bm25Parameters{
		K1: search.Bm25.K1, B: search.Bm25.B,
		AverageLength: text.ComputeAverageLength(statistics.totalLength, statistics.rowCount),
	}
	return nil
}

// findStatistics reads from the query nodes what the cache lacks.
func (r *reader) findStatistics(
	ctx context.Context, collection *milvusapi.Collection, search *seguepb.Search, isStrong bool,
) (*fieldStatistics, error) {
	key := fieldKey{collection.GetCollection().GetId(), search.GetFieldId()}
	statistics := &fieldStatistics{startTime: readClock(), documentFrequencies: map[string]uint64{}}
	request := &seguepb.TermStatisticsRequest{FieldId: key.fieldID}
	request.NeedsTotalLength = isStrong || !r.termStatistics.copyStatistics(statistics, key, search.GetSparseQueries())
	plan := planRead(collection, milvusapi.ReadOptions{Strong: isStrong}, 1)
	for _, query := range search.GetSparseQueries() {
		for _, term := range query.GetTerms() {
			if _, isKnown := statistics.documentFrequencies[string(term)]; !isKnown {
				statistics.documentFrequencies[string(term)], request.Terms = 0, append(request.Terms, term)
				plan.requestBytes += len(term) + cachedTermBytes
			}
		}
	}
	if len(request.Terms) == 0 {
		return statistics, nil
	}
	request.Terms = text.CopySeparator(request.Terms, search.GetSparseQueries())
	plan.isCount, plan.termStatistics, plan.requiredFeatures = true, request, feature.SparseSearch
	err := r.executeRead(ctx, collection, &plan, &r.metrics.count, func(answers []*call) {
		for _, answer := range answers {
			response := answer.getResponse()
			if request.NeedsTotalLength {
				statistics.rowCount += response.GetCount()
				statistics.totalLength += response.GetTermStatistics().GetTotalLength()
			}
			for index, frequency := range response.GetTermStatistics().GetDocumentFrequencies() {
				statistics.documentFrequencies[string(request.Terms[index])] += frequency
			}
		}
	})
	if err == nil {
		r.termStatistics.storeStatistics(statistics, key)
	}
	return statistics, err
}
