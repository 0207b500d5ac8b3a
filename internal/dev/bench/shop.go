package bench

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/dev/dataset"
	"github.com/segue-db/segue/internal/dev/milvusrequest"
)

const (
	categoryField, brandField, titleField, inStockField, priceField = "category", "brand", "title", "in_stock", "price"

	categoryCount = 48
	brandCount    = 2000
	// One product in miscategorizedStride has a category that is unrelated to its vector.
	miscategorizedStride = 10
	inStockPercent       = 85
	// Prices are log-uniform in [1, maxPrice).
	maxPrice = 1000
	// unlikeFraction of the queries are from clusters that have no rows, as text queries are among products.
	unlikeFraction = 0.2

	peakPeriod   = 2 * time.Minute
	peakDuration = 30 * time.Second
)

// pageSizes lists each size in proportion to its frequency.
var pageSizes = []int{10, 10, 10, 10, 24, 24, 24, 24, 24, 24, 24, 48, 48, 48, 48, 48, 100, 100, 100, 200}

var shopOutputFields = []string{titleField, categoryField, brandField, inStockField, priceField}

// product holds the fields of a row of ShopWorkload. The key determines title and brand.
type product struct {
	key             int64
	category, brand string
	isInStock       bool
	price           float32
}

func formatTitle(key int64) string {
	return "Product " + strconv.FormatInt(key, 10) + strings.Repeat(", with a feature", 1+int(key%5))
}

// productFilter is a conjunction. A zero field is no condition.
type productFilter struct {
	category string
	// brands has the allowed brands first.
	brands             [3]string
	requiresStock      bool
	minPrice, maxPrice float32
}

func (f *productFilter) matchesProduct(row *product) bool {
	return (f.category == "" || row.category == f.category) &&
		(f.brands[0] == "" || slices.Contains(f.brands[:], row.brand)) &&
		(!f.requiresStock || row.isInStock) &&
		(f.maxPrice == 0 || f.minPrice <= row.price && row.price < f.maxPrice)
}

func (f *productFilter) listConditions() (conditions []string) {
	if f.category != "" {
		conditions = append(conditions, categoryField+` == "`+f.category+`"`)
	}
	if f.brands[0] != "" {
		brands := slices.DeleteFunc(slices.Clone(f.brands[:]), func(brand string) bool { return brand == "" })
		conditions = append(conditions, brandField+` in ["`+strings.Join(brands, `", "`)+`"]`)
	}
	if f.requiresStock {
		conditions = append(conditions, inStockField+" == true")
	}
	if f.maxPrice != 0 {
		conditions = append(conditions, fmt.Sprintf("%s >= %g and %[1]s < %[3]g", priceField, f.minPrice, f.maxPrice))
	}
	return conditions
}

// shopWorkload implements ShopWorkload.
type shopWorkload struct {
	// categoryCenters has one unit vector for each category. A vector belongs to the most similar one.
	categoryCenters           [][]float32
	categoryNames, brandNames []string
	unlikeQueries             dataset.Source
}

func listNames(prefix string, count int) []string {
	names := make([]string, count)
	for index := range names {
		names[index] = prefix + strconv.Itoa(index)
	}
	return names
}

func newShopWorkload(rows dataset.Source, seed uint64) *shopWorkload {
	shop := &shopWorkload{
		categoryCenters: slices.Collect(slices.Chunk(dataset.GetRows(rows, 0, categoryCount), rows.Dimension())),
		categoryNames:   listNames("category-", categoryCount),
		brandNames:      listNames("brand-", brandCount),
		unlikeQueries:   dataset.NewSynthetic(dataset.SyntheticConfig{Dimension: rows.Dimension(), Seed: ^seed}),
	}
	for _, center := range shop.categoryCenters {
		cosineMetric.normalizeVector(center)
	}
	return shop
}

func (*shopWorkload) getMetric() metric { return cosineMetric }

func (*shopWorkload) getRateFactor(at time.Duration) float64 {
	return getPeakFactor(at, peakPeriod, peakDuration)
}

func (*shopWorkload) listFields() []*schemapb.FieldSchema {
	fields := []*schemapb.FieldSchema{
		{Name: inStockField, DataType: schemapb.DataType_Bool},
		{Name: priceField, DataType: schemapb.DataType_Float},
	}
	for _, name := range []string{titleField, categoryField, brandField} {
		fields = append(fields, &schemapb.FieldSchema{
			Name: name, DataType: schemapb.DataType_VarChar,
			TypeParams: []*commonpb.KeyValuePair{{Key: "max_length", Value: "256"}},
		})
	}
	return fields
}

