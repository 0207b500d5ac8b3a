package recall

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/dataset"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/search/recall"
)

// drawSyntheticRows returns queries like the rows if querySeed is 1.
func drawSyntheticRows(rowCount, queryCount int, querySeed uint64) (vectors, queries [][]float32) {
	const dimension = 64
	rows := dataset.GetRows(dataset.NewSynthetic(dataset.SyntheticConfig{Dimension: dimension, Seed: 1}), 0, rowCount)
	source := dataset.NewSynthetic(dataset.SyntheticConfig{Dimension: dimension, Seed: querySeed})
	for index := range uint64(queryCount) {
		queries = append(queries, make([]float32, dimension))
		source.FillQuery(index, dataset.Anywhere, queries[index])
	}
	return slices.Collect(slices.Chunk(rows, dimension)), queries
}

// auditedQuery caches the results of one query.
type auditedQuery struct {
	vector        []float32
	distanceLimit float64
	hits          [ivf.ReferenceEffort + 1][]recall.Hit
}

// searchAtEffort returns the hits of query, and their recall. A positive minProbeCount replaces the stopping rule below
// ivf.ReferenceEffort: recall.MinEffort probes that many lists, and each two efforts double them.
func (c *collection) searchAtEffort(
	query *auditedQuery, effort ivf.Effort, minProbeCount float64,
) (hits []recall.Hit, foundShare float64) {
	adjust := func(search *seguepb.Search) {
		if search.Effort = uint32(effort); minProbeCount > 0 && effort < ivf.ReferenceEffort {
			search.ProbeCount = uint32(minProbeCount * math.Exp2(float64(effort-recall.MinEffort)/2))
			search.IsProbeCountFixed = true
		}
	}
	if query.hits[effort] == nil {
		for _, row := range c.searchShards(query.vector, nil, adjust) {
			distance := c.computeDistance(query.vector, c.vectors[row])
			hits = append(hits, recall.Hit{Key: fmt.Sprint(row), Distance: float32(distance)})
		}
		slices.SortFunc(hits, func(left, right recall.Hit) int { return cmp.Compare(left.Distance, right.Distance) })
		query.hits[effort] = hits[:resultCount]
	}
	for _, hit := range query.hits[effort] {
		if hit.Distance <= float32(query.distanceLimit) {
			foundShare += 1.0 / resultCount
		}
	}
	return query.hits[effort], foundShare
}

// measureAuditedRecall returns the mean recall at the efforts that audits select, and at recall.MinEffort.
func (c *collection) measureAuditedRecall(queries []auditedQuery, minProbeCount float64) (audited, fixed float64) {
	queries = slices.Clone(queries)
	const firstAuditCount, auditCount = 100, 3000
	var references recall.ReferenceSchedule
	controller, random := recall.NewController(), rand.New(rand.NewPCG(1, 2))
	for index := range firstAuditCount + auditCount {
		query, effort := &queries[random.IntN(len(queries))], ivf.DefaultEffort
		for _, class := range controller.GetCalibration().GetClasses() {
			effort = recall.GetEffort(class)
		}
		losses, err := references.MeasureLosses(effort, func(effort ivf.Effort) ([]recall.Hit, error) {
			hits, _ := c.searchAtEffort(query, effort, minProbeCount)
			return hits, nil
		})
		require.NoError(c.t, err)
		controller.AddAudit(&seguepb.RecallAudit{ClassId: 1, Effort: uint32(effort), Losses: losses, IsBusy: true}, 0)
		controller.RecordWrites([]uint64{0}, 0)
		if index >= firstAuditCount {
			_, auditedShare := c.searchAtEffort(query, effort, minProbeCount)
			_, fixedShare := c.searchAtEffort(query, recall.MinEffort, minProbeCount)
			audited, fixed = audited+auditedShare/auditCount, fixed+fixedShare/auditCount
		}
	}
	return audited, fixed
}

func TestAuditsReachTheTargetWithoutTheStoppingRule(t *testing.T) {
	t.Parallel()
	const rowCount, queryCount = 60_000, 120
	for name, shape := range map[string]struct {
		minProbeCount float64
		drawVectors   func() (vectors, queries [][]float32)
	}{
		"queries like the rows":   {6, func() (_, _ [][]float32) { return drawSyntheticRows(rowCount, queryCount, 1) }},
		"queries unlike the rows": {40, func() (_, _ [][]float32) { return drawSyntheticRows(rowCount, queryCount, 2) }},
		"outside loose groups": {16, func() (vectors, queries [][]float32) {
			vectors, _, queries = drawGroupedRows(rowCount, queryCount, 200, 0.8)
			return vectors, queries
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			vectors, queryVectors := shape.drawVectors()
			c := newCollection(t, collectionConfig{metric: metricL2, vectors: vectors})
			rows, queries := rand.New(rand.NewPCG(1, 1)).Perm(len(vectors)), []auditedQuery(nil)
			for _, vector := range queryVectors {
				queries = append(
					queries,
					auditedQuery{vector: vector, distanceLimit: c.findDistanceLimit(vector, rows)},
				)
			}
			for _, minProbeCount := range []float64{0, shape.minProbeCount} {
				audited, fixed := c.measureAuditedRecall(queries, minProbeCount)
				t.Logf("probe count %g: recall %.3f with audits, %.3f without", minProbeCount, audited, fixed)
				assert.GreaterOrEqual(t, audited, recall.Target, "probe count %g", minProbeCount)
				assert.True(t, minProbeCount == 0 || fixed < 0.9, "%g lists have a recall of %g", minProbeCount, fixed)
			}
		})
	}
}
