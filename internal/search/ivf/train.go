package ivf

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/model/column"
)

const (
	// A collection of n rows gets listsPerRootRow * sqrt(n) lists. A list has at least minRowsPerList
	// rows, plus minRowsPerShard for each shard, because each shard pays for each probe.
	listsPerRootRow = 5
	minRowsPerList  = 128
	minRowsPerShard = 48

	sampleRowsPerList    = 64
	minSampleRowsPerList = 24
	minSampleRows        = 32768
	// maxSampleBytes bounds the sample's memory: one byte per element, and sampleRowOverhead per row.
	maxSampleBytes    = 4 << 30
	sampleRowOverhead = 64
)

// TrainConfig configures a Trainer.
type TrainConfig struct {
	Dimension int
	Metric    seguepb.Metric
	// CollectionRowCount is the number of rows that the sample was drawn from.
	CollectionRowCount int
	// ShardCount is the number of parts of each list; 0 means 1.
	ShardCount int
	Seed       uint64
	// QueryCount is the number of held-out calibration queries; 0 means calibrationQueryCount.
	QueryCount int
	// Parallelism is the goroutine count; 0 means GOMAXPROCS. It does not affect the result.
	Parallelism int
	// Go starts each goroutine, for example on a low-priority thread. Nil means the go statement.
	Go func(run func())
}

func getListCount(rowCount, shardCount int) int {
	return max(
		min(
			int(listsPerRootRow*math.Sqrt(float64(rowCount))),
			rowCount/(minRowsPerList+minRowsPerShard*max(shardCount, 1)),
			rabitq.MaxListCount,
		),
		1,
	)
}

// GetSampleRowCount returns how many uniformly sampled rows training needs. Fewer rows give fewer lists.
func GetSampleRowCount(collectionRowCount, dimension int) int {
	return min(
		collectionRowCount,
		max(getListCount(collectionRowCount, 1)*sampleRowsPerList, minSampleRows),
		maxSampleBytes/(rabitq.GetCodeDimension(max(dimension, 1))+sampleRowOverhead),
	)
}

// Trainer collects a sample as int8 rows of the estimate space, and trains one codebook from it.
type Trainer struct {
	config   TrainConfig
	random   *rand.Rand
	codebook *Codebook
	// The sample's row i is rows[i].scale times its codes.
	codes []int8
	rows  []sampleRow
	// lists holds the list of each training row. The rows after them are held out as queries.
	lists []uint32
	// distinctShare is the share of the sample that remains without repeated vectors.
	distinctShare float32
}

type sampleRow struct {
	hash                         uint64
	scale, squaredNorm, normTerm float32
	// listDistance is the squared distance to the centroid of the row's list.
	listDistance float32
}

// NewTrainer prepares for a sample of rowCount rows. pilot holds runs of contiguous rows that represent the
// sample, at least one row in all. It gives the mean, and is not retained.
func NewTrainer(config TrainConfig, rowCount int, pilot [][]float32) (*Trainer, error) {
	if err := rabitq.ValidateSpace(config.Dimension, config.Metric); err != nil {
		return nil, err
	}
	var rows [][]float32
	for _, run := range pilot {
		if len(run) == 0 || len(run)%config.Dimension != 0 {
			return nil, fmt.Errorf(
				"sample length %d is not a positive multiple of dimension %d",
				len(run),
				config.Dimension,
			)
		}
		for row, count := 0, len(run)/config.Dimension; row < count; row += count*len(pilot)/minSampleRows + 1 {
			rows = append(rows, replaceOverflow(run[row*config.Dimension:][:config.Dimension]))
		}
	}
	if config.Parallelism <= 0 {
		config.Parallelism = runtime.GOMAXPROCS(0)
	}
	if config.Go == nil {
		config.Go = func(run func()) { go run() }
	}
	t := &Trainer{
		config: config,
		random: rand.New(rand.NewPCG(config.Seed, 0)),
		codes:  make([]int8, rowCount*rabitq.GetCodeDimension(config.Dimension)),
		rows:   make([]sampleRow, rowCount),
	}
	t.codebook = &Codebook{Codebook: rabitq.NewTransform(t.measureRows(t.dropPilotOutliers(rows)))}
	return t, nil
}

// replaceOverflow returns the zero vector for a row whose arithmetic would overflow.
func replaceOverflow(row []float32) []float32 {
	if simd.Dot(row, row) < 1e30 {
		return row
	}
	return make([]float32, len(row))
}

// SetRows stores the sample rows from firstRow on. Calls for different rows may be concurrent.
func (t *Trainer) SetRows(firstRow int, values []float32) {
	transformed, row := make([]float32, t.codebook.CodeDimension), firstRow
	for vector := range slices.Chunk(values, t.config.Dimension) {
		vector = replaceOverflow(vector)
		normTerm := t.codebook.TransformRow(vector, transformed)
		t.rows[row] = sampleRow{
			hash: xxhash.Sum64(column.Cast[byte](vector)), scale: rabitq.QuantizeVector(transformed, t.getCodes(row)),
			squaredNorm: simd.Dot(transformed, transformed), normTerm: normTerm,
		}
		row++
	}
}

// Train returns a calibrated codebook for contiguous sample rows (at least one), in any order.
func Train(ctx context.Context, sample []float32, config TrainConfig) (*Codebook, error) {
	rowCount := len(sample) / max(config.Dimension, 1)
	t, err := NewTrainer(config, rowCount, [][]float32{sample})
	if err != nil {
		return nil, err
	}
	if err := t.runParallel(
		ctx,
		rowCount,
		1024,
		func(start, end int) { t.SetRows(start, sample[start*config.Dimension:end*config.Dimension]) },
	); err != nil {
		return nil, err
	}
	return t.Train(ctx)
}

