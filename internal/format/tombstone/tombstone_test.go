package tombstone_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/columnartest"
	"github.com/segue-db/segue/internal/dev/fuzztest"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/tombstone"
	"github.com/segue-db/segue/internal/format/tombstone/tombstonev1"
	"github.com/segue-db/segue/internal/format/tombstone/tombstonev2"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

var (
	codecs    = []tombstone.Codec{tombstonev1.Codec{}, tombstonev2.Codec{}}
	keyWidths = []int{8, 0}
)

// newSet returns tombstones like those of a flush: keys of a 10-million-row collection, in 2,000 chunks.
func newSet(seed, keyWidth, count int) tombstone.Set {
	random, set := columnartest.NewRandom(seed), tombstone.Set{Keys: column.Column{FieldID: 100, Width: keyWidth}}
	for range count {
		if key := random.Int64N(10_000_000); keyWidth > 0 {
			set.Keys.AppendInt64(key)
		} else {
			set.Keys.Append(fmt.Appendf(nil, "product-%d", key))
		}
		set.Positions = append(set.Positions, schema.MakePosition(1_000_000+random.Uint64N(2000), random.IntN(500)))
	}
	return set
}

func requireDecodedSet(t *testing.T, expected tombstone.Set, codec tombstone.Codec, data []byte) {
	formatSet := func(set tombstone.Set) []string {
		require.NoError(t, set.Keys.Validate(len(set.Positions)))
		return slices.Sorted(
			slices.Values(
				columnartest.FormatRows(column.Batch{set.Keys, {Width: 8, Data: column.Cast[byte](set.Positions)}}),
			),
		)
	}
	decoded, err := codec.Decode(data)
	require.NoError(t, err)
	require.Equal(t, expected.Keys.Width, decoded.Keys.Width)
	require.Equal(t, formatSet(expected), formatSet(decoded))
}

func TestRandomSetsSurviveEncoding(t *testing.T) {
	for seed := range 100 {
		set := newSet(seed, keyWidths[seed%2], seed/2*7)
		for _, codec := range codecs {
			requireDecodedSet(t, set, codec, codec.Encode(set))
		}
	}
}

func TestExtremeAndRepeatedKeysSurviveEncoding(t *testing.T) {
	positions := []schema.Position{0, math.MaxUint64, schema.MaxChunkRows - 1, schema.MaxChunkRows, 1}
	integers := tombstone.Set{
		Keys:      column.Column{Width: 8, Data: column.Cast[byte]([]int64{math.MaxInt64, math.MinInt64, -1, 0, 0})},
		Positions: positions,
	}
	texts := tombstone.Set{Positions: positions}
	for _, key := range []string{"ab", "", "a", "ab", "\xff\x00"} {
		texts.Keys.Append([]byte(key))
	}
	for _, codec := range codecs {
		requireDecodedSet(t, integers, codec, codec.Encode(integers))
		requireDecodedSet(t, texts, codec, codec.Encode(texts))
	}
}

func TestGoldenFilesMatchTheEncoderAndDecode(t *testing.T) {
	for _, codec := range codecs {
		for _, keyWidth := range keyWidths {
			set := newSet(1, keyWidth, 20)
			stored := columnartest.ReadGoldenFile(
				t,
				fmt.Sprintf("v%d.width-%d.tombstones", codec.Version(), keyWidth),
				codec.Encode(set),
			)
			requireDecodedSet(t, set, codec, stored)
			require.Equal(t, stored, codec.Encode(set))
		}
	}
}

func TestVersion2IsLessThanHalfTheSize(t *testing.T) {
	for _, keyWidth := range keyWidths {
		set := newSet(1, keyWidth, 20_000)
		require.Less(t, 2*len(codecs[1].Encode(set)), len(codecs[0].Encode(set)))
	}
}

func TestAnotherVersionIsUnsupportedAndDamageIsCorrupt(t *testing.T) {
	for index, codec := range codecs {
		data := codec.Encode(newSet(1, 0, 20))
		_, err := codecs[1-index].Decode(data)
		require.ErrorIs(t, err, format.ErrUnsupportedVersion)
		columnartest.VisitDamagedCopies(data, func(damaged []byte) {
			_, err := codec.Decode(damaged)
			require.ErrorIs(t, err, format.ErrCorrupt)
		})
	}
}

func FuzzDecode(f *testing.F) {
	for _, codec := range codecs {
		for _, keyWidth := range keyWidths {
			f.Add(codec.Encode(newSet(1, keyWidth, 18)))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzztest.LimitAllocation(t, len(data))
		for _, codec := range codecs {
			for _, object := range [][]byte{data, columnartest.Reseal(format.KindTombstone, codec.Version(), data)} {
				if set, err := codec.Decode(object); err != nil {
					columnartest.RequireTypedError(t, err)
				} else {
					require.LessOrEqual(t, len(set.Keys.Data), 16*len(object))
					requireDecodedSet(t, set, codec, codec.Encode(set))
				}
			}
		}
	})
}

func BenchmarkCodec(b *testing.B) {
	const count = 100_000
	for _, codec := range codecs {
		for _, keyWidth := range keyWidths {
			set := newSet(1, keyWidth, count)
			data := codec.Encode(set)
			b.Run(fmt.Sprintf("v%d/width-%d/encode", codec.Version(), keyWidth), func(b *testing.B) {
				for b.Loop() {
					codec.Encode(set)
				}
				b.ReportMetric(float64(len(data))/count, "B/key")
			})
			b.Run(fmt.Sprintf("v%d/width-%d/decode", codec.Version(), keyWidth), func(b *testing.B) {
				for b.Loop() {
					_, err := codec.Decode(data)
					require.NoError(b, err)
				}
			})
		}
	}
}
