//go:build !race

package recall

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
)

// productRows are sums of a type's vector, those of several attributes, and noise. The lists follow the types.
type productRows struct {
	random            *rand.Rand
	types, attributes [][]float32
	// queryOffset is common to the queries, as if they came from another encoder.
	queryOffset []float32
}

func newProductRows(dimension int) *productRows {
	g := &productRows{random: rand.New(rand.NewPCG(50, 2027))}
	drawNormal := func(count int) (vectors [][]float32) {
		for range count {
			vectors = append(vectors, g.drawNoise(dimension, 1))
		}
		return vectors
	}
	g.types, g.attributes, g.queryOffset = drawNormal(700), drawNormal(300), g.drawNoise(dimension, 0.8)
	return g
}

func (g *productRows) drawNoise(dimension int, deviation float32) []float32 {
	vector := make([]float32, dimension)
	for index := range vector {
		vector[index] = deviation * float32(g.random.NormFloat64())
	}
	return vector
}

func addScaled(sum, vector []float32, factor float64) {
	for index, value := range vector {
		sum[index] += float32(factor) * value
	}
}

// addTerms adds a type, of which the first ones are frequent, and attributeCount attributes.
func (g *productRows) addTerms(sum []float32, typeWeight, attributeWeight float64, attributeCount int) []float32 {
	addScaled(sum, g.types[int(float64(len(g.types))*math.Pow(g.random.Float64(), 2))], typeWeight)
	for range attributeCount {
		addScaled(
			sum,
			g.attributes[g.random.IntN(len(g.attributes))],
			attributeWeight/math.Sqrt(float64(attributeCount)),
		)
	}
	return sum
}

func (g *productRows) drawRows(count int) (vectors [][]float32) {
	for range count {
		vectors = append(vectors, g.addTerms(g.drawNoise(len(g.queryOffset), 0.3), 1, 0.9, 12))
	}
	return vectors
}

func (g *productRows) drawQueries(count int, typeWeight float64) (queries [][]float32) {
	for range count {
		queries = append(queries, g.addTerms(append([]float32{}, g.queryOffset...), typeWeight, 1, 3))
	}
	return queries
}

func TestRecallOfQueriesForAttributesThatTheListsDoNotFollow(t *testing.T) {
	t.Parallel()
	generator := newProductRows(160)
	c := newCollection(t, collectionConfig{metric: metricCosine, vectors: generator.drawRows(1_150_000)})
	for _, typeWeight := range []float64{0, 0.35} {
		result := c.measureSearches(generator.drawQueries(60, typeWeight), searchCase{})
		t.Logf("type weight %g: %+v", typeWeight, result)
		assert.GreaterOrEqual(t, min(result.recall, result.baseRecall), 0.95)
	}
}
