package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/localcluster"
)

func (c *testCluster) deleteWord(idempotencyKey, word string) restAnswer {
	body := fmt.Sprintf(`{"collectionName": "texts", "filter": "TEXT_MATCH(title, '%s')"}`, word)
	return c.startRESTCall("entities/delete", idempotencyKey, body)()
}

// checkKeyOfDeletedWord requires the rows of writeMarkedWords.
func (c *testCluster) checkKeyOfDeletedWord() {
	for range 2 {
		require.JSONEq(c.t, `{"deleteCount": 1}`, string(c.deleteWord("a", "ไม้").Data))
		require.Contains(c.t, c.deleteWord("a", "ไม่").Message, "this call wrote nothing")
	}
}

func TestKeyedDeleteOfARevisedFieldIsRecognizedBesideAPreviousRelease(t *testing.T) {
	directory := getPreviousDirectory(t)
	if !hasGeneration3(directory) {
		t.Skip("the release has no keyword search")
	}
	t.Parallel()
	config := makeMinimalConfig()
	config.Generation = localcluster.LatestGeneration
	c := startCluster(t, config)
	c.writeMarkedWords()
	c.checkKeyOfDeletedWord()

	c.restartRoleFrom(localcluster.RoleProxy, directory)
	if !precedesRevisedRules(directory) {
		c.checkKeyOfDeletedWord()
		return
	}
	require.Contains(t, c.deleteWord("a", "ไม้").Message, "was applied")
	require.JSONEq(t, `{"deleteCount": 2}`, string(c.deleteWord("b", "स्कूल").Data))
	c.restartRoleFrom(localcluster.RoleProxy, binDirectory)
	c.callTextCollection("entities/insert", `"data": [{"id": 7, "title": "स्कूल"}]`)
	require.Contains(t, c.deleteWord("b", "स्कूल").Message, "was applied")
}
