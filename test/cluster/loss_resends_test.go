package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestKeyedResendAcrossARepairWithALossWritesNothing(t *testing.T) {
	t.Parallel()
	config := makeDamageConfig(localcluster.NewGeneration)
	config.LogCount = 4
	c := startCluster(t, config)
	c.requireRESTData("collections/create", "",
		`{"collectionName":"items","dimension":2,"autoID":true,"params":{"shardsNum":4}}`)
	const insertCount = 8
	const insertion = `{"collectionName":"items","data":[{"vector":[1,2],"label":1}]}`
	const deletion = `{"collectionName":"items","filter":"label == 3"}`
	formatUpsert := func(key, label int) string {
		return fmt.Sprintf(`{"collectionName":"items","data":[{"id":%d,"vector":[1,2],"label":%d}]}`, key, label)
	}
	sendWrites := func(sendCall func(path, key, body string)) {
		for index := range insertCount {
			sendCall("entities/insert", fmt.Sprint(index), insertion)
		}
		sendCall("entities/upsert", "a", formatUpsert(-1, 2))
		sendCall("entities/delete", "b", deletion)
	}
	sendWrites(func(path, key, body string) { c.requireRESTData(path, key, body) })
	c.requireRESTData("entities/upsert", "", formatUpsert(-1, 3))

	savedObjects := c.readBucket()
	c.requireRESTData("entities/upsert", "lost", formatUpsert(-2, 4))
	c.killNodes(localcluster.RoleStream)
	chunks, err := objstore.List(c.ctx, c.store, catalog.LogsPrefix, "", 0)
	require.NoError(t, err)
	copies, err := objstore.List(c.ctx, c.store, catalog.ChunkCopiesPrefix, "", 0)
	require.NoError(t, err)
	for _, object := range append(chunks, copies...) {
		if savedObjects[object.Key] == nil {
			c.replaceObject(object.Key, []byte("corrupt"))
		}
	}
	for _, node := range c.readState().Nodes {
		if node.Role == localcluster.RoleStream {
			require.NoError(t, c.LaunchNode(c.ctx, node.ID, localcluster.NodeOptions{}))
		}
	}
	c.retryUntilSuccess(func() error {
		result, err := c.admin.Repair(c.ctx, false)
		if remaining := result.GetRemaining(); err == nil && (len(remaining) != 1 || !remaining[0].GetLosesData()) {
			return fmt.Errorf("the plan is %v, expected one remedy with a loss", remaining)
		}
		return err
	})
	c.runSeguectl("repair", "--yes")
	c.requireRESTCount(0, "items", "label == 4")

	requireUnknownOutcome := func(path, key, body string) {
		require.Contains(t, c.startRESTCall(path, key, body)().Message, "with a new key")
	}
	sendWrites(requireUnknownOutcome)
	for range 2 {
		c.requireRESTData("entities/upsert", "new", formatUpsert(-2, 4))
		c.requireRESTData("entities/insert", "newer", insertion)
	}
	for label, expected := range map[int]int{1: insertCount + 1, 2: 0, 3: 1, 4: 1} {
		c.requireRESTCount(expected, "items", fmt.Sprint("label == ", label))
	}
}
