package cluster

import (
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/localcluster"
)

// The only replica must answer again by itself, and never from the changed files.
func TestQueryNodeRecoversFromChangesToItsMappedFiles(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports a change of a mapped file before it happens")
	}
	t.Parallel()
	c := startCluster(t, localcluster.Config{Generation: 2, ReplicaCount: 1})
	items := c.createCollection("items", 2)
	items.writeRows(3000)
	items.flush()
	for _, damageFile := range []func(path string, sizeBytes int64) error{
		func(path string, sizeBytes int64) error { return os.Truncate(path, sizeBytes/2) },
		func(path string, sizeBytes int64) error { return os.WriteFile(path, make([]byte, sizeBytes), 0o600) },
		func(path string, _ int64) error { return os.Remove(path) },
	} {
		items.checkRows()
		paths, err := filepath.Glob(filepath.Join(c.GetDataDirectory("query-*"), "*.segue"))
		require.NoError(t, err)
		require.NotEmpty(t, paths)
		for _, path := range paths {
			info, err := os.Stat(path)
			require.NoError(t, err)
			require.NoError(t, damageFile(path, info.Size()))
		}
		items.writeRows(100)
	}
	items.checkRows()
	for _, node := range c.readState().Nodes {
		require.NoError(t, c.WaitForNode(c.ctx, node.ID), "no node has exited")
	}
}
