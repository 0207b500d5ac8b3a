package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/localcluster"
)

func TestKeyedResendFollowsNeitherARenameNorAnAliasChangeBeforeTheProxyStarted(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	const row = `{"collectionName":%q,"data":[{"vector":[1,2]}]}`
	const creation = `{"collectionName":"items","dimension":2,"autoID":true}`
	c.requireRESTData("collections/create", "", creation)
	c.requireRESTData("aliases/create", "", `{"collectionName":"items","aliasName":"live"}`)
	c.requireRESTData("entities/insert", "a", fmt.Sprintf(row, "items"))
	c.requireRESTData("entities/insert", "b", fmt.Sprintf(row, "live"))
	c.requireRESTData("collections/rename", "", `{"collectionName":"items","newCollectionName":"previous"}`)
	c.requireRESTData("collections/create", "", creation)
	c.requireRESTData("aliases/alter", "", `{"collectionName":"items","aliasName":"live"}`)
	for _, node := range c.readState().Nodes {
		if node.Role == localcluster.RoleProxy {
			require.NoError(t, c.RestartNode(c.ctx, node.ID, localcluster.NodeOptions{}))
		}
	}
	c.requireFormerTargetError("entities/insert", "a", fmt.Sprintf(row, "items"))
	c.requireFormerTargetError("entities/insert", "b", fmt.Sprintf(row, "live"))
	c.requireRESTCount(2, "previous", "id > 0")
	c.requireRESTCount(0, "items", "id > 0")
}
