package cluster

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bulktest"
	"github.com/segue-db/segue/internal/dev/localcluster"
)

func (c *testCluster) runSeguectl(arguments ...string) string {
	c.t.Helper()
	output, err := c.trySeguectl(arguments...)
	require.NoError(c.t, err, output)
	return output
}

func (c *testCluster) importRows(name, text string, hasStringKeys bool) {
	c.runSeguectl(
		"import",
		bulktest.WriteFile(c.t, text, hasStringKeys, hasStringKeys),
		"--collection",
		name,
		"--create",
	)
}

// exportRows returns a collection as JSON Lines, and its stored schema.
func (c *testCluster) exportRows(name string) (text, definition string) {
	path := filepath.Join(c.t.TempDir(), "rows.jsonl")
	c.runSeguectl("export", path, "--collection", name)
	return bulktest.ReadFile(c.t, path), bulktest.ReadFile(c.t, path+".schema.json")
}

// requireRows compares line by line, since a difference of two long texts is unreadable.
func (c *testCluster) requireRows(name, expected string) {
	c.t.Helper()
	text, _ := c.exportRows(name)
	lines, expectedLines := strings.Split(text, "\n"), strings.Split(expected, "\n")
	for index := range min(len(lines), len(expectedLines)) {
		require.Equal(c.t, expectedLines[index], lines[index], "collection %s, line %d", name, index+1)
	}
	require.Equal(c.t, len(expectedLines), len(lines))
}

func (c *testCluster) flushCollection(name string) {
	response, err := milvuspb.NewMilvusServiceClient(c.admin.GetConnection()).
		Flush(c.ctx, &milvuspb.FlushRequest{CollectionNames: []string{name}})
	require.NoError(c.t, err)
	require.Zero(c.t, response.GetStatus().GetCode(), response.GetStatus().GetReason())
}

func TestAnExportImportsBackIdenticallyWithTokensAndTLS(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Secure: true})
	for _, hasStringKeys := range []bool{false, true} {
		name, text := fmt.Sprint("strings_", hasStringKeys), bulktest.FormatRows(0, 3000, 2, hasStringKeys)
		c.importRows(name, bulktest.FormatRows(0, 3000, 1, hasStringKeys)+text, hasStringKeys)
		_, definition := c.exportRows(name)
		for _, format := range []string{"parquet", "jsonl"} {
			path, copyName := filepath.Join(t.TempDir(), "rows."+format), name+"_"+format
			require.Contains(t, c.runSeguectl("export", path, "--collection", name), "exported 3000 rows")
			for range 2 {
				require.Contains(
					t,
					c.runSeguectl("import", path, "--collection", copyName, "--create"),
					"imported 3000 rows",
				)
			}
			c.requireRows(copyName, text)
			_, copiedDefinition := c.exportRows(copyName)
			require.JSONEq(t, definition, strings.ReplaceAll(copiedDefinition, copyName, name))
		}
	}
}

func TestEveryExportDuringAnUpgradeHasEachRowOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(
		t,
		localcluster.Config{
			Generation:  1,
			ServerFlags: map[string][]string{localcluster.RoleCoordinator: {"--gc-grace-period=-1s"}},
		},
	)
	text := bulktest.FormatRows(0, 40000, 1, false)
	c.importRows("items", text, false)
	c.flushCollection("items")
	upgraded := make(chan error, 1)
	go func() { upgraded <- c.Upgrade(c.ctx, localcluster.UpgradeOptions{}) }()
	for len(upgraded) == 0 {
		c.requireRows("items", text)
	}
	require.NoError(t, <-upgraded)
	require.Equal(t, []uint32{2}, c.getSegmentVersions())
	c.requireRows("items", text)
}
