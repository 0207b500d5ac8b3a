package text

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
)

// storedAnalyzer keeps "shoes" and "Free" and removes "willing". wordAnalyzer, its revision, does the opposite.
var (
	storedAnalyzer = &seguepb.Analyzer{Filters: []*seguepb.TokenFilter{
		{Type: seguepb.TokenFilterType_TOKEN_FILTER_TYPE_LOWERCASE},
		{Type: seguepb.TokenFilterType_TOKEN_FILTER_TYPE_ENGLISH_STEMMER},
		{Type: seguepb.TokenFilterType_TOKEN_FILTER_TYPE_STOP, StopWords: []string{"Free", "shoes", "the", "will"}},
	}}
	wordAnalyzer = GetAnalyzer(
		&seguepb.Field{Analyzer: storedAnalyzer},
		map[string][]byte{RevisionPrefix: []byte(BuiltInRevision)},
	)
)

func TestCombiningMarksContinueOnlyAWord(t *testing.T) {
	for text, expected := range map[string]string{
		"ไม้ ไม่":                "ไม้|ไม่",
		"स्कूल, पत्नी":           "स्कूल|पत्नी",
		"Cafe\u0301-bar":         "cafe\u0301|bar",
		"می\u200cخواهم":          "می\u200cخواهم",
		"\u0301x \u0301 ❤\ufe0f": "x",
		"1\ufe0f\u20e3":          "1",
	} {
		var terms []string
		for term := range NewAnalyzer(wordAnalyzer).ListTerms([]byte(text)) {
			terms = append(terms, string(term))
		}
		require.Equal(t, expected, strings.Join(terms, "|"))
	}
}

func TestQueryFindsTheRowsOfTheEarlierOfItsProxyAndItsNode(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawText := func() []byte {
		parts := []string{
			"स",
			"्",
			"कूल",
			"re",
			"The",
			"shoes",
			"\u0301",
			" ",
			" ",
			"-",
			" shoe ",
			" willing ",
			" Free ",
		}
		var text []byte
		for range 1 + random.IntN(6) {
			text = append(text, parts[random.IntN(len(parts))]...)
		}
		return text
	}
	var values column.Column
	for range 300 {
		values.Append(drawText())
	}
	indexes := map[*seguepb.Analyzer][]*Index{}
	for _, analyzer := range []*seguepb.Analyzer{storedAnalyzer, wordAnalyzer} {
		indexes[analyzer] = []*Index{BuildIndex(analyzer, &values, nil), NewGrowingIndex(analyzer)}
		indexes[analyzer][1].AppendRows(&values)
	}
	scanRows := func(analyzer *seguepb.Analyzer, text []byte) map[uint32]bool {
		terms, rows := map[string]bool{}, map[uint32]bool{}
		for term := range NewAnalyzer(analyzer).ListTerms(text) {
			terms[string(term)] = true
		}
		for row := range values.Len() {
			for term := range NewAnalyzer(analyzer).ListTerms(values.Bytes(row)) {
				if terms[string(term)] {
					rows[uint32(row)] = true
				}
			}
		}
		return rows
	}
	for range 100 {
		text := drawText()
		for _, test := range []struct{ proxy, node, expected *seguepb.Analyzer }{
			{wordAnalyzer, wordAnalyzer, wordAnalyzer},
			{storedAnalyzer, wordAnalyzer, storedAnalyzer},
			{wordAnalyzer, storedAnalyzer, storedAnalyzer},
		} {
			query := ResolveQuery(test.node, NewAnalyzer(test.proxy).BuildQuery(text))
			require.Len(t, query.GetWeights(), len(query.GetTerms()))
			for _, index := range indexes[test.node] {
				rows := map[uint32]bool{}
				for _, term := range query.GetTerms() {
					for _, posting := range index.FindPostings(term, values.Len()) {
						rows[posting.Row] = true
					}
				}
				require.Equal(t, scanRows(test.expected, text), rows, "%q, %v", text, test)
			}
		}
	}
}
