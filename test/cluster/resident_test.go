package cluster

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/dev/localcluster"
)

func TestSearchedFilesBecomeResidentAgainAfterTheirTruncation(t *testing.T) {
	if runtime.GOOS != "linux" || memory.NewBudget().ReadEvictableLimits().GrowthBytes < 2<<30 {
		t.Skip("resident ranges need Linux and free memory")
	}
	t.Parallel()
	c := startCluster(t, localcluster.Config{Generation: 1, ReplicaCount: 1})
	items := c.createCollection("items", 1)
	items.writeRows(3000)
	items.flush()
	waitForResidentBytes := func() {
		c.waitUntil("a node has resident bytes", func() bool {
			items.checkRows()
			return slices.ContainsFunc(c.readState().Nodes, func(node *localcluster.Node) bool {
				return !strings.Contains(c.getMetrics(node), "\nsegue_resident_bytes 0\n")
			})
		})
		items.checkRows()
	}
	waitForResidentBytes()
	paths, err := filepath.Glob(filepath.Join(c.GetDataDirectory("query-*"), "*.segue"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		// A compaction may have removed the file.
		if err := os.Truncate(path, 0); !os.IsNotExist(err) {
			require.NoError(t, err)
		}
	}
	items.writeRows(100)
	waitForResidentBytes()
}
