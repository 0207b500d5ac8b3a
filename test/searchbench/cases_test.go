package searchbench

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/dev/dataset"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/storage/wal"
)

var (
	siftFlag      = flag.String("sift", "", "a file of SIFT descriptors, searched by L2")
	embeddingFlag = flag.String("embeddings", "", "a file of text embeddings, searched by cosine")
	shortTextFlag = flag.String("short-texts", "", "a file of embeddings of short queries for -embeddings")
)

const (
	metricL2           = seguepb.Metric_METRIC_L2
	metricInnerProduct = seguepb.Metric_METRIC_INNER_PRODUCT
	metricCosine       = seguepb.Metric_METRIC_COSINE
	caseRowCount       = 1_000_000
)

func getFraction(index uint64) float64 { return float64(dataset.Hash(index+1)>>11) / (1 << 53) }

// modifiedSource replaces the rows of a source.
type modifiedSource struct {
	dataset.Source
	fillRow func(index uint64, vector []float32)
}

func (m modifiedSource) FillRow(index uint64, vector []float32) { m.fillRow(index, vector) }

// scaleRows gives the rows norms from 0.5 to 2 times their own.
func scaleRows(source dataset.Source) dataset.Source {
	return modifiedSource{source, func(index uint64, vector []float32) {
		source.FillRow(index, vector)
		scale := float32(math.Pow(4, getFraction(index)-0.5))
		for element := range vector {
			vector[element] *= scale
		}
	}}
}

// repeatRows makes a fifth of the rows copies of 10 vectors.
func repeatRows(source dataset.Source) dataset.Source {
	return modifiedSource{source, func(index uint64, vector []float32) {
		if hash := dataset.Hash(index + 7); hash%5 == 0 {
			index = hash / 5 % 10
		}
		source.FillRow(index, vector)
	}}
}

// orderRows returns rows that visit the clusters one after another.
func orderRows(source dataset.Source) dataset.Source {
	return modifiedSource{source, func(index uint64, vector []float32) {
		source.FillQuery(index+1<<40, float64(index)/caseRowCount, vector)
	}}
}

// getUnlikeCases returns searches whose queries have other clusters than the rows, or none.
func getUnlikeCases(source dataset.Source) []searchCase {
	other := dataset.NewSynthetic(dataset.SyntheticConfig{Dimension: source.Dimension(), Seed: 12})
	row := dataset.GetRows(source, 0, 1)
	deviation := math.Sqrt(float64(simd.Dot(row, row)) / float64(len(row)))
	return []searchCase{
		{name: "default"},
		{
			name:      "other-clusters",
			fillQuery: func(query int, vector []float32) { other.FillQuery(uint64(query), dataset.Anywhere, vector) },
		},
		{name: "gaussian", fillQuery: func(query int, vector []float32) {
			random := rand.New(rand.NewPCG(uint64(query), 1))
			for element := range vector {
				vector[element] = float32(deviation * random.NormFloat64())
			}
		}},
	}
}

func formatShare(share float64) string { return fmt.Sprintf("%.3g%%", 100*share) }

// getZoneCase selects the rows that are farthest in one direction. The queries come from everywhere.
func (c *collection) getZoneCase(share float64) searchCase {
	var zones []float64
	for vector := range slices.Chunk(dataset.GetRows(c.source, 0, 50_000), c.source.Dimension()) {
		zones = append(zones, c.getZone(vector))
	}
	slices.Sort(zones)
	limit := zones[int((1-share)*float64(len(zones)))]
	return searchCase{name: "correlated=" + formatShare(share), makeFilter: func(int) rowFilter {
		return rowFilter{fmt.Sprintf("zone >= %v", limit), func(_ int64, zone float64) bool { return zone >= limit }}
	}}
}

func (c *collection) getFilterCases(shares ...float64) (cases []searchCase) {
	for _, share := range shares {
		cases = append(cases, searchCase{name: "rank=" + formatShare(share), makeFilter: filterRanks(share)})
	}
	for _, share := range shares {
		if share >= 0.001 {
			cases = append(cases, c.getZoneCase(share))
		}
	}
	return cases
}

