package ivf_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/dataset"
	"github.com/segue-db/segue/internal/search/ivf"
)

// orderedFilter has the rows of some buckets as its candidates.
type orderedFilter struct {
	*indexedFilter
	selection ivf.BucketSelection
	ranks     []uint32
}

func (f *orderedFilter) SelectBuckets() (ivf.BucketSelection, bool) { return f.selection, true }

func (f *orderedFilter) AppendCandidateRanks(ranks []uint32) []uint32 {
	return append(ranks, f.ranks...)
}

// drawOrderedFilter selects up to 4 ranges of buckets, and matches three quarters of their rows.
func drawOrderedFilter(random *rand.Rand, buckets []byte, bucketCount int) *orderedFilter {
	matches := &bitmapFilter{bitmap: make([]uint64, len(buckets)/64+1)}
	indexed := &indexedFilter{Filter: matches, isCandidate: make([]bool, len(buckets)), hasMasks: true}
	f := &orderedFilter{indexedFilter: indexed}
	for range 1 + random.IntN(4) {
		low := random.IntN(bucketCount)
		for bucket, end := low, min(low+1+random.IntN(bucketCount/4+1), bucketCount); bucket < end; bucket++ {
			f.selection.Buckets[bucket/64] |= 1 << (bucket % 64)
		}
	}
	for row, bucket := range buckets {
		if f.selection.Buckets[bucket/64]>>(bucket%64)&1 == 0 {
			continue
		}
		f.candidates, f.isCandidate[row] = append(f.candidates, uint32(row)), true
		if random.IntN(4) > 0 {
			matches.bitmap[row/64] |= 1 << (row % 64)
			matches.rows = append(matches.rows, uint32(row))
		}
	}
	f.selection.RowCount = len(f.candidates)
	return f
}

func TestOrderedCodesGiveTheHitsOfMasksFromFewerCodes(t *testing.T) {
	t.Parallel()
	const dimension = 16
	for _, test := range []struct {
		name                                   string
		rowCount, trainedRowCount, bucketCount int
		// Rows from firstCopy on are one vector.
		firstCopy int
	}{
		{"a step for each bucket", 40_000, 2000, 256, 40_000},
		{"several buckets in a step", 8000, 8000, 200, 8000},
		{"three values", 20_000, 2000, 3, 20_000},
		{"a list of more than 65,535 rows", 90_000, 2000, 256, 20_000},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			source, random := newSynthetic(dimension), rand.New(rand.NewPCG(uint64(test.rowCount), 1))
			rows := dataset.GetRows(source, 0, test.rowCount)
			for row := test.firstCopy; row < test.rowCount; row++ {
				copy(rows[row*dimension:], rows[:dimension])
			}
			codebook := trainCodebook(t, rows[:test.trainedRowCount*dimension], dimension, metricL2)
			sources := mergeAllRows(buildRun(t, allCodecs[1], codebook, rows, 2))
			buckets := make([]byte, test.rowCount)
			for row := range buckets {
				buckets[row] = byte(random.IntN(test.bucketCount))
			}
			require.True(t, sources[0].Index.CanOrderCodes())
			ordered := sources[0].Index.OrderCodes(buckets, test.bucketCount, nil, nil)
			var searcher ivf.Searcher
			var orderedCount, maskedCount int
			for _, vector := range append(getQueries(source, 40), rows[:dimension]) {
				filter := drawOrderedFilter(random, buckets, test.bucketCount)
				sources[0].Filter = filter
				query := ivf.Query{
					Vector: vector, Metric: metricL2, K: selectOne(random, 1, 10, 100), CompareTies: compareRowHashes,
					Effort: selectOne(random, ivf.BaseEffort, ivf.DefaultEffort, ivf.ReferenceEffort),
				}
				expected := slices.Clone(searcher.Search(&query, sources))
				maskedCount += searcher.GetStatistics().ScannedCodes
				filter.selection.Codes = ordered
				hits := searcher.Search(&query, sources)
				orderedCount += searcher.GetStatistics().ScannedCodes
				require.Equal(t, expected, hits)
				requireValidHits(t, &query, hits, searchAllMatches(codebook, vector, sources))
			}
			require.Less(t, orderedCount, maskedCount)
		})
	}
}

func TestListsOfRanksGiveTheHitsOfLookedUpLists(t *testing.T) {
	t.Parallel()
	const dimension, rowCount, matchCount = 16, 100_000, 800
	source, random := newSynthetic(dimension), rand.New(rand.NewPCG(1, 2))
	rows := dataset.GetRows(source, 0, rowCount)
	codebook := trainCodebook(t, rows[:20_000*dimension], dimension, metricL2)
	sources := mergeAllRows(buildRun(t, allCodecs[1], codebook, rows, 1))
	sortedRows := make([]uint32, rowCount)
	for rank, row := range random.Perm(rowCount) {
		sortedRows[rank] = uint32(row)
	}
	// With one bucket, the masks pass every row, so the search lists its candidates.
	ordered := sources[0].Index.OrderCodes(make([]byte, rowCount), 1, sortedRows, nil)
	var searcher ivf.Searcher
	for _, vector := range getQueries(source, 20) {
		first, matches := random.IntN(rowCount-matchCount), &bitmapFilter{bitmap: make([]uint64, rowCount/64+1)}
		matches.rows = sortedRows[first : first+matchCount]
		isCandidate := make([]bool, rowCount)
		for _, row := range matches.rows {
			matches.bitmap[row/64] |= 1 << (row % 64)
			isCandidate[row] = true
		}
		filter := &orderedFilter{
			&indexedFilter{Filter: matches, candidates: matches.rows, isCandidate: isCandidate, hasMasks: true},
			ivf.BucketSelection{
				Buckets:   [4]uint64{1},
				RowCount:  rowCount,
				HasRanks:  true,
				FirstRank: first,
				EndRank:   first + matchCount,
			},
			nil,
		}
		if random.IntN(2) == 0 {
			for offset := range matchCount {
				filter.ranks = append(filter.ranks, uint32(first+offset))
			}
			filter.selection.EndRank = first
		}
		sources[0].Filter = filter
		query := ivf.Query{Vector: vector, Metric: metricL2, K: 10}
		expected := slices.Clone(searcher.Search(&query, sources))
		filter.selection.Codes = ordered
		require.Equal(t, expected, searcher.Search(&query, sources))
		require.Positive(t, searcher.GetStatistics().ScannedCodes)
	}
}
