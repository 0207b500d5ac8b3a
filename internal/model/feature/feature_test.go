package feature

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachDefinitionHasTheNextBit(t *testing.T) {
	for index, definition := range definitions {
		require.Equal(t, Set(1)<<index, definition.feature, definition.name)
	}
}

func TestReleasedGenerationsRequireNoFeature(t *testing.T) {
	require.Zero(t, GetRequired(1))
	require.Zero(t, GetRequired(2))
	require.True(t, GetRequired(3).Contains(StrictDecoding))
}

func TestStringNamesKnownFeaturesAndPrintsUnknownBits(t *testing.T) {
	require.Equal(t, "strict_decoding, 0x4000000000000000", (StrictDecoding | 1<<62).String())
}
