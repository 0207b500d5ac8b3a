package text

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/blevesearch/snowballstem"
	"github.com/blevesearch/snowballstem/english"
	"github.com/stretchr/testify/require"
)

func TestLongWordsHaveTheStemsOfSnowball(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	parts := strings.Fields("y y y Y a e i o u b s t l ' é ly ies ing ed ey ay ational fully gener")
	for range 20_000 {
		var word strings.Builder
		for length := maxUnmarkedBytes - 4 + random.IntN(16); word.Len() < length; {
			word.WriteString(parts[random.IntN(len(parts))])
		}
		environment := snowballstem.NewEnv(word.String())
		english.Stem(environment)
		require.Equal(t, environment.Current(), string(computeStem(word.String())), word.String())
	}
}

func TestStemmerCopiesALongWordAFewTimes(t *testing.T) {
	for _, syllable := range []string{"y", "ay", "Yy", "yé"} {
		word := []byte("ha" + strings.Repeat(syllable, 2000))
		analyzer := NewAnalyzer(englishAnalyzer)
		require.Less(t, testing.AllocsPerRun(1, func() { analyzer.findStem(word) }), 100.0, syllable)
	}
}
