package filter

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/text"
)

// expectedMatches has the rows of a condition under the revised analyzer, and under the stored one.
type expectedMatches struct{ ofWords, ofFragments []uint32 }

func TestTextMatchOfARevisedFieldHasTheRowsOfTheEarlierOfItsProxyAndItsNode(t *testing.T) {
	checkMatchesOfEachPair(t, &seguepb.Analyzer{}, text.CustomRevision,
		[]string{"स्कूल", "स्टेशन", "स", "स स्टेशन", "कूल स", "bus"},
		map[string]expectedMatches{
			`TEXT_MATCH(title, "स्कूल")`:                           {[]uint32{0}, []uint32{0, 1, 2, 3, 4}},
			`not TEXT_MATCH(title, "स")`:                           {[]uint32{0, 1, 5}, []uint32{5}},
			`TEXT_MATCH(title, "स कूल", minimum_should_match=2)`:   {[]uint32{4}, []uint32{0, 4}},
			`TEXT_MATCH(title, "स स्कूल", minimum_should_match=2)`: {[]uint32{}, []uint32{0, 4}},
		})
}

// checkMatchesOfEachPair parses and evaluates each condition with and without revision, except both without.
func checkMatchesOfEachPair(
	t *testing.T, analyzer *seguepb.Analyzer, revision string, titles []string, matches map[string]expectedMatches,
) {
	stored := &seguepb.CollectionRecord{Schema: &seguepb.Schema{Fields: []*seguepb.Field{
		{
			Id:          100,
			Name:        "title",
			Type:        schema.TypeString,
			PrimaryKey:  true,
			EnableMatch: true,
			Analyzer:    analyzer,
		},
	}}}
	revised := &seguepb.CollectionRecord{
		Schema:     stored.GetSchema(),
		Attributes: map[string][]byte{text.RevisionPrefix + "title": []byte(revision)},
	}
	columns := schema.NewBatch(stored.GetSchema())
	for _, title := range titles {
		columns[0].Append([]byte(title))
	}
	for condition, expected := range matches {
		for _, test := range []struct {
			proxy, node *seguepb.CollectionRecord
			rows        []uint32
		}{
			{revised, revised, expected.ofWords},
			{stored, revised, expected.ofFragments},
			{revised, stored, expected.ofFragments},
		} {
			expression, err := ParseWithReservation(
				test.proxy.GetSchema(),
				test.proxy.GetAttributes(),
				condition,
				nil,
				nil,
			)
			require.NoError(t, err)
			program, err := Compile(text.ReviseAnalyzers(test.node).GetSchema(), expression)
			require.NoError(t, err)
			table := &Table{Columns: columns, Indexes: &Indexes{}}
			require.Equal(t, test.rows, selectRows(program, table), condition)
			buildIndexes(program, table)
			require.Equal(t, test.rows, selectRows(program, table), "%s, with an index", condition)
		}
	}
}