func getStringCases() (cases []searchCase) {
	for _, width := range []int64{10, 10_000, 100_000} {
		cases = append(
			cases,
			searchCase{name: "prefix=" + formatShare(float64(width)/rankCount), makeFilter: func(query int) rowFilter {
				group := getRank(query) / width
				label := formatLabel(group * width)
				return rowFilter{
					fmt.Sprintf("label like '%s%%'", label[:len(label)+1-len(fmt.Sprint(width))]),
					func(rank int64, _ float64) bool { return rank/width == group },
				}
			}},
		)
	}
	return append(cases, searchCase{name: "string-range=50%", makeFilter: func(query int) rowFilter {
		low, high := getRankRange(query, 0.5)
		return rowFilter{
			fmt.Sprintf("'%s' <= label < '%s'", formatLabel(low), formatLabel(high)),
			func(rank int64, _ float64) bool { return rank >= low && rank < high },
		}
	}}, searchCase{name: "string-list=0.002%", makeFilter: func(query int) rowFilter {
		var labels []string
		for index := range int64(20) {
			labels = append(labels, "'"+formatLabel(getRank(query)%50_000+50_000*index)+"'")
		}
		return rowFilter{
			"label in [" + strings.Join(labels, ",") + "]",
			func(rank int64, _ float64) bool { return rank%50_000 == getRank(query)%50_000 },
		}
	}}, searchCase{name: "unindexed=1%", makeFilter: func(query int) rowFilter {
		return rowFilter{
			fmt.Sprint("rank % 100 == ", query%100),
			func(rank int64, _ float64) bool { return rank%100 == int64(query%100) },
		}
	}})
}

// runOtherCases times the reads without a vector, and the application of writes to a replica.
func (c *collection) runOtherCases() {
	for _, read := range []struct {
		name       string
		makeFilter func(index int) string
		isCount    bool
	}{
		{"get", func(index int) string { return "id == " + c.formatKey(int(getRank(index))%c.rowCount) }, false},
		{"count", func(int) string { return "" }, true},
		{"count=0.1%", func(index int) string { return filterRanks(0.001)(index).text }, true},
		{"count=50%", func(index int) string { return filterRanks(0.5)(index).text }, true},
	} {
		c.b.Run(read.name, func(b *testing.B) {
			requests := make([]*seguepb.ReadRequest, b.N)
			for index := range requests {
				requests[index] = &seguepb.ReadRequest{
					Count:  read.isCount,
					Filter: c.parseFilter(read.makeFilter(index)),
				}
				if !read.isCount {
					requests[index].Limit, requests[index].OutputFieldIds = 1, []uint32{
						rankFieldID,
						labelFieldID,
						vectorFieldID,
					}
				}
			}
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(
				measureCPU(b, b.N, func(index int) { c.executeRequest(0, requests[index]) })/float64(b.N),
				"shards-µs",
			)
		})
	}
	nextRow := 0
	for _, operation := range []record.Operation{record.Upsert, record.Delete} {
		c.b.Run(
			map[record.Operation]string{record.Upsert: "upsert", record.Delete: "delete"}[operation],
			func(b *testing.B) {
				const chunkRows = 50
				chunks := make([]wal.Batch, min(b.N, 500))
				for index := range chunks {
					var rows []int
					for range chunkRows {
						rows, nextRow = append(rows, nextRow*7919%c.rowCount), nextRow+1
					}
					chunks[index] = c.makeChunk(c.replicas[0].GetEndSequence()+uint64(index), operation, rows)
				}
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(measureCPU(b, 1, func(int) {
					for _, chunk := range chunks {
						require.NoError(b, c.replicas[0].Apply(chunk))
					}
				})/float64(chunkRows*len(chunks)), "row-µs")
			},
		)
	}
}

