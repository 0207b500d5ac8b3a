package rest

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
)

func TestTemplateKeepsTheDigitsOfALongNumber(t *testing.T) {
	f := newFixture(t, 1<<20)
	parseFilter := func(members string) *seguepb.Expression {
		require.Contains(
			t,
			f.sendText(
				"entities/search",
				`{"collectionName":"c","data":[[1,2]],"searchParams":{"metricType":"IP"},`+members+"}",
			),
			`"code":0`,
		)
		return f.lastSearch.Filter
	}
	expected := parseFilter(`"filter":"amount == 0.10000000000000000001"`)
	require.False(t, proto.Equal(expected, parseFilter(`"filter":"amount == 0.1"`)))
	for _, members := range []string{
		`"filter":"amount == {a}","exprParams":{"a": 0.10000000000000000001 }`,
		`"filter":"amount in {a}","exprParams":{"a":[0.10000000000000000001]}`,
	} {
		require.True(t, proto.Equal(expected, parseFilter(members)), members)
	}
}
