package text

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

var (
	lowercaseFilter  = &seguepb.TokenFilter{Type: seguepb.TokenFilterType_TOKEN_FILTER_TYPE_LOWERCASE}
	standardAnalyzer = &seguepb.Analyzer{Filters: []*seguepb.TokenFilter{lowercaseFilter}}
	englishAnalyzer  = &seguepb.Analyzer{Filters: []*seguepb.TokenFilter{
		lowercaseFilter,
		{Type: seguepb.TokenFilterType_TOKEN_FILTER_TYPE_ENGLISH_STEMMER},
		{Type: seguepb.TokenFilterType_TOKEN_FILTER_TYPE_STOP, StopWords: []string{"and", "the"}},
	}}
)

// Stored schemas name these analyzers, so their output must never change.
func TestAnalyzersHaveFrozenOutput(t *testing.T) {
	whitespace := seguepb.Tokenizer_TOKENIZER_WHITESPACE
	for _, test := range []struct {
		analyzer *seguepb.Analyzer
		text     string
		expected []string
	}{
		{standardAnalyzer, "", nil},
		{standardAnalyzer, " -- ", nil},
		{standardAnalyzer, "Steel-toe BOOT, x200_pro 3.5", []string{"steel", "toe", "boot", "x200", "pro", "3", "5"}},
		{standardAnalyzer, "Größe\u00a0ÉTÉ—İz ½ 日本語 किताब🙂ok", []string{"größe", "été", "i\u0307z", "½", "日本語", "किताब", "ok"}},
		{englishAnalyzer, "The Running shoes and generously running Batteries", []string{"run", "shoe", "generous", "run", "batteri"}},
		{&seguepb.Analyzer{Tokenizer: whitespace}, " Steel-toe\tBOOT,\n", []string{"Steel-toe", "BOOT,"}},
		{&seguepb.Analyzer{Tokenizer: whitespace, Filters: []*seguepb.TokenFilter{
			{Type: seguepb.TokenFilterType_TOKEN_FILTER_TYPE_ASCII_ALPHANUMERIC},
			{Type: seguepb.TokenFilterType_TOKEN_FILTER_TYPE_LENGTH, MaxBytes: 4},
			lowercaseFilter, lowercaseFilter,
		}}, "a-b é K9 BOOTS Boot", []string{"k9", "boot"}},
	} {
		var terms []string
		for term := range NewAnalyzer(test.analyzer).ListTerms([]byte(test.text)) {
			terms = append(terms, string(term))
		}
		require.Equal(t, test.expected, terms, "text %q", test.text)
	}
}

func TestBuildQueryWeighsRepeatedTerms(t *testing.T) {
	query := NewAnalyzer(standardAnalyzer).BuildQuery([]byte("Red Boot RED"))
	require.Equal(t, [][]byte{[]byte("red"), []byte("boot")}, query.GetTerms())
	require.Equal(t, []float32{2, 1}, query.GetWeights())
}
