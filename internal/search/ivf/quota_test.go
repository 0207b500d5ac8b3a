package ivf_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/dataset"
	"github.com/segue-db/segue/internal/search/ivf"
)

// moduloPartitioner has as many partitions as its value.
type moduloPartitioner uint32

func (p moduloPartitioner) FindPartition(source, row uint32) int {
	return int((source + row) % uint32(p))
}
func (moduloPartitioner) PrefetchPartition(_, _ uint32) {}

func TestExactSearchWithAQuotaReturnsTheBestRowsOfEachPartition(t *testing.T) {
	t.Parallel()
	const dimension, rowCount, copyCount = 16, 9000, 3 * ivf.MaxQuotaHits
	source, random := newSynthetic(dimension), rand.New(rand.NewPCG(1, 2))
	rows := dataset.GetRows(source, 0, rowCount)
	codebook := trainCodebook(t, rows, dimension, metricL2)
	for row := rowCount - copyCount; row < rowCount; row++ {
		copy(rows[row*dimension:], rows[:dimension])
	}
	sources := buildRun(t, allCodecs[1], codebook, rows, 3)
	for _, vector := range append(getQueries(source, 10), rows[:dimension]) {
		allHits := searchSources(ivf.Query{Vector: vector, Metric: metricL2, K: rowCount, Exact: true}, sources)
		for _, partitioner := range []moduloPartitioner{1, 7, 2000} {
			quota := &ivf.Quota{Size: selectOne(random, 1, 3, 40), Partitions: partitioner}
			k, hitCounts := selectOne(random, ivf.MinQuotaHits, 30, ivf.MaxQuotaHits), map[int]int{}
			expected := slices.DeleteFunc(slices.Clone(allHits), func(hit ivf.Hit) bool {
				partition := partitioner.FindPartition(hit.Source, hit.Row)
				hitCounts[partition]++
				return hitCounts[partition] > quota.Size
			})
			query := ivf.Query{Vector: vector, Metric: metricL2, K: k, Exact: true, Quota: quota}
			require.Equal(t, expected[:min(k, len(expected))], searchSources(query, sources))
		}
	}
}
