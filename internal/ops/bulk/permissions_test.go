package bulk

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExportKeepsThePermissionsOfTheFilesThatItReplaces(t *testing.T) {
	service := &memoryService{}
	require.NoError(t, service.importFile(t, writeInput(t, "rows.jsonl", `{"id":1,"vector":[1,2]}`)))
	path := service.exportFile(t, "rows.jsonl")
	modes := map[string]os.FileMode{path: 0o600, path + definitionSuffix: 0o660}
	for name, mode := range modes {
		require.NoError(t, os.Chmod(name, mode))
	}
	_, err := Export(t.Context(), service, ExportOptions{Collection: "items", Path: path})
	require.NoError(t, err)
	for name, mode := range modes {
		info, err := os.Stat(name)
		require.NoError(t, err)
		require.Equal(t, mode, info.Mode(), name)
	}
}
