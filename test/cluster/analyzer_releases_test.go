package cluster

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/internal/dev/localcluster"
)

// markedWordKeys has the keys that a query finds by whole words, and those that it finds by their fragments.
var markedWordKeys = map[string]struct{ ofWords, ofFragments []int64 }{
	"ไม้":                {[]int64{1}, []int64{1, 2}},
	"स्कूल":              {[]int64{3}, []int64{3, 4}},
	"re":                 {[]int64{6}, []int64{5, 6}},
	"re\u0301sume\u0301": {[]int64{5}, []int64{5, 6}},
}

func (c *testCluster) createMarkedWords() {
	c.callTextCollection("collections/create", `"consistencyLevel": "Strong", "schema": {"fields": [
		{"fieldName": "id", "dataType": "Int64", "isPrimary": true},
		{"fieldName": "title", "dataType": "VarChar", "elementTypeParams": {"max_length": 99, "enable_analyzer": true,
			"enable_match": true, "analyzer_params": {"type": "english"}}},
		{"fieldName": "terms", "dataType": "SparseFloatVector"}],
		"functions": [{"name": "bm25", "type": "BM25", "inputFieldNames": ["title"], "outputFieldNames": ["terms"]}]}`)
}

// writeMarkedWords leaves rows in a segment and in the log.
func (c *testCluster) writeMarkedWords() {
	c.createMarkedWords()
	c.callTextCollection("entities/insert",
		`"data": [{"id": 1, "title": "ไม้"}, {"id": 4, "title": "स्टेशन"}, {"id": 5, "title": "re\u0301sume\u0301"}]`)
	c.flushCollection("texts")
	c.callTextCollection("entities/insert",
		`"data": [{"id": 2, "title": "ไม่"}, {"id": 3, "title": "स्कूल"}, {"id": 6, "title": "re"}]`)
}

func (c *testCluster) checkMarkedWords(stage string, hasWholeWords bool) {
	listKeys := func(rows gjson.Result) (keys []int64) {
		for _, key := range rows.Get("#.id").Array() {
			keys = append(keys, key.Int())
		}
		return slices.Sorted(slices.Values(keys))
	}
	for word, keys := range markedWordKeys {
		expected := keys.ofFragments
		if hasWholeWords {
			expected = keys.ofWords
		}
		matches := c.callTextCollection("entities/query", fmt.Sprintf(`"filter": "TEXT_MATCH(title, '%s')"`, word))
		require.Equal(c.t, expected, listKeys(matches), "%s: TEXT_MATCH of %s", stage, word)
		hits := c.callTextCollection("entities/search", fmt.Sprintf(`"annsField": "terms", "data": ["%s"]`, word))
		require.Equal(c.t, expected, listKeys(hits), "%s: BM25 of %s", stage, word)
	}
}

// restartRoleFrom restarts the nodes of role with the binaries in directory.
func (c *testCluster) restartRoleFrom(role, directory string) {
	require.NoError(c.t, c.UpdateConfig(func(config *localcluster.Config) {
		config.Binaries = map[uint32]string{config.Generation: getServerPath(directory, config.Generation)}
	}))
	for _, node := range c.readState().Nodes {
		if node.Role == role {
			require.NoError(c.t, c.RestartNode(c.ctx, node.ID, localcluster.NodeOptions{}))
		}
	}
}

func TestKeywordSearchKeepsWordsWithCombiningMarks(t *testing.T) {
	t.Parallel()
	config := makeMinimalConfig()
	config.Generation = localcluster.LatestGeneration
	c := startCluster(t, config)
	c.writeMarkedWords()
	c.checkMarkedWords("new field", true)
	c.checkKeyOfDeletedWord()
}

func TestRevisedAnalyzerLosesNoMatchBesideAPreviousRelease(t *testing.T) {
	directory := getPreviousDirectory(t)
	if !hasGeneration3(directory) {
		t.Skip("the release has no keyword search")
	}
	t.Parallel()
	config := makeMinimalConfig()
	config.Generation = localcluster.LatestGeneration
	c := startCluster(t, config)
	c.writeMarkedWords()
	hasWholeWords := !precedesRevisedRules(directory)

	c.restartRoleFrom(localcluster.RoleProxy, directory)
	c.checkMarkedWords("previous proxies", hasWholeWords)
	c.restartRoleFrom(localcluster.RoleQuery, directory)
	c.restartRoleFrom(localcluster.RoleCoordinator, directory)
	c.createMarkedWords()
	c.checkMarkedWords("previous release", hasWholeWords)
	c.restartRoleFrom(localcluster.RoleProxy, binDirectory)
	c.checkMarkedWords("previous query nodes", hasWholeWords)
	c.restartRoleFrom(localcluster.RoleQuery, binDirectory)
	c.checkMarkedWords("upgraded again", true)
}
