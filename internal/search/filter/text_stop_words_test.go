package filter

import (
	"testing"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/search/text"
)

func TestMixedReleasesApplyTheStopWordsOfTheEarlierOne(t *testing.T) {
	analyzer := &seguepb.Analyzer{Filters: []*seguepb.TokenFilter{
		{Type: seguepb.TokenFilterType_TOKEN_FILTER_TYPE_LOWERCASE},
		{Type: seguepb.TokenFilterType_TOKEN_FILTER_TYPE_ENGLISH_STEMMER},
		{Type: seguepb.TokenFilterType_TOKEN_FILTER_TYPE_STOP, StopWords: []string{"shoes", "will"}},
	}}
	checkMatchesOfEachPair(t, analyzer, text.BuiltInRevision,
		[]string{"willing shoes", "shoes", "willing", "red shoe", "red shoes"},
		map[string]expectedMatches{
			`TEXT_MATCH(title, "willing shoes")`:                     {[]uint32{0, 2}, []uint32{0, 1, 3, 4}},
			`not TEXT_MATCH(title, "willing shoes")`:                 {[]uint32{1, 3, 4}, []uint32{2}},
			`TEXT_MATCH(title, "shoes")`:                             {[]uint32{}, []uint32{0, 1, 3, 4}},
			`not TEXT_MATCH(title, "shoe")`:                          {[]uint32{0, 1, 2, 4}, []uint32{2}},
			`TEXT_MATCH(title, "red shoes", minimum_should_match=2)`: {[]uint32{}, []uint32{3, 4}},
		})
}
