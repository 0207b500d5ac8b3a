package milvusapi

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/search/text"
)

func TestAnalyzerParametersSelectTheTerms(t *testing.T) {
	for parameters, expected := range map[string]string{
		``:                                     "the walking boots x 200",
		`{"stop_words": ["x", "boots"]}`:       "the walking 200",
		`{"type": "english"}`:                  "walk boot x 200",
		`{"tokenizer": "standard"}`:            "The Walking boots X 200",
		`{"tokenizer": {"type":"whitespace"}}`: "The Walking boots, X-200",
		`{"tokenizer": "whitespace", "filter": ["alphanumonly", {"type": "length", "max": 3}]}`: "The",
		`{"tokenizer": "standard", "filter": ["lowercase", {"type": "stop", "stop_words": ["_english_", "x"]},
			{"type": "stemmer", "language": "English"}]}`: "walk boot 200",
	} {
		analyzer, err := decodeAnalyzer(parameters)
		require.NoError(t, err, parameters)
		var terms []string
		for term := range text.NewAnalyzer(analyzer).ListTerms([]byte("The Walking boots, X-200")) {
			terms = append(terms, string(term))
		}
		require.Equal(t, expected, strings.Join(terms, " "), parameters)
	}
}

func TestUnsupportedAnalyzerIsRefusedByName(t *testing.T) {
	for parameters, expected := range map[string]string{
		`standard`:                                              "expected a JSON object",
		`{"type": "chinese"}`:                                   `analyzer "chinese"`,
		`{"filter": ["lowercase"]}`:                             `member "filter"`,
		`{"stop_words": [1]}`:                                   "expected a string",
		`{"stop_words": ["_french_"]}`:                          `list "_french_"`,
		`{"tokenizer": "jieba"}`:                                `tokenizer "jieba"`,
		`{"tokenizer": "standard", "type": "english"}`:          `member "type"`,
		`{"tokenizer": "standard", "filter": ["asciifolding"]}`: `filter "asciifolding"`,
		`{"tokenizer": "standard", "filter": ["length"]}`:       "max of the length filter",
		`{"tokenizer": "standard", "filter": [{"type": "stemmer", "language": "german"}]}`: `language "german"`,
		`{"tokenizer": "standard", "filter": [{"type": "stop", "stop_words_file": {}}]}`:   `member "stop_words_file"`,
	} {
		_, err := decodeAnalyzer(parameters)
		require.ErrorContains(t, err, expected, parameters)
	}
}
