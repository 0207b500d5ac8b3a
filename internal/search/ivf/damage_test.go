package ivf_test

import (
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/dataset"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/search/ivf"
)

// recordedReads implements ivf.ReadRecorder.
type recordedReads [][]byte

func (r *recordedReads) RecordRead(_ uint32, data []byte) { *r = append(*r, data) }

// getByteOffset returns len(data) or more if part is not in data.
func getByteOffset(data, part []byte) uintptr {
	return uintptr(unsafe.Pointer(&part[0])) - uintptr(unsafe.Pointer(&data[0]))
}

// eraseUnreadBytes zeroes the bytes of data that are in no read.
func (r *recordedReads) eraseUnreadBytes(data []byte) {
	kept := make([]byte, len(data))
	for _, read := range *r {
		if offset := getByteOffset(data, read); offset < uintptr(len(data)) {
			copy(kept[offset:], read)
		}
	}
	copy(data, kept)
}

func TestHitsDependOnlyOnRecordedBytes(t *testing.T) {
	const dimension, rowCount = 32, 40_000
	data := newSynthetic(dimension)
	rows := dataset.GetRows(data, 0, rowCount)
	codebook := trainCodebook(t, rows, dimension, metricL2)
	// The negated queries are unlike the rows, so their searches have many rounds.
	queries := getQueries(data, 20)
	for _, vector := range queries[10:] {
		for index := range vector {
			vector[index] = -vector[index]
		}
	}
	for _, codec := range allCodecs {
		input := rabitq.BuildInput{
			Codebook: codebook.Codebook, Vectors: column.NewVectors(rows, dimension), Lists: assignRows(codebook, rows),
		}
		encoded, err := codec.Encode(input)
		require.NoError(t, err)
		for _, vector := range queries {
			file, values := slices.Clone(encoded), slices.Clone(rows)
			opened, err := codec.Open(file, codebook.Codebook)
			require.NoError(t, err)
			vectors, reads := column.NewVectors(values, dimension), &recordedReads{}
			makeSources := func() []ivf.Source {
				index := ivf.NewIndex(codebook, opened, vectors)
				require.False(t, index.DependsOnVectors())
				return []ivf.Source{{Index: index, Vectors: vectors, RowCount: rowCount, Recorder: reads}}
			}
			query, intact, erased := ivf.Query{Vector: vector, Metric: metricL2, K: 10}, makeSources(), makeSources()
			searcher := new(ivf.Searcher)
			expectedHits, expectedWork := slices.Clone(searcher.Search(&query, intact)), searcher.GetStatistics()

			reads.eraseUnreadBytes(file[getByteOffset(file, column.Cast[byte](opened.Rows)):])
			reads.eraseUnreadBytes(column.Cast[byte](values))
			require.Equal(t, expectedHits, searcher.Search(&query, erased))
			require.Equal(t, expectedWork, searcher.GetStatistics())
		}
	}
}
