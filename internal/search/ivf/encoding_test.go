package ivf_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/dataset"
	"github.com/segue-db/segue/internal/format/index"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/search/ivf"
)

// copyingLoader copies the vectors of every second hit.
type copyingLoader struct{ vectors column.Vectors }

func (l copyingLoader) LoadVectors(hits []ivf.Hit, vectors [][]byte) {
	for index := 0; index < len(hits); index += 2 {
		vectors[index] = slices.Clone(l.vectors.Bytes(int(hits[index].Row)))
	}
}

// buildEachSourceKind returns an indexed, a merged, a buffered and a plain source of the same rows.
func buildEachSourceKind(
	t *testing.T, codec index.Codec, codebook *ivf.Codebook, vectors column.Vectors, rowCount int,
) []ivf.Source {
	lists := make([]uint32, rowCount)
	codebook.Assign(vectors, 0, lists)
	data, err := codec.Encode(rabitq.BuildInput{Codebook: codebook.Codebook, Vectors: vectors, Lists: lists})
	require.NoError(t, err)
	opened, err := codec.Open(data, codebook.Codebook)
	require.NoError(t, err)
	indexed := ivf.Source{Index: ivf.NewIndex(codebook, opened, vectors), Vectors: vectors, RowCount: rowCount}
	require.Positive(t, indexed.Index.CountRegionRows())
	buffered := ivf.Source{Buffer: ivf.NewBuffer(codebook), Vectors: vectors, RowCount: rowCount}
	buffered.Buffer.Append(vectors, rowCount)
	merged := mergeSources(filterSources([]ivf.Source{indexed}, matchRandomShare(1)))
	return []ivf.Source{indexed, merged, buffered, {Vectors: vectors, RowCount: rowCount}}
}

func TestSixteenBitVectorsGiveTheHitsOfTheirFloat32Values(t *testing.T) {
	const dimension, rowCount = 21, 6000
	data := newSynthetic(dimension)
	rows := dataset.GetRows(data, 0, rowCount)
	codebook := trainCodebook(t, rows, dimension, metricInnerProduct)
	// These rows form a region, which is derived from the stored vectors.
	for index := range rows[:600*dimension] {
		rows[index] *= 10
	}
	for _, encoding := range []column.Encoding{column.Float16, column.BFloat16} {
		stored := column.Column{Width: 2 * dimension, Data: encoding.Encode(rows)}
		narrow := column.WrapVectors(encoding, &stored)
		wide := column.NewVectors(encoding.AppendDecoded(nil, stored.Data), dimension)
		for _, codec := range allCodecs {
			wideSources := buildEachSourceKind(t, codec, codebook, wide, rowCount)
			for kind, source := range buildEachSourceKind(t, codec, codebook, narrow, rowCount) {
				for number, vector := range getQueries(data, 12) {
					query := ivf.Query{Vector: vector, Metric: metricInnerProduct, K: 20, Exact: number%4 == 1}
					if number%4 == 2 {
						query.MaxDistance = new(float32(0))
					}
					expected := searchSources(query, wideSources[kind:kind+1])
					if query.Encoding = encoding; number%4 == 3 && source.Members == nil {
						query.Loader = copyingLoader{narrow}
					}
					require.NotEmpty(t, expected)
					require.Equal(t, expected, searchSources(query, []ivf.Source{source}), "source kind %d", kind)
				}
			}
		}
	}
}
