package rest

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestMembersWithoutEffectAreRefused(t *testing.T) {
	f := newFixture(t, 1<<20)
	for member, expected := range map[string]string{
		`"metricType":"L2"`:                       "metricType has no effect",
		`"dimension":4`:                           "dimension has no effect",
		`"params":{"partitionKeyIsolation":true}`: "is_partition_key",
	} {
		assert.Contains(t, f.sendText("collections/create", "{"+member+","+creationBody[1:]), expected)
	}
	search := `{"collectionName":"c","data":[[1,2]],"searchParams":{"metricType":"IP","rangeFilter":1}}`
	assert.Contains(t, f.sendText("entities/search", search), "rangeFilter")
}

func TestTheScoreHidesNoValue(t *testing.T) {
	f := newFixture(t, 1<<20)
	f.sendText("entities/insert", `{"collectionName":"c","data":[{"id":1,"vector":[1,2],"distance":5}]}`)
	search := func(name string) string {
		return f.sendText("entities/search",
			`{"collectionName":"c","data":[[1,2]],"searchParams":{"metricType":"L2"},"outputFields":["`+name+`"]}`)
	}
	assert.Contains(t, search("*"), "would hide the field")
	assert.Contains(t, search("distance"), "would hide the field")
	assert.Contains(t, search("color"), `"code":0`)
}

func TestSearchParameterDoesNotOverrideAMemberOfTheRequest(t *testing.T) {
	f := newFixture(t, 1<<20)
	f.sendText("entities/insert", `{"collectionName":"c","data":[{"id":1,"vector":[1,2]}]}`)
	for members, expected := range map[string]string{
		`"searchParams":{"topk":7}`: "topk is 7, but limit is 3",
		`"params":{"topk":7}`:       "topk is 7, but limit is 3",
		`"annsField":"other","searchParams":{"anns_field":"vector"}`: "but annsField is",
		`"searchParams":{"topk":3,"metricType":"L2"}`:                `"code":0`,
	} {
		search := `{"collectionName":"c","data":[[1,2]],"limit":3,` + members + "}"
		assert.Contains(t, f.sendText("entities/search", search), expected)
	}
}
