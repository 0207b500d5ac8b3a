package ivf

import (
	"cmp"
	"math"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
)

// regionVisit is a region of one source, and a lower bound of its rows' distances.
type regionVisit struct {
	region
	source int
	bound  float64
}

// regionScratch is the scratch memory of a search with regions.
type regionScratch struct {
	visits        []regionVisit
	regionSources []Source
	unitQuery     []float32
}

// canProbe reports whether query can use the codebook and the regions of s.
func (s *Source) canProbe(query *Query) bool {
	codebook := s.getCodebook()
	return codebook != nil && !query.Exact && codebook.Metric() == query.Metric
}

// listRegions sets visits to the regions of sources, without their bounds.
func (s *Searcher) listRegions(query *Query, sources []Source) {
	for index := range sources {
		switch source := &sources[index]; {
		case source.RowCount == 0 || !source.canProbe(query):
		case source.Index != nil:
			for _, derived := range source.Index.regions {
				s.visits = append(s.visits, regionVisit{region: derived, source: index})
			}
		default:
			if rows := *source.Buffer.largeRows.Load(); len(rows) > 0 {
				unbounded := region{rows: rows, maxRadius: math.Inf(1)}
				s.visits = append(s.visits, regionVisit{region: unbounded, source: index})
			}
		}
	}
}

// computeBound returns a lower bound of the distances of the rows from query, a result of normalizeForMetric.
func (r *region) computeBound(query []float32, metric seguepb.Metric) float64 {
	if metric == seguepb.Metric_METRIC_INNER_PRODUCT {
		return -measureRadius(nil, query)*r.maxRadius - simd.DotFloat64(r.center, query)
	}
	radius := measureRadius(r.center, query)
	gap := max(radius-r.maxRadius, r.minRadius-radius, 0)
	if metric == seguepb.Metric_METRIC_COSINE {
		return gap*gap/2 - 1
	}
	return gap * gap
}

// isLargeRow reports whether a scan of the lists can leave row to a region of large rows.
func (s *Source) isLargeRow(row uint32) bool {
	return s.Index != nil && s.Index.largeRows != nil && testBit(s.Index.largeRows, row)
}

// precedesLists reports whether the region has large rows, or is a cluster that may contain the query. Without
// its results, the lists would be probed for other rows that cannot compete with them.
func (v *regionVisit) precedesLists(metric seguepb.Metric) bool {
	if metric == seguepb.Metric_METRIC_COSINE {
		return v.center != nil && v.bound <= -1
	}
	return v.center == nil || v.bound <= 0
}

// searchWithRegions searches the lists of sources, and each region that can hold a result. The most promising
// come first, so that their results prune the others.
func (s *Searcher) searchWithRegions(query *Query, sources []Source) {
	s.unitQuery = resize(s.unitQuery, len(query.Vector))
	vector := normalizeForMetric(query.Metric, query.Vector, s.unitQuery)
	for index := range s.visits {
		s.visits[index].bound = s.visits[index].computeBound(vector, query.Metric)
	}
	slices.SortFunc(s.visits, func(left, right regionVisit) int {
		return cmp.Or(cmp.Compare(left.bound, right.bound), len(right.rows)-len(left.rows))
	})
	for index := range s.visits {
		if visit := &s.visits[index]; visit.precedesLists(query.Metric) {
			s.searchRegion(query, sources, visit)
		}
	}
	s.searchSources(query, sources)
	for index := range s.visits {
		if visit := &s.visits[index]; !visit.precedesLists(query.Metric) {
			s.searchRegion(query, sources, visit)
		}
	}
	clear(s.visits)
	s.visits = s.visits[:0]
}

func (s *Searcher) searchRegion(query *Query, sources []Source, visit *regionVisit) {
	if visit.bound > float64(s.getResultLimit(query, s.hitCount)) {
		return
	}
	// The other sources are empty, so the hits have the caller's source index.
	s.regionSources = resize(s.regionSources, visit.source+1)
	source, regionQuery := &s.regionSources[visit.source], *query
	*source = sources[visit.source]
	source.regionRows, regionQuery.Exact = visit.rows, visit.index == nil
	if visit.index != nil {
		source.Index = visit.index
	}
	regionQuery.Probes = nil
	s.searchSources(&regionQuery, s.regionSources)
	*source = Source{}
}

// scansRegionRows reports whether an exact scan tests each row of a region. Otherwise it reads all the
// matching rows of the source, which are fewer.
func (s *Source) scansRegionRows() bool {
	if s.regionRows == nil {
		return false
	}
	return s.Filter == nil || len(s.regionRows) <= s.Filter.EstimateCount()+s.estimateScannedRows()
}

func (s *Source) estimateScannedRows() int {
	if filter, isScanning := s.Filter.(ScanningFilter); isScanning {
		return filter.EstimateScannedRows()
	}
	return 0
}