// BenchmarkCase varies one property at a time of a shard of 1 million 128-d rows that is searched by L2.
func BenchmarkCase(b *testing.B) {
	run := func(config collectionConfig, runCases func(c *collection)) {
		b.Run(config.name, func(b *testing.B) {
			if config.source == nil {
				config.source = newSynthetic(128)
			}
			config.metric, config.shardCount = max(config.metric, metricL2), max(config.shardCount, 1)
			if config.rowCount == 0 {
				config.rowCount = caseRowCount
			}
			runCases(newCollection(b, config))
		})
	}
	runDefault := func(c *collection) { c.runCases([]searchCase{{name: "default"}}) }
	runUnlike := func(c *collection) { c.runCases(getUnlikeCases(c.source)) }
	runFiltered := func(c *collection) {
		c.runCases(
			append([]searchCase{{name: "default"}, {name: "k=100", k: 100}}, c.getFilterCases(0.001, 0.01, 0.1)...),
		)
	}
	run(collectionConfig{name: "l2"}, func(c *collection) {
		c.runCases(slices.Concat(getUnlikeCases(c.source), []searchCase{
			{
				name: "k=1",
				k:    1,
			},
			{name: "k=100", k: 100},
			{name: "k=1000", k: 1000},
			{name: "vectors=100", vectorCount: 100},
			{name: "output-fields", outputFieldIDs: []uint32{rankFieldID, labelFieldID, vectorFieldID}},
		}, c.getFilterCases(0.00001, 0.001, 0.01, 0.05, 0.1, 0.5, 0.9), getStringCases()))
		c.runOtherCases()
	})
	run(collectionConfig{name: "shards=6", shardCount: 6}, runFiltered)
	run(
		collectionConfig{name: "inner-product", metric: metricInnerProduct, source: scaleRows(newSynthetic(128))},
		runUnlike,
	)
	run(collectionConfig{name: "cosine", metric: metricCosine, source: scaleRows(newSynthetic(128))}, runUnlike)
	run(collectionConfig{name: "scaled-l2", source: scaleRows(newSynthetic(128))}, runDefault)
	run(collectionConfig{name: "dimension=100", source: newSynthetic(100)}, runDefault)
	run(collectionConfig{name: "dimension=768", source: newSynthetic(768), rowCount: 500_000}, runDefault)
	run(collectionConfig{name: "wide-shards=3", source: newSynthetic(768), rowCount: 750_000, shardCount: 3}, runUnlike)
	run(collectionConfig{name: "dimension=1536", source: newSynthetic(1536), rowCount: 250_000}, runDefault)
	run(
		collectionConfig{name: "string-keys", hasStringKeys: true},
		func(c *collection) { runDefault(c); c.runOtherCases() },
	)
	run(collectionConfig{name: "half-deleted", deletedPercent: 50}, runDefault)
	for _, trainedShare := range []float64{1, 0.5} {
		source := newSynthetic(128)
		run(
			collectionConfig{
				name:            "cluster-order-trained=" + formatShare(trainedShare),
				source:          orderRows(source),
				trainedRowCount: int(trainedShare * caseRowCount),
			},
			runDefault,
		)
	}
	original := newSynthetic(128)
	run(collectionConfig{name: "identical", source: repeatRows(original)}, func(c *collection) {
		c.runCases(
			[]searchCase{
				{name: "default"},
				{
					name:      "at-copies",
					fillQuery: func(query int, vector []float32) { original.FillRow(uint64(query%10), vector) },
				},
			},
		)
	})
	for _, rowCount := range []int{100, 4000, 10_000, 100_000, 1_000_000, 3_000_000, 10_000_000} {
		run(collectionConfig{name: fmt.Sprint("rows=", rowCount), rowCount: rowCount, isCompacted: true}, runDefault)
	}
	for _, file := range []struct {
		name, path string
		metric     seguepb.Metric
	}{{"sift", *siftFlag, metricL2}, {"embeddings", *embeddingFlag, metricCosine}} {
		if file.path == "" {
			continue
		}
		source, rowCount := readSource(b, file.path)
		// The source holds out the last 1% of the rows as queries.
		config := collectionConfig{name: file.name, source: source, metric: file.metric, rowCount: rowCount * 99 / 100}
		run(config, runFiltered)
		if file.metric != metricCosine || *shortTextFlag == "" {
			continue
		}
		queries, _ := readSource(b, *shortTextFlag)
		fillQuery := func(query int, vector []float32) { queries.FillRow(uint64(query), vector) }
		for _, config.shardCount = range []int{1, 6} {
			config.name = fmt.Sprint("short-texts-shards=", config.shardCount)
			run(config, func(c *collection) { c.runCases([]searchCase{{name: "default", fillQuery: fillQuery}}) })
		}
	}
}

func readSource(b *testing.B, path string) (source dataset.Source, rowCount int) {
	matrix, err := dataset.ReadFile(path)
	require.NoError(b, err)
	source, err = dataset.NewMatrixSource(matrix)
	require.NoError(b, err)
	return source, matrix.RowCount()
}
