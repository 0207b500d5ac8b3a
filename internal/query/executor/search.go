package executor

import (
	"math"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/ivf"
)

// Limits of one search. They leave room above the limits of the client protocol.
const (
	// MaxSearchLimit bounds the rows per query vector.
	MaxSearchLimit = 1 << 18
	// MaxQueryVectors bounds the query vectors.
	MaxQueryVectors = 1 << 14
)

// validateSearch returns the dimension of the searched field.
func (e *executor) validateSearch() (int, error) {
	search := e.request.GetSearch()
	field := schema.FindField(e.schema, search.GetFieldId())
	if !schema.IsVector(field) {
		return 0, newInvalidError("field %d is not a vector field", search.GetFieldId())
	}
	dimension, size := int(field.GetDimension()), len(search.GetVectors())
	vectorCount := size / (4 * dimension)
	switch metric, limit, fraction := search.GetMetric(), e.request.GetLimit(), search.GetHashFraction(); {
	case size == 0 || size%(4*dimension) != 0 || vectorCount > MaxQueryVectors:
		return 0, newInvalidError(
			"%d bytes are not 1 to %d query vectors of dimension %d",
			size,
			MaxQueryVectors,
			dimension,
		)
	case metric < seguepb.Metric_METRIC_L2 || metric > seguepb.Metric_METRIC_COSINE:
		return 0, newInvalidError("metric %v is not supported", metric)
	case limit == 0 || limit > MaxSearchLimit:
		return 0, newInvalidError("limit %d is outside [1, %d]", limit, MaxSearchLimit)
	case len(search.GetProbes()) != 0 && len(search.GetProbes()) != vectorCount:
		return 0, newInvalidError("%d probe lists for %d query vectors", len(search.GetProbes()), vectorCount)
	case search.GetEffort() > uint32(ivf.ReferenceEffort):
		return 0, newInvalidError("effort %d is outside [0, %d]", search.GetEffort(), ivf.ReferenceEffort)
	case !(fraction >= 0 && fraction <= 1):
		return 0, newInvalidError("hash_fraction %v is outside [0, 1]", fraction)
	case math.IsNaN(float64(search.GetMinDistance())) || math.IsNaN(float64(search.GetMaxDistance())):
		return 0, newInvalidError("min_distance or max_distance is NaN")
	}
	const exponentMask = 0x7f800000
	for index, element := range column.Cast[uint32](search.GetVectors()) {
		if element&exponentMask == exponentMask {
			return 0, newInvalidError("element %d of query vector %d is not finite", index%dimension, index/dimension)
		}
	}
	return dimension, nil
}

// executeSearch sets hits to one top-k over all sources for each query vector. If hasKeys is set,
// hits holds the rows to search when it is called.
func (e *executor) executeSearch(hasKeys bool) error {
	if len(e.request.GetSearch().GetSparseQueries()) > 0 {
		return e.executeSparseSearch(hasKeys)
	}
	dimension, err := e.validateSearch()
	if err != nil {
		return err
	}
	search := e.request.GetSearch()
	for _, hit := range e.hits {
		e.sources[hit.Source].rows = append(e.sources[hit.Source].rows, hit.Row)
	}
	e.hits = e.hits[:0]
	columnIndex := filter.GetColumnIndex(e.schema, search.GetFieldId())
	for index := range e.sources {
		simd.PrefetchValue(e.sources[index].getVectors(columnIndex))
	}
	for index := range e.sources {
		rows := &e.sources[index]
		slices.Sort(rows.rows)
		vectorSource := *rows.getVectors(columnIndex)
		if vectorSource.RowCount = rows.rowCount; !e.residency.skipsRecording {
			vectorSource.Recorder = rows
		}
		if hasKeys || e.program != nil || rows.hasDeadRows {
			vectorSource.Filter = rows
		}
		e.vectorSources = append(e.vectorSources, vectorSource)
	}

	e.query = ivf.Query{
		Encoding:         schema.GetEncoding(schema.FindField(e.schema, search.GetFieldId())),
		Metric:           search.GetMetric(),
		K:                int(e.request.GetLimit()),
		Exact:            search.GetExact(),
		MinDistance:      search.MinDistance,
		MaxDistance:      search.MaxDistance,
		HashFraction:     search.GetHashFraction(),
		CompareTies:      e.compareHits,
		ReturnsShare:     search.GetReturnsShare(),
		Effort:           ivf.Effort(search.GetEffort()),
		DifficultEfforts: search.GetDifficultEfforts(),
		Checkpoint:       &e.checkpoint,
		UsesFloat32:      !feature.Set(e.request.GetRequiredFeatures()).Contains(feature.Float64Ranking),
		HasOrderedLevels: feature.Set(e.request.GetRequiredFeatures()).Contains(feature.OrderedLevels),
		// An iterator returns rows of equal score by key, also across pages.
		OmitsResiduals: e.request.GetIteration() != nil,
	}
	if search.GetIsProbeCountFixed() {
		e.query.ProbeCount = int(search.GetProbeCount())
	} else {
		e.query.MinProbeCount = int(search.GetMinProbeCount())
	}
	vectors := column.Cast[float32](search.GetVectors())
	if feature.Set(e.request.GetRequiredFeatures()).Contains(feature.BinomialShares) {
		vectorCount := max(e.subSearchCount, 1) * len(vectors) / dimension
		e.query.ShareCount = ivf.ComputeShareCount(e.query.K, e.query.HashFraction, vectorCount)
	}
	if e.cold.ctx != nil {
		e.query.Loader = e
	}
	searcher := ivf.AcquireSearcher()
	defer searcher.Release()
	e.response.HitCounts = slices.Grow(e.response.HitCounts, len(vectors)/dimension)[:len(vectors)/dimension]
	for index := range e.response.HitCounts {
		if e.checkpoint.ShouldStop(10 * time.Microsecond) {
			return e.checkpoint.Err()
		}
		e.query.Vector = vectors[index*dimension : (index+1)*dimension]
		if len(search.GetProbes()) > 0 {
			e.query.Probes = search.GetProbes()[index]
		}
		hits := searcher.Search(&e.query, e.vectorSources)
		e.views[0].AddSearchStatistics(searcher.GetStatistics())
		e.binding.RecordCandidates(searcher.GetStatistics().Candidates)
		e.response.HitCounts[index] = uint32(len(hits))
		e.response.IsExact = searcher.IsExact() && (index == 0 || e.response.IsExact)
		if e.hits = append(e.hits, hits...); len(e.hits) > maxResultRows {
			return newTooLargeError(len(e.hits))
		}
	}
	if e.program != nil {
		e.response.LevelFactorPercent = uint32(100*searcher.GetLevelFactor()) + 1
	}
	e.response.OtherCodebookFingerprint = searcher.GetOtherFingerprint()
	e.readLog.VerifyReads()
	e.verifyReads()
	e.response.Distances = slices.Grow(e.response.Distances, len(e.hits))[:len(e.hits)]
	for index, hit := range e.hits {
		e.response.Distances[index] = hit.Distance
		if !e.query.UsesFloat32 {
			e.response.DistanceResiduals = append(e.response.DistanceResiduals, hit.Residual)
		}
	}
	return nil
}
