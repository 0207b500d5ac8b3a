package codebook_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/fuzztest"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/codebook"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/search/ivf"
)

func trainCodebook(t testing.TB) *rabitq.Codebook {
	random, rows := rand.New(rand.NewPCG(1, 2)), make([]float32, 5*1500)
	for index := range rows {
		rows[index] = random.Float32()
	}
	trained, err := ivf.Train(
		t.Context(),
		rows,
		ivf.TrainConfig{Dimension: 5, Metric: seguepb.Metric_METRIC_INNER_PRODUCT, CollectionRowCount: 1500},
	)
	require.NoError(t, err)
	return trained.Codebook
}

func TestDecodeReturnsTheEncodedCodebookWithoutAliasing(t *testing.T) {
	expected := trainCodebook(t)
	data := codebook.Encode(expected)
	decoded, err := codebook.Decode(data)
	require.NoError(t, err)
	clear(data)
	require.Equal(t, expected.Parameters, decoded.Parameters)
	require.Equal(t, expected.Fingerprint(), decoded.Fingerprint())
}

func TestDecodeReturnsTypedErrors(t *testing.T) {
	data := codebook.Encode(trainCodebook(t))
	for length := format.HeaderSize; length < len(data); length++ {
		_, err := codebook.Decode(format.Seal(format.KindCodebook, codebook.Version, slices.Clone(data[:length])))
		require.ErrorIs(t, err, format.ErrCorrupt)
	}
	_, err := codebook.Decode(format.Seal(format.KindCodebook, codebook.Version+1, data))
	require.ErrorIs(t, err, format.ErrUnsupportedVersion)
}

func FuzzDecode(f *testing.F) {
	f.Add(codebook.Encode(trainCodebook(f))[format.HeaderSize:])
	f.Fuzz(func(t *testing.T, payload []byte) {
		fuzztest.LimitAllocation(t, len(payload))
		decoded, err := codebook.Decode(
			format.Seal(format.KindCodebook, codebook.Version, append(format.NewObject(0), payload...)),
		)
		if err != nil {
			require.ErrorIs(t, err, format.ErrCorrupt)
			return
		}
		vector, lists := slices.Repeat([]float32{1}, decoded.Dimension()), make([]uint32, 1)
		ranking := ivf.NewCodebook(decoded)
		ranking.Assign(column.NewVectors(vector, len(vector)), 0, lists)
		require.Less(t, int(lists[0]), decoded.ListCount())
		require.NotEmpty(t, ranking.Rank(nil, vector, ivf.RankOptions{K: 100}))
	})
}
