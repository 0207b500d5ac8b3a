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
	"github.com/segue-db/segue/internal/column"
	"github.com/segue-db/segue/internal/simd"
)

const (
	// A collection of n rows gets listsPerRootRow * sqrt(n) lists of at least minRowsPerList rows.
	listsPerRootRow = 2.5
	minRowsPerList  = 128

	sampleRowsPerList    = 80
	minSampleRowsPerList = 24
	minSampleRows        = 32768
	maxSampleBytes       = 1 << 30

	// The first k-means iterations use half of the sample.
	halfSampleIterations = 6
	totalIterations      = 9
)

// TrainConfig configures Train.
type TrainConfig struct {
	Dimension int
	Metric    seguepb.Metric
	// CollectionRowCount is the number of rows that the sample was drawn from.
	CollectionRowCount int
	Seed               uint64
	// Parallelism is the goroutine count; 0 means GOMAXPROCS. It does not affect the result.
	Parallelism int
	// Go starts each goroutine, for example on a low-priority thread. Nil means the go statement.
	Go func(run func())
}

func getListCount(rowCount int) int {
	return max(min(int(listsPerRootRow*math.Sqrt(float64(rowCount))), rowCount/minRowsPerList, MaxListCount), 1)
}

// GetSampleRowCount returns how many uniformly sampled rows Train needs. Fewer rows give fewer lists.
func GetSampleRowCount(collectionRowCount, dimension int) int {
	return min(collectionRowCount, max(getListCount(collectionRowCount)*sampleRowsPerList, minSampleRows), maxSampleBytes/(4*GetCodeDimension(max(dimension, 1))))
}

// trainer holds the shuffled sample in the estimate space.
type trainer struct {
	config    TrainConfig
	random    *rand.Rand
	codebook  *Codebook
	rows      []float32
	normTerms []float32
	lists     []uint32
	// distinctShare is the share of the sample that remains without repeated vectors.
	distinctShare float32
}

// Train returns a calibrated codebook for contiguous sample rows (at least one), in any order. It
// does not modify sample, and allocates about as much memory again.
func Train(ctx context.Context, sample []float32, config TrainConfig) (*Codebook, error) {
	if err := validateSpace(config.Dimension, config.Metric); err != nil {
		return nil, err
	}
	if len(sample) == 0 || len(sample)%config.Dimension != 0 {
		return nil, fmt.Errorf("sample length %d is not a positive multiple of dimension %d", len(sample), config.Dimension)
	}
	if config.Parallelism <= 0 {
		config.Parallelism = runtime.GOMAXPROCS(0)
	}
	if config.Go == nil {
		config.Go = func(run func()) { go run() }
	}
	t := &trainer{config: config, random: rand.New(rand.NewPCG(config.Seed, 0))}
	rows := t.shuffleRows(sample)
	t.distinctShare = float32(len(rows)) / float32(len(sample)/config.Dimension)
	queryCount := min(calibrationQueryCount, len(rows)/4)
	queries, rows := rows[:queryCount], rows[queryCount:]

	t.codebook = newTransform(t.measureRows(rows))
	t.rows, t.normTerms, t.lists = make([]float32, len(rows)*t.codebook.codeDimension), make([]float32, len(rows)), make([]uint32, len(rows))
	if err := t.runParallel(ctx, len(rows), 1024, func(start, end int) {
		for row := start; row < end; row++ {
			t.normTerms[row] = t.codebook.transformRow(rows[row], t.getRow(row))
		}
	}); err != nil {
		return nil, err
	}
	listCount := min(getListCount(max(config.CollectionRowCount, len(rows))), max(len(rows)/minSampleRowsPerList, 1))
	if err := t.clusterRows(ctx, listCount); err != nil {
		return nil, err
	}
	calibration, err := t.calibrate(ctx, queries)
	if err != nil {
		return nil, err
	}
	parameters := t.codebook.parameters
	parameters.Calibration = calibration
	return NewCodebook(parameters)
}

// shuffleRows replaces each row whose arithmetic would overflow with the zero vector. It drops
// repeated vectors, whose copies would become identical centroids that fill the best ranks.
func (t *trainer) shuffleRows(sample []float32) [][]float32 {
	rows, zero := slices.Collect(slices.Chunk(sample, t.config.Dimension)), make([]float32, t.config.Dimension)
	for index, row := range rows {
		if !(simd.Dot(row, row) < 1e30) {
			rows[index] = zero
		}
	}
	seen := make(map[uint64]bool, len(rows))
	rows = slices.DeleteFunc(rows, func(row []float32) bool {
		hash := xxhash.Sum64(column.Cast[byte](row))
		isRepeated := seen[hash]
		seen[hash] = true
		return isRepeated
	})
	t.random.Shuffle(len(rows), func(left, right int) { rows[left], rows[right] = rows[right], rows[left] })
	return rows
}

