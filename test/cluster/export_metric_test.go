package cluster

import (
	"os"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/internal/dev/localcluster"
)

func TestExportKeepsTheMetricOfADroppedIndex(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	path, _ := writeExport(t, exportFixture{keyName: "id"})
	require.NoError(t, os.Remove(path+".schema.json"))
	c.runSeguectl("import", path, "--collection", "items", "--create", "--metric", "IP")
	client := milvuspb.NewMilvusServiceClient(c.admin.GetConnection())
	status, err := client.DropIndex(c.ctx, &milvuspb.DropIndexRequest{CollectionName: "items"})
	require.NoError(t, err)
	require.Zero(t, status.GetCode(), status.GetReason())
	// The default metric of a later import must not replace it.
	c.runSeguectl("import", path, "--collection", "items", "--create")
	_, definition := c.exportRows("items")
	require.Equal(t, "IP", gjson.Get(definition, `indexes.0.parameters.#(key=="metric_type").value`).Str)
}
