package cluster

import (
	"io"
	"net/http"
	"strings"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"
)

// callTextCollection sends a REST call with members to the collection that the fixtures have from generation 3 on.
func (c *testCluster) callTextCollection(path, members string) gjson.Result {
	return c.callREST(path, `{"collectionName": "texts", `+members+"}")
}

func (c *testCluster) callREST(path, requestBody string) (data gjson.Result) {
	request, err := http.NewRequestWithContext(
		c.ctx,
		http.MethodPost,
		"http://"+c.readState().Endpoint+"/v2/vectordb/"+path,
		strings.NewReader(requestBody),
	)
	require.NoError(c.t, err)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.Equal(c.t, "0", gjson.GetBytes(body, "code").Raw, "%s", body)
	return gjson.GetBytes(body, "data")
}

// writeTextFixture leaves one row in a segment and one in the log.
func (c *testCluster) writeTextFixture() {
	c.callTextCollection("collections/create", `"consistencyLevel": "Strong", "schema": {"fields": [
		{"fieldName": "id", "dataType": "Int64", "isPrimary": true},
		{"fieldName": "title", "dataType": "VarChar", "elementTypeParams": {"max_length": 99, "enable_analyzer": true,
			"enable_match": true, "analyzer_params": {"type": "english"}}},
		{"fieldName": "terms", "dataType": "SparseFloatVector"}, {"fieldName": "sparse", "dataType": "SparseFloatVector"}],
		"functions": [{"name": "bm25", "type": "BM25", "inputFieldNames": ["title"], "outputFieldNames": ["terms"]}]}`)
	c.callTextCollection(
		"entities/insert",
		`"data": [{"id": 1, "title": "The red Boots", "sparse": {"3": 0.5, "70000": 2}}]`,
	)
	c.flushCollection("texts")
	c.callTextCollection("entities/insert", `"data": [{"id": 2, "title": "A boot", "sparse": {"3": 4}}]`)
}

func (c *testCluster) checkTextFixture() {
	require.JSONEq(c.t, `[{"id": 1, "title": "The red Boots", "sparse": {"3": 0.5, "70000": 2}}]`,
		c.callTextCollection("entities/query", `"filter": "TEXT_MATCH(title, 'reds')"`).Raw)
	require.JSONEq(c.t, `[{"id": 2, "distance": 8}, {"id": 1, "distance": 1}]`,
		c.callTextCollection("entities/search", `"annsField": "sparse", "data": [{"3": 2}]`).Raw)
	require.JSONEq(c.t, `[2, 1]`,
		c.callTextCollection("entities/search", `"annsField": "terms", "data": ["boots"]`).Get("#.id").Raw)
}
