package ivf

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/model/column"
)

// regionQueryCount queries calibrate the codebook of a region. The default count would take most of a merge.
const regionQueryCount = 256

// A region holds rows of a source that the stored codebook cannot find at its usual cost:
//   - the rows of a cluster of lists that the stored codebook does not resolve, and
//   - under the inner product, large rows, which can be results whichever list they are in.
//
// It is derived from the float32 vectors, and exists only in memory. See journal/search/regions.md.
type region struct {
	// rows are rows of the source.
	rows []uint32
	// index has a codebook of its own, and maps its positions to rows. It is nil for an exact scan.
	index *Index
	// Each row's distance from center is in [minRadius, maxRadius]. A nil center is the origin. Under the cosine,
	// that holds for the normalized rows.
	center               []float32
	minRadius, maxRadius float64
}

// regionSet is the regions of an Index. They may overlap its lists and each other.
type regionSet struct {
	regions []region
	// replacedLists is the bitmap of the lists whose replacedRowCount rows are all in regions, or nil.
	replacedLists    []uint64
	replacedRowCount int
	// largeRows is the bitmap of the large rows, or nil.
	largeRows []uint64
}

// CountRegionRows returns the number of rows that were indexed again from their float32 vectors.
func (x *Index) CountRegionRows() (rowCount int) {
	for _, derived := range x.regions {
		rowCount += len(derived.rows)
	}
	return rowCount
}

// findBand returns b for a radius of 2^b to 2^(b+1) times typicalRadius, and 0 for any lower one.
func findBand(radius, typicalRadius float64) int {
	if radius <= typicalRadius {
		return 0
	}
	return math.Ilogb(radius / typicalRadius)
}

// measureRadius returns the distance of vector from center, which is nil for the origin.
func measureRadius(center, vector []float32) float64 {
	if center == nil {
		if squaredNorm := simd.Dot(vector, vector); simd.IsWellScaled(squaredNorm) {
			return math.Sqrt(float64(squaredNorm))
		}
		return math.Sqrt(simd.DotFloat64(vector, vector))
	}
	if squaredRadius := simd.SquaredL2(center, vector); simd.IsWellScaled(squaredRadius) {
		return math.Sqrt(float64(squaredRadius))
	}
	// The float32 squares may have underflowed or overflowed.
	var squaredRadius float64
	for index, value := range vector {
		difference := float64(value) - float64(center[index])
		squaredRadius += difference * difference
	}
	return math.Sqrt(squaredRadius)
}

// normalizeForMetric returns vector, or under the cosine its unit vector in buffer.
func normalizeForMetric(metric seguepb.Metric, vector, buffer []float32) []float32 {
	if metric != seguepb.Metric_METRIC_COSINE {
		return vector
	}
	inverseNorm := simd.ComputeInverseNorm(vector)
	for index, value := range vector {
		buffer[index] = float32(inverseNorm * float64(value))
	}
	return buffer[:len(vector)]
}

// regionBuilder derives the regions of one source.
type regionBuilder struct {
	decodedVector []float32
	source        Source
	// trainsLists gives each large region a trained codebook instead of one list.
	trainsLists bool
}

// buildRegions sets the regionSet of x, which is the source's index or that of a region.
func (b *regionBuilder) buildRegions(x *Index) {
	for _, lists := range x.listUnresolvedClusters() {
		var rows []uint32
		for _, list := range lists {
			start, end := x.layout.GetListRange(list)
			for position := start; position < end; position++ {
				rows = append(rows, x.layout.GetRow(position))
			}
		}
		// The second condition ends the recursion.
		if len(rows) == 0 || x != b.source.Index && len(rows) == x.RowCount() {
			continue
		}
		center, typicalRadius := b.findMedians(rows)
		if len(lists) == 1 && typicalRadius == 0 {
			// The list is oversized by copies of one vector, which no codebook divides.
			continue
		}
		if x.replacedLists == nil {
			x.replacedLists = resetBitmap(nil, x.codebook.ListCount())
		}
		for _, list := range lists {
			setBit(x.replacedLists, list)
		}
		x.replacedRowCount += len(rows)
		b.addBands(rows, center, typicalRadius)
	}
}

// buildLargeRegions adds the regions of the source's large rows.
func (b *regionBuilder) buildLargeRegions(rows []uint32) {
	x := b.source.Index
	if len(rows) == 0 {
		return
	}
	x.largeRows = resetBitmap(nil, x.RowCount())
	for _, row := range rows {
		setBit(x.largeRows, row)
	}
	b.addBands(rows, nil, float64(x.codebook.Parameters.QueryNorm))
}

// selectEvenly returns count evenly spaced rows, or all if they are fewer.
func selectEvenly(rows []uint32, count int) []uint32 {
	selected := make([]uint32, min(count, len(rows)))
	for index := range selected {
		selected[index] = rows[index*len(rows)/len(selected)]
	}
	return selected
}

