package index_test

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/fuzztest"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/codebook"
	"github.com/segue-db/segue/internal/format/index"
	"github.com/segue-db/segue/internal/format/index/indexv1"
	"github.com/segue-db/segue/internal/format/index/indexv2"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/search/ivf"
)

const dimension, rowCount = 70, 600

var codecs = []index.Codec{indexv1.Codec{}, indexv2.Codec{}}

func newInput(t testing.TB, seed uint64) rabitq.BuildInput {
	random, rows := rand.NewPCG(1, 2), make([]float32, rowCount*dimension)
	for element := range rows {
		rows[element] = float32(random.Uint64() >> 56)
	}
	trained, err := ivf.Train(
		t.Context(),
		rows,
		ivf.TrainConfig{
			Dimension:          dimension,
			Metric:             seguepb.Metric_METRIC_L2,
			CollectionRowCount: 2 * rowCount,
			Seed:               seed,
		},
	)
	require.NoError(t, err)
	input := rabitq.BuildInput{
		Codebook: trained.Codebook,
		Vectors:  column.NewVectors(rows, dimension),
		Lists:    make([]uint32, rowCount),
	}
	trained.Assign(input.Vectors, 0, input.Lists)
	return input
}

// readFrozenFile returns a file that commit fe14de3 wrote. Such a file never changes.
func readFrozenFile(t testing.TB, name string) []byte {
	data, err := os.ReadFile("testdata/" + name)
	require.NoError(t, err)
	return data
}

func encodeIndex(t testing.TB, codec index.Codec, input rabitq.BuildInput) []byte {
	data, err := codec.Encode(input)
	require.NoError(t, err)
	return data
}

func TestOpenedIndexReportsEachRowsList(t *testing.T) {
	input := newInput(t, 1)
	for _, codec := range codecs {
		for _, input.Lists = range [][]uint32{nil, {2}, {1, 1, 3}, {3, 1, 3, 2, 1}} {
			opened, err := codec.Open(encodeIndex(t, codec, input), input.Codebook)
			require.NoError(t, err)
			require.Equal(t, input.Lists, opened.AppendLists(nil))
			if first, end := opened.ListRange(); len(input.Lists) > 0 {
				require.Equal(t, []uint32{slices.Min(input.Lists), slices.Max(input.Lists) + 1}, []uint32{first, end})
			}
		}
	}
}

func TestEncodeRejectsInconsistentInput(t *testing.T) {
	input := newInput(t, 1)
	for _, codec := range codecs {
		for _, input.Lists = range [][]uint32{{uint32(input.Codebook.ListCount())}, make([]uint32, rowCount+1)} {
			_, err := codec.Encode(input)
			require.Error(t, err)
		}
	}
}

func TestOpenReturnsTypedErrors(t *testing.T) {
	input, other := newInput(t, 1), newInput(t, 2)
	for position, codec := range codecs {
		data := encodeIndex(t, codec, input)
		_, err := codecs[1-position].Open(data, input.Codebook)
		require.ErrorIs(t, err, format.ErrUnsupportedVersion)
		_, err = codec.Open(data, other.Codebook)
		require.ErrorIs(t, err, format.ErrCorrupt)
		_, err = codec.Open(format.Seal(format.KindIndex, codec.Version(), data[:len(data)-1]), input.Codebook)
		require.ErrorIs(t, err, format.ErrCorrupt)
	}
}

// The stored codes are usable only while the rotation and the code layout are unchanged.
func TestCommittedFilesRemainSearchable(t *testing.T) {
	input := newInput(t, 1)
	stored, err := codebook.Decode(readFrozenFile(t, "codebook"))
	require.NoError(t, err)
	var searcher ivf.Searcher
	for _, codec := range codecs {
		opened, err := codec.Open(readFrozenFile(t, fmt.Sprint("index.v", codec.Version())), stored)
		require.NoError(t, err)
		searched := ivf.NewIndex(ivf.NewCodebook(stored), opened, input.Vectors)
		source := ivf.Source{Index: searched, Vectors: input.Vectors, RowCount: rowCount}
		for row := range rowCount {
			query := ivf.Query{Vector: input.Vectors.Row(row), Metric: stored.Metric(), K: 1, ProbeCount: 2}
			require.Equal(t, []ivf.Hit{{Row: uint32(row)}}, searcher.Search(&query, []ivf.Source{source}))
			require.Positive(t, searcher.GetStatistics().ScannedCodes)
		}
	}
}

func FuzzOpen(f *testing.F) {
	input := newInput(f, 1)
	ranking := ivf.NewCodebook(input.Codebook)
	for _, codec := range codecs {
		for _, input.Lists = range [][]uint32{nil, {0, 1, 1}, {3, 1, 3, 2, 1}, make([]uint32, 300)} {
			f.Add(encodeIndex(f, codec, input)[format.HeaderSize:])
		}
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		fuzztest.LimitAllocation(t, len(payload))
		for _, codec := range codecs {
			opened, err := codec.Open(
				format.Seal(format.KindIndex, codec.Version(), append(format.NewObject(0), payload...)),
				input.Codebook,
			)
			if err != nil {
				require.ErrorIs(t, err, format.ErrCorrupt)
				continue
			}
			require.Len(t, opened.AppendLists(nil), opened.RowCount())
			searched := ivf.NewIndex(ranking, opened, input.Vectors)
			source := ivf.Source{Index: searched, Vectors: input.Vectors, RowCount: min(opened.RowCount(), rowCount)}
			hits := new(
				ivf.Searcher,
			).Search(&ivf.Query{Vector: input.Vectors.Row(0), Metric: input.Codebook.Metric(), K: 3}, []ivf.Source{source})
			require.Len(t, hits, min(3, source.RowCount))
		}
	})
}
