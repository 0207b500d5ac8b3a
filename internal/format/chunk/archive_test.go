package chunk

import (
	"encoding/hex"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/format"
)

func TestRequestArchiveHasTheSpecifiedLayout(t *testing.T) {
	archive := &RequestArchive{Log: 2, FirstSequence: 9, RequestIDs: [][]RequestID{{}, {{0: 1, 15: 2}}}}
	object := EncodeRequestArchive(archive)
	expected := "02000000" + "0900000000000000" + "00000000" + "01000000" + "01000000000000000000000000000002"
	require.Equal(t, expected, hex.EncodeToString(object[format.HeaderSize:]))
	decoded, err := DecodeRequestArchive(object)
	require.NoError(t, err)
	require.Equal(t, archive, decoded)

	for _, payloadLength := range []int{0, 11, 13, 20, 35} {
		truncated := slices.Clone(object[:format.HeaderSize+payloadLength])
		_, err := DecodeRequestArchive(format.Seal(format.KindRequestArchive, archiveVersion, truncated))
		require.ErrorIs(t, err, format.ErrCorrupt)
	}
}
