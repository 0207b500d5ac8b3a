package ivf

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/fuzztest"
	"github.com/segue-db/segue/internal/format/rabitq"
)

// makeUnevenCodebook returns a codebook of random centroids, whose groups have sizes around the word boundaries.
func makeUnevenCodebook(t testing.TB, random *rand.Rand) *Codebook {
	const dimension = 32
	parameters := rabitq.Parameters{
		Dimension: dimension, Metric: seguepb.Metric_METRIC_L2, QueryNorm: 1, Mean: make([]float32, dimension),
		GroupSizes: slices.Repeat([]uint32{1, 2, 3, 31, 32, 33, 55, 56, 57, 63, 64, 65, 128, 129, 300}, 2),
		Calibration: rabitq.Calibration{
			RowCount: 1 << 24, GroupFactor: 1, Curve: []rabitq.CurvePoint{{NeighborCount: 10, ProbeCount: 20}},
		},
	}
	for _, size := range parameters.GroupSizes {
		for range size {
			parameters.CentroidScales = append(parameters.CentroidScales, 0.005+0.01*random.Float32())
			parameters.RankBiases = append(parameters.RankBiases, 0)
			for range dimension {
				parameters.CentroidCodes = append(parameters.CentroidCodes, int8(random.IntN(255)-127))
			}
		}
	}
	stored, err := rabitq.NewCodebook(parameters)
	require.NoError(t, err)
	return NewCodebook(stored)
}

// A node that cannot decode probes ranks by itself, so the hits would not show a defect of the encoding.
func TestPackedProbesDecodeLikeUnpackedOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	c, query, omittedCount := makeUnevenCodebook(t, random), make([]float32, 32), 0
	for range 300 {
		for index := range query {
			query[index] = float32(random.NormFloat64())
		}
		options := RankOptions{
			K: 1 << random.IntN(
				12,
			),
			Filtered:     true,
			OrdersLevels: true,
			LevelFactor:  minLevelFactor * float32(random.IntN(30)),
		}
		var rankers [2]ranker
		for index := range rankers {
			r := &rankers[index]
			options.PacksProbes = index == 1
			r.setQuery(c, query)
			require.True(t, r.decodeProbes(c.Rank(nil, query, options)))
			require.True(t, r.decodeLevels(true))
			r.measureProbes(len(r.probes))
		}
		unpacked, packed := &rankers[0], &rankers[1]
		require.Equal(t, unpacked.probes, packed.probes)
		require.Equal(t, unpacked.groupOrder, packed.groupOrder)
		require.Equal(t, [2]float32{unpacked.base, unpacked.scale}, [2]float32{packed.base, packed.scale})
		for index, level := range unpacked.receivedLevels {
			if level > packed.cutoff {
				unpacked.receivedLevels[index], omittedCount = maxLevel, omittedCount+1
			}
		}
		require.Equal(t, string(unpacked.receivedLevels), string(packed.receivedLevels))
	}
	require.Greater(t, omittedCount, 10_000)
}

func FuzzPackedProbes(f *testing.F) {
	c, query := makeUnevenCodebook(f, rand.New(rand.NewPCG(1, 2))), slices.Repeat([]float32{0.5}, 32)
	for _, factor := range []float32{0, minLevelFactor, 1} {
		f.Add(
			c.Rank(
				nil,
				query,
				RankOptions{K: 1, Filtered: true, LevelFactor: factor, OrdersLevels: true, PacksProbes: true},
			),
		)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		fuzztest.LimitAllocation(t, len(encoded))
		var p plan
		p.clearLevels()
		if p.setQuery(c, query); !p.decodeProbes(slices.Clip(encoded)) {
			return
		}
		p.hasOrderedLevels, p.sortedCount = true, len(p.probes)
		lists := map[uint32]bool{}
		for _, probe := range p.probes {
			require.Less(t, int(probe.list), c.ListCount())
			lists[probe.list] = true
		}
		require.Len(t, lists, len(p.probes))
		for count := 10; count < c.ListCount(); count *= 4 {
			p.findLevel(count)
		}
		p.clearLevels()
		require.Equal(t, byte(maxLevel), slices.Min(p.levelBuffer))
	})
}
