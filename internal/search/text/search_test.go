package text

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

func compareRows(left, right Hit) int {
	// The reverse of the scan order, so that a search which stops at the first of equal scores fails.
	return cmp.Or(cmp.Compare(right.Row, left.Row), cmp.Compare(right.Source, left.Source))
}

// moduloFilter matches one row in divisor.
type moduloFilter struct {
	divisor, rowCount int
	isIndexed         bool
}

func (f moduloFilter) Matches(row uint32) bool { return int(row)%f.divisor == 0 }

func (f moduloFilter) EstimateCandidateCount() int {
	if f.isIndexed {
		return f.rowCount / f.divisor
	}
	return -1
}

func (f moduloFilter) AppendCandidates(rows []uint32) []uint32 {
	for row := f.rowCount - 1; row >= 0; row-- {
		if row%f.divisor < 2 {
			rows = append(rows, uint32(row))
		}
	}
	return rows
}

// testRows has the value of each term in each row: a frequency, or an element of a sparse vector.
type testRows struct {
	values column.Column
	terms  []map[string]float32
}

func formatTerm(number uint32, isText bool) string {
	if term := encodeSparseIndex(number); !isText {
		return string(term[:])
	}
	return fmt.Sprint("w", number)
}

func generateRows(random *rand.Rand, rowCount int, isText bool) (rows testRows) {
	numbers, maxLength := rand.NewZipf(random, 1.2, 2, 300), 1+random.IntN(30)
	for range rowCount {
		terms, text, vector := map[string]float32{}, "", []byte{}
		for range random.IntN(maxLength + 1) {
			number := uint32(numbers.Uint64())
			if term := formatTerm(number, isText); isText {
				text += " " + strings.ToUpper(term)
				terms[term]++
			} else if terms[term] == 0 {
				terms[term] = float32(1+random.IntN(12)) / 7
				vector = schema.AppendSparseElement(vector, number, terms[term])
			}
		}
		rows.values.Append(append(vector, text...))
		rows.terms = append(rows.terms, terms)
	}
	return rows
}

// scoreRow computes in float64, from the definition of BM25.
func scoreRow(query *Query, terms map[string]float32) (score float64) {
	length := 0.0
	for _, frequency := range terms {
		length += float64(frequency)
	}
	for index, term := range query.GetTerms() {
		value := float64(terms[string(term)])
		if k1, b := float64(query.Bm25.GetK1()), float64(query.Bm25.GetB()); query.Bm25 != nil && value > 0 {
			value = value * (k1 + 1) / (value + k1*(1-b+b*length/float64(query.Bm25.GetAverageLength())))
		}
		score += float64(query.GetWeights()[index]) * value
	}
	return score
}

func generateQuery(random *rand.Rand, isText bool) *Query {
	query := &Query{
		SparseQuery: &seguepb.SparseQuery{}, CompareTies: compareRows,
		K: math.MaxInt32, MinScore: float32(math.Inf(-1)), MaxScore: float32(math.Inf(1)),
	}
	for _, number := range random.Perm([]int{12, 100, 400}[random.IntN(3)])[:1+random.IntN(8)] {
		query.Terms = append(query.Terms, []byte(formatTerm(uint32(number), isText)))
		query.Weights = append(query.Weights, 0.1+float32(math.Log1p(float64(number)))*random.Float32())
	}
	if isText {
		query.Bm25 = &seguepb.Bm25Parameters{
			K1:            []float32{0, DefaultK1, DefaultK1, 3}[random.IntN(4)],
			B:             []float32{0, DefaultB, DefaultB, 1}[random.IntN(4)],
			AverageLength: 1 + 20*random.Float32(),
		}
	}
	return query
}

// requireAllHits returns every hit of query, after comparing them with a scan of the rows.
func requireAllHits(t *testing.T, query *Query, sources []Source, rowSets []testRows) []Hit {
	hits, expectedCount := Search(nil, query, sources), 0
	for index, source := range sources {
		for row, terms := range rowSets[index].terms[:source.RowCount] {
			hasTerm := slices.ContainsFunc(query.Terms, func(term []byte) bool { return terms[string(term)] > 0 })
			if hasTerm && (source.Filter == nil || source.Filter.Matches(uint32(row))) {
				expectedCount++
			}
		}
	}
	require.Len(t, hits, expectedCount)
	for index, hit := range hits {
		expected := scoreRow(query, rowSets[hit.Source].terms[hit.Row])
		isOrdered := index == 0 ||
			cmp.Or(cmp.Compare(hit.Score, hits[index-1].Score), compareRows(hits[index-1], hit)) < 0
		if !isOrdered || math.Abs(float64(hit.Score)-expected) > 1e-6*expected {
			require.Failf(
				t,
				"wrong hit",
				"hit %d is %v, expected the score %v in descending order",
				index,
				hit,
				expected,
			)
		}
	}
	return hits
}

