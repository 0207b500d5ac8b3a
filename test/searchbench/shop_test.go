package searchbench

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/dev/dataset"
	"github.com/segue-db/segue/internal/model/column"
)

var shopRowsFlag = flag.Int("shop-rows", 10_000_000, "rows of BenchmarkShop")

const categoryCount, brandCount = 48, 2000

var productFields = []*seguepb.Field{
	{Id: vectorFieldID + 1, Name: "category", Type: seguepb.DataType_DATA_TYPE_STRING, MaxLength: 256},
	{Id: vectorFieldID + 2, Name: "brand", Type: seguepb.DataType_DATA_TYPE_STRING, MaxLength: 256},
	{Id: vectorFieldID + 3, Name: "in_stock", Type: seguepb.DataType_DATA_TYPE_BOOL},
	{Id: vectorFieldID + 4, Name: "price", Type: seguepb.DataType_DATA_TYPE_FLOAT},
}

type product struct {
	category, brand int
	isInStock       bool
	price           float32
}

func selectZipf(fraction float64, count int) int {
	return min(int(math.Pow(float64(count+1), fraction)), count) - 1
}

// getProducts returns the product of each rank. Its category is -1 if that is the nearest one, and otherwise, for a
// tenth of the products, unrelated to their vectors.
var getProducts = sync.OnceValue(func() []product {
	products := make([]product, rankCount)
	for rank := range products {
		hash := dataset.Hash(uint64(rank))
		products[rank] = product{
			category: -1, brand: selectZipf(float64(rank)/rankCount, brandCount),
			isInStock: hash%100 < 85, price: float32(math.Pow(1000, float64(hash>>40)/(1<<24))),
		}
		if hash/100%10 == 0 {
			products[rank].category = int(hash / 1000 % categoryCount)
		}
	}
	return products
})

func describeProduct(rank int64, nearestCategory float64) product {
	result := getProducts()[rank]
	if result.category < 0 {
		result.category = int(nearestCategory)
	}
	return result
}

func (p product) appendRow(columns column.Batch) {
	columns[0].Append(fmt.Append(nil, "category-", p.category))
	columns[1].Append(fmt.Append(nil, "brand-", p.brand))
	columns[2].AppendBool(p.isInStock)
	columns[3].AppendFloat64(float64(p.price))
}

func (c *collectionConfig) findCategory(vector []float32) (nearest int) {
	maxSimilarity := math.Inf(-1)
	for category, center := range c.categoryCenters {
		if similarity := float64(
			simd.Dot(vector, center),
		) * simd.ComputeInverseNorm(
			center,
		); similarity > maxSimilarity {
			nearest, maxSimilarity = category, similarity
		}
	}
	return nearest
}

// filterProducts requires stock. It has a price range for every other query, and always if it has no other condition.
func filterProducts(query, category int, hasBrands bool) rowFilter {
	random, conditions := rand.New(rand.NewPCG(uint64(query), 1)), []string{"in_stock == true"}
	if category >= 0 {
		conditions = append(conditions, fmt.Sprintf("category == 'category-%d'", category))
	}
	var brands []int
	if hasBrands {
		var names []string
		for range 1 + random.IntN(3) {
			brand := selectZipf(random.Float64(), brandCount)
			brands, names = append(brands, brand), append(names, fmt.Sprintf("'brand-%d'", brand))
		}
		conditions = append(conditions, "brand in ["+strings.Join(names, ", ")+"]")
	}
	bounds := []float32{0, 10, 25, 50, 100, 250, 1000}
	low, high := 0, len(bounds)-1
	if len(conditions) == 1 || query%2 == 0 {
		low = random.IntN(high)
		high = min(low+1+random.IntN(3), high)
		conditions = append(conditions, fmt.Sprintf("price >= %g and price < %g", bounds[low], bounds[high]))
	}
	return rowFilter{strings.Join(conditions, " and "), func(rank int64, zone float64) bool {
		row := describeProduct(rank, zone)
		return row.isInStock && (category < 0 || row.category == category) &&
			(!hasBrands || slices.Contains(brands, row.brand)) && bounds[low] <= row.price && row.price < bounds[high]
	}}
}

// listShopCases returns the filters of the scenario shop for the queries of source, which are a share of all.
func listShopCases(config *collectionConfig, prefix string, source dataset.Source, share float64) (cases []searchCase) {
	fillQuery := func(query int, vector []float32) { source.FillQuery(uint64(query), dataset.Anywhere, vector) }
	pageSizes := []int{10, 10, 10, 10, 24, 24, 24, 24, 24, 24, 24, 48, 48, 48, 48, 48, 100, 100, 100, 200}
	addCase := func(name string, weight float64, getCategory func(int) int, hasBrands bool) {
		added := searchCase{name: prefix + name, fillQuery: fillQuery, weight: share * weight}
		added.getLimit = func(query int) int { return pageSizes[query%len(pageSizes)] }
		if getCategory != nil {
			added.makeFilter = func(query int) rowFilter { return filterProducts(query, getCategory(query), hasBrands) }
		}
		cases = append(cases, added)
	}
	getOwnCategory := func(query int) int {
		vector := make([]float32, source.Dimension())
		fillQuery(query, vector)
		return config.findCategory(vector)
	}
	getOtherCategory := func(query int) int { return int(dataset.Hash(uint64(query)) % categoryCount) }
	getNoCategory := func(int) int { return -1 }
	addCase("unfiltered", 0.2, nil, false)
	addCase("price", 0.12, getNoCategory, false)
	addCase("brand", 0.11, getNoCategory, true)
	addCase("own", 0.30, getOwnCategory, false)
	addCase("own-brand", 0.13, getOwnCategory, true)
	addCase("other", 0.10, getOtherCategory, false)
	addCase("other-brand", 0.04, getOtherCategory, true)
	return cases
}

// BenchmarkShop replays the filters and the page sizes of the scenario shop, in the shards of BenchmarkReplay. A case is
// named after its conditions: a price range, brands, and the query's own category or another one.
func BenchmarkShop(b *testing.B) {
	config := collectionConfig{
		name: fmt.Sprint("shop-", *shopRowsFlag), rowCount: *shopRowsFlag, shardCount: 6,
		source: newSynthetic(128), metric: seguepb.Metric_METRIC_COSINE, deletedPercent: 4, lateRunCount: 2,
	}
	config.categoryCenters = slices.Collect(slices.Chunk(dataset.GetRows(config.source, 0, categoryCount), 128))
	unlikeSource := dataset.NewSynthetic(dataset.SyntheticConfig{Dimension: 128, Seed: 12})
	newCollection(b, config).replayCases(slices.Concat(
		listShopCases(&config, "", config.source, 0.8), listShopCases(&config, "unlike-", unlikeSource, 0.2)))
}
