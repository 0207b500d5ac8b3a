package text

import (
	"bytes"
	"fmt"
	"math"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
)

// readCorpus returns the lines of the file that SEGUE_TEXT_CORPUS names. tools/time_tantivy.py reads the same file.
func readCorpus(b *testing.B) (values column.Column) {
	path := os.Getenv("SEGUE_TEXT_CORPUS")
	if path == "" {
		b.Skip("SEGUE_TEXT_CORPUS is not set")
	}
	content, err := os.ReadFile(path)
	require.NoError(b, err)
	for line := range bytes.Lines(content) {
		values.Append(line[:min(len(line), math.MaxUint16)])
	}
	return values
}

func BenchmarkBuildIndex(b *testing.B) {
	values := readCorpus(b)
	for name, analyzer := range map[string]*seguepb.Analyzer{"standard": standardAnalyzer, "english": englishAnalyzer} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(len(values.Data)))
			for b.Loop() {
				BuildIndex(analyzer, &values, nil)
			}
		})
	}
}

// BenchmarkSearch takes the first distinct terms of 1,000 evenly spaced rows as its queries.
func BenchmarkSearch(b *testing.B) {
	const queryCount = 1000
	values := readCorpus(b)
	rowCount, analyzer := values.Len(), NewAnalyzer(standardAnalyzer)
	index := BuildIndex(standardAnalyzer, &values, nil)
	sources := []Source{{Index: index, RowCount: rowCount}}
	parameters := &seguepb.Bm25Parameters{K1: DefaultK1, B: DefaultB, AverageLength: index.averageLength}
	for _, k := range []int{10, 100} {
		for _, termCount := range []int{1, 2, 4, 8} {
			queries := make([]Query, queryCount)
			for number := range queries {
				terms := analyzer.BuildQuery(values.Bytes(number * (rowCount / queryCount))).GetTerms()
				query := &seguepb.SparseQuery{Terms: terms[:min(termCount, len(terms))]}
				for _, term := range query.Terms {
					frequency := uint64(len(index.FindPostings(term, rowCount)))
					query.Weights = append(query.Weights, float32(ComputeIDF(frequency, uint64(rowCount))))
				}
				queries[number] = Query{query, parameters, k, 0, math.MaxFloat32, compareRows, nil, false}
			}
			b.Run(fmt.Sprintf("k=%d/terms=%d", k, termCount), func(b *testing.B) {
				var hits []Hit
				for b.Loop() {
					for number := range queries {
						hits = Search(hits[:0], &queries[number], sources)
					}
				}
				b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(b.N*queryCount), "µs/query")
			})
		}
	}
}
