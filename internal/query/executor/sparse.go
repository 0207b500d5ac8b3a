package executor

import (
	"math"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/search/text"
)

func isPositive(value float32) bool { return value > 0 && value <= math.MaxFloat32 }

// validateSparseSearch returns the index in RowSet.Terms.
func (e *executor) validateSparseSearch() (int, error) {
	search := e.request.GetSearch()
	field, bm25 := schema.FindField(e.schema, search.GetFieldId()), search.GetBm25()
	isValidBM25 := bm25.GetK1() >= 0 && bm25.GetB() >= 0 && bm25.GetB() <= 1 && isPositive(bm25.GetAverageLength())
	switch limit := e.request.GetLimit(); {
	case !schema.IsSparse(field):
		return 0, newInvalidError("field %d is not a sparse vector field", search.GetFieldId())
	case schema.IsFunctionOutput(field) && !isValidBM25:
		return 0, newInvalidError("the BM25 parameters {%v} are invalid", bm25)
	case limit == 0 || limit > MaxSearchLimit:
		return 0, newInvalidError("limit %d is outside [1, %d]", limit, MaxSearchLimit)
	case len(search.GetSparseQueries()) > MaxQueryVectors:
		return 0, newInvalidError("%d sparse queries exceed %d", len(search.GetSparseQueries()), MaxQueryVectors)
	}
	for index, query := range search.GetSparseQueries() {
		isInvalid := func(weight float32) bool { return !isPositive(weight) }
		if len(query.GetTerms()) != len(query.GetWeights()) || slices.ContainsFunc(query.GetWeights(), isInvalid) {
			return 0, newInvalidError("sparse query %d needs one positive weight for each term", index)
		}
	}
	return shard.GetTermColumnIndex(e.schema, field), nil
}

// findInputAnalyzer returns nil unless fieldID is the output of a BM25 function.
func (e *executor) findInputAnalyzer(fieldID uint32) *seguepb.Analyzer {
	return schema.FindField(e.schema, schema.FindField(e.schema, fieldID).GetBm25Function().GetInputFieldId()).
		GetAnalyzer()
}

// executeSparseSearch is executeSearch for a sparse vector field. Each source is a part.
func (e *executor) executeSparseSearch(hasKeys bool) error {
	columnIndex, err := e.validateSparseSearch()
	if err != nil {
		return err
	}
	search := e.request.GetSearch()
	for _, hit := range e.hits {
		e.sources[hit.Source].rows = append(e.sources[hit.Source].rows, hit.Row)
	}
	e.hits = e.hits[:0]
	sources := make([]text.Source, len(e.sources))
	for index := range sources {
		rows := &e.sources[index]
		slices.Sort(rows.rows)
		sources[index] = text.Source{Index: rows.part.Terms[columnIndex], RowCount: rows.rowCount}
		if hasKeys || e.program != nil || rows.hasDeadRows {
			sources[index].Filter = rows
		}
	}
	query := text.Query{
		Bm25: search.GetBm25(), K: int(e.request.GetLimit()), Checkpoint: &e.checkpoint,
		SkipsListVerification: e.residency.skipsRecording,
		MinScore:              float32(math.Inf(-1)), MaxScore: float32(math.Inf(1)),
		CompareTies: func(left, right text.Hit) int {
			return e.compareTies(
				ivf.Hit{Source: left.Source, Row: left.Row},
				ivf.Hit{Source: right.Source, Row: right.Row},
			)
		},
	}
	if search.MaxDistance != nil {
		query.MinScore = -*search.MaxDistance
	}
	if search.MinDistance != nil {
		query.MaxScore = -*search.MinDistance
	}
	var hits []text.Hit
	analyzer := e.findInputAnalyzer(search.GetFieldId())
	for _, sent := range search.GetSparseQueries() {
		query.SparseQuery = text.ResolveQuery(analyzer, sent)
		if hits = text.Search(hits[:0], &query, sources); e.checkpoint.ShouldStop(time.Microsecond) {
			return e.checkpoint.Err()
		}
		e.response.HitCounts = append(e.response.HitCounts, uint32(len(hits)))
		for _, hit := range hits {
			e.hits = append(e.hits, ivf.Hit{Source: hit.Source, Row: hit.Row, Distance: -hit.Score})
			e.response.Distances = append(e.response.Distances, -hit.Score)
		}
		if len(e.hits) > maxResultRows {
			return newTooLargeError(len(e.hits))
		}
	}
	e.readLog.VerifyReads()
	e.verifyReads()
	return nil
}

// splitSparseQueries returns a search for each query of search.
func splitSparseQueries(search *seguepb.Search) (searches []*seguepb.Search) {
	for query := range slices.Chunk(search.GetSparseQueries(), 1) {
		searches = append(searches, &seguepb.Search{
			FieldId: search.GetFieldId(), Metric: search.GetMetric(), Exact: true, SparseQueries: query,
			Bm25: search.GetBm25(), MinDistance: search.MinDistance, MaxDistance: search.MaxDistance,
		})
	}
	return searches
}

// computeTermStatistics completes the response to a count.
func (e *executor) computeTermStatistics() error {
	request := e.request.GetTermStatistics()
	field := schema.FindField(e.schema, request.GetFieldId())
	if !schema.IsFunctionOutput(field) || e.request.GetFilter() != nil {
		return newInvalidError("term_statistics needs the output field of a BM25 function, and no filter")
	}
	columnIndex := shard.GetTermColumnIndex(e.schema, field)
	countsFragments := text.HasWholeWords(e.findInputAnalyzer(field.GetId())) &&
		text.FindSeparator(request.GetTerms()) < 0
	statistics := &seguepb.TermStatistics{DocumentFrequencies: make([]uint64, len(request.GetTerms()))}
	for index := range e.sources {
		part := e.sources[index].part
		if request.GetNeedsTotalLength() {
			statistics.TotalLength += part.CountLiveTerms(columnIndex, &e.checkpoint)
		}
		for termIndex, term := range request.GetTerms() {
			if e.checkpoint.ShouldStop(100 * time.Nanosecond) {
				return e.checkpoint.Err()
			}
			rowCount := part.CountLiveRowsWithTerm(columnIndex, term, &e.checkpoint)
			if countsFragments {
				// The sum would count a row twice that has both.
				rowCount = max(
					rowCount,
					part.CountLiveRowsWithTerm(columnIndex, text.GetFragmentTerm(term), &e.checkpoint),
				)
			}
			statistics.DocumentFrequencies[termIndex] += rowCount
		}
	}
	e.response.TermStatistics = statistics
	return nil
}
