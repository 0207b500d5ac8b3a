package bulk

import (
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bulktest"
)

func TestExportOfMoreShardsThanACreationAllowsRestores(t *testing.T) {
	original, copied := &memoryService{}, &memoryService{}
	require.NoError(t, original.importFile(t, writeInput(t, "rows.jsonl", `{"id":1,"vector":[1,2]}`)))
	original.shardCount = 360
	require.NoError(t, copied.importFile(t, original.exportFile(t, "rows.parquet")))
	require.EqualValues(t, 256, copied.shardCount)
}

func TestSchemaThatOnlyTheFirstReleaseAcceptsIsExported(t *testing.T) {
	text, service := bulktest.FormatRows(0, 10, 1, false), &memoryService{}
	require.NoError(t, service.importFile(t, bulktest.WriteFile(t, text, false, false)))
	for _, field := range service.milvusSchema.GetFields() {
		field.IsPartitionKey = field.GetDataType() == schemapb.DataType_Int64
	}
	require.Equal(t, text, service.exportText(t))
}

func TestExportWithTwoIndexesOfAFormerDynamicKeyRestores(t *testing.T) {
	original, copied := &memoryService{}, &memoryService{}
	require.NoError(t, original.importFile(t, writeInput(t, "rows.csv", "id,vector,size\n1,[1],7")))
	for _, name := range []string{"size", "size", "color", "color"} {
		original.indexes = append(original.indexes, &milvuspb.IndexDescription{FieldName: name})
	}
	require.NoError(t, copied.importFile(t, original.exportFile(t, "rows.parquet")))
	var fieldNames []string
	for _, index := range copied.indexes {
		fieldNames = append(fieldNames, index.GetFieldName())
	}
	require.Equal(t, []string{"vector", "size", "color", "color"}, fieldNames)
}