func (s *shopWorkload) findCategory(vector []float32) string {
	nearest, maxSimilarity := 0, float32(math.Inf(-1))
	for index, center := range s.categoryCenters {
		similarity := simd.Dot(vector, center)
		if similarity > maxSimilarity {
			nearest, maxSimilarity = index, similarity
		}
	}
	return s.categoryNames[nearest]
}

// convertToFraction maps a hash to [0, 1).
func convertToFraction(hash uint64) float64 { return float64(hash>>11) / (1 << 53) }

func (s *shopWorkload) describeProduct(key, version int64, vector []float32) product {
	keyHash, versionHash := dataset.Hash(^uint64(key)), dataset.Hash(uint64(version)+1<<62)
	row := product{
		key:       key,
		brand:     s.brandNames[selectZipf(convertToFraction(keyHash), brandCount)],
		isInStock: versionHash%100 < inStockPercent,
		price:     float32(math.Pow(maxPrice, convertToFraction(versionHash))),
	}
	if keyHash%miscategorizedStride == 0 {
		row.category = s.categoryNames[keyHash/miscategorizedStride%categoryCount]
	} else {
		row.category = s.findCategory(vector)
	}
	return row
}

func (*shopWorkload) buildColumns(products []product) []*schemapb.FieldData {
	var titles, categories, brands []string
	var stockFlags []bool
	var prices []float32
	for _, row := range products {
		titles = append(titles, formatTitle(row.key))
		categories = append(categories, row.category)
		brands = append(brands, row.brand)
		stockFlags = append(stockFlags, row.isInStock)
		prices = append(prices, row.price)
	}
	return []*schemapb.FieldData{
		milvusrequest.NewStringColumn(titleField, titles),
		milvusrequest.NewStringColumn(categoryField, categories),
		milvusrequest.NewStringColumn(brandField, brands),
		milvusrequest.NewBoolColumn(inStockField, stockFlags),
		milvusrequest.NewFloatColumn(priceField, prices),
	}
}

// decodeProducts takes each key from its title.
func (*shopWorkload) decodeProducts(columns []*schemapb.FieldData, rowCount int) ([]product, error) {
	titles := findScalars(columns, titleField).GetStringData().GetData()
	categories := findScalars(columns, categoryField).GetStringData().GetData()
	brands := findScalars(columns, brandField).GetStringData().GetData()
	stockFlags := findScalars(columns, inStockField).GetBoolData().GetData()
	prices := findScalars(columns, priceField).GetFloatData().GetData()
	for _, valueCount := range []int{len(titles), len(categories), len(brands), len(stockFlags), len(prices)} {
		if valueCount != rowCount {
			return nil, fmt.Errorf("%w: a field has %d values for %d rows", errMalformedResponse, valueCount, rowCount)
		}
	}
	products := make([]product, rowCount)
	for row := range products {
		keyText, _, _ := strings.Cut(strings.TrimPrefix(titles[row], "Product "), ",")
		key, err := strconv.ParseInt(keyText, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("%w: the title %q: %w", errMalformedResponse, titles[row], err)
		}
		products[row] = product{key, categories[row], brands[row], stockFlags[row], prices[row]}
	}
	return products, nil
}

func (s *shopWorkload) drawSearch(random *rand.Rand, query []float32, isFiltered bool) searchPlan {
	if random.Float64() < unlikeFraction {
		s.unlikeQueries.FillQuery(random.Uint64(), dataset.Anywhere, query)
	}
	plan := searchPlan{limit: pageSizes[random.IntN(len(pageSizes))], outputFields: shopOutputFields}
	var conditions []string
	for isFiltered && len(conditions) < 2 {
		plan.filter.products = s.drawFilter(random, query)
		conditions = plan.filter.products.listConditions()
	}
	plan.expression = strings.Join(conditions, " and ")
	return plan
}

func (s *shopWorkload) drawFilter(random *rand.Rand, query []float32) (filter productFilter) {
	filter.requiresStock = random.Float64() < 0.9
	switch draw := random.Float64(); {
	case draw < 0.45:
		filter.category = s.findCategory(query)
	case draw < 0.6:
		// Most rows of another category are far from the query.
		filter.category = s.categoryNames[drawZipf(random, categoryCount)]
	}
	if random.Float64() < 0.3 {
		for index := range 1 + random.IntN(len(filter.brands)) {
			filter.brands[index] = s.brandNames[drawZipf(random, brandCount)]
		}
	}
	if random.Float64() < 0.5 {
		bounds := []float32{0, 10, 25, 50, 100, 250, maxPrice}
		low := random.IntN(len(bounds) - 1)
		filter.minPrice, filter.maxPrice = bounds[low], bounds[min(low+1+random.IntN(3), len(bounds)-1)]
	}
	return filter
}
