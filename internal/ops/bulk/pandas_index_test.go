package bulk

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bulktest"
)

const unnamedIndexPath = "testdata/pandas-unnamed-index.parquet"

func TestUnnamedPandasIndexIsImportedOrRefused(t *testing.T) {
	namedRange := bulktest.ReadFile(t, "testdata/pandas-range-index.parquet")
	// The replacements keep the length of the metadata.
	defaultRange := strings.Replace(namedRange, `"name": "id", "start"`, `"name": null, "start"`, 1)
	shiftedRange := strings.Replace(defaultRange, `"start": 0, "stop": 3`, `"start": 5, "stop": 8`, 1)
	require.NoError(t, (&memoryService{}).importFile(t, writeInput(t, "rows.parquet", defaultRange)))

	for path, expected := range map[string]string{
		unnamedIndexPath: `"sku":2`, writeInput(t, "rows.parquet", shiftedRange): `"sku":7`,
	} {
		service := &memoryService{}
		require.ErrorContains(t, service.importFile(t, path), "--ignore __index_level_0__")
		require.Nil(t, service.schema)
		options := ImportOptions{Renames: map[string]string{"__index_level_0__": "sku"}}
		require.NoError(t, service.importWithOptions(t, options, path))
		require.Contains(t, service.exportText(t), expected)
		require.NoError(t, (&memoryService{}).importWithOptions(t, ImportOptions{KeyField: "__index_level_0__"}, path))
	}
}