// measureRows returns the parameters of the transform.
func (t *trainer) measureRows(rows [][]float32) Parameters {
	rows = rows[:min(len(rows), minSampleRows)]
	sums, squaredNorms := make([]float64, t.config.Dimension), 0.0
	for _, row := range rows {
		scale := 1.0
		if t.config.Metric == seguepb.Metric_METRIC_COSINE {
			scale = computeInverseNorm(row)
		}
		for index, value := range row {
			sums[index] += scale * float64(value)
		}
		squaredNorms += float64(simd.Dot(row, row))
	}
	parameters := Parameters{Dimension: t.config.Dimension, Metric: t.config.Metric, RotationSeed: t.random.Uint64(), QueryNorm: 1}
	for _, sum := range sums {
		parameters.Mean = append(parameters.Mean, float32(sum/float64(len(rows))))
	}
	if t.config.Metric == seguepb.Metric_METRIC_INNER_PRODUCT && squaredNorms > 1e-30 {
		parameters.QueryNorm = float32(math.Sqrt(squaredNorms / float64(len(rows))))
	}
	return parameters
}

func (t *trainer) getRow(row int) []float32 {
	return t.rows[row*t.codebook.codeDimension:][:t.codebook.codeDimension]
}

// runParallel calls work for each batch of [0, count), unless ctx ends first.
func (t *trainer) runParallel(ctx context.Context, count, batchSize int, work func(start, end int)) error {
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

// clusterRows runs k-means, and leaves the centroids in the codebook and the assignment in lists.
func (t *trainer) clusterRows(ctx context.Context, listCount int) error {
	dimension := t.codebook.codeDimension
	codes, scales := make([]int8, listCount*dimension), make([]float32, listCount)
	for list := range scales {
		scales[list] = QuantizeVector(t.getRow(list), codes[list*dimension:][:dimension])
	}
	for iteration := 0; ; iteration++ {
		t.codebook.setCentroids(codes, scales)
		lists := t.lists
		if iteration < halfSampleIterations {
			lists = lists[:(len(lists)+1)/2]
		}
		if err := t.assignRows(ctx, lists); err != nil || iteration == totalIterations {
			return err
		}
		members := groupRows(lists, listCount)
		if iteration < totalIterations-2 {
			splitLargeLists(members, len(lists))
		}
		if err := t.runParallel(ctx, listCount, 64, func(start, end int) {
			centroid := make([]float32, dimension)
			for list := start; list < end; list++ {
				if len(members[list]) > 0 {
					t.averageRows(members[list], centroid)
					scales[list] = QuantizeVector(centroid, codes[list*dimension:][:dimension])
				}
			}
		}); err != nil {
			return err
		}
	}
}

func (t *trainer) assignRows(ctx context.Context, lists []uint32) error {
	return t.runParallel(ctx, len(lists), 16*assignBatchRows, func(start, end int) {
		var batch assignBatch
		for ; start < end; start += assignBatchRows {
			batch.reset(min(assignBatchRows, end-start), t.codebook.codeDimension)
			for index := range batch.scales {
				batch.setRow(index, t.getRow(start+index))
			}
			batch.findLists(t.codebook, lists[start:])
		}
	})
}

func (t *trainer) averageRows(rows []uint32, mean []float32) {
	clear(mean)
	weight := 1 / float32(len(rows))
	for _, row := range rows {
		for index, value := range t.getRow(int(row))[:len(mean)] {
			mean[index] += weight * value
		}
	}
}

func groupRows(lists []uint32, listCount int) [][]uint32 {
	members := make([][]uint32, listCount)
	for row, list := range lists {
		members[list] = append(members[list], uint32(row))
	}
	return members
}

// splitLargeLists gives the centroid of each very small list half of the rows of a large list.
// Queries probe large lists most often, so even lists reduce the rows scanned.
func splitLargeLists(members [][]uint32, rowCount int) {
	slices.SortStableFunc(members, func(left, right []uint32) int { return cmp.Compare(len(left), len(right)) })
	meanSize := float64(rowCount) / float64(len(members))
	for small, large := 0, len(members)-1; small < large; small, large = small+1, large-1 {
		rows := members[large]
		if float64(len(members[small])) > meanSize/3 || float64(len(rows)) < 1.5*meanSize {
			return
		}
		members[small], members[large] = rows[:len(rows)/2], rows[len(rows)/2:]
	}
}
