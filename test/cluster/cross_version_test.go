package cluster

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bulktest"
	"github.com/segue-db/segue/internal/dev/localcluster"
)

// replaceServers restarts each node on the current binary of its generation, or upgrades the cluster.
func (c *testCluster) replaceServers(state *localcluster.State) error {
	if state.Config.Generation < localcluster.NewGeneration {
		return c.Upgrade(c.ctx, localcluster.UpgradeOptions{})
	}
	if err := c.UpdateConfig(func(config *localcluster.Config) { config.Binaries = nil }); err != nil {
		return err
	}
	for _, node := range state.Nodes {
		if err := c.RestartNode(c.ctx, node.ID, localcluster.NodeOptions{}); err != nil {
			return err
		}
	}
	return nil
}

func TestUpgradeFromAPreviousRelease(t *testing.T) {
	directory := os.Getenv("SEGUE_PREVIOUS_BIN_DIRECTORY")
	if directory == "" {
		t.Skip("`make test-cross-version FROM=<commit>` runs this test")
	}
	for generation, binary := range map[uint32]string{1: "segue-gen1", 2: "segue"} {
		t.Run(fmt.Sprint("generation ", generation), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, localcluster.Config{
				Generation: generation, Binaries: map[uint32]string{generation: filepath.Join(directory, binary)},
				ServerFlags: map[string][]string{localcluster.RoleCoordinator: {"--min-training-rows=1000", "--gc-grace-period=-1s"}},
			})
			text := bulktest.FormatRows(0, 5000, 1, true)
			c.importRows("every_type", text, true)
			require.NoError(t, c.admin.CreateSnapshot(c.ctx, "before", "every_type"))
			items := c.createCollection("items", 2)
			items.writeRows(3000)
			items.flush()

			state, replaced := c.readState(), make(chan error, 1)
			go func() { replaced <- c.replaceServers(state) }()
			for len(replaced) == 0 {
				items.writeRows(300)
				items.checkRows()
			}
			require.NoError(t, <-replaced)
			for _, node := range c.readState().Nodes {
				require.Equal(t, filepath.Join(binDirectory, "segue"), node.Command[0], node.ID)
			}
			c.restartWithEmptyCaches()
			items.checkRows()
			require.NoError(t, c.admin.RestoreSnapshot(c.ctx, "before", "restored"))
			for _, name := range []string{"every_type", "restored"} {
				c.requireRows(name, text)
			}
		})
	}
}
