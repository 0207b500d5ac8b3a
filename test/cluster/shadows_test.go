package cluster

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// hasCurrentShadows reports whether the shadows below prefix are exactly the records below it.
func (c *testCluster) hasCurrentShadows(prefix string) bool {
	readRecords := func(root string) (records []string) {
		objects, err := objstore.List(c.ctx, c.store, root+prefix, "", 0)
		require.NoError(c.t, err)
		for _, object := range objects {
			if _, _, err := catalog.ParseDataKey(object.Key); err != nil {
				// A record that is deleted meanwhile only makes the lists differ.
				data, _, _ := objstore.Read(c.ctx, c.store, object.Key)
				records = append(records, object.Key[len(root):]+string(data))
			}
		}
		return records
	}
	return slices.Equal(readRecords(""), readRecords(catalog.ShadowsPrefix))
}

func (c *testCluster) waitForCurrentShadows() {
	for !c.hasCurrentShadows(catalog.DirectoryKey) || !c.hasCurrentShadows(catalog.CollectionsPrefix) {
		time.Sleep(100 * time.Millisecond)
	}
}

// a3fa6a5 writes shadows, and fe14de3 updates and deletes none.
func TestShadowsThatAnUnsupportedReleaseHasOutdatedAreReplaced(t *testing.T) {
	directories := listUnsupportedDirectories(t)
	t.Parallel()
	config := makeDamageConfig(localcluster.NewGeneration)
	config.Binaries = listServers(directories[1])
	c := startCluster(t, config)
	kept, dropped := c.createCollection("kept", 2), c.createCollection("dropped", 2)
	for _, items := range []*collection{kept, dropped} {
		items.writeRows(100)
		items.flush()
	}
	droppedPrefix := catalog.FormatCollectionPrefix(dropped.readRecord().GetId())
	c.waitForCurrentShadows()

	c.restartOnRelease(directories[0])
	dropped.drop()
	added := c.createCollection("without_shadows", 2)
	for _, items := range []*collection{kept, added} {
		items.writeRows(100)
		items.flush()
	}
	c.waitUntil("the dropped collection is deleted", func() bool { return len(c.listKeys(droppedPrefix)) == 0 })
	require.False(t, c.hasCurrentShadows(catalog.DirectoryKey))

	c.restartOnRelease(binDirectory)
	result, err := c.admin.Repair(c.ctx, true)
	require.NoError(t, err)
	require.Empty(t, slices.Concat(result.GetRepaired(), result.GetRemaining()))
	c.waitForCurrentShadows()
	kept.checkRows()
	added.checkRows()
}
