//go:build amd64 && !amd64.v3

// Other targets fuse multiplications and additions, which changes the last bits of stored factors.

package index_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format/codebook"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/search/ivf"
)

var frozenMetrics = map[string]seguepb.Metric{
	"l2":            seguepb.Metric_METRIC_L2,
	"inner-product": seguepb.Metric_METRIC_INNER_PRODUCT,
	"cosine":        seguepb.Metric_METRIC_COSINE,
}

// newFrozenInput returns the input of the frozen files. It trains nothing, so training is free to change.
func newFrozenInput(t *testing.T, metric seguepb.Metric) rabitq.BuildInput {
	const listCount, codeDimension, frozenRowCount = 40, 96, 11
	random := rand.NewPCG(3, 4)
	drawValues := func(count int, low, width float32) []float32 {
		values := make([]float32, count)
		for element := range values {
			values[element] = low + width*float32(random.Uint64()>>48)/(1<<16)
		}
		return values
	}
	parameters := rabitq.Parameters{
		Dimension: dimension, Metric: metric, RotationSeed: 5, QueryNorm: 1, GroupSizes: []uint32{17, 3, 20},
		Mean: drawValues(dimension, 0, 0.125), RankBiases: drawValues(listCount, 0, 0.25),
		CentroidScales: drawValues(listCount, 1.0/1024, 1.0/1024),
		Calibration: rabitq.Calibration{
			RowCount: 100_000, MedianContrast: 0.25, ContrastExponent: 1.5, TypicalDistance: 32, GroupFactor: 4,
			Curve: []rabitq.CurvePoint{{NeighborCount: 10, ProbeCount: 6}, {NeighborCount: 40, ProbeCount: 9}},
		},
	}
	if metric == seguepb.Metric_METRIC_INNER_PRODUCT {
		parameters.QueryNorm = 2.5
	}
	for _, value := range drawValues(listCount*codeDimension, -127, 254) {
		parameters.CentroidCodes = append(parameters.CentroidCodes, int8(value))
	}
	stored, err := rabitq.NewCodebook(parameters)
	require.NoError(t, err)
	return rabitq.BuildInput{
		Codebook: stored, Vectors: column.NewVectors(drawValues(frozenRowCount*dimension, -0.5, 1), dimension),
		Lists: []uint32{7, 2, 2, 30, 7, 3, 2, 19, 30, 2, 5},
	}
}

// requireFrozenBytes compares with the file of the active SIMD level, because each level sums in its own order.
func requireFrozenBytes(t *testing.T, name string, actual []byte) {
	require.Equal(t, readFrozenFile(t, simd.GetLevelName()+"/"+name), actual, name)
}

func TestCodebookFilesEqualFrozenFiles(t *testing.T) {
	for name, metric := range frozenMetrics {
		expected, frozen := newFrozenInput(t, metric).Codebook, readFrozenFile(t, name+".codebook")
		require.Equal(t, frozen, codebook.Encode(expected), name)
		decoded, err := codebook.Decode(frozen)
		require.NoError(t, err)
		require.Equal(t, expected.Parameters, decoded.Parameters, name)
	}
}

func TestIndexFilesEqualFrozenFiles(t *testing.T) {
	for name, metric := range frozenMetrics {
		for _, codec := range codecs {
			actual := encodeIndex(t, codec, newFrozenInput(t, metric))
			requireFrozenBytes(t, fmt.Sprintf("%s.index.v%d", name, codec.Version()), actual)
		}
	}
}

// Nodes of d58eb88 decode Search.probes, which has no version. A new encoding needs a new field.
func TestProbesEqualFrozenFiles(t *testing.T) {
	for name, metric := range frozenMetrics {
		input := newFrozenInput(t, metric)
		options := ivf.RankOptions{K: 10, ProbeCount: 10, Filtered: true}
		requireFrozenBytes(t, name+".probes", ivf.NewCodebook(input.Codebook).Rank(nil, input.Vectors.Row(0), options))
	}
}
