package cluster

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/ops/admin"
)

func TestAFourthGenerationNeedsOnlyItsCodecsAndATableRow(t *testing.T) {
	t.Parallel()
	binary := filepath.Join(binDirectory, "generation4")
	build := exec.Command("go", "build", "-trimpath", "-o", binary, "../generation4")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	c := startCluster(
		t,
		localcluster.Config{Generation: 1, Binaries: map[uint32]string{4: binary}, ServerFlags: map[string][]string{
			localcluster.RoleCoordinator: {"--min-training-rows=1000", "--gc-grace-period=-1s"},
		}},
	)
	items := c.createCollection("items", 2)
	items.writeRows(500)
	require.NoError(t, c.admin.CreateSnapshot(c.ctx, "oldest", "items"))
	// The fourth generation links no codec of the first.
	c.requireNodeRefused(4, "cannot write generation 1")
	c.upgradeUntil(localcluster.StageConverted)
	require.NoError(t, c.Upgrade(c.ctx, localcluster.UpgradeOptions{Generation: 3}))
	items.writeRows(3000)
	require.NoError(t, c.admin.CreateSnapshot(c.ctx, "before", "items"))
	snapshot := *items
	snapshot.name, snapshot.versions = "restored", maps.Clone(items.versions)

	options := localcluster.UpgradeOptions{Generation: 4, Until: localcluster.StageRestarted}
	require.NoError(t, c.Upgrade(c.ctx, options))
	items.writeRows(500)
	items.flush()
	require.Equal(t, []uint32{2}, c.getSegmentVersions())
	require.NoError(t, c.Rollback(c.ctx, options))
	items.checkRows()

	require.NoError(t, c.Upgrade(c.ctx, localcluster.UpgradeOptions{Generation: 4}))
	items.writeRows(500)
	require.NotEmpty(t, c.readChunks()[3])
	require.Empty(t, c.readChunks()[2])
	c.restartWithEmptyCaches()
	items.checkRows()
	require.Equal(t, []uint32{3}, c.getSegmentVersions())
	require.NoError(t, c.admin.RestoreSnapshot(c.ctx, "before", snapshot.name))
	snapshot.checkRows()
	require.ErrorContains(t, c.admin.RestoreSnapshot(c.ctx, "oldest", "unreadable"), "cannot read the snapshot")

	require.ErrorIs(t, c.Rollback(c.ctx, options), admin.ErrRefused)
	c.requireNodeRefused(3, "committed to generation 4")
}

func (c *testCluster) requireNodeRefused(generation uint32, expectedMessage string) {
	_, err := c.AddNode(c.ctx, localcluster.RoleQuery, localcluster.NodeOptions{Generation: generation})
	var exit *localcluster.ExitError
	require.ErrorAs(c.t, err, &exit)
	require.Equal(c.t, 78, exit.ExitCode)
	require.Contains(c.t, exit.Output, expectedMessage)
}
