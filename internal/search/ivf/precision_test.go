package ivf_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/search/ivf"
)

func TestRowsOfEqualFloat32DistanceAreOrderedInFloat64(t *testing.T) {
	// The last row is the nearest one.
	for metric, test := range map[seguepb.Metric]struct{ query, rows []float32 }{
		seguepb.Metric_METRIC_L2:            {[]float32{0, 0}, []float32{1e5, 3, 1e5, 2, 1e5, 1}},
		seguepb.Metric_METRIC_INNER_PRODUCT: {[]float32{1e5, 1}, []float32{1e5, 1, 1e5, 2, 1e5, 3}},
		seguepb.Metric_METRIC_COSINE:        {[]float32{1, 0}, []float32{1, 3e-5, 1, 2e-5, 1, 1e-5}},
	} {
		vectors := column.NewVectors(test.rows, 2)
		sources := []ivf.Source{{Vectors: vectors, RowCount: 3}}
		for usesFloat32, expectedRow := range map[bool]uint32{false: 2, true: 0} {
			hits := searchSources(
				ivf.Query{Vector: test.query, Metric: metric, K: 2, UsesFloat32: usesFloat32},
				sources,
			)
			require.Equal(t, []uint32{expectedRow, 1}, []uint32{hits[0].Row, hits[1].Row}, "%v", metric)
			require.Equal(t, hits[0].Distance, hits[1].Distance)
		}
	}
}
