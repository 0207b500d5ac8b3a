package cluster

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/storage/catalog"
)

func TestKnownBugLoneCoordinatorOfAnUnsupportedReleaseChangesTheBucket(t *testing.T) {
	runForEachUnsupportedRelease(t, func(t *testing.T, directory string) {
		c := startCluster(t, makeMinimalConfig())
		c.createCollection("items", 1)
		c.killNodes(localcluster.RoleCoordinator)
		readEpoch := func() uint64 {
			stored, err := catalog.New(c.store).ReadDirectory(c.ctx)
			require.NoError(t, err)
			return stored.GetHeader().GetEpoch()
		}
		epoch := readEpoch()
		c.relaunchOnRelease("coordinator-1", directory)
		node, err := c.GetNode("coordinator-1")
		require.NoError(t, err)
		c.waitUntil("the coordinator leads or exits", func() bool { return readEpoch() != epoch || !node.IsRunning() })
		var violation error
		if readEpoch() != epoch {
			violation = fmt.Errorf("a coordinator of %s has claimed the directory", getReleaseCommit(directory))
		}
		knownbug.ExpectFailure(t, "BUG-2805", violation)
	})
}