// Train returns a calibrated codebook. Every sample row must be set, and it can be called once.
func (t *Trainer) Train(ctx context.Context) (*Codebook, error) {
	t.dropOutliers()
	t.shuffleRows()
	t.lists = make([]uint32, len(t.rows)-min(cmp.Or(t.config.QueryCount, calibrationQueryCount), len(t.rows)/4))
	listCount := min(
		getListCount(max(t.config.CollectionRowCount, len(t.lists)), t.config.ShardCount),
		max(len(t.lists)/minSampleRowsPerList, 1),
	)
	if err := t.clusterRows(ctx, listCount); err != nil {
		return nil, err
	}
	calibration, err := t.calibrate(ctx)
	if err != nil {
		return nil, err
	}
	parameters := t.codebook.Parameters
	parameters.Calibration = calibration
	stored, err := rabitq.NewCodebook(parameters)
	if err != nil {
		return nil, err
	}
	return NewCodebook(stored), nil
}

// findOutlierLimit returns the squared norm above which a row is an outlier: far outside all other rows, and
// one of too few to fill a cluster of lists. It sorts squaredNorms.
func findOutlierLimit(squaredNorms []float32) float32 {
	slices.Sort(squaredNorms)
	maxOutlierCount := min(minClusterLists*sampleRowsPerList, len(squaredNorms)/minRowsPerList)
	return cmp.Or(maxOffsetRatio*maxOffsetRatio*squaredNorms[len(squaredNorms)-1-maxOutlierCount], infinity)
}

// dropPilotOutliers keeps outliers from moving the mean, relative to which every stored value is rounded.
func (t *Trainer) dropPilotOutliers(rows [][]float32) [][]float32 {
	if t.config.Metric == seguepb.Metric_METRIC_COSINE {
		return rows
	}
	squaredNorms := make([]float32, len(rows))
	for index, row := range rows {
		squaredNorms[index] = simd.Dot(row, row)
	}
	limit := findOutlierLimit(squaredNorms)
	return slices.DeleteFunc(rows, func(row []float32) bool { return simd.Dot(row, row) > limit })
}

// dropOutliers keeps outliers from moving the centers of the groups.
func (t *Trainer) dropOutliers() {
	squaredNorms := make([]float32, len(t.rows))
	for index, row := range t.rows {
		squaredNorms[index] = row.squaredNorm
	}
	limit, keptCount := findOutlierLimit(squaredNorms), 0
	for row := range t.rows {
		if t.rows[row].squaredNorm <= limit {
			t.swapRows(row, keptCount)
			keptCount++
		}
	}
	t.rows = t.rows[:keptCount]
}

// shuffleRows drops repeated vectors, whose copies would become identical centroids that fill the best ranks.
func (t *Trainer) shuffleRows() {
	seen := make(map[uint64]bool, len(t.rows))
	for row := range t.rows {
		if hash := t.rows[row].hash; !seen[hash] {
			t.swapRows(row, len(seen))
			seen[hash] = true
		}
	}
	t.distinctShare, t.rows = float32(len(seen))/float32(len(t.rows)), t.rows[:len(seen)]
	t.random.Shuffle(len(t.rows), t.swapRows)
}

func (t *Trainer) swapRows(left, right int) {
	t.rows[left], t.rows[right] = t.rows[right], t.rows[left]
	leftWords, rightWords := column.Cast[uint64](
		column.Cast[byte](t.getCodes(left)),
	), column.Cast[uint64](
		column.Cast[byte](t.getCodes(right)),
	)
	for index, word := range leftWords {
		leftWords[index], rightWords[index] = rightWords[index], word
	}
}

// measureRows returns the parameters of the transform.
func (t *Trainer) measureRows(rows [][]float32) rabitq.Parameters {
	sums, squaredNorms := make([]float64, t.config.Dimension), 0.0
	for _, row := range rows {
		scale := 1.0
		if t.config.Metric == seguepb.Metric_METRIC_COSINE {
			scale = simd.ComputeInverseNorm(row)
		}
		for index, value := range row {
			sums[index] += scale * float64(value)
		}
		squaredNorms += float64(simd.Dot(row, row))
	}
	parameters := rabitq.Parameters{
		Dimension:    t.config.Dimension,
		Metric:       t.config.Metric,
		RotationSeed: t.random.Uint64(),
		QueryNorm:    1,
	}
	for _, sum := range sums {
		parameters.Mean = append(parameters.Mean, float32(sum/float64(len(rows))))
	}
	if t.config.Metric == seguepb.Metric_METRIC_INNER_PRODUCT && squaredNorms > 1e-30 {
		parameters.QueryNorm = float32(math.Sqrt(squaredNorms / float64(len(rows))))
	}
	return parameters
}

func (t *Trainer) getCodes(row int) []int8 {
	return t.codes[row*t.codebook.CodeDimension:][:t.codebook.CodeDimension]
}

// runParallel calls work for each batch of [0, count), unless ctx ends first.
func (t *Trainer) runParallel(ctx context.Context, count, batchSize int, work func(start, end int)) error {
	var next atomic.Int64
	var group sync.WaitGroup
	for range t.config.Parallelism {
		group.Add(1)
		t.config.Go(func() {
			defer group.Done()
			for ctx.Err() == nil {
				start := int(next.Add(int64(batchSize))) - batchSize
				if start >= count {
					return
				}
				work(start, min(start+batchSize, count))
			}
		})
	}
	group.Wait()
	return ctx.Err()
}
