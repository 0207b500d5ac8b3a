package format

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEveryTruncationAndBitFlipIsCorruption(t *testing.T) {
	object := Seal(KindChunk, 1, append(NewObject(0), "payload"...))
	payload, err := Open(KindChunk, 1, object)
	require.NoError(t, err)
	require.Equal(t, "payload", string(payload))
	for bit := range 8 * len(object) {
		flipped := slices.Clone(object)
		flipped[bit/8] ^= 1 << (bit % 8)
		for _, damaged := range [][]byte{flipped, object[:bit/8]} {
			_, err := Open(KindChunk, 1, damaged)
			require.ErrorIs(t, err, ErrCorrupt)
		}
	}
}

func TestOtherVersionIsDistinctFromCorruption(t *testing.T) {
	_, err := Open(KindIndex, 1, Seal(KindIndex, 2, NewObject(0)))
	require.ErrorIs(t, err, ErrUnsupportedVersion)
	require.NotErrorIs(t, err, ErrCorrupt)
}
