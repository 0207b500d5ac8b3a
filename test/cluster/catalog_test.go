package cluster

import (
	"slices"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/transport/security"
)

func (c *collection) drop() {
	c.t.Helper()
	c.requireSuccess(c.client.DropCollection(c.ctx, &milvuspb.DropCollectionRequest{CollectionName: c.name}))
}

func (c *collection) getRefusal(status *commonpb.Status, err error) string {
	c.t.Helper()
	require.NoError(c.t, err)
	return status.GetReason()
}

func TestDroppedCollectionIsConvertedAndUndroppedWithItsUnflushedWrites(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{
		Generation: 1, ServerFlags: map[string][]string{localcluster.RoleCoordinator: {"--gc-grace-period=-1s"}},
	})
	items := c.createCollection("items", 2)
	items.writeRows(500)
	items.flush()
	items.writeRows(500)
	items.drop()
	successor := c.createCollection("items", 1)
	successor.writeRows(100)
	successor.flush()
	successorPrefix := catalog.FormatDataPrefix(successor.readRecord().GetId())
	successor.drop()

	listed, err := items.client.ShowCollections(c.ctx, &milvuspb.ShowCollectionsRequest{})
	items.requireSuccess(listed.GetStatus(), err)
	require.Empty(t, listed.GetCollectionNames())
	c.waitForStatus(func(cluster *seguepb.ClusterStatus) bool {
		return !slices.ContainsFunc(
			cluster.GetNodes(),
			func(node *seguepb.NodeStatus) bool { return node.GetReplicaCount() > 0 },
		)
	})
	// This stage needs every log trimmed past the writes, and no file of generation 1.
	c.upgradeUntil(localcluster.StageConverted)

	require.Regexp(t, `(?s)items +1 .*items +2 `, c.runSeguectl("collection", "list-dropped"))
	c.runSeguectl("collection", "undrop", "items")
	successor.checkRows()
	items.name = "first"
	c.runSeguectl("collection", "undrop", "items", "--to", items.name)
	items.checkRows()
	items.writeRows(100)
	items.checkRows()

	successor.drop()
	c.runSeguectl("collection", "purge", "items")
	c.waitUntil("the purged collection has no file", func() bool {
		objects, err := objstore.List(c.ctx, c.store, successorPrefix, "", 1)
		return err == nil && len(objects) == 0
	})
	require.NotContains(t, c.runSeguectl("collection", "list-dropped"), "items")
}

func TestProxyWithOldRoutingUsesTheNewTargetOfAnAlias(t *testing.T) {
	t.Parallel()
	config := makeMinimalConfig()
	config.ProxyCount = 2
	c := startCluster(t, config)
	previous, next := c.createCollection("previous", 2), c.createCollection("next", 2)
	previous.writeRows(10)
	next.writeRows(100)
	client, proxies := previous.client, c.readState().Proxies
	alter := &milvuspb.AlterAliasRequest{Alias: "live", CollectionName: "next"}
	require.Contains(t, next.getRefusal(client.AlterAlias(c.ctx, alter)), "alias not found")
	next.requireSuccess(
		client.CreateAlias(c.ctx, &milvuspb.CreateAliasRequest{Alias: "live", CollectionName: "previous"}),
	)
	for expected, reason := range map[string]string{
		`has the aliases ["live"]`: next.getRefusal(client.DropCollection(c.ctx, &milvuspb.DropCollectionRequest{CollectionName: "previous"})),
		`"live" is an alias`:       next.getRefusal(client.DropCollection(c.ctx, &milvuspb.DropCollectionRequest{CollectionName: "live"})),
		`own name "previous"`:      next.getRefusal(client.RenameCollection(c.ctx, &milvuspb.RenameCollectionRequest{OldName: "live", NewName: "other"})),
		`is an alias`:              next.getRefusal(client.CreateAlias(c.ctx, &milvuspb.CreateAliasRequest{Alias: "other", CollectionName: "live"})),
	} {
		require.Contains(t, reason, expected)
	}

	// No coordinator runs when the second proxy resumes.
	require.NoError(t, c.PauseNode("proxy-2"))
	firstClient := milvuspb.NewMilvusServiceClient(c.dial(proxies[0], "", security.TLSFiles{}))
	require.NoError(t, c.KillNode(c.ctx, "coordinator-1"))
	require.NoError(t, c.StartNode(c.ctx, "coordinator-1", localcluster.NodeOptions{}))
	next.requireSuccess(firstClient.AlterAlias(c.ctx, alter))
	require.NoError(t, c.KillNode(c.ctx, "coordinator-1"))
	require.NoError(t, c.ResumeNode("proxy-2"))

	next.name, next.client = "live", milvuspb.NewMilvusServiceClient(c.dial(proxies[1], "", security.TLSFiles{}))
	next.writeRows(100)
	next.checkRows()
	previous.checkRows()
}
