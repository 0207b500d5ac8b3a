package cluster

import (
	"errors"
	"maps"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/storage/catalog"
)

func TestKnownBugDropIsFinalThroughAProxyAndALeaderOfAPreviousRelease(t *testing.T) {
	directory := listUnsupportedDirectories(t)[0]
	t.Parallel()
	c := startCluster(t, localcluster.Config{Binaries: map[uint32]string{2: filepath.Join(directory, "segue")}})
	require.NoError(t, c.UpdateConfig(func(config *localcluster.Config) {
		config.Binaries[2] = filepath.Join(binDirectory, "segue")
	}))
	for _, node := range c.readState().Nodes {
		if node.Role != localcluster.RoleProxy && node.Role != localcluster.RoleCoordinator {
			require.NoError(t, c.RestartNode(c.ctx, node.ID, localcluster.NodeOptions{}))
		}
	}
	items := c.createCollection("items", 1)
	items.writeRows(100)
	collectionID := items.readRecord().GetId()
	items.drop()
	names, err := catalog.New(c.store).ReadDirectory(c.ctx)
	require.NoError(t, err)
	var violation error
	if !slices.Contains(slices.Collect(maps.Values(names.GetCollections())), collectionID) {
		violation = errors.New("the directory no longer lists the dropped collection, so undrop cannot restore it")
	}
	knownbug.ExpectFailure(t, "BUG-123", violation)
}
