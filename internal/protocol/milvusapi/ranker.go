package milvusapi

import (
	"cmp"
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
)

const (
	rrfStrategy, weightedStrategy = "rrf", "weighted"
	defaultRankOffset             = 60
	maxRankOffset                 = 16384
)

// ranker fuses the rankings of a hybrid search. The score of a row is the sum over the searches that have returned it.
type ranker struct {
	strategy string
	// rankOffset is k of reciprocal rank fusion.
	rankOffset float64
	// weights, for weightedStrategy, and metrics have an element for each search.
	weights          []float64
	metrics          []seguepb.Metric
	normalizesScores bool
}

// newRanker reads the rerank function if there is one, and otherwise settings.
func newRanker(settings rankSettings, functions *schemapb.FunctionScore, searches []SearchRequest) (ranker, error) {
	// Milvus normalizes by default only in the older form.
	r := ranker{strategy: cmp.Or(settings.strategy, rrfStrategy), rankOffset: defaultRankOffset, normalizesScores: true}
	for index := range searches {
		r.metrics = append(r.metrics, searches[index].Metric)
	}
	var err error
	if len(functions.GetFunctions()) > 0 {
		err = r.parseFunction(functions)
	} else {
		err = r.parseParameters(cmp.Or(settings.parameters, "{}"))
	}
	switch {
	case err != nil:
		return r, err
	case r.strategy != rrfStrategy && r.strategy != weightedStrategy:
		return r, newUnsupportedError("the ranker %.64q; use rrf or weighted", r.strategy)
	case r.strategy == weightedStrategy && len(r.weights) != len(searches):
		return r, newInvalidError("weights has %d elements for %d searches", len(r.weights), len(searches))
	}
	return r, nil
}

func (r *ranker) parseParameters(text string) error {
	var values map[string]json.RawMessage
	if err := decodeJSONParameter(text, &values); err != nil {
		return newInvalidError("params of the ranker is not a JSON object: %v", err)
	}
	for key, value := range values {
		if err := r.setValue(key, strings.Trim(string(value), `"`)); err != nil {
			return err
		}
	}
	return nil
}

func (r *ranker) parseFunction(functions *schemapb.FunctionScore) error {
	function := functions.GetFunctions()[0]
	if len(functions.GetFunctions()) > 1 || len(functions.GetParams()) > 0 ||
		function.GetType() != schemapb.FunctionType_Rerank || len(function.GetInputFieldNames()) > 0 {
		return newUnsupportedError(
			"function_score, except for one rrf or weighted Rerank function without input fields",
		)
	}
	r.strategy, r.normalizesScores = "", false
	// The name comes first, so that the error of another ranker names it instead of one of its parameters.
	for _, pair := range function.GetParams() {
		if pair.GetKey() == "reranker" {
			r.strategy = strings.ToLower(pair.GetValue())
		}
	}
	for _, pair := range function.GetParams() {
		if pair.GetKey() == "reranker" {
			continue
		}
		if err := r.setValue(pair.GetKey(), pair.GetValue()); err != nil {
			return err
		}
	}
	return nil
}

func (r *ranker) setValue(key, value string) (err error) {
	switch {
	case isUnset(value):
	case key == "k":
		if r.rankOffset, err = strconv.ParseFloat(value, 64); err != nil ||
			!(r.rankOffset > 0 && r.rankOffset < maxRankOffset) {
			return newInvalidError("k is %.64q, expected a number in (0, %d)", value, maxRankOffset)
		}
	case key == "weights":
		if decodeJSONParameter(value, &r.weights) != nil ||
			slices.ContainsFunc(r.weights, func(weight float64) bool { return weight < 0 || weight > 1 }) {
			return newInvalidError("weights is %.255q, expected a list of numbers in [0, 1]", value)
		}
	case key == "norm_score":
		if r.normalizesScores, err = strconv.ParseBool(value); err != nil {
			return newInvalidError("norm_score is %.64q, expected true or false", value)
		}
	default:
		return newUnsupportedError("the parameter %.255q of the ranker %.64q", key, r.strategy)
	}
	return nil
}

// getMetric returns the metric whose order the fused scores have. Only a sum of raw L2 distances is ascending.
func (r *ranker) getMetric() seguepb.Metric {
	isSimilarity := func(metric seguepb.Metric) bool { return metric != seguepb.Metric_METRIC_L2 }
	if r.strategy == rrfStrategy || r.normalizesScores || slices.ContainsFunc(r.metrics, isSimilarity) {
		return seguepb.Metric_METRIC_INNER_PRODUCT
	}
	return seguepb.Metric_METRIC_L2
}

// computeScore returns the part of a row's score that one search adds. rank starts at 0.
func (r *ranker) computeScore(searchIndex, rank int, distance float32, fusedMetric seguepb.Metric) float64 {
	if r.strategy == rrfStrategy {
		return 1 / (r.rankOffset + float64(rank+1))
	}
	metric := r.metrics[searchIndex]
	// An infinite score would make the sum NaN.
	score := float64(max(min(convertScore(distance, metric), math.MaxFloat32), -math.MaxFloat32))
	if isL2 := metric == seguepb.Metric_METRIC_L2; r.normalizesScores || isL2 && fusedMetric != metric {
		score = normalizeScore(score, metric)
	}
	return r.weights[searchIndex] * score
}

// normalizeScore maps score to [0, 1], where higher is nearer.
func normalizeScore(score float64, metric seguepb.Metric) float64 {
	switch metric {
	case seguepb.Metric_METRIC_COSINE:
		return (1 + score) / 2
	case seguepb.Metric_METRIC_BM25:
		return 2 * math.Atan(score) / math.Pi
	case seguepb.Metric_METRIC_INNER_PRODUCT:
		return 0.5 + math.Atan(score)/math.Pi
	}
	return 1 - 2*math.Atan(score)/math.Pi
}

// fuseHits takes the sorted hits of each query vector of each search. It returns the distinct hits of each query vector,
// sorted by (distance under getMetric, key).
func (r *ranker) fuseHits(keys *column.Column, lists [][]rankedHit) [][]rankedHit {
	metric := r.getMetric()
	fused := make([][]rankedHit, len(lists)/len(r.metrics))
	indexes := map[string]int{}
	for queryIndex := range fused {
		var hits []rankedHit
		var scores []float64
		clear(indexes)
		for searchIndex := range r.metrics {
			for rank, hit := range lists[searchIndex*len(fused)+queryIndex] {
				key := keys.Bytes(int(hit.row))
				index, isKnown := indexes[string(key)]
				if !isKnown {
					index, indexes[string(key)] = len(hits), len(hits)
					hits, scores = append(hits, hit), append(scores, 0)
				}
				scores[index] += r.computeScore(searchIndex, rank, hit.distance, metric)
			}
		}
		for index, score := range scores {
			hits[index].distance = convertScore(float32(score), metric)
		}
		sortRankedHits(keys, hits)
		fused[queryIndex] = hits
	}
	return fused
}