// findMedians returns a center of rows and their typical distance from it, which outliers do not move.
func (b *regionBuilder) findMedians(rows []uint32) (center []float32, typicalRadius float64) {
	codebook := b.source.Index.codebook
	var sample [][]float32
	for _, row := range selectEvenly(rows, sampleRowsPerList) {
		buffer := make([]float32, codebook.Dimension())
		sample = append(sample, normalizeForMetric(codebook.Metric(), b.source.decodeRow(row, new([]float32)), buffer))
	}
	values, radii := make([]float32, len(sample)), make([]float64, len(sample))
	for element := range codebook.Dimension() {
		for index, vector := range sample {
			values[index] = vector[element]
		}
		slices.Sort(values)
		center = append(center, values[len(values)/2])
	}
	for index, vector := range sample {
		radii[index] = measureRadius(center, vector)
	}
	slices.Sort(radii)
	return center, radii[len(radii)/2]
}

// addBands adds a region for each band of rows around center, so that the rows of a region have one scale.
func (b *regionBuilder) addBands(rows []uint32, center []float32, typicalRadius float64) {
	parent := b.source.Index
	bands, buffer := map[int]*region{}, make([]float32, parent.codebook.Dimension())
	for _, row := range rows {
		radius := measureRadius(center, normalizeForMetric(parent.codebook.Metric(), b.getVector(row), buffer))
		number := findBand(radius, typicalRadius)
		if bands[number] == nil {
			bands[number] = &region{center: center, minRadius: radius}
		}
		band := bands[number]
		band.rows = append(band.rows, row)
		band.minRadius, band.maxRadius = min(band.minRadius, radius), max(band.maxRadius, radius)
	}
	for _, number := range slices.Sorted(maps.Keys(bands)) {
		band := bands[number]
		if len(band.rows) > alwaysExactRows {
			band.index = b.indexRows(band.rows)
			band.rows = band.index.layout.Rows
			b.buildRegions(band.index)
		}
		parent.regions = append(parent.regions, *band)
		if band.index != nil && center != nil && parent.codebook.Metric() == seguepb.Metric_METRIC_INNER_PRODUCT {
			// Far from the origin, all queries have the same few results, which a calibration sample can lack.
			band.rows, band.index = b.selectLargestRows(band.rows), nil
			parent.regions = append(parent.regions, *band)
		}
	}
}

// selectLargestRows returns the alwaysExactRows rows with the highest norms.
func (b *regionBuilder) selectLargestRows(rows []uint32) (largest []uint32) {
	var heap hitHeap
	heap.reset(alwaysExactRows, nil)
	for _, row := range rows {
		heap.offerEntry(hitEntry{Hit: Hit{Row: row, Distance: -float32(measureRadius(nil, b.getVector(row)))}})
	}
	for _, entry := range heap.entries {
		largest = append(largest, entry.Row)
	}
	return largest
}

// getVector returns the components of a row, which are valid until the next call.
func (b *regionBuilder) getVector(row uint32) []float32 {
	return b.source.decodeRow(row, &b.decodedVector)
}

func (b *regionBuilder) gatherVectors(rows []uint32, values []float32) []float32 {
	for _, row := range rows {
		values = append(values, b.getVector(row)...)
	}
	return values
}

// trainCodebook returns a codebook for rows. It uses one goroutine, so that searches keep the other processors.
func (b *regionBuilder) trainCodebook(rows []uint32) *Codebook {
	stored := b.source.Index.codebook
	config := TrainConfig{Dimension: stored.Dimension(), Metric: stored.Metric(), Parallelism: 1}
	config.QueryCount = regionQueryCount
	sampleCount := sampleRowsPerList
	if b.trainsLists && len(rows) > minProbedRows {
		// Each replica trains again in every merge, so the sample is the smallest that supports the lists.
		config.CollectionRowCount = len(rows)
		sampleCount = minSampleRowsPerList*getListCount(len(rows), 1) + regionQueryCount
	}
	trained, err := Train(context.Background(), b.gatherVectors(selectEvenly(rows, sampleCount), nil), config)
	if err != nil {
		panic(fmt.Sprintf("training on %d rows of a valid codebook's space has failed: %v", len(rows), err))
	}
	trained.CosineNormTerm = 0
	return trained
}

func (b *regionBuilder) indexRows(rows []uint32) *Index {
	const batchRows = 1024
	codebook, lists := b.trainCodebook(rows), make([]uint32, len(rows))
	var values []float32
	for start := 0; start < len(rows) && codebook.ListCount() > 1; start += batchRows {
		end := min(start+batchRows, len(rows))
		values = b.gatherVectors(rows[start:end], values[:0])
		codebook.Assign(column.NewVectors(values, codebook.Dimension()), 0, lists[start:end])
	}
	layout := rabitq.Layout{
		Offsets: []uint32{0}, Rows: make([]uint32, 0, len(rows)),
		Codes: make([]byte, rabitq.GetCodesSize(len(rows), codebook.Dimension())),
	}
	encoder := rabitq.NewRowEncoder(codebook.Codebook)
	for list, indexes := range groupIndexes(lists, codebook.ListCount()) {
		for _, index := range indexes {
			encoder.EncodeRow(b.getVector(rows[index]), uint32(list), layout.Codes, uint32(len(layout.Rows)))
			layout.Rows = append(layout.Rows, rows[index])
		}
		layout.Offsets = append(layout.Offsets, uint32(len(layout.Rows)))
	}
	x := newIndex(codebook, layout, rabitq.Refiner{})
	x.origins = b.source.Index.origins
	return x
}
