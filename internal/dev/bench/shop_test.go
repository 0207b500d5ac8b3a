package bench

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/dev/dataset"
)

func newShopModel() *model {
	m := newModel("shop", 1000)
	m.source = dataset.NewSynthetic(dataset.SyntheticConfig{Dimension: 16, Seed: 1})
	m.fillVector = func(version int64, vector []float32) { m.source.FillRow(uint64(version), vector) }
	m.workload = newShopWorkload(m.source, 1)
	return m
}

func TestCheckerDetectsWrongProductFields(t *testing.T) {
	m := newShopModel()
	for expected, corrupt := range map[string]func(*answer, *searchPlan){
		"":                   func(*answer, *searchPlan) {},
		"has the fields":     func(a *answer, _ *searchPlan) { a.products[0].price++ },
		"outside the filter": func(_ *answer, plan *searchPlan) { plan.filter.products.category = "another" },
	} {
		a := &answer{model: m, keys: []int64{7}, versions: []int64{7}, query: make([]float32, 16)}
		vector := make([]float32, 16)
		m.describeVersion(8, 8, a.query)
		row := m.describeVersion(7, 7, vector)
		a.scores = []float32{simd.SquaredL2(a.query, vector)}
		var err error
		a.products, err = m.workload.decodeProducts(buildColumns(m, writeBatch{keys: a.keys, firstVersion: 7}), 1)
		require.NoError(t, err)
		plan := &searchPlan{limit: 1, filter: rowFilter{products: productFilter{brands: [3]string{row.brand}}}}
		corrupt(a, plan)
		var c checker
		c.checkSearch(a, plan)
		require.Equal(t, expected == "", c.violationCount == 0, c.messages)
		require.Contains(t, strings.Join(c.messages, ""), expected)
	}
}

func TestShopSearchesHaveConjunctionsAndPeaks(t *testing.T) {
	shop, random := newShopModel().workload, rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		plan := shop.drawSearch(random, make([]float32, 16), true)
		require.Contains(t, plan.expression, " and ")
		require.NotEqual(t, rowFilter{}, plan.filter)
	}
	var factorSum float64
	for at := time.Duration(0); at < peakPeriod; at += time.Second {
		factorSum += shop.getRateFactor(at)
	}
	require.InDelta(t, peakPeriod.Seconds(), factorSum, 1e-9)
}

func TestCheckerDetectsTooFewHitsOfAProductFilter(t *testing.T) {
	m := newShopModel()
	row := m.describeVersion(7, 7, make([]float32, 16))
	for brand, expectedCount := range map[string]int{row.brand: 1, "unused": 0} {
		var c checker
		plan := &searchPlan{limit: 1, filter: rowFilter{products: productFilter{brands: [3]string{brand}}}}
		c.checkSearch(&answer{model: m}, plan)
		require.Equal(t, expectedCount, c.violationCount, brand)
	}
}