func TestSearchReturnsAPrefixOfTheScannedRanking(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, isText := rand.New(rand.NewPCG(seed, 1)), seed%4 > 0
			analyzer := map[bool]*seguepb.Analyzer{true: standardAnalyzer}[isText]
			rowSets := []testRows{
				generateRows(
					random,
					9000,
					isText,
				),
				generateRows(random, 70, isText),
				generateRows(random, 2500, isText),
			}
			sources := []Source{
				{Index: BuildIndex(analyzer, &rowSets[0].values, nil), RowCount: 9000},
				{Index: BuildIndex(analyzer, &rowSets[1].values, nil), RowCount: 70},
				{Index: NewGrowingIndex(analyzer)},
			}
			sources[2].Index.AppendRows(&rowSets[2].values)
			for range map[bool]int{true: 5, false: 40}[testing.Short()] {
				query, divisor := generateQuery(random, isText), []int{1, 1, 3, 200}[random.IntN(4)]
				sources[2].RowCount = random.IntN(2501)
				for index := range sources {
					if sources[index].Filter = nil; divisor > 1 {
						sources[index].Filter = moduloFilter{divisor, sources[index].RowCount, random.IntN(3) > 0}
					}
				}
				expected := requireAllHits(t, query, sources, rowSets)
				if first := len(expected) / 50; first > 0 && random.IntN(4) == 0 {
					query.MinScore, query.MaxScore = expected[3*first].Score, expected[first].Score
					expected = slices.DeleteFunc(expected, func(hit Hit) bool {
						return hit.Score <= query.MinScore || hit.Score > query.MaxScore
					})
				}
				for _, query.K = range []int{1, 3, 10, 150} {
					require.Equal(t, expected[:min(query.K, len(expected))], Search(expected[:0:0], query, sources))
				}
			}
		})
	}
}

func TestLongestTextKeepsItsFrequencyAndLength(t *testing.T) {
	var values column.Column
	values.Append([]byte(strings.Repeat("a ", math.MaxUint16/2) + "a"))
	values.AppendNull()
	index := BuildIndex(standardAnalyzer, &values, nil)
	require.Equal(t, []Posting{{0, 1<<15<<16 | 1<<15}}, index.FindPostings([]byte("a"), 2))
	require.Equal(t, []uint64{0, 1 << 15, 1 << 15}, index.GetLengthSums())
}

func TestGrowingIndexServesPrefixesDuringAppends(t *testing.T) {
	index, values := NewGrowingIndex(standardAnalyzer), column.Column{}
	var readers sync.WaitGroup
	defer readers.Wait()
	for rowCount := 1; rowCount <= 500; rowCount++ {
		values.Append(fmt.Appendf(nil, "shared w%d", rowCount))
		index.AppendRows(&values)
		readers.Go(func() {
			assert.Len(t, index.FindPostings([]byte("shared"), rowCount), rowCount)
			assert.Empty(t, index.FindPostings(fmt.Appendf(nil, "w%d", rowCount+1), rowCount))
			assert.EqualValues(t, 2*rowCount, index.GetLengthSums()[rowCount])
		})
	}
}

func TestSkippedBlockStillScoresTheRowsOfLaterWindows(t *testing.T) {
	const bestRow = 2 * windowRows
	var values column.Column
	for row := range bestRow + 1 {
		var vector []byte
		switch {
		case row < blockPostings:
			vector = schema.AppendSparseElement(vector, 0, 5)
		case row == blockPostings:
			vector = schema.AppendSparseElement(vector, 0, 1)
		case row == bestRow:
			vector = schema.AppendSparseElement(schema.AppendSparseElement(vector, 0, 1), 1, 4.5)
		}
		values.Append(vector)
	}
	vector := schema.AppendSparseElement(schema.AppendSparseElement(nil, 0, 1), 1, 1)
	query := &Query{SparseQuery: ConvertSparseVector(vector), K: 1, MaxScore: 10, CompareTies: compareRows}
	hits := Search(nil, query, []Source{{Index: BuildIndex(nil, &values, nil), RowCount: values.Len()}})
	require.Equal(t, []Hit{{Row: bestRow, Score: 5.5}}, hits)
}
