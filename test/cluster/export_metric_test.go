package cluster

import (
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/internal/dev/localcluster"
)

func TestExportKeepsTheMetricOfADroppedIndex(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	path, _ := writeExport(t, exportFixture{
		keyName: "id", indexes: `{"field": "vector", "parameters": [{"key": "metric_type", "value": "IP"}]}`,
	})
	c.runSeguectl("import", path, "--collection", "items", "--create")
	client := milvuspb.NewMilvusServiceClient(c.admin.GetConnection())
	status, err := client.DropIndex(c.ctx, &milvuspb.DropIndexRequest{CollectionName: "items"})
	require.NoError(t, err)
	require.Zero(t, status.GetCode(), status.GetReason())
	_, definition := c.exportRows("items")
	require.Equal(t, "IP", gjson.Get(definition, `indexes.0.parameters.#(key=="metric_type").value`).Str)
}
