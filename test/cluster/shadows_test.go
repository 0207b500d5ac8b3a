package cluster

import (
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"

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

func TestShadowsThatAPreviousReleaseOutdatesAreReplaced(t *testing.T) {
	r := startPreviousRelease(t, 2)
	restartAll := func(directory string) {
		require.NoError(t, r.restartNodes(1, 2, directory))
		require.NoError(t, r.restartNodes(2, 2, directory))
	}
	restartAll(binDirectory)
	dropped := r.createCollection("dropped", 2)
	dropped.writeRows(100)
	dropped.flush()
	droppedPrefix := catalog.FormatCollectionPrefix(dropped.readRecord().GetId())
	r.waitForCurrentShadows()

	restartAll(r.previousDirectory)
	request := &milvuspb.DropCollectionRequest{CollectionName: "dropped"}
	dropped.requireSuccess(dropped.client.DropCollection(r.ctx, request))
	r.addIndexedCollection("without_shadows")
	r.checkStage("previous servers")
	require.Eventually(t, func() bool {
		objects, err := objstore.List(r.ctx, r.store, droppedPrefix, "", 0)
		return err == nil && len(objects) == 0
	}, time.Minute, 100*time.Millisecond)
	require.False(t, r.hasCurrentShadows(catalog.DirectoryKey))
	check := exec.Command(filepath.Join(r.previousDirectory, "seguectl"), "--dir", r.Directory(), "check")
	output, err := check.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NotContains(t, string(output), catalog.ShadowsPrefix)

	restartAll(binDirectory)
	result, err := r.admin.Repair(r.ctx, true)
	require.NoError(t, err)
	require.Empty(t, slices.Concat(result.GetRepaired(), result.GetRemaining()))
	r.waitForCurrentShadows()
	r.checkStage("current servers")
}
